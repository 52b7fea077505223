package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/credentials"
)

// A read buffer starts small, so that idle connections are cheap, and doubles up to retainedReadBytes, two TLS records.
const (
	initialReadBytes  = 2 << 10
	retainedReadBytes = 32 << 10
)

// errAwaitingMemory means that the next frame has no reservation yet. The reader is usable again after upload.wake.
var errAwaitingMemory = errors.New("the frame waits for memory")

// frameReader splits a byte stream into frames. One above retainedReadBytes gets a buffer of its own once that
// much has arrived, and upload has reserved the memory.
type frameReader struct {
	source           io.Reader
	sender, receiver credentials.Role
	upload           *upload

	buffer      []byte
	parsedBytes int // The prefix of buffer that earlier calls have returned.
	frames      []Frame
	// retainedBuffer is nil, or the buffer of retainedReadBytes that largeBuffer has replaced.
	retainedBuffer []byte
	largeBuffer    *[]byte
	// skippedBytes is the remainder of a frame whose reservation was revoked.
	skippedBytes int
	// peerPeriod is the payload of the last keepalive that had one.
	peerPeriod cyclePeriod
	// isPeerLatencyBound is the latencyBoundFlag of that keepalive.
	isPeerLatencyBound bool
	// peerState is zero, or the last payload of channelVersionState.
	peerState version.State
}

// readBatch performs one read, and returns the frames that it completed, except keepalives. They
// are valid until the next call.
func (r *frameReader) readBatch() ([]Frame, error) {
	if err := r.prepareBuffer(); err != nil {
		return nil, err
	}
	if r.skippedBytes > 0 {
		return nil, r.skipInput()
	}
	byteCount, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	if byteCount == 0 {
		return nil, err // A reader that returns bytes and an error repeats the error.
	}
	r.buffer = r.buffer[:len(r.buffer)+byteCount]
	for len(r.buffer)-r.parsedBytes >= headerBytes {
		rest := r.buffer[r.parsedBytes:]
		size, channel := binary.BigEndian.Uint32(rest), Channel(rest[4])
		if size > MaxPayloadBytes {
			return nil, fmt.Errorf("%w: payload size %d exceeds MaxPayloadBytes %d", errInvalidFrame, size, MaxPayloadBytes)
		}
		if !channel.isPermitted(r.sender, r.receiver) {
			return nil, fmt.Errorf("%w: role %s may not send on channel %d", errInvalidFrame, r.sender, channel)
		}
		end := headerBytes + int(size)
		if len(rest) < end {
			break
		}
		switch {
		case channel == channelVersionState:
			if _, err := binary.Decode(rest[headerBytes:end], binary.BigEndian, &r.peerState); err != nil {
				return nil, fmt.Errorf("%w: version state: %w", errInvalidFrame, err)
			}
		case channel != channelKeepalive:
			r.frames = append(r.frames, Frame{Channel: channel, Payload: rest[headerBytes:end:end]})
		case size > 0:
			r.peerPeriod = cyclePeriod(rest[headerBytes])
			r.isPeerLatencyBound = size > 1 && rest[headerBytes+1]&latencyBoundFlag != 0
		}
		r.parsedBytes += end
	}
	return r.frames, nil
}

func (r *frameReader) hasPartialFrame() bool {
	return r.parsedBytes < len(r.buffer) || r.skippedBytes > 0
}

// isInLargeFrame reports whether a part of a frame above retainedReadBytes is still to come.
func (r *frameReader) isInLargeFrame() bool { return r.largeBuffer != nil && r.hasPartialFrame() }

// prepareBuffer discards the parsed frames and makes room for the next read.
func (r *frameReader) prepareBuffer() error {
	clear(r.frames)
	r.frames = r.frames[:0]
	rest, capacity := r.buffer[r.parsedBytes:], cap(r.buffer)
	switch isFull := len(r.buffer) == capacity; {
	case r.largeBuffer != nil:
		if len(rest) == 0 || r.upload.isRevoked.Load() {
			r.skippedBytes = capacity - len(r.buffer)
			r.releaseLargeBuffer()
		}
	case isFull && capacity < retainedReadBytes:
		r.buffer, r.parsedBytes = append(make([]byte, 0, max(2*capacity, initialReadBytes)), rest...), 0
	case isFull && r.parsedBytes == 0:
		return r.acquireLargeBuffer()
	case r.parsedBytes > 0:
		r.buffer, r.parsedBytes = append(r.buffer[:0], rest...), 0
	}
	return nil
}

func (r *frameReader) skipInput() error {
	byteCount, err := r.source.Read(r.buffer[:min(r.skippedBytes, cap(r.buffer))])
	if r.skippedBytes -= byteCount; byteCount == 0 {
		return err
	}
	return nil
}

// largeReadBuffers has a pool for each capacity, so that a busy connection does not allocate a buffer for every large frame.
// Four capacities lie between two powers of two.
var largeReadBuffers [4 * bits.UintSize]sync.Pool

// findReadBufferPool returns the pool of the least capacity that holds frameBytes.
func findReadBufferPool(frameBytes int) (pool *sync.Pool, capacity int) {
	shift := bits.Len(uint(frameBytes-1)) - 3
	stepCount := (frameBytes-1)>>shift + 1 // From 5 to 8.
	return &largeReadBuffers[4*shift+stepCount-5], stepCount << shift
}

// acquireLargeBuffer moves the start of a frame to a buffer that ends with the frame.
func (r *frameReader) acquireLargeBuffer() error {
	frameBytes := headerBytes + int(binary.BigEndian.Uint32(r.buffer))
	pool, capacity := findReadBufferPool(frameBytes)
	if frameBytes > maxPooledBytes {
		capacity = frameBytes
	}
	if !r.upload.reserveMemory(capacity) {
		return errAwaitingMemory
	}
	if r.largeBuffer, _ = pool.Get().(*[]byte); r.largeBuffer == nil {
		r.largeBuffer = new(make([]byte, capacity))
	}
	r.retainedBuffer, r.buffer = r.buffer, append((*r.largeBuffer)[:0:frameBytes], r.buffer...)
	return nil
}

// releaseLargeBuffer also ends a wait for one.
func (r *frameReader) releaseLargeBuffer() {
	if r.largeBuffer != nil {
		if pool, capacity := findReadBufferPool(cap(r.buffer)); capacity <= maxPooledBytes {
			pool.Put(r.largeBuffer)
		}
		r.buffer, r.parsedBytes, r.retainedBuffer, r.largeBuffer = r.retainedBuffer[:0], 0, nil, nil
	}
	r.upload.releaseMemory()
}
