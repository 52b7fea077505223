package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/credentials"
)

// A frame is its payload size (4 bytes, big-endian), its channel (1 byte) and its payload.
const (
	// MaxPayloadBytes is the largest payload of a frame.
	MaxPayloadBytes = 80 << 20

	headerBytes = 5
	// A read buffer starts small, so that idle connections are cheap, and doubles when it is full.
	// It shrinks to retainedReadBytes, two TLS records, after a larger frame.
	initialReadBytes  = 2 << 10
	retainedReadBytes = 32 << 10
)

// Channel identifies the kind of a payload. It determines who may send it, and on which connection.
type Channel uint8

const (
	channelKeepalive Channel = iota
	// ChannelProtocol carries message.Message. Every role may use it.
	ChannelProtocol
	// ChannelGossip carries gossip between storage nodes.
	ChannelGossip
	// ChannelRaft carries the store's messages between storage nodes, on connections of their own.
	ChannelRaft
	// ChannelAdmin carries requests of administrators. Faults do not apply to it.
	ChannelAdmin
	// ChannelPlacement carries topologypb.Message. Every role may use it.
	ChannelPlacement
	// ChannelStore carries Get, CAS and Scan from agent nodes to storage nodes, and their replies.
	ChannelStore
	// ChannelRelay carries the envelopes of package relay. Every role may use it.
	ChannelRelay
	// ChannelLease carries the reports of package lease between agent nodes.
	ChannelLease
	// ChannelLeaders carries a continuity.Query to a node, and its answer. Every role may use it.
	ChannelLeaders
	// channelVersionState carries a version.State from a storage node, to peers with versionsProtocol only.
	channelVersionState
)

// lane selects one of the connections to a node.
type lane uint8

const (
	laneProtocol lane = iota
	laneRaft
	laneCount
)

func (c Channel) getLane() lane {
	if c == ChannelRaft {
		return laneRaft
	}
	return laneProtocol
}

// isPermitted reports whether the role sender may send on c to the role receiver.
func (c Channel) isPermitted(sender, receiver credentials.Role) bool {
	switch c {
	case channelKeepalive, ChannelProtocol, ChannelPlacement, ChannelRelay, ChannelLeaders:
		return true
	case ChannelGossip, ChannelRaft, ChannelLease:
		return sender == credentials.RoleStorage && receiver == credentials.RoleStorage
	case channelVersionState:
		return sender == credentials.RoleStorage
	case ChannelStore:
		return sender == credentials.RoleAgent || receiver == credentials.RoleAgent
	case ChannelAdmin:
		return sender == credentials.RoleAdmin || receiver == credentials.RoleAdmin
	}
	return false
}

// Frame is one received message.
type Frame struct {
	Channel Channel
	Payload []byte
}

// Payload is a message that can be marshalled into a send queue. vtprotobuf generates its methods.
type Payload interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Bytes is a Payload that is already encoded.
type Bytes []byte

// SizeVT implements Payload.
func (b Bytes) SizeVT() int { return len(b) }

// MarshalToSizedBufferVT implements Payload.
func (b Bytes) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, b), nil }

// appendFrame appends the frame of payload, whose SizeVT is size.
func appendFrame(buffer []byte, channel Channel, payload Payload, size int) ([]byte, error) {
	start := len(buffer)
	buffer = slices.Grow(buffer, headerBytes+size)[:start+headerBytes+size]
	binary.BigEndian.PutUint32(buffer[start:], uint32(size))
	buffer[start+4] = byte(channel)
	if err := marshalPayload(payload, buffer[start+headerBytes:]); err != nil {
		return buffer[:start], err
	}
	return buffer, nil
}

// marshalPayload fails unless payload fills buffer, which may hold bytes of other connections.
// vtprotobuf leaves a gap if a oneof holds a nil message.
func marshalPayload(payload Payload, buffer []byte) error {
	byteCount, err := payload.MarshalToSizedBufferVT(buffer)
	if err == nil && byteCount != len(buffer) {
		return fmt.Errorf("marshal %T: wrote %d bytes, but SizeVT is %d", payload, byteCount, len(buffer))
	}
	return err
}

// frameReader splits a byte stream into frames. It allocates memory only for bytes that have
// arrived, whatever size a header declares.
type frameReader struct {
	source           io.Reader
	sender, receiver credentials.Role

	buffer      []byte
	parsedBytes int // The prefix of buffer that earlier calls have returned.
	frames      []Frame
	// retainedBuffer is nil, or the buffer of retainedReadBytes that a larger one has replaced.
	retainedBuffer []byte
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
	r.prepareBuffer()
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

func (r *frameReader) hasPartialFrame() bool { return r.parsedBytes < len(r.buffer) }

// prepareBuffer discards the parsed frames and makes room for the next read.
func (r *frameReader) prepareBuffer() {
	clear(r.frames)
	r.frames = r.frames[:0]
	rest, capacity := r.buffer[r.parsedBytes:], cap(r.buffer)
	switch isFull := len(r.buffer) == capacity; {
	case isFull && (r.parsedBytes == 0 || capacity < retainedReadBytes):
		capacity = min(max(2*capacity, initialReadBytes), headerBytes+MaxPayloadBytes)
	case r.parsedBytes == 0:
		return
	case len(rest) < retainedReadBytes:
		capacity = min(capacity, retainedReadBytes)
	}
	previous := r.buffer
	if capacity != cap(previous) {
		r.buffer = r.getReadBuffer(capacity)
	}
	r.buffer, r.parsedBytes = append(r.buffer[:0], rest...), 0
	if capacity != cap(previous) {
		r.releaseReadBuffer(previous)
	}
}

// largeReadBuffers holds buffers above retainedReadBytes, so that a busy connection does not allocate
// and double one for every large frame.
var largeReadBuffers sync.Pool

// getReadBuffer returns a buffer of capacity bytes, or a larger one that already exists.
func (r *frameReader) getReadBuffer(capacity int) []byte {
	if capacity == cap(r.retainedBuffer) {
		return r.retainedBuffer
	}
	if capacity > retainedReadBytes {
		if pooled, _ := largeReadBuffers.Get().(*[]byte); pooled != nil && cap(*pooled) >= capacity {
			return *pooled
		}
	}
	return make([]byte, 0, capacity)
}

func (r *frameReader) releaseReadBuffer(buffer []byte) {
	switch {
	case cap(buffer) == retainedReadBytes:
		r.retainedBuffer = buffer
	case cap(buffer) > retainedReadBytes && cap(buffer) <= maxPooledBytes && cap(r.buffer) < cap(buffer): // An outgrown one is dropped.
		largeReadBuffers.Put(new(buffer))
	}
}
