// Package procstat reads counters of a process from the operating system.
package procstat

import "github.com/prometheus/procfs"

// ReadDiskBytes returns the disk traffic of a process so far, or zeros if /proc does not have it.
func ReadDiskBytes(processID int) (readBytes, writtenBytes uint64) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, 0
	}
	counters, _ := process.IO()
	return counters.ReadBytes, counters.WriteBytes
}
