package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// exchangeText sends input, and returns the status and the body of each reply until the server closes the connection.
func (s *testServer) exchangeText(input string) (replies []string) {
	socket := s.dialServer()
	_, err := io.WriteString(socket, input)
	require.NoError(s, err)
	for reader := bufio.NewReader(socket); ; {
		if _, err := reader.Peek(1); err != nil {
			require.ErrorIs(s, err, io.EOF)
			return replies
		}
		response, err := http.ReadResponse(reader, nil)
		require.NoError(s, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(s, err)
		require.NoError(s, response.Body.Close())
		if response.Close {
			_ = socket.(*net.TCPConn).CloseWrite() // The server may have closed the connection.
		}
		replies = append(replies, strings.TrimSpace(fmt.Sprintf("%d %.7s", response.StatusCode, body)))
	}
}

func TestHTTP1RequestBoundaries(t *testing.T) {
	const echo, refuse, last = "POST /echo HTTP/1.1\r\nHost: a\r\n", "POST /refuse HTTP/1.1\r\nHost: a\r\n", "GET /echo HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"
	s := startServer(t)
	for input, expected := range map[string][]string{
		echo + "Content-Length: 1\r\n\r\na" + last:                                  {"200 a", "200"},
		echo + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n" + last:       {"200 a", "200"},
		echo + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\na" + last:          {"100", "200 a", "200"},
		refuse + fmt.Sprintf("Content-Length: %d\r\n\r\n", len(last)) + last + last: {"429 refused", "200"},
		refuse + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n":                {"429 refused"},
		refuse + fmt.Sprintf("Content-Length: %d\r\n\r\n", testMaxDiscardedBytes+1): {"429 refused"},
		refuse + "Transfer-Encoding: chunked\r\n\r\nx\r\n" + last:                   {"429 refused"},
		echo + "Transfer-Encoding: chunked\r\n\r\nx\r\n" + last:                     {"400"},
		"GET /echo HTTP/1.0\r\n\r\n" + last:                                         {"200"},
		"GET /echo HTTP/1.0\r\nConnection: keep-alive\r\n\r\n" + last:               {"200", "200"},
		"GET /trailer HTTP/1.0\r\nConnection: keep-alive\r\n\r\n" + last:            {"200"},
		echo + "Content-Length : 1\r\n\r\n" + last:                                  {"400 400 Bad"},
		echo + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n" + last:              {"400 400 Bad"},
		echo + "Transfer-Encoding: gzip\r\n\r\n" + last:                             {"501 Unsuppo"},
		echo + "Echo: " + strings.Repeat("a", 2*maxHeaderBytes) + "\r\n\r\n" + last: {"431 431 Req"},
		"GET /echo HTTP/3.0\r\n\r\n":                                                {"505 505 HTT"},
	} {
		require.Equal(t, expected, s.exchangeText(input), "%.100q", input)
	}
}

func TestHTTP1IdleTimeoutClosesTheConnection(t *testing.T) {
	s := startServer(t, func(s *Server) { s.IdleTimeout = time.Millisecond })
	require.Equal(t, []string{"200"}, s.exchangeText("GET /echo HTTP/1.1\r\nHost: a\r\n\r\n"))
}

func TestHTTP1ConnectionContinuesAfterABlockedRequest(t *testing.T) {
	s := startServer(t)
	socket := s.dialServer()
	reader := bufio.NewReader(socket)
	for index := range 2 {
		_, err := io.WriteString(socket, "GET /wait HTTP/1.1\r\nHost: a\r\n\r\n")
		require.NoError(t, err)
		started := <-s.started
		time.Sleep(100 * time.Millisecond) // The server reads from the socket meanwhile, to detect a disconnect.
		require.NoError(t, started.Err(), "request %d", index)
		s.released <- struct{}{}
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
}
