package httpserver

import (
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// serveHTTP1 is the handler of net/http, which also gets the first line of HTTP/2 on a connection without ALPN.
func (s *Server) serveHTTP1(writer http.ResponseWriter, request *http.Request) {
	if request.ProtoMajor == 2 {
		if socket, buffers, err := http.NewResponseController(writer).Hijack(); err == nil {
			defer s.releaseConnection(socket)
			firstLine, _, _ := strings.Cut(http2.ClientPreface, "SM")
			s.serveHTTP2(socket, io.MultiReader(strings.NewReader(firstLine), buffers.Reader))
		}
		return
	}
	if s.IsAuthenticated(request.Header.Get("Authorization")) {
		s.releaseAnonymousSlot(request.Context().Value(socketKey{}).(net.Conn))
	}
	isExpired := s.isExpired(request.Context().Value(ageKey{}).(connectionAge))
	if isExpired {
		writer.Header().Set("Connection", "close")
	}
	body, selected := &http1Body{source: request.Body}, *request
	selected.Body = body
	reply := &http1Writer{ResponseWriter: writer, policy: s.StallPolicy}
	s.SelectHandler(request.URL.EscapedPath(), request.Header.Get("Content-Type")).ServeHTTP(reply, &selected)
	if reply.hasOwnPolicy { // net/http writes the end of the reply.
		reply.setWriteDeadline(time.Now().Add(s.TransferTimeout))
	}
	awaitsContinue := !body.wasRead && request.Header["Expect"] != nil
	if !awaitsContinue && (isExpired || writer.Header()["Connection"] == nil) && request.ContentLength <= s.MaxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, request.Body, s.MaxDiscardedBytes) // Otherwise net/http closes the connection.
	}
}

// http1Body stays readable after its handler has closed it.
type http1Body struct {
	source  io.Reader
	wasRead bool
}

func (b *http1Body) Read(buffer []byte) (int, error) {
	b.wasRead = true
	return b.source.Read(buffer)
}

func (*http1Body) Close() error { return nil }
