package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/directio"
)

const (
	defaultSegmentBytes     = 32 << 20
	defaultMaxSpareSegments = 8
	// maxRetainedFrameBytes bounds the encoding buffer that the log keeps between writes.
	maxRetainedFrameBytes = 4 << 20
)

// Options configures a Log.
type Options struct {
	// FS is the file system. The default is vfs.Default.
	FS vfs.FS
	// MayBypassFS enables StartWrite, which writes to the descriptors of the files of FS.
	MayBypassFS bool
	// MayOutliveProcess lets such a write end after a killed process, which then ends sooner. It must return false while a
	// release before 0.5.0 may open the log next, since that does not wait for the write. It is required with MayBypassFS.
	MayOutliveProcess func() bool
	// Directory holds the log. Open creates it. The caller must make its parent durable, and must
	// exclude other users of it, for example with a file lock.
	Directory string
	// SegmentBytes is the length at which the next Write starts a new segment. The default is 32 MiB.
	// A frame is never split, so a segment exceeds this length by up to one Write, or holds the copy of one RelocateEntries.
	SegmentBytes int64
	// MaxSpareSegments is the number of obsolete files that are kept for reuse. Further ones are
	// deleted. The default is 8.
	MaxSpareSegments int
	// IsSpaceLow, unless it is nil, limits the spares to one while it returns true. It must not block.
	IsSpaceLow func() bool
	// MustExist makes Open fail with ErrCorrupt instead of creating a log.
	MustExist bool
	// AfterReplay, unless it is nil, is called before Open deletes or starts a segment. It may read the log. Its error makes Open fail.
	AfterReplay func(*Log) error
}

// Log is an open write-ahead log. It is safe for concurrent use, and reads do not wait for a sync.
type Log struct {
	options Options

	// writeMutex serializes Write and Close. Its holder may read groups and segments.
	writeMutex sync.Mutex
	directory  *directory
	encoder    frameEncoder
	// writeErr is the first I/O error of a write. The state of the file is unknown after it.
	writeErr error
	// isReclaimDue means that the oldest segment may have become obsolete since the last check.
	isReclaimDue bool
	// appender is nil without asynchronous I/O. isAppenderReady means that it is idle, and at the end of a synced log.
	appender        *directio.Appender
	isAppenderReady bool
	// startedUpdates are those that appender is writing, from the frame in encoder.
	startedUpdates []Update
	// spareRequestNumber is the last segment during which spareRequests has been signaled.
	spareRequestNumber uint64
	spareRequests      chan struct{}

	// fileMutex is held shared while entries are read, and exclusively while files are closed.
	fileMutex sync.RWMutex
	isClosed  bool

	// stateMutex guards groups and segments. It is never held during I/O.
	stateMutex sync.RWMutex
	groups     groupTable
	segments   []*segment

	readAhead readAhead
}

// Open creates a log or replays an existing one, and drops a torn last write. All state that it
// recovers is durable when it returns. The error matches ErrCorrupt if synced data is damaged.
func Open(options Options) (*Log, error) {
	if options.Directory == "" || options.SegmentBytes < 0 || options.MaxSpareSegments < 0 {
		return nil, fmt.Errorf("open raft log: Directory %q must not be empty, and SegmentBytes %d and MaxSpareSegments %d must not be negative",
			options.Directory, options.SegmentBytes, options.MaxSpareSegments)
	}
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.MaxSpareSegments = cmp.Or(options.MaxSpareSegments, defaultMaxSpareSegments)
	l := &Log{options: options, groups: groupTable{}, spareRequests: make(chan struct{}, 1)}
	if err := l.recoverState(); err != nil {
		return nil, fmt.Errorf("open raft log %q: %w", options.Directory, errors.Join(err, l.Close()))
	}
	return l, nil
}

func (l *Log) recoverState() (err error) {
	if l.directory, err = openDirectory(l.options); err != nil {
		return err
	}
	if l.options.MayBypassFS { // This waits for the last write of a killed process, so it precedes the replay.
		l.appender = directio.NewAppender(l.options.Directory, l.options.MayOutliveProcess)
	}
	if err := l.replaySegments(); err != nil {
		return err
	}
	if l.options.AfterReplay != nil {
		if err := l.options.AfterReplay(l); err != nil {
			return err
		}
	}
	if err := l.directory.removeLeftovers(); err != nil {
		return err
	}
	if err := l.startSegment(); err != nil {
		return err
	}
	return l.reclaimSegments()
}

// Write applies updates in order, as one unit: after a crash, all of them are present or none is.
// If mustSync is true, they and all earlier writes are durable when Write returns; otherwise a crash
// may lose any suffix of the unsynced writes. Write(nil, true) only syncs. Write retains no argument.
//
// After an error other than ErrInvalidUpdate, every later Write returns the same error.
func (l *Log) Write(updates []Update, mustSync bool) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.beginBlockingWrite(); err != nil {
		return err
	}
	if err := l.groups.validateUpdates(updates); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	if err := l.writeUpdates(updates, mustSync); err != nil {
		l.writeErr = fmt.Errorf("write raft log %q: %w", l.options.Directory, err)
	}
	return l.writeErr
}

