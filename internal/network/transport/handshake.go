package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"jubilee.example/jubilee/internal/config/credentials"
)

// WireVersion is the version of the frames and of the messages in them. Peers must have the same.
const WireVersion = 3

// hello is the first thing that each side sends after the TLS handshake. Its layout is the same in
// every wire version.
type hello struct {
	WireVersion          uint16
	Lane                 lane   // Chosen by the side that dialled.
	PlacementFingerprint uint64 // 0 if the process started with only seeds.
}

// session is an authenticated stream.
type session struct {
	socket *socket
	stream *tls.Conn
	peer   credentials.Identity
	lane   lane
	// material is at most as new as the credentials of the handshake. checkCredentials advances it.
	material        *credentials.Material
	peerCertificate *x509.Certificate
}

// dialSession connects to node.
func (t *Transport) dialSession(ctx context.Context, node NodeID, lane lane) (*session, error) {
	destination := t.getDestination(node)
	if destination == nil {
		return nil, fmt.Errorf("the placement table has no node with id %d", node)
	}
	return t.dialAddress(ctx, *destination.address.Load(), lane, t.config.Credentials.NewClientConfig(node))
}

func (t *Transport) dialAddress(ctx context.Context, address string, lane lane, tlsConfig *tls.Config) (*session, error) {
	dialer := net.Dialer{Timeout: t.config.DeadPeerTimeout, KeepAlive: tcpKeepaliveInterval}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.openSession(ctx, connection, lane, func(socket net.Conn) *tls.Conn {
		return tls.Client(socket, withFullRecords(tlsConfig))
	})
}

// withFullRecords disables the small initial TLS records, each of which would be a separate batch.
func withFullRecords(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled = true
	return config
}

// openSession authenticates the peer within HandshakeTimeout, or else closes connection.
func (t *Transport) openSession(ctx context.Context, connection net.Conn, lane lane, newStream func(net.Conn) *tls.Conn) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, t.config.HandshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { connection.Close() })
	socket, err := newSocket(connection)
	opened := &session{socket: socket, stream: newStream(socket), lane: lane, material: t.config.Credentials.GetCurrent()}
	if err == nil {
		err = opened.exchangeHello(hello{WireVersion: t.wireVersion, Lane: lane, PlacementFingerprint: t.placementFingerprint})
	}
	if !keepOpen() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("handshake with %s: %w", connection.RemoteAddr(), err)
	}
	socket.isBuffering = true
	return opened, nil
}

func (s *session) exchangeHello(local hello) (err error) {
	if err := s.stream.Handshake(); err != nil {
		return err
	}
	if s.peer, err = credentials.GetPeerIdentity(s.stream.ConnectionState()); err != nil {
		return err
	}
	s.peerCertificate = s.stream.ConnectionState().PeerCertificates[0]
	// If the peer refused this side's certificate, the read returns the reason, so its error comes first.
	var remote hello
	writeErr := binary.Write(s.stream, binary.BigEndian, local)
	switch err := binary.Read(s.stream, binary.BigEndian, &remote); {
	case errors.Is(err, io.EOF):
		return errors.New("the peer closed the connection")
	case err != nil:
		return err
	case remote.WireVersion != local.WireVersion:
		return fmt.Errorf("peer %s has wire version %d, but this process has version %d", s.peer, remote.WireVersion, local.WireVersion)
	case remote.PlacementFingerprint != local.PlacementFingerprint && min(remote.PlacementFingerprint, local.PlacementFingerprint) != 0:
		return fmt.Errorf("peer %s has placement fingerprint %016x, but this process has %016x: shard_count or storage_nodes differ between their configurations",
			s.peer, remote.PlacementFingerprint, local.PlacementFingerprint)
	case remote.Lane >= laneCount:
		return fmt.Errorf("peer %s requests lane %d, expected less than %d", s.peer, remote.Lane, laneCount)
	}
	s.lane = max(s.lane, remote.Lane) // The side that accepted sends 0.
	return writeErr
}
