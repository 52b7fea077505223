package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reserveName is a file that occupies the space of one log segment. Releasing log needs a write, so a full node deletes it first.
	reserveName = "reserve"
	// The reserve is created once the free space is minFreeReserveCount times its size.
	minFreeReserveCount = 4
	// A merge leaves mergeMarginSegmentCount log segments free, for the log and the flushes.
	mergeMarginSegmentCount = 4
	// Space is low below 1/lowSpaceDivisor of LogRetentionBytes.
	lowSpaceDivisor = 2
	// directoryPollTicks is the interval between two checks of the data directory.
	directoryPollTicks = 10
)

// pollDirectory follows the free space, and ends the incarnation if the directory is emptied or replaced. Its open
// files would otherwise accept writes that no restart finds.
func (inc *incarnation) pollDirectory() error {
	directory := inc.node.directory
	defer inc.node.advanceBirthTime()
	for hasReserve := false; inc.awaitDelay(directoryPollTicks * inc.config.TickInterval); {
		if err := inc.node.CheckDirectory(); err != nil {
			return err
		}
		inc.node.advanceBirthTime()
		if inc.updateFreeBytes() && !hasReserve && inc.freeBytes.Load() >= minFreeReserveCount*inc.config.LogSegmentBytes {
			_ = directory.createReserve(inc.config.LogSegmentBytes) // Not every file system can preallocate.
			hasReserve = true
		}
	}
	return nil
}

// updateFreeBytes has no effect if the file system does not report its usage.
func (inc *incarnation) updateFreeBytes() (isKnown bool) {
	usage, err := inc.config.FS.GetDiskUsage(inc.node.directory.getPath(stateName))
	if isKnown = err == nil && usage.TotalBytes > 0; isKnown {
		inc.freeBytes.Store(int64(usage.AvailBytes))
	}
	return isKnown
}

func (inc *incarnation) isSpaceLow() bool {
	return inc.freeBytes.Load() < inc.config.LogRetentionBytes/lowSpaceDivisor
}

// releaseReserveIfFull precedes the first write of an incarnation.
func (inc *incarnation) releaseReserveIfFull() error {
	if !inc.updateFreeBytes() || inc.freeBytes.Load() >= minFreeReserveCount*inc.config.LogSegmentBytes {
		return nil
	}
	return inc.config.FS.RemoveAll(inc.node.directory.getPath(stateName, reserveName))
}

// createReserve leaves no file without space, which hasTimesOfCopy would take for an overwritten one.
func (d *dataDirectory) createReserve(sizeBytes int64) error {
	path := d.getPath(stateName, reserveName)
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Preallocate(0, sizeBytes), file.Close()); readFileTimes(path).isUnallocated {
		return errors.Join(err, d.fs.Remove(path))
	}
	return err
}
