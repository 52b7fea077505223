package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"
)

// FormatVersion is the version of the file format.
//
// A file is fileMagic, the version byte, a header frame, event frames and a trailer frame. A frame
// is the length and the CRC-32C of its payload, 4 bytes each, and the payload, whose first byte is
// the frame type. An event frame ends with its event count, in 4 bytes, and the trailer holds their
// sum. Event frames are independent, so they are decoded in parallel.
const FormatVersion = 1

const (
	fileMagic        = "JUBHIST"
	framePrefixBytes = 8
	eventCountBytes  = 4

	frameHeader, frameEvents, frameTrailer = 1, 2, 3

	// maxTime bounds times and clock errors, so that their sums cannot overflow.
	maxTime = 1 << 58
)

// ErrTruncated is returned for a file whose Recorder was not closed, or whose end was lost.
var ErrTruncated = errors.New("history is truncated")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// File is the content of one history file.
type File struct {
	Name string
	Data []byte
}

func startFrame(buffer []byte, frameType byte) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer[:0], 0), frameType)
}

func sealFrame(frame []byte) []byte {
	payload := frame[framePrefixBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(payload, checksumTable))
	return frame
}

func appendHeader(buffer []byte, options RecorderOptions) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(options.Process))
	buffer = binary.AppendUvarint(buffer, uint64(options.ClockError))
	return binary.LittleEndian.AppendUint64(buffer, uint64(options.StartTime.UnixNano()))
}

// frame locates one frame of a file.
type frame struct {
	offset int
	data   []byte // With the prefix.
}

// openFrame verifies the checksum and the type of f, and returns a decoder of its content.
func (f frame) openFrame(frameType byte) (decoder, error) {
	payload := f.data[framePrefixBytes:]
	if crc32.Checksum(payload, checksumTable) != binary.LittleEndian.Uint32(f.data[4:]) {
		return decoder{}, fmt.Errorf("frame at offset %d has a wrong checksum", f.offset)
	}
	if payload[0] != frameType {
		return decoder{}, fmt.Errorf("frame at offset %d has type %d, expected %d", f.offset, payload[0], frameType)
	}
	return decoder{data: payload[1:]}, nil
}

// getEventCount returns the count that an event frame states, limited to what its size permits.
func (f frame) getEventCount() int {
	return min(int(binary.LittleEndian.Uint32(f.data[len(f.data)-eventCountBytes:])), len(f.data))
}

// getEvents returns the encoded events of an event frame.
func (f frame) getEvents() []byte {
	return f.data[framePrefixBytes+1 : max(len(f.data)-eventCountBytes, framePrefixBytes+1)]
}

// parsedFile is a file whose event frames are located but not yet verified.
type parsedFile struct {
	name       string
	options    RecorderOptions
	frames     []frame
	eventCount uint64
}

func parseFile(file File) (*parsedFile, error) {
	frames, err := splitFrames(file.Data)
	if err != nil {
		return nil, err
	}
	if len(frames) < 2 || frames[len(frames)-1].data[framePrefixBytes] != frameTrailer {
		return nil, fmt.Errorf("%w: no trailer at offset %d", ErrTruncated, len(file.Data))
	}
	header, headerErr := frames[0].openFrame(frameHeader)
	trailer, trailerErr := frames[len(frames)-1].openFrame(frameTrailer)
	if err := errors.Join(headerErr, trailerErr); err != nil {
		return nil, err
	}
	parsed := &parsedFile{name: file.Name, frames: frames[1 : len(frames)-1], eventCount: trailer.readUvarint()}
	parsed.options.Process = uint32(header.readUvarint())
	parsed.options.ClockError = header.readTime()
	parsed.options.StartTime = time.Unix(0, int64(header.readUint64()))
	var actualCount uint64
	for _, eventFrame := range parsed.frames {
		actualCount += uint64(eventFrame.getEventCount())
	}
	if actualCount != parsed.eventCount {
		return nil, fmt.Errorf("%w: frames hold %d events, the trailer states %d", ErrTruncated, actualCount, parsed.eventCount)
	}
	return parsed, errors.Join(header.err, trailer.err)
}

func splitFrames(data []byte) (frames []frame, err error) {
	offset := len(fileMagic) + 1
	if !bytes.HasPrefix([]byte(fileMagic), data[:min(len(data), len(fileMagic))]) {
		return nil, errors.New("not a history file")
	}
	if len(data) >= offset && data[offset-1] != FormatVersion {
		return nil, fmt.Errorf("format version %d is not the supported version %d", data[offset-1], FormatVersion)
	}
	for offset < len(data) {
		rest := data[offset:]
		if len(rest) < framePrefixBytes || int(binary.LittleEndian.Uint32(rest)) > len(rest)-framePrefixBytes {
			return nil, fmt.Errorf("%w: incomplete frame at offset %d", ErrTruncated, offset)
		}
		length := framePrefixBytes + int(binary.LittleEndian.Uint32(rest))
		if length == framePrefixBytes {
			return nil, fmt.Errorf("frame at offset %d is empty", offset)
		}
		frames = append(frames, frame{offset: offset, data: rest[:length]})
		offset += length
	}
	return frames, nil
}
