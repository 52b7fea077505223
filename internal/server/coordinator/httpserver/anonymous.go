package httpserver

import (
	"crypto/tls"
	"net"
	"time"

	"jubilee.example/jubilee/internal/base/anonymous"
	"jubilee.example/jubilee/internal/base/filelimit"
)

// These bound what callers without valid credentials take. A connection is anonymous until its first authenticated request.
const (
	// maxAnonymousConnections admits a burst of valid callers with one connection for each call of a coordinator.
	maxAnonymousConnections = 8192
	anonymousGracePeriod    = 500 * time.Millisecond
	// maxAnonymousOutputBytes replaces maxOutputBytes.
	maxAnonymousOutputBytes = 16 << 10
	// maxSharedAnonymousStreams applies to all HTTP/2 connections together. Each has one more of its own, so that other
	// connections cannot fail its health check.
	maxSharedAnonymousStreams = 256
)

// socketKey is the context key of the net.Conn of an HTTP/1.1 request.
type socketKey struct{}

func getMaxAnonymousConnections() int {
	return max(min(maxAnonymousConnections, filelimit.GetMaxConnections()/2), 1)
}

func unwrapTLS(socket net.Conn) net.Conn {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		return secured.NetConn()
	}
	return socket
}

func (s *Server) acquireAnonymousSlot(socket net.Conn) {
	slot, hasEvicted := s.anonymousLimiter.AcquireSlot(s.shutdown, socket, anonymousGracePeriod)
	if s.anonymousSlots.Store(socket, slot); hasEvicted {
		s.logWarning("closed a connection without credentials; such connections are at their maximum, or at their share of the limit on open files")
	}
}

func (s *Server) releaseAnonymousSlot(socket net.Conn) {
	if slot, wasAnonymous := s.anonymousSlots.LoadAndDelete(unwrapTLS(socket)); wasAnonymous {
		slot.(*anonymous.Slot).Release()
	}
}

// authenticateRequest checks the request that c.header holds.
func (c *http2Connection) authenticateRequest() bool {
	isAuthenticated := c.server.IsAuthenticated(c.header.fields.findValue("authorization"))
	if isAuthenticated && c.outputLimitBytes != maxOutputBytes {
		c.outputLimitBytes = maxOutputBytes
		c.server.releaseAnonymousSlot(c.socket)
	}
	return isAuthenticated
}

func (c *http2Connection) tryAcquireAnonymousStream() bool {
	if c.anonymousStreamCount > 0 && !c.server.sharedAnonymousStreams.TryAcquire(1) {
		return false
	}
	c.anonymousStreamCount++
	return true
}

func (c *http2Connection) releaseAnonymousStream() {
	if c.anonymousStreamCount--; c.anonymousStreamCount > 0 {
		c.server.sharedAnonymousStreams.Release(1)
	}
}
