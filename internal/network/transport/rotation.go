package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"jubilee.example/jubilee/internal/config/credentials"
)

// renewalPolls is the mean number of polls of the credentials after which a connection with a replaced
// certificate closes. A node that closed all of them at once would appear to have failed.
const renewalPolls = 4

var errCertificateReplaced = errors.New("the local certificate was replaced")

// monitorCredentials reloads the credentials, and closes the connections that they no longer cover.
func (t *Transport) monitorCredentials() {
	t.config.Credentials.Watch(t.ctx, t.config.Logger, func() {
		current := t.config.Credentials.GetCurrent()
		for _, connection := range t.connections.Range {
			connection.(*Connection).checkCredentials(current)
		}
	})
}

func (c *Connection) checkCredentials(current *credentials.Material) {
	session := c.session.Load()
	if session == nil || session.material == current {
		return
	}
	if _, err := current.VerifyPeer(session.peerCertificate); err != nil {
		c.Refuse(fmt.Errorf("certificate is retired: %w", err))
	} else if current.HasSameCertificate(session.material) {
		session.material = current
	} else if rand.N(renewalPolls) == 0 {
		c.cancel(errCertificateReplaced)
	}
}

// ListOutdatedPeers returns the peer of each connection on which it presented a certificate of another
// CA than the newest trusted one. It is empty outside a rotation.
func (t *Transport) ListOutdatedPeers() (peers []credentials.Identity) {
	current := t.config.Credentials.GetCurrent()
	if len(current.TrustedFingerprints) == 1 {
		return nil
	}
	for _, connection := range t.connections.Range {
		if session := connection.(*Connection).session.Load(); session != nil {
			if issuer, _ := current.VerifyPeer(session.peerCertificate); issuer != current.TrustedFingerprints[len(current.TrustedFingerprints)-1] {
				peers = append(peers, session.peer)
			}
		}
	}
	return peers
}

// GetCredentials returns the certificate and the CAs in use.
func (t *Transport) GetCredentials() *credentials.Material { return t.config.Credentials.GetCurrent() }
