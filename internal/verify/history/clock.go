package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"
)

// maxDriftDivisor bounds the drift before the first and after the last ClockSample to 1/2,000 of the
// distance, which is the most that NTP slews a clock.
const maxDriftDivisor = 2000

// ClockSample is one round trip to the reference clock that all processes of a history share: it
// showed Reference at an instant between Invoke and Return.
type ClockSample struct {
	Invoke, Return time.Duration
	Reference      time.Time
}

// RecordClockSample adds sample to the file. The samples of a file replace RecorderOptions.ClockError.
func (r *Recorder) RecordClockSample(sample ClockSample) {
	frame := binary.AppendUvarint(startFrame(nil, frameClock), uint64(sample.Invoke))
	frame = binary.AppendUvarint(frame, uint64(sample.Return-sample.Invoke))
	r.writeBytes(sealFrame(appendUint64(frame, uint64(sample.Reference.UnixNano()))), 0)
}

func (d *decoder) readClockSample() (sample ClockSample) {
	sample.Invoke = d.readTime()
	sample.Return = sample.Invoke + d.readTime()
	sample.Reference = time.Unix(0, int64(d.readUint64()))
	return sample
}

// offsetBounds states that at the process's time local, true time minus local was within [low, high].
type offsetBounds struct{ local, low, high time.Duration }

// clock converts the times of one process to bounds of true time, measured from a common origin.
// It assumes that the offset changes monotonically between two adjacent measurements.
type clock struct {
	// measurements is in ascending order of local. If it is empty, stated holds at all times.
	measurements []offsetBounds
	stated       offsetBounds
}

func newClock(file *parsedFile, origin time.Time) clock {
	offset, clockError := file.options.StartTime.Sub(origin), file.options.ClockError
	result := clock{stated: offsetBounds{low: offset - clockError, high: offset + clockError}}
	for _, sample := range file.clockSamples {
		reference := sample.Reference.Sub(origin)
		result.measurements = append(result.measurements, offsetBounds{sample.Invoke, reference - sample.Return, reference - sample.Invoke})
	}
	slices.SortFunc(result.measurements, func(a, b offsetBounds) int { return cmp.Compare(a.local, b.local) })
	return result
}

func (c *clock) getBounds(local time.Duration) (low, high time.Duration) {
	if len(c.measurements) == 0 {
		return local + c.stated.low, local + c.stated.high
	}
	count := sort.Search(len(c.measurements), func(index int) bool { return c.measurements[index].local > local })
	before, after := c.measurements[max(count-1, 0)], c.measurements[min(count, len(c.measurements)-1)]
	drift := max(0, before.local-local, local-after.local) / maxDriftDivisor
	return local + min(before.low, after.low) - drift, local + max(before.high, after.high) + drift
}

// listErrors returns half the width of the bounds after each measurement, in milliseconds.
func (c *clock) listErrors() (milliseconds []float64) {
	measurements := c.measurements
	if len(measurements) == 0 {
		measurements = []offsetBounds{c.stated}
	}
	for _, measurement := range measurements {
		low, high := c.getBounds(measurement.local)
		milliseconds = append(milliseconds, (high-low).Seconds()*1000/2)
	}
	return milliseconds
}
