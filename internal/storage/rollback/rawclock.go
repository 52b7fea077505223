package rollback

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadClock returns the clock that detects a resumed machine. Tests replace it with one that follows virtual time.
var ReadClock = newRawClock()

// newRawClock returns a clock that starts at time.Now. Unlike Go's monotonic clock, it is not slewed by a time service.
func newRawClock() func() time.Time {
	var start unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &start) != nil {
		return time.Now
	}
	startTime := time.Now()
	return func() time.Time {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // The kernel has this clock.
		return startTime.Add(time.Duration(now.Nano() - start.Nano()))
	}
}
