package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// windowBytes is the size of the reads of a replay, unless one frame is larger.
const windowBytes = 4 << 20

// segmentWindow reads the first length bytes of a segment, which may be far larger than Options.SegmentBytes.
type segmentWindow struct {
	segment *segment
	length  int64
	// buffer holds the bytes from offset on.
	buffer []byte
	offset int64
}

// readBytes returns count bytes from offset, or all up to length. They are valid until the next call.
func (w *segmentWindow) readBytes(offset, count int64) ([]byte, error) {
	count = min(count, w.length-offset)
	if offset < w.offset || offset+count > w.offset+int64(len(w.buffer)) {
		readCount := min(max(count, windowBytes), w.length-offset)
		w.buffer, w.offset = slices.Grow(w.buffer[:0], int(readCount))[:readCount], offset
		if err := readFully(w.segment.file, w.buffer, offset); err != nil {
			return nil, err
		}
	}
	return w.buffer[offset-w.offset:][:count], nil
}

// readFrame returns a nil payload unless an intact frame starts at offset.
func (w *segmentWindow) readFrame(offset int64) (header frameHeader, payload []byte, err error) {
	data, err := w.readBytes(offset, frameHeaderBytes)
	header, isValid := decodeFrameHeader(data, w.segment.salt, offset)
	if !isValid || header.payloadLength > uint64(w.length-offset-frameHeaderBytes) {
		return header, nil, err
	}
	if payload, err = w.readBytes(offset+frameHeaderBytes, int64(header.payloadLength)); crc32.Checksum(payload, castagnoli) != header.payloadChecksum {
		payload = nil
	}
	return header, payload, err
}

// isKnownSynced reports whether a later frame shows that the byte at invalidOffset had been synced.
func (w *segmentWindow) isKnownSynced(invalidOffset int64) (bool, error) {
	saltBytes := binary.LittleEndian.AppendUint64(nil, w.segment.salt)
	for start := invalidOffset; start < w.length; start += windowBytes - frameHeaderBytes { // The overlap keeps each header in one window.
		data, err := w.readBytes(start, windowBytes)
		if err != nil {
			return false, err
		}
		for index := 0; ; index++ {
			distance := bytes.Index(data[index:], saltBytes)
			if distance < 0 {
				break
			}
			index += distance
			if header, isValid := decodeFrameHeader(data[index:], w.segment.salt, start+int64(index)); isValid && header.syncedLength > invalidOffset {
				return true, nil
			}
		}
	}
	return false, nil
}

// rewriteUnsyncedTail makes the next sync cover the frames that are not known to be synced. Linux marks the pages of
// a failed sync clean and keeps them readable.
func (w *segmentWindow) rewriteUnsyncedTail() error {
	s := w.segment
	for offset := s.syncedLength; offset < s.length; offset += windowBytes {
		data, err := w.readBytes(offset, min(windowBytes, s.length-offset))
		if err != nil {
			return err
		}
		if _, err := s.file.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}
