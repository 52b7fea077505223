package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/anonymous"
)

// At maxPendingHandshakes, a peer that takes longer than these to send its ClientHello, and then its certificate, can be evicted.
const clientHelloGracePeriod, certificateGracePeriod = 100 * time.Millisecond, time.Second

// nodeHintProtocol is an ALPN name that a storage node offers, and that no side selects. It gives the handshake priorityNode
// before the certificate is known, and no rights.
const nodeHintProtocol = "jubilee-node"

// acceptSession is openSession for an accepted connection. It releases slot.
func (t *Transport) acceptSession(connection net.Conn, slot *anonymous.Slot) (*tlsSession, error) {
	defer slot.Release()
	serverConfig := t.completeTLSConfig(t.config.Credentials.NewServerConfig())
	newStream := func(s *socket) *tls.Conn {
		observingConfig := serverConfig.Clone()
		observingConfig.GetConfigForClient = func(clientHello *tls.ClientHelloInfo) (*tls.Config, error) {
			slot.ExtendGracePeriod(t.config.HandshakeTimeout)
			s.permit.isBetweenNodes = slices.Contains(clientHello.SupportedProtos, nodeHintProtocol)
			if err := s.permit.startStep(); err != nil {
				return nil, err
			}
			if s.getState().isClosedByPeer { // It has timed out in the listen backlog or in the queue.
				return nil, errPeerClosed
			}
			slot.ExtendGracePeriod(certificateGracePeriod)
			return serverConfig.GetConfigForClient(clientHello)
		}
		return tls.Server(s, observingConfig)
	}
	return t.openSession(t.ctx, connection, newStream, func(ctx context.Context, session *tlsSession) error {
		slot.ExtendGracePeriod(t.config.HandshakeTimeout)
		return t.acceptHello(ctx, session)
	})
}
