package raftlog

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sizeMarkerNameFormat = "size-%016x-%016x"

// sizeMarker is the name of an empty file, which states a durable size of a segment's file. A crash never shortens a file
// below that, so the marker tells a truncated file from a torn write. It needs no sync, because an older marker is true too.
type sizeMarker struct {
	segmentNumber uint64
	fileSize      int64
}

func (m sizeMarker) getName() string {
	return fmt.Sprintf(sizeMarkerNameFormat, m.segmentNumber, m.fileSize)
}

func parseSizeMarker(name string) (marker sizeMarker, isValid bool) {
	_, err := fmt.Sscanf(name, sizeMarkerNameFormat, &marker.segmentNumber, &marker.fileSize)
	return marker, err == nil && name == marker.getName()
}

// recordFileSize requires that all writes to synced are durable.
func (d *directory) recordFileSize(synced *segment) error {
	previous := d.sizeMarker
	if d.sizeMarker = (sizeMarker{synced.number, synced.fileSize}); d.sizeMarker == previous {
		return nil
	}
	path := d.fs.PathJoin(d.path, d.sizeMarker.getName())
	if previous.segmentNumber > 0 {
		return d.fs.Rename(d.fs.PathJoin(d.path, previous.getName()), path)
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

func (d *directory) checkFileSize(opened *segment) error {
	for _, marker := range d.listedSizeMarkers {
		if marker.segmentNumber == opened.number && opened.fileSize < marker.fileSize {
			return fmt.Errorf("%w: file has %d bytes, but %d had been synced", ErrCorrupt, opened.fileSize, marker.fileSize)
		}
	}
	return nil
}
