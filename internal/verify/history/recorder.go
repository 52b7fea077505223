package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"
)

// blockBytes is the size at which a buffer of events is written.
const blockBytes = 128 << 10

// RecorderOptions describe the process that records.
type RecorderOptions struct {
	// Process differs among the files of one history.
	Process uint32
	// ClockError bounds the difference between true time and StartTime plus GetTime, for the whole
	// run. It must be positive in a history of several files, unless the file has clock samples. It
	// is not used in one of one file.
	ClockError time.Duration
	// StartTime is the origin of GetTime. The default is the current time.
	StartTime time.Time
}

// Recorder writes one history file. It is safe for concurrent use. It holds at most about
// 256 KiB per processor; beyond that, Record blocks until the output accepts a block.
type Recorder struct {
	options RecorderOptions
	buffers []eventBuffer
	// recentBuffers points into buffers. It keeps each processor on the buffer that is in its cache.
	recentBuffers sync.Pool
	file          *os.File // Set if the Recorder owns its output.

	writeAhead writeAheadLog

	outputMutex sync.Mutex // Taken once per block.
	output      io.Writer
	eventCount  uint64
	err         error
}

type eventBuffer struct {
	sync.Mutex
	frame      []byte
	eventCount uint64
	_          [88]byte // Keeps the mutexes on separate cache lines.
}

// CreateRecorder creates the file at path, which must not exist, and records to it.
func CreateRecorder(path string, options RecorderOptions) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	recorder := NewRecorder(file, options)
	recorder.file = file
	return recorder, nil
}

// NewRecorder records to output. Close returns the first write error.
func NewRecorder(output io.Writer, options RecorderOptions) *Recorder {
	if options.StartTime.IsZero() {
		options.StartTime = time.Now()
	}
	r := &Recorder{options: options, output: output, buffers: make([]eventBuffer, 2*runtime.GOMAXPROCS(0))}
	r.writeBytes(append([]byte(fileMagic), FormatVersion), 0)
	r.writeBytes(sealFrame(appendHeader(startFrame(nil, frameHeader), options)), 0)
	return r
}

// GetTime returns the monotonic time for Event.Invoke and Event.Return.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.options.StartTime) }

// MarkSession describes the token of session. Call it before the token is read.
func (r *Recorder) MarkSession(session uint64) Mark {
	return Mark{Process: r.options.Process, Session: session, Time: r.GetTime()}
}

// RecordHandOff records that session has merged the token that source describes. Call it after the merge.
func (r *Recorder) RecordHandOff(source Mark, session uint64) {
	now := r.GetTime()
	r.Record(&Event{Kind: KindHandOff, Session: session, Invoke: now, Return: now, Source: source})
}

// Record appends event to the history. Events may be recorded in any order.
func (r *Recorder) Record(event *Event) {
	buffer, _ := r.recentBuffers.Get().(*eventBuffer)
	if buffer == nil || !buffer.TryLock() {
		buffer = &r.buffers[rand.N(len(r.buffers))]
		buffer.Lock()
	}
	defer r.recentBuffers.Put(buffer)
	defer buffer.Unlock()
	if buffer.eventCount == 0 {
		buffer.frame = startFrame(buffer.frame, frameEvents)
	}
	buffer.frame = appendEvent(buffer.frame, event)
	buffer.eventCount++
	if len(buffer.frame) >= blockBytes {
		r.flushBuffer(buffer)
	}
}

// Close writes the buffered events and the trailer that marks the file as complete. Every call of
// Record must have returned.
func (r *Recorder) Close() error {
	r.flushBuffers()
	r.writeBytes(sealFrame(binary.AppendUvarint(startFrame(nil, frameTrailer), r.eventCount)), 0)
	if r.file != nil {
		r.err = errors.Join(r.err, r.file.Sync(), r.file.Close())
	}
	if r.err != nil {
		return fmt.Errorf("write history: %w", r.err)
	}
	return nil
}

func (r *Recorder) flushBuffers() {
	for index := range r.buffers {
		buffer := &r.buffers[index]
		buffer.Lock()
		r.flushBuffer(buffer)
		buffer.Unlock()
	}
}

func (r *Recorder) flushBuffer(buffer *eventBuffer) {
	if buffer.eventCount > 0 {
		r.writeBytes(buffer.sealEvents(), buffer.eventCount)
		buffer.eventCount = 0
	}
}

func (r *Recorder) writeBytes(data []byte, eventCount uint64) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	if r.err == nil {
		_, r.err = r.output.Write(data)
		r.eventCount += eventCount
	}
}

// EncodeEvents returns a complete history file, for Check.
func EncodeEvents(options RecorderOptions, events []Event) File {
	var output bytes.Buffer
	recorder := NewRecorder(&output, options)
	recorder.buffers = recorder.buffers[:1] // Keeps the order, so that reports are reproducible.
	for index := range events {
		recorder.Record(&events[index])
	}
	_ = recorder.Close() // A bytes.Buffer returns no error.
	return File{Name: fmt.Sprintf("process-%d", options.Process), Data: output.Bytes()}
}
