package transport

import (
	"encoding/binary"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/config/credentials"
)

// A frame is its payload size (4 bytes, big-endian), its channel (1 byte) and its payload.
const (
	// MaxPayloadBytes is the largest payload of a frame.
	MaxPayloadBytes = 80 << 20

	headerBytes = 5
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
