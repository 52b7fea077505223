package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// zeroFillBytes is how far a growing file is extended past a frame. A sync that changes no file
// metadata is about twice as fast, so the frames that overwrite the zeros repay the extra bytes.
// See journal/raft-log.md.
const zeroFillBytes = 256 << 10

// pageBytes is the block size of common file systems.
const pageBytes = 4 << 10

var zeroFill [zeroFillBytes]byte

// segment is one live segment file.
type segment struct {
	segmentHeader
	file vfs.File
	// length is the length of the valid prefix, of which syncedLength bytes are durable.
	length, syncedLength int64
	fileSize             int64
}

// initializeSegment writes and syncs the header and the checkpoint frame of a new segment in file.
func initializeSegment(file vfs.File, number uint64, previousLength int64, checkpoint []byte) (*segment, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// The top-level generator is ChaCha8 with a seed from the operating system, so a client cannot
	// predict the salt and embed a frame in a value.
	header := segmentHeader{number: number, salt: rand.Uint64(), previousLength: previousLength}
	s := &segment{segmentHeader: header, file: file, length: segmentHeaderBytes, fileSize: info.Size()}
	if _, err := file.WriteAt(header.encodeHeader(), 0); err != nil {
		return nil, err
	}
	if err := s.appendFrame(checkpoint, 0); err != nil {
		return nil, err
	}
	return s, s.syncFrames()
}

// appendFrame seals and writes frame. It completes the last page or extends the file with zeros, but not
// beyond fillLimit.
func (s *segment) appendFrame(frame []byte, fillLimit int64) error {
	sealFrame(frame, s.salt, s.length, s.syncedLength)
	// The kernel reads a page that is not cached before it overwrites a part of it.
	paddingLength := -(s.length + int64(len(frame))) & (pageBytes - 1)
	if s.length+int64(len(frame))+paddingLength > min(s.fileSize, fillLimit) {
		paddingLength = 0
	}
	if _, err := s.file.WriteAt(append(frame, zeroFill[:paddingLength]...), s.length); err != nil {
		return err
	}
	s.length += int64(len(frame))
	if s.length <= s.fileSize {
		return nil
	}
	s.fileSize = s.length
	fillLength := min(zeroFillBytes, fillLimit-s.length)
	if fillLength <= 0 || len(frame) > zeroFillBytes/4 {
		return nil // Too few frames of this size would fit in the zeros.
	}
	s.fileSize += fillLength
	_, err := s.file.WriteAt(zeroFill[:fillLength], s.length)
	return err
}

func (s *segment) syncFrames() error {
	if s.syncedLength == s.length {
		return nil
	}
	if err := s.file.SyncData(); err != nil {
		return err
	}
	s.syncedLength = s.length
	return nil
}

// readEntry reads and verifies the payload of the entry with this index. The caller holds fileMutex.
func (l *Log) readEntry(location entryLocation, index uint64) (*raftpb.Entry, error) {
	entry := &raftpb.Entry{Index: &index, Term: new(location.term), Type: new(location.entryType)}
	if location.length == 0 {
		return entry, nil
	}
	entry.Data = make([]byte, location.length)
	if err := readFully(l.getFile(location.segmentNumber), entry.Data, location.offset); err != nil {
		return nil, fmt.Errorf("segment %d, offset %d: %w", location.segmentNumber, location.offset, err)
	}
	if crc32.Checksum(entry.Data, castagnoli) != location.checksum {
		return nil, fmt.Errorf("%w: segment %d, offset %d: entry checksum mismatch", ErrCorrupt, location.segmentNumber, location.offset)
	}
	return entry, nil
}

// readFully fills buffer from offset. A file that is too short is corrupt.
func readFully(file vfs.File, buffer []byte, offset int64) error {
	count, err := file.ReadAt(buffer, offset)
	if count == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: file ends before offset %d", ErrCorrupt, offset+int64(len(buffer)))
	}
	return err
}
