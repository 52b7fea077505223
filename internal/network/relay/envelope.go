// Package relay lets the protocol messages of a large cluster share packets. The storage nodes form
// cells. A process sends its requests for all nodes of a cell to one of them, the relay, which forwards
// them, and the replies return the same way. A relay keeps no state per request, and may lose messages
// like any link. journal/relays.md has the measurements.
package relay

import (
	"encoding/binary"
	"fmt"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// hop is the position of an envelope on its path.
type hop uint8

const (
	hopRequest hop = iota // From the origin to the relay. The address is the destination node.
	hopForward            // From the relay to the destination. The address is the origin's connection.
	hopReturn             // From the destination to the relay, with the same address.
	hopReply              // From the relay to the origin. The address is the destination node.
	hopRefusal            // A request that the relay gives back, because it cannot reach the destination.
	// hopServiceForward is the wire form of a hopForward with a credentialID, which follows the header.
	hopServiceForward
	hopCount
)

const headerBytes, credentialBytes = 7, 8

// envelope is the payload of a frame on transport.ChannelRelay.
type envelope struct {
	hop hop
	// A reply reports the load of both nodes that it has passed. A hopForward has the relay's workReport in these two fields.
	relayLoad, destinationLoad load
	address                    uint32
	// credentialID is that of the certificate of a request's origin (A2).
	credentialID uint64
	// The body is an encoded message.Message: decoded in an envelope that this process has created, or else encoded.
	decoded *message.Message
	encoded []byte
}

// SizeVT implements transport.Payload.
func (e *envelope) SizeVT() int { return e.getBodyOffset() + e.decoded.SizeVT() + len(e.encoded) }

func (e *envelope) getBodyOffset() int {
	//mutation:A2.forward false 2 of 2
	if e.hop == hopForward && e.credentialID != 0 {
		return headerBytes + credentialBytes
	}
	return headerBytes
}

// MarshalToSizedBufferVT implements transport.Payload.
func (e *envelope) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	buffer[0], buffer[1], buffer[2] = byte(e.hop), byte(e.relayLoad), byte(e.destinationLoad)
	binary.BigEndian.PutUint32(buffer[3:], e.address)
	offset := e.getBodyOffset()
	if offset > headerBytes {
		buffer[0] = byte(hopServiceForward)
		binary.BigEndian.PutUint64(buffer[headerBytes:], e.credentialID)
	}
	byteCount, err := e.decoded.MarshalToSizedBufferVT(buffer[offset:])
	return offset + byteCount + copy(buffer[offset:], e.encoded), err
}

// parsePayload reads a payload that a peer with the given role has sent. The body aliases payload.
func (e *envelope) parsePayload(payload []byte, sender credentials.Role) error {
	if len(payload) < headerBytes {
		return fmt.Errorf("relay envelope has %d bytes, expected at least %d", len(payload), headerBytes)
	}
	*e = envelope{
		hop: hop(payload[0]), relayLoad: load(payload[1]), destinationLoad: load(payload[2]),
		address: binary.BigEndian.Uint32(payload[3:]), encoded: payload[headerBytes:],
	}
	if e.hop >= hopCount || e.hop != hopRequest && sender != credentials.RoleStorage {
		return fmt.Errorf("role %s may not send a relay envelope with hop %d", sender, e.hop)
	}
	if e.hop == hopServiceForward {
		if len(e.encoded) < credentialBytes {
			return fmt.Errorf("relay envelope has %d bytes, expected at least %d", len(payload), headerBytes+credentialBytes)
		}
		e.hop, e.credentialID, e.encoded = hopForward, binary.BigEndian.Uint64(e.encoded), e.encoded[credentialBytes:]
	}
	return nil
}

// decodeBody returns nil if the body is malformed. That is no fault of the relay, which does not read it.
func (e *envelope) decodeBody() *message.Message {
	decoded, err := message.Decode(e.encoded)
	if err != nil {
		return nil
	}
	return decoded
}

// visitEnvelopes calls visit for each frame on transport.ChannelRelay. An invalid one closes connection.
func visitEnvelopes(connection *transport.Connection, frames []transport.Frame, visit func(*envelope)) {
	var received *envelope
	for _, frame := range frames {
		if frame.Channel != transport.ChannelRelay {
			continue
		}
		if received == nil {
			received = &envelope{}
		}
		if err := received.parsePayload(frame.Payload, connection.GetPeer().Role); err != nil {
			connection.Refuse(err)
			return
		}
		if received.hop == hopRequest {
			//mutation:A2.relayOrigin skip
			received.credentialID = connection.GetPeer().CredentialID
		}
		visit(received)
	}
}

// isRelayable excludes snapshot requests, since a destination does not learn the role of the origin.
func isRelayable(m *message.Message) bool { return m != nil && m.GetSnapshot() == nil }
