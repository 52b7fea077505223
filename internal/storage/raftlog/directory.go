package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

const (
	// SegmentPrefix begins the name of each file with entries.
	SegmentPrefix     = "segment-"
	segmentNameFormat = SegmentPrefix + "%016x"
	markerNameFormat  = "range-%016x-%016x"
)

// directory manages the names of the segment files: which are live, and which are spares.
type directory struct {
	fs   vfs.FS
	path string
	// The live segments are numbered first to last. A new log has first 1 and last 0.
	first, last   uint64
	spares        []uint64
	maxSpareCount int
	isSpaceLow    func() bool
	// hasZeroedSpare means that the file zeroedSpareName exists. After removeLeftovers, it is also complete.
	hasZeroedSpare bool
	// firstReusable is the first segment whose file may become a spare.
	firstReusable uint64
	// sizeMarker is zero until this process has created one.
	sizeMarker sizeMarker
	// These are the files that openDirectory found.
	listedNumbers       []uint64
	obsoleteMarkerNames []string
	listedSizeMarkers   []sizeMarker
}

// openDirectory creates or lists the log directory.
func openDirectory(options Options) (*directory, error) {
	d := &directory{fs: options.FS, path: options.Directory, maxSpareCount: options.MaxSpareSegments, isSpaceLow: options.IsSpaceLow}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var numbers []uint64
	var markerNames []string
	for _, name := range names {
		var number, first, last uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && name == fmt.Sprintf(segmentNameFormat, number) {
			numbers = append(numbers, number)
		} else if _, err := fmt.Sscanf(name, markerNameFormat, &first, &last); err == nil && name == fmt.Sprintf(markerNameFormat, first, last) {
			// Both bounds only increase, so the newest marker sorts last.
			d.first, d.last = first, last
			markerNames = append(markerNames, name)
		} else if marker, isValid := parseSizeMarker(name); isValid {
			d.listedSizeMarkers = append(d.listedSizeMarkers, marker)
		} else if name == zeroedSpareName {
			d.hasZeroedSpare = true
		}
	}
	switch {
	case len(markerNames) == 0 && len(numbers) > 0:
		return nil, fmt.Errorf("%w: %d segment files but no range marker", ErrCorrupt, len(numbers))
	case d.last == 0 && options.MustExist:
		return nil, fmt.Errorf("%w: the log files are missing", ErrCorrupt)
	case len(markerNames) == 0:
		d.first = 1
		if err := dirsync.SyncDirectory(d.fs, d.fs.PathDir(d.path)); err != nil {
			return nil, err
		}
		return d, d.createMarker(1, 0)
	}
	d.listedNumbers, d.obsoleteMarkerNames = numbers, markerNames[:len(markerNames)-1]
	return d, d.checkLiveSegments(numbers)
}

// checkLiveSegments checks the marker against numbers, the segment files in ascending order.
func (d *directory) checkLiveSegments(numbers []uint64) error {
	if d.first == 0 || (d.first > d.last && (d.first != 1 || d.last != 0)) {
		return fmt.Errorf("%w: invalid segment range %d to %d", ErrCorrupt, d.first, d.last)
	}
	for number := d.first; number <= d.last; number++ {
		if _, isPresent := slices.BinarySearch(numbers, number); !isPresent {
			return fmt.Errorf("%w: segment %d of range %d to %d is missing", ErrCorrupt, number, d.first, d.last)
		}
	}
	if len(numbers) > 0 && numbers[len(numbers)-1] > d.last+1 {
		return fmt.Errorf("%w: segment %d is beyond range %d to %d", ErrCorrupt, numbers[len(numbers)-1], d.first, d.last)
	}
	return nil
}

// removeLeftovers removes what an interrupted operation left. The replay must have confirmed the marker,
// because a damaged one can exclude live segments.
func (d *directory) removeLeftovers() error {
	// The previous process may have died before it synced the newest marker.
	if err := dirsync.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	var errs []error
	if d.hasZeroedSpare {
		d.hasZeroedSpare, errs = false, append(errs, d.removeZeroedSpare())
	}
	for _, name := range d.obsoleteMarkerNames {
		errs = append(errs, d.fs.Remove(d.fs.PathJoin(d.path, name)))
	}
	for _, marker := range d.listedSizeMarkers {
		errs = append(errs, d.fs.Remove(d.fs.PathJoin(d.path, marker.getName())))
	}
	for _, number := range d.listedNumbers {
		if number < d.first {
			errs = append(errs, d.retireSegment(number))
		} else if number > d.last {
			errs = append(errs, d.fs.Remove(d.getSegmentPath(number)))
		}
	}
	return errors.Join(errs...)
}

func (d *directory) getSegmentPath(number uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf(segmentNameFormat, number))
}

func (d *directory) getMarkerPath(first, last uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf(markerNameFormat, first, last))
}

// openNextSegment returns the file of segment last+1, which is a renamed spare if there is one.
// The name is durable, but the segment is not live until setLiveRange includes it.
func (d *directory) openNextSegment() (vfs.File, error) {
	path := d.getSegmentPath(d.last + 1)
	if len(d.spares) > 0 {
		if err := d.fs.Rename(d.getSegmentPath(d.spares[0]), path); err != nil {
			return nil, err
		}
		d.spares = d.spares[1:]
	} else if d.hasZeroedSpare {
		if err := d.fs.Rename(d.getZeroedSparePath(), path); err != nil {
			return nil, err
		}
		d.hasZeroedSpare = false
	}
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	if err := dirsync.SyncDirectory(d.fs, d.path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// setLiveRange durably changes the live segments, and retires those below first.
func (d *directory) setLiveRange(first, last uint64) error {
	if err := d.createMarker(first, last); err != nil {
		return err
	}
	errs := []error{d.fs.Remove(d.getMarkerPath(d.first, d.last))}
	for number := d.first; number < first; number++ {
		errs = append(errs, d.retireSegment(number))
	}
	d.first, d.last = first, last
	return errors.Join(errs...)
}

func (d *directory) createMarker(first, last uint64) error {
	file, err := d.fs.Create(d.getMarkerPath(first, last), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	return dirsync.SyncDirectory(d.fs, d.path)
}

func (d *directory) retireSegment(number uint64) error {
	if len(d.spares) >= d.maxSpareCount || number < d.firstReusable {
		return d.fs.Remove(d.getSegmentPath(number))
	}
	d.spares = append(d.spares, number)
	if d.isSpaceLow != nil && d.isSpaceLow() {
		return d.removeSpares(1)
	}
	return nil
}

// removeSpares deletes all spares but the newest keptCount.
func (d *directory) removeSpares(keptCount int) (err error) {
	for ; len(d.spares) > keptCount; d.spares = d.spares[1:] {
		err = errors.Join(err, d.fs.Remove(d.getSegmentPath(d.spares[0])))
	}
	return err
}
