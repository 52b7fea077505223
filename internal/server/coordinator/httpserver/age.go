package httpserver

import (
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/net/http2"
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
func (c *http2Connection) announceExpiry(frameType http2.FrameType) {
	if (frameType == http2.FrameHeaders || frameType == http2.FrameData) && !c.isExpiryAnnounced && !c.isClosing && c.server.isExpired(c.age) {
		c.isExpiryAnnounced = true
		_ = c.encoder.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	}
}
