package httpserver

import (
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/net/http2"
)

// ExpiryPolicy is the effect of a request on an HTTP/2 connection that has reached its age.
type ExpiryPolicy uint8

const (
	// ExpiryAnnounce answers a frame of the request with GOAWAY.
	ExpiryAnnounce ExpiryPolicy = iota
	// ExpiryIgnore leaves that to other requests.
	ExpiryIgnore
	// ExpiryDefer prevents it until the request has ended.
	ExpiryDefer
)

// ageKey is the context key of the connectionAge of an HTTP/1.1 connection.
type ageKey struct{}

// connectionAge decides when a caller is asked to connect again, which lets a load balancer choose another server.
type connectionAge struct {
	startTime time.Time
	// limitFactor spreads the expiry of connections that were opened together.
	limitFactor float64
}

func newConnectionAge() connectionAge {
	return connectionAge{startTime: time.Now(), limitFactor: 1 - rand.Float64()/2}
}

func (s *Server) isExpired(age connectionAge) bool {
	return s.GetMaxConnectionAge != nil && float64(time.Since(age.startTime)) > age.limitFactor*float64(s.GetMaxConnectionAge())
}

// announceExpiry sends the graceful GOAWAY of RFC 9113, section 6.8, which refuses no stream. The caller closes the
// connection, or IdleTimeout does. It follows only the frames of a request: GOAWAY on an idle connection can crash connect-node.
func (c *http2Connection) announceExpiry(policy ExpiryPolicy) {
	if c.isExpiryAnnounced || c.isClosing || !c.server.isExpired(c.age) {
		return
	}
	if policy == ExpiryAnnounce && c.deferringStreamCount == 0 || c.server.IsExpiryUrgent != nil && c.server.IsExpiryUrgent() {
		c.isExpiryAnnounced = true
		_ = c.encoder.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	}
}

// getExpiryPolicy returns the policy of a request with path and fields.
func (s *Server) getExpiryPolicy(path string, fields headerFields) ExpiryPolicy {
	if s.GetExpiryPolicy == nil {
		return ExpiryAnnounce
	}
	return s.GetExpiryPolicy(path, fields.findValue("user-agent"))
}
