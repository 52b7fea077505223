// Package diskstat reads the traffic of a block device. The counters of a process would be too high, because they
// count a whole folio of the page cache for each small write.
package diskstat

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const sectorBytes = 512

// Counters is the traffic of all processes on one device since the machine started.
type Counters struct {
	// Device is its major and minor number.
	Device                             string
	ReadCount, ReadBytes, WrittenBytes uint64
}

// ReadCounters returns those of the device that holds path. They are zero if the system has none for it.
func ReadCounters(path string) (counters Counters) {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return counters
	}
	number := uint64(status.Dev) //nolint:unconvert // The type depends on the system.
	counters.Device = fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
	content, _ := os.ReadFile("/sys/dev/block/" + counters.Device + "/stat")
	var skipped, readSectors, writtenSectors uint64
	_, _ = fmt.Sscan(string(content), &counters.ReadCount, &skipped, &readSectors, &skipped, &skipped, &skipped, &writtenSectors)
	counters.ReadBytes, counters.WrittenBytes = readSectors*sectorBytes, writtenSectors*sectorBytes
	return counters
}
