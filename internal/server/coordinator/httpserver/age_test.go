package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiredConnectionIsAnnouncedAndRefusesNoRequest(t *testing.T) {
	var maxAge atomic.Int64
	maxAge.Store(int64(time.Hour))
	s := startServer(t, func(s *Server) { s.GetMaxConnectionAge = func() time.Duration { return time.Duration(maxAge.Load()) } })
	c, socket := s.dialHTTP2(), s.dialServer()
	sendHTTP1Request := func() (isLast bool) {
		_, _ = io.WriteString(socket, "GET /echo HTTP/1.1\r\nHost: localhost\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Close
	}
	c.openStream(1, "/echo", true)
	c.requireFrames("1 status 200")
	require.False(t, sendHTTP1Request())

	maxAge.Store(0)
	c.openStream(3, "/echo", true)
	c.requireFrames("goaway 2147483647 NO_ERROR", "3 status 200")
	c.openStream(5, "/echo", true)
	c.requireFrames("5 status 200")
	require.True(t, sendHTTP1Request())
}

func TestExpiryPolicyPreventsGoAwayUnlessItIsUrgent(t *testing.T) {
	var isUrgent atomic.Bool
	var policy atomic.Uint32
	s := startServer(t, func(s *Server) {
		s.GetMaxConnectionAge, s.IsExpiryUrgent = func() time.Duration { return 0 }, isUrgent.Load
		s.GetExpiryPolicy = func(_, _ string) ExpiryPolicy { return ExpiryPolicy(policy.Load()) }
	})
	c := s.dialHTTP2()
	policy.Store(uint32(ExpiryDefer))
	c.openStream(1, "/echo", false) // Its handler waits for the body.
	c.openStream(3, "/echo", true)
	c.requireFrames("3 status 200")
	policy.Store(uint32(ExpiryAnnounce))
	c.openStream(5, "/echo", true)
	c.requireFrames("5 status 200")
	isUrgent.Store(true)
	c.openStream(7, "/echo", true)
	c.requireFrames("goaway 2147483647 NO_ERROR", "7 status 200")

	isUrgent.Store(false)
	c = s.dialHTTP2()
	policy.Store(uint32(ExpiryIgnore))
	c.openStream(1, "/echo", true)
	c.requireFrames("1 status 200")
	policy.Store(uint32(ExpiryAnnounce))
	c.openStream(3, "/echo", true)
	c.requireFrames("goaway 2147483647 NO_ERROR", "3 status 200")
}
