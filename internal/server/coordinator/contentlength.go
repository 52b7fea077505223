package coordinator

import (
	"net/http"
	"strconv"
	"strings"
)

// addContentLength gives the unary Connect replies of handler a Content-Length. They have no other framing, and a prefix of a binary
// message is often valid, so a caller could not detect a reply that a proxy has truncated. gRPC has trailers instead.
func addContentLength(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !isGRPC(request) {
			writer = contentLengthWriter{writer}
		}
		handler.ServeHTTP(writer, request)
	}
}

func isGRPC(request *http.Request) bool {
	return strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), "application/grpc")
}

// contentLengthWriter serves a handler that writes its body with one call.
type contentLengthWriter struct{ http.ResponseWriter }

func (w contentLengthWriter) Write(body []byte) (int, error) {
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	return w.ResponseWriter.Write(body)
}
