package raftlog

import (
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/storage/directio"
)

// GetCompletionDescriptor returns a descriptor that has an edge-triggered input event when PollWrite is due. It is valid
// until Close. Without one, StartWrite always returns false.
func (l *Log) GetCompletionDescriptor() (descriptor int, exists bool) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.appender == nil {
		return 0, false
	}
	return l.appender.GetDescriptor(), true
}

// StartWrite starts a synced Write, and does not wait for the disk. The log retains updates, and reads do not reflect
// them, until the write ends. StartWrite returns false, and has no effect, unless the write only overwrites unused
// space of the active segment. The caller then uses Write.
func (l *Log) StartWrite(updates []Update) bool {
	if !l.writeMutex.TryLock() {
		return false
	}
	defer l.writeMutex.Unlock()
	if !l.isAppenderReady || l.writeErr != nil || len(updates) == 0 || l.groups.validateUpdates(updates) != nil {
		return false
	}
	active := l.getActiveSegment()
	freeBytes := min(min(active.fileSize, l.options.SegmentBytes)-active.length, directio.MaxAppendBytes)
	for index := range updates {
		for _, entry := range updates[index].Entries {
			freeBytes -= int64(len(entry.Data))
		}
		if freeBytes <= 0 || l.canDiscardEntries(&updates[index]) {
			return false
		}
	}
	l.encodeFrame(updates)
	sealFrame(l.encoder.frame, active.salt, active.length, active.syncedLength)
	if !l.appender.StartAppend(l.encoder.frame) {
		return false
	}
	l.startedUpdates, l.isAppenderReady = updates, false
	return true
}

// PollWrite reports whether the updates of the last StartWrite are durable. Its errors are those of Write.
func (l *Log) PollWrite() (isDurable bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.finishStartedWrite(false)
	return l.startedUpdates == nil && l.writeErr == nil, l.writeErr
}

// beginBlockingWrite precedes every other change of the files, and returns writeErr. The caller holds writeMutex.
func (l *Log) beginBlockingWrite() error {
	//mutation:asyncWrite.order skip
	l.finishStartedWrite(true)
	//mutation:asyncWrite.position skip
	l.isAppenderReady = false
	return l.writeErr
}

func (l *Log) finishStartedWrite(shouldWait bool) {
	if l.startedUpdates == nil {
		return
	}
	hasEnded, err := l.appender.FinishAppend(shouldWait)
	if !hasEnded {
		return
	}
	if active := l.getActiveSegment(); err == nil {
		l.publishUpdates(l.startedUpdates, active.length)
		active.length += int64(len(l.encoder.frame))
		active.syncedLength, l.isAppenderReady = active.length, true
		l.requestZeroedSpare()
	} else if errors.Is(err, directio.ErrNotAppended) {
		err = l.writeUpdates(l.startedUpdates, true)
	}
	l.startedUpdates = nil
	if err != nil {
		l.writeErr = fmt.Errorf("write raft log %q: %w", l.options.Directory, err)
	}
}

// prepareAppender requires that all writes are durable, because an append syncs only its own range.
func (l *Log) prepareAppender() error {
	if l.appender == nil {
		return nil
	}
	l.isAppenderReady = true
	active := l.getActiveSegment()
	return l.appender.SetPosition(active.length, active.fileSize)
}
