package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"time"
)

// FormatVersion is the version of the file format.
//
// A file is fileMagic, the version byte, a header frame, event frames and a trailer frame. A frame
// is the length and the CRC-32C of its payload, 4 bytes each, and the payload, whose first byte is
// the frame type. An event frame ends with its event count, in 4 bytes, and the trailer holds their
// sum. Event frames are independent, so they are decoded in parallel. Version 2 adds
// frames of clock samples, of intents and of changes of the write-ahead mode, among the event frames.
const FormatVersion = 2

const (
	fileMagic        = "JUBHIST"
	framePrefixBytes = 8
	eventCountBytes  = 4

	frameHeader, frameEvents, frameTrailer    = 1, 2, 3
	frameClock, frameIntents, frameWriteAhead = 4, 5, 6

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

// ReadFiles reads the files at paths.
func ReadFiles(paths ...string) ([]File, error) {
	files := make([]File, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		files[index] = File{Name: path, Data: data}
	}
	return files, nil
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

func (f frame) getType() byte { return f.data[framePrefixBytes] }

func (f frame) isIntact() bool {
	return crc32.Checksum(f.data[framePrefixBytes:], checksumTable) == binary.LittleEndian.Uint32(f.data[4:])
}

// openFrame verifies the checksum and the type of f, and returns a decoder of its content.
func (f frame) openFrame(frameType byte) (decoder, error) {
	payload := f.data[framePrefixBytes:]
	if !f.isIntact() {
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
	name         string
	options      RecorderOptions
	frames       []frame
	clockSamples []ClockSample
	clock        clock

	// These describe a file whose process died in write-ahead mode. See recoverFrames.
	isRecovered    bool
	recoveredCount int
}

func parseFiles(files []File) (parsed []*parsedFile, err error) {
	if len(files) == 0 {
		return nil, errors.New("check history: no file was given")
	}
	fileNames := map[uint32]string{}
	for _, file := range files {
		current, err := parseFile(file)
		if err != nil {
			return nil, fmt.Errorf("read history %q: %w", file.Name, err)
		}
		process := current.options.Process
		if other, isUsed := fileNames[process]; isUsed {
			return nil, fmt.Errorf("read history %q: process %d is also that of %q", file.Name, process, other)
		}
		fileNames[process], parsed = file.Name, append(parsed, current)
	}
	return parsed, nil
}

func parseFile(file File) (*parsedFile, error) {
	parsed := &parsedFile{name: file.Name}
	frames, err := splitFrames(file.Data)
	if errors.Is(err, ErrTruncated) {
		var recoveryErr error
		if frames, recoveryErr = parsed.recoverFrames(frames); recoveryErr != nil {
			return nil, fmt.Errorf("%w: %w", err, recoveryErr)
		}
	} else if err != nil {
		return nil, err
	}
	header, err := frames[0].openFrame(frameHeader)
	if err != nil {
		return nil, err
	}
	parsed.options.Process = uint32(header.readUvarint())
	parsed.options.ClockError = header.readTime()
	parsed.options.StartTime = time.Unix(0, int64(header.readUint64()))
	for index := 1; index < len(frames) && err == nil; index++ {
		err = parsed.addFrame(frames[index])
	}
	return parsed, errors.Join(header.err, err)
}

func (f *parsedFile) addFrame(next frame) error {
	frameType := next.getType()
	if frameType < frameTrailer || frameType > frameWriteAhead {
		f.frames = append(f.frames, next) // The workers verify it.
		return nil
	}
	input, err := next.openFrame(frameType)
	if err != nil {
		return err
	}
	switch frameType {
	case frameClock:
		f.clockSamples = append(f.clockSamples, input.readClockSample())
	case frameTrailer:
		var actualCount uint64
		for _, eventFrame := range f.frames {
			actualCount += uint64(eventFrame.getEventCount())
		}
		if statedCount := input.readUvarint(); statedCount != actualCount {
			return fmt.Errorf("%w: frames hold %d events, the trailer states %d", ErrTruncated, actualCount, statedCount)
		}
	}
	return input.err
}

// splitFrames returns the complete frames, also with ErrTruncated.
func splitFrames(data []byte) (frames []frame, err error) {
	offset := len(fileMagic) + 1
	if !bytes.HasPrefix([]byte(fileMagic), data[:min(len(data), len(fileMagic))]) {
		return nil, errors.New("not a history file")
	}
	if len(data) >= offset && (data[offset-1] < 1 || data[offset-1] > FormatVersion) {
		return nil, fmt.Errorf("format version %d is outside the supported versions 1 to %d", data[offset-1], FormatVersion)
	}
	for offset < len(data) {
		rest := data[offset:]
		if len(rest) < framePrefixBytes || int(binary.LittleEndian.Uint32(rest)) > len(rest)-framePrefixBytes {
			return frames, fmt.Errorf("%w: incomplete frame at offset %d", ErrTruncated, offset)
		}
		length := framePrefixBytes + int(binary.LittleEndian.Uint32(rest))
		if length == framePrefixBytes { // A power loss can leave zeros.
			return frames, fmt.Errorf("%w: frame at offset %d is empty", ErrTruncated, offset)
		}
		frames = append(frames, frame{offset: offset, data: rest[:length]})
		offset += length
	}
	if len(frames) < 2 || frames[len(frames)-1].getType() != frameTrailer {
		return frames, fmt.Errorf("%w: no trailer at offset %d", ErrTruncated, len(data))
	}
	return frames, nil
}
