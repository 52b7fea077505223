package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"jubilee.example/jubilee/internal/base/anonymous"
)

// At maxPendingHandshakes, a peer that takes longer than these to send its ClientHello, and then its certificate, can be evicted.
const clientHelloGracePeriod, certificateGracePeriod = 100 * time.Millisecond, time.Second

// acceptSession is openSession for an accepted connection. It releases slot.
func (t *Transport) acceptSession(connection net.Conn, slot *anonymous.Slot) (*tlsSession, error) {
	defer slot.Release()
	serverConfig := t.completeTLSConfig(t.config.Credentials.NewServerConfig())
	observingConfig := serverConfig.Clone()
	observingConfig.GetConfigForClient = func(clientHello *tls.ClientHelloInfo) (*tls.Config, error) {
		slot.ExtendGracePeriod(certificateGracePeriod)
		return serverConfig.GetConfigForClient(clientHello)
	}
	newStream := func(socket net.Conn) *tls.Conn { return tls.Server(socket, observingConfig) }
	return t.openSession(t.ctx, connection, newStream, func(ctx context.Context, session *tlsSession) error {
		slot.ExtendGracePeriod(t.config.HandshakeTimeout)
		return t.acceptHello(ctx, session)
	})
}
