package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/space"
)

const (
	// reserveName is a file that occupies the space of one log segment. Releasing log needs a write, so a full node deletes it first.
	reserveName = "reserve"
	// The reserve is created once the free space is minFreeReserveCount times its size.
	minFreeReserveCount = 4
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
		for _, name := range []string{"log", "engine"} {
			if _, err := directory.fs.Stat(directory.getPath(stateName, name)); err != nil {
				return err
			}
		}
		inc.node.advanceBirthTime()
		//mutation:durable.idleRepair replace inc.durableRecords.repairFiles() => error(nil)
		if err := inc.durableRecords.repairFiles(); err != nil {
			return err
		}
		freeBytes := inc.space.MeasureFreeBytes()
		if freeBytes != space.UnknownBytes && !hasReserve && freeBytes >= minFreeReserveCount*inc.config.LogSegmentBytes {
			_ = directory.createReserve(inc.config.LogSegmentBytes) // Not every file system can preallocate.
			hasReserve = true
		}
	}
	return nil
}

func (inc *incarnation) isSpaceLow() bool {
	return inc.space.GetFreeBytes() < inc.config.LogRetentionBytes/lowSpaceDivisor
}

// releaseReserveIfFull precedes the first write of an incarnation.
func (inc *incarnation) releaseReserveIfFull() error {
	freeBytes := inc.space.MeasureFreeBytes()
	if freeBytes >= minFreeReserveCount*inc.config.LogSegmentBytes {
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
	if err = errors.Join(file.Preallocate(0, sizeBytes), file.Close()); rollback.IsUnallocated(path) {
		return errors.Join(err, d.fs.Remove(path))
	}
	return err
}
