package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replaySegments opens the live segments and rebuilds the groups from them.
func (l *Log) replaySegments() error {
	for number := l.directory.first; number <= l.directory.last; number++ {
		if err := l.openSegment(number); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	var content []byte
	for index, current := range l.segments {
		isLast := index == len(l.segments)-1
		length := current.fileSize
		if !isLast {
			length = l.segments[index+1].previousLength
		}
		if length < segmentHeaderBytes || length > current.fileSize {
			return fmt.Errorf("%w: segment %d has %d bytes, expected %d", ErrCorrupt, current.number, current.fileSize, length)
		}
		content = slices.Grow(content[:0], int(length))[:length]
		if err := readFully(current.file, content, 0); err != nil {
			return fmt.Errorf("segment %d: %w", current.number, err)
		}
		if err := l.replayFrames(current, content); err != nil {
			return fmt.Errorf("%w: segment %d, offset %d: %w", ErrCorrupt, current.number, current.length, err)
		}
		if current.length < length && (!isLast || isKnownSynced(content, current.salt, current.length)) {
			return fmt.Errorf("%w: segment %d, offset %d: a synced frame is invalid", ErrCorrupt, current.number, current.length)
		}
		if isLast {
			// Linux marks the pages of a failed sync clean and keeps them readable, so only writing the
			// tail again makes the next sync cover it.
			if _, err := current.file.WriteAt(content[current.syncedLength:current.length], current.syncedLength); err != nil {
				return fmt.Errorf("segment %d: %w", current.number, err)
			}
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
	return nil
}

// replayFrames applies the frames of content up to the first invalid one. It sets current.length,
// and current.syncedLength to the prefix that the last frame knew to be synced.
func (l *Log) replayFrames(current *segment, content []byte) error {
	current.length = segmentHeaderBytes
	payload, isValid := decodeFrame(content, current.salt, current.length)
	if !isValid {
		return errors.New("the checkpoint frame is invalid")
	}
	if current == l.segments[0] {
		groups, err := decodeCheckpoint(payload)
		if err != nil {
			return err
		}
		l.groups = groups
	} else if !bytes.Equal(payload, encodeCheckpoint(l.groups)[frameHeaderBytes:]) {
		return errors.New("the checkpoint differs from the state after the previous segment")
	}
	for {
		header, _ := decodeFrameHeader(content, current.salt, current.length)
		current.syncedLength = min(max(header.syncedLength, 0), current.length)
		current.length += frameHeaderBytes + int64(len(payload))
		if payload, isValid = decodeFrame(content, current.salt, current.length); !isValid {
			return nil
		}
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
	}
}

// isKnownSynced reports whether a later frame shows that content[invalidOffset] had been synced.
func isKnownSynced(content []byte, salt uint64, invalidOffset int64) bool {
	saltBytes := binary.LittleEndian.AppendUint64(nil, salt)
	for offset := invalidOffset; ; offset++ {
		distance := bytes.Index(content[offset:], saltBytes)
		if distance < 0 {
			return false
		}
		offset += int64(distance)
		if header, isValid := decodeFrameHeader(content, salt, offset); isValid && header.syncedLength > invalidOffset {
			return true
		}
	}
}