func (l *Log) writeUpdates(updates []Update, mustSync bool) error {
	if err := l.appendUpdates(updates); err != nil || !mustSync {
		return err
	}
	if err := l.syncAndReclaim(); err != nil {
		return err
	}
	return l.prepareAppender()
}

func (l *Log) appendUpdates(updates []Update) error {
	if len(updates) == 0 {
		return nil
	}
	if l.getActiveSegment().length >= l.options.SegmentBytes {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	l.encodeFrame(updates)
	active := l.getActiveSegment()
	frameOffset := active.length
	if err := active.appendFrame(l.encoder.frame, l.options.SegmentBytes); err != nil {
		return err
	}
	l.publishUpdates(updates, frameOffset)
	l.requestZeroedSpare()
	if cap(l.encoder.frame) > maxRetainedFrameBytes {
		l.encoder = frameEncoder{}
	}
	return nil
}

func (l *Log) encodeFrame(updates []Update) {
	l.encoder.startFrame()
	for index := range updates {
		update := &updates[index]
		l.encoder.appendUpdate(update)
		l.isReclaimDue = l.isReclaimDue || l.canDiscardEntries(update)
	}
}

// publishUpdates makes updates visible to reads. Their frame is in encoder, and at frameOffset of the active segment.
func (l *Log) publishUpdates(updates []Update, frameOffset int64) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.groups.applyUpdates(updates, l.getActiveSegment(), frameOffset+frameHeaderBytes, l.encoder.dataOffsets)
}

// canDiscardEntries includes an update that replaces stored entries.
func (l *Log) canDiscardEntries(update *Update) bool {
	return update.Remove || update.Reset != nil || update.Truncate != nil ||
		len(update.Entries) > 0 && update.Entries[0].GetIndex() <= l.getGroupOrEmpty(update.Group).lastIndex
}

func (l *Log) syncAndReclaim() error {
	if err := l.getActiveSegment().syncFrames(); err != nil {
		return err
	}
	if err := l.directory.recordFileSize(l.getActiveSegment()); err != nil || !l.isReclaimDue {
		return err
	}
	return l.reclaimSegments()
}

func (l *Log) getActiveSegment() *segment {
	return l.segments[len(l.segments)-1]
}

// getFile returns the file of a live segment. The caller holds fileMutex.
func (l *Log) getFile(segmentNumber uint64) vfs.File {
	l.stateMutex.RLock()
	defer l.stateMutex.RUnlock()
	return l.segments[segmentNumber-l.segments[0].number].file
}

// startSegment syncs the active segment, if there is one, and makes a new segment active.
func (l *Log) startSegment() error {
	next, err := l.prepareSegment()
	if err != nil {
		return err
	}
	return l.activateSegment(next)
}

// prepareSegment syncs the active segment, and returns a successor that Open deletes unless activateSegment follows.
func (l *Log) prepareSegment() (*segment, error) {
	var previousLength int64
	if len(l.segments) > 0 {
		if err := l.getActiveSegment().syncFrames(); err != nil {
			return nil, err
		}
		previousLength = l.getActiveSegment().length
	}
	file, err := l.directory.openNextSegment()
	if err != nil {
		return nil, err
	}
	next, err := initializeSegment(file, l.directory.last+1, previousLength, encodeCheckpoint(l.groups))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return next, nil
}

// activateSegment requires that next is synced.
func (l *Log) activateSegment(next *segment) error {
	l.stateMutex.Lock()
	l.segments = append(l.segments, next)
	l.stateMutex.Unlock()
	if l.appender != nil {
		l.appender.SetFile(next.file)
	}
	l.isReclaimDue = true
	return l.directory.setLiveRange(l.directory.first, next.number)
}

// reclaimSegments retires the segments that precede every retained entry. All writes must be synced,
// because a crash could otherwise undo the truncation that released a segment.
func (l *Log) reclaimSegments() error {
	l.isReclaimDue = false
	first := l.directory.last
	for _, state := range l.groups {
		if len(state.locations) > 0 {
			first = min(first, state.locations[0].segmentNumber)
		}
	}
	if first == l.directory.first {
		return nil
	}
	if err := l.closeOldestSegments(int(first - l.directory.first)); err != nil {
		return err
	}
	return l.directory.setLiveRange(first, l.directory.last)
}

func (l *Log) closeOldestSegments(count int) error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	var errs []error
	for _, obsolete := range l.segments[:count] {
		errs = append(errs, obsolete.file.Close())
	}
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.segments = slices.Delete(l.segments, 0, count)
	l.isClosed = len(l.segments) == 0
	return errors.Join(errs...)
}

// Close releases the files. It waits for a started write, but does not sync. Further calls have no effect.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.appender != nil {
		l.appender.Close()
	}
	l.appender, l.startedUpdates, l.writeErr = nil, nil, ErrClosed
	return l.closeOldestSegments(len(l.segments))
}
