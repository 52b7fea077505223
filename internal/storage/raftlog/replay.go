package raftlog

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replaySegments opens the live segments and rebuilds the groups from them.
func (l *Log) replaySegments() error {
	for number := l.directory.first; number <= l.directory.last; number++ {
		if err := l.openSegment(number); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	var window segmentWindow
	for index, current := range l.segments {
		isLast := index == len(l.segments)-1
		length := current.fileSize
		if !isLast {
			length = l.segments[index+1].previousLength
		}
		if length < segmentHeaderBytes || length > current.fileSize {
			return fmt.Errorf("%w: segment %d has %d bytes, expected %d", ErrCorrupt, current.number, current.fileSize, length)
		}
		window = segmentWindow{segment: current, length: length, buffer: window.buffer[:0]}
		if err := l.replaySegment(&window, isLast); err != nil {
			return fmt.Errorf("segment %d, offset %d: %w", current.number, current.length, err)
		}
	}
	for id, state := range l.groups {
		if first := state.getFirstLocatedIndex(); first != state.truncated.Index+1 {
			return fmt.Errorf("%w: group %d lacks entries %d to %d", ErrCorrupt, id, state.truncated.Index+1, first-1)
		}
	}
	return nil
}

func (l *Log) openSegment(number uint64) error {
	file, err := l.options.FS.OpenReadWrite(l.directory.getSegmentPath(number), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	opened := &segment{file: file}
	l.segments = append(l.segments, opened) // Close releases the file, also after an error.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	opened.fileSize = info.Size()
	header := make([]byte, segmentHeaderBytes)
	if err := readFully(file, header, 0); err != nil {
		return err
	}
	if opened.segmentHeader, err = decodeSegmentHeader(header); err != nil {
		return err
	}
	if opened.number != number {
		return fmt.Errorf("%w: file has the header of segment %d", ErrCorrupt, opened.number)
	}
	return l.directory.checkFileSize(opened)
}

// replaySegment accepts a torn write only at the end of the last segment.
func (l *Log) replaySegment(window *segmentWindow, isLast bool) (err error) {
	if err := l.replayFrames(window); err != nil {
		return err
	}
	isDamaged := window.segment.length < window.length
	if isDamaged && isLast {
		isDamaged, err = window.isKnownSynced(window.segment.length)
	}
	if isDamaged {
		return fmt.Errorf("%w: a synced frame is invalid", ErrCorrupt)
	} else if err != nil || !isLast {
		return err
	}
	return window.rewriteUnsyncedTail()
}

// replayFrames applies the frames of a segment up to the first invalid one. It sets the segment's length,
// and its syncedLength to the prefix that the last frame knew to be synced.
func (l *Log) replayFrames(window *segmentWindow) error {
	current := window.segment
	for current.length = segmentHeaderBytes; ; {
		header, payload, err := window.readFrame(current.length)
		switch {
		case err != nil:
			return err
		case current.length == segmentHeaderBytes:
			err = l.replayCheckpoint(payload, current == l.segments[0])
		case payload == nil:
			return nil
		default:
			err = l.replayUpdates(payload, current)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		current.syncedLength = min(max(header.syncedLength, 0), current.length)
		current.length += frameHeaderBytes + int64(len(payload))
	}
}

func (l *Log) replayCheckpoint(payload []byte, isFirst bool) (err error) {
	switch {
	case payload == nil:
		return errors.New("the checkpoint frame is invalid")
	case isFirst:
		l.groups, err = decodeCheckpoint(payload)
	case !bytes.Equal(payload, encodeCheckpoint(l.groups)[frameHeaderBytes:]):
		return errors.New("the checkpoint differs from the state after the previous segment")
	}
	return err
}

func (l *Log) replayUpdates(payload []byte, current *segment) error {
	decoder := payloadDecoder{payload: payload}
	var updates []Update
	for decoder.hasMore() {
		updates = append(updates, decoder.readUpdate())
	}
	if decoder.err != nil {
		return decoder.err
	}
	if err := l.groups.validateUpdates(updates); err != nil {
		return err
	}
	l.groups.applyUpdates(updates, current, current.length+frameHeaderBytes, decoder.dataOffsets)
	return nil
}
