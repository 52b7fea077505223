package raftlog

import (
	"errors"
	"fmt"
	"math"
)

// relocatedFrameBytes is the size of the frames in which RelocateEntries copies more than one segment of entries.
const relocatedFrameBytes = 2 << 20

// RelocateEntries copies the entries of a group to the end of the log, so that the next sync releases their segments.
// It changes no state of the group, even if a crash interrupts it. Its memory is bounded by SegmentBytes or one entry.
func (l *Log) RelocateEntries(groupID uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.beginBlockingWrite(); err != nil {
		return err
	}
	state, relocate := l.getGroupOrEmpty(groupID), l.relocateInOneFrame
	if l.GetGroupBytes(groupID) > l.options.SegmentBytes {
		relocate = l.relocateToNewSegment
	}
	if err := relocate(groupID, state); err != nil {
		l.writeErr = fmt.Errorf("relocate group %d in raft log %q: %w", groupID, l.options.Directory, err)
	}
	return l.writeErr
}

func (l *Log) relocateInOneFrame(groupID uint64, state *group) error {
	entries, err := l.ReadEntries(groupID, state.truncated.Index+1, state.lastIndex+1, math.MaxUint64)
	if err != nil {
		return err
	}
	return l.appendUpdates([]Update{{Group: groupID, Entries: entries}})
}

// relocateToNewSegment writes several frames. A replay of the first discards the later entries, so the segment
// becomes live, and visible to readers, only after the last.
func (l *Log) relocateToNewSegment(groupID uint64, state *group) error {
	next, err := l.prepareSegment()
	if err != nil {
		return err
	}
	copied := &group{lastIndex: state.truncated.Index}
	var encoder frameEncoder
	for copied.lastIndex < state.lastIndex {
		update := &Update{Group: groupID}
		if update.Entries, err = l.ReadEntries(groupID, copied.lastIndex+1, state.lastIndex+1, uint64(min(relocatedFrameBytes, l.options.SegmentBytes))); err == nil {
			encoder.startFrame()
			encoder.appendUpdate(update)
			copied.applyUpdate(update, next, next.length+frameHeaderBytes, encoder.dataOffsets)
			err = errors.Join(next.appendFrame(encoder.frame, 0), next.syncFrames())
		}
		if err != nil {
			return errors.Join(err, next.file.Close())
		}
	}
	if err := l.activateSegment(next); err != nil {
		return err
	}
	l.stateMutex.Lock()
	state.locations = copied.locations
	l.stateMutex.Unlock()
	return l.startSegment() // Its header records the length of the copy, so that damage to the last frame is no torn write.
}
