package raftlog

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/directio"
)

// StartWrite cannot extend a file. So a log that has no segment to recycle, as after a start or a purge, takes a file that
// another goroutine has filled with zeros. Open deletes that file. journal/zeroed-log-segments.md has the measurements.
const zeroedSpareName = "zeroed-spare"

// requestZeroedSpare runs after each write. It waits for a quarter of a segment, so an idle log stays small.
func (l *Log) requestZeroedSpare() {
	d, active := l.directory, l.getActiveSegment()
	isNeeded := len(d.spares) == 0 && !d.hasZeroedSpare && active.length > l.options.SegmentBytes/4
	if !isNeeded || l.appender == nil || l.spareRequestNumber == active.number || d.isSpaceLow != nil && d.isSpaceLow() {
		return
	}
	l.spareRequestNumber = active.number
	select {
	case l.spareRequests <- struct{}{}:
	default:
	}
}

// PrepareSpares fills files for later segments until stop is closed, which must precede Close. After a failure, the
// next segment grows as it would without this method.
func (l *Log) PrepareSpares(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-l.spareRequests:
			l.prepareZeroedSpare()
		}
	}
}

func (l *Log) prepareZeroedSpare() {
	d := l.directory
	l.writeMutex.Lock()
	exists := d.hasZeroedSpare
	l.writeMutex.Unlock()
	if exists {
		return
	}
	file, err := d.fs.Create(d.getZeroedSparePath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(writeZeros(directio.WrapFile(file), l.options.SegmentBytes), file.Close())
	}
	if err != nil {
		_ = d.removeZeroedSpare() // The next attempt overwrites it.
		return
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	d.hasZeroedSpare = true
}

func writeZeros(file vfs.File, sizeBytes int64) error {
	for ; sizeBytes > 0; sizeBytes -= zeroFillBytes {
		if _, err := file.Write(zeroFill[:min(sizeBytes, zeroFillBytes)]); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (d *directory) getZeroedSparePath() string { return d.fs.PathJoin(d.path, zeroedSpareName) }

func (d *directory) removeZeroedSpare() error {
	if err := d.fs.Remove(d.getZeroedSparePath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
