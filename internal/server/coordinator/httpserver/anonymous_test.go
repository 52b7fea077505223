package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/filelimit"
)

func requireTestToken(server *Server) {
	server.IsAuthenticated = func(authorization string) bool { return authorization == "token" }
}

func TestAnonymousStreamsAreBoundedAndExcludeNoOtherCaller(t *testing.T) {
	s := startServer(t, requireTestToken)
	c, streamID := s.dialHTTP2(), uint32(1)
	for range maxSharedAnonymousStreams + 1 {
		c.openStream(streamID, "/wait", true)
		<-s.started
		streamID += 2
	}
	c.openStream(streamID, "/echo", true)
	c.requireFrames(fmt.Sprint(streamID, " reset REFUSED_STREAM"))
	c.openStream(streamID+2, "/echo", true, "authorization", "token")
	c.requireFrames(fmt.Sprint(streamID+2, " status 200"))

	healthChecker := s.dialHTTP2()
	for index, path := range []string{"/refuse", "/refuse", "/echo"} {
		healthChecker.openStream(uint32(2*index+1), path, true)
	}
	healthChecker.requireFrames("1 status 429", `1 data "refused\n"`, "3 status 429", `3 data "refused\n"`, "5 status 200")
}

func TestOnlyAnonymousConnectionsAreEvicted(t *testing.T) {
	s := startServer(t, requireTestToken)
	http1Socket, http2Client, anonymousClient := s.dialServer(), s.dialHTTP2(), s.dialHTTP2()
	requireReplies := func(streamID uint32) {
		_, _ = io.WriteString(http1Socket, "GET /echo HTTP/1.1\r\nHost: a\r\nAuthorization: token\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(http1Socket), nil)
		require.NoError(t, err)
		response.Body.Close()
		http2Client.openStream(streamID, "/echo", true, "authorization", "token")
		http2Client.requireFrames(fmt.Sprint(streamID, " status 200"))
	}
	requireReplies(1)
	anonymousClient.openStream(1, "/echo", true)
	anonymousClient.requireFrames("1 status 200")
	for range getMaxAnonymousConnections() {
		s.dialHTTP2()
	}
	anonymousClient.requireFrames("EOF")
	requireReplies(3)
}

func TestBurstOfSlowValidConnectionsIsServed(t *testing.T) {
	s := startServer(t, requireTestToken)
	clients := make([]frameClient, min(3000, filelimit.GetMaxConnections()/6))
	for index := range clients {
		clients[index] = s.dialHTTP2()
	}
	_ = clients[len(clients)-1].WritePing(false, [8]byte{})
	clients[len(clients)-1].requireFrames("ping")
	for _, c := range clients {
		c.openStream(1, "/echo", true, "authorization", "token")
		c.requireFrames("1 status 200")
	}
}
