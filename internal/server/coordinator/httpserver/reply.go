package httpserver

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// maxBufferedReplyBytes is the size up to which a reply is sent at once.
const maxBufferedReplyBytes = 32 << 10

var replyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// runHandler closes the stream after handler, unless that has extended its reply.
func (s *http2Stream) runHandler(handler http.Handler, request *http.Request) {
	w := &replyWriter{stream: s, header: http.Header{}, status: http.StatusOK, omitsBody: request.Method == http.MethodHead}
	w.producerCount.Store(1)
	defer func() {
		if cause := recover(); cause != nil {
			s.connection.server.Logger.Error("handler panicked", "path", request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			w.hasPanicked = true
		}
		w.removeProducer()
	}()
	handler.ServeHTTP(w, request)
}

// ExtendReply lets a handler of a Server use writer and its request's context until it calls finish, which it must do
// once. The handler must end with wait. Over HTTP/2 that returns at once, so an idle reply needs no goroutine.
func ExtendReply(writer http.ResponseWriter) (finish, wait func()) {
	if w, isHTTP2 := writer.(*replyWriter); isHTTP2 {
		w.producerCount.Add(1)
		return w.removeProducer, func() {}
	}
	finished := make(chan struct{})
	return func() { close(finished) }, func() { <-finished }
}

// removeProducer completes the reply and closes the stream after the last producer.
func (w *replyWriter) removeProducer() {
	if w.producerCount.Add(-1) > 0 {
		return
	}
	if !w.hasPanicked {
		if w.sendBuffer(w.buffer == nil || w.buffer.Len() == 0); w.err == nil {
			var fields [8]hpack.HeaderField
			w.stream.sendFields(appendFields(fields[:0], w.header, true), true)
		}
	}
	w.stream.closeStream(!w.hasPanicked && w.err == nil)
	w.stream.connection.handlers.Done()
}

// replyWriter is the http.ResponseWriter of HTTP/2. Unlike in net/http, the header includes the fields that are set after
// WriteHeader, until the first bytes are sent. So a gRPC error without a message takes one frame.
type replyWriter struct {
	stream                  *http2Stream
	header                  http.Header
	status                  int
	buffer                  *bytes.Buffer // nil if it would be empty.
	omitsBody, isHeaderSent bool
	err                     error
	// producerCount counts the handler and its calls of ExtendReply, until they end.
	producerCount atomic.Int32
	hasPanicked   bool
}

func (w *replyWriter) Header() http.Header    { return w.header }
func (w *replyWriter) WriteHeader(status int) { w.status = status }
func (w *replyWriter) Flush()                 { w.sendBuffer(false) }

// SetReadDeadline serves http.ResponseController.
func (w *replyWriter) SetReadDeadline(deadline time.Time) error {
	w.stream.setReadDeadline(deadline)
	return nil
}

func (w *replyWriter) Write(data []byte) (int, error) {
	if w.buffer == nil {
		w.buffer = replyBuffers.Get().(*bytes.Buffer)
	}
	if w.buffer.Len()+len(data) <= maxBufferedReplyBytes {
		w.buffer.Write(data)
	} else {
		w.Flush()
		w.sendData(data)
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *replyWriter) sendData(data []byte) {
	if w.err == nil && !w.omitsBody && len(data) > 0 {
		w.err = w.stream.sendBody(data)
	}
}

func (w *replyWriter) sendBuffer(endsWithHeader bool) {
	if !w.isHeaderSent {
		w.isHeaderSent = true
		var fields [8]hpack.HeaderField
		w.stream.sendFields(appendHeader(fields[:0], w.status, w.header), endsWithHeader)
	}
	if w.buffer != nil {
		w.sendData(w.buffer.Bytes())
		w.buffer.Reset()
		replyBuffers.Put(w.buffer)
		w.buffer = nil
	}
}

// appendFields appends the trailer fields of header, or the others. It omits invalid values, and the fields that the protocol sets.
func appendFields(fields []hpack.HeaderField, header http.Header, isTrailer bool) []hpack.HeaderField {
	for key, values := range header {
		name, hasPrefix := strings.CutPrefix(key, http.TrailerPrefix)
		if hasPrefix != isTrailer || name == "Connection" || name == "Trailer" {
			continue
		}
		name = strings.ToLower(name)
		// Other values rarely repeat, and would evict these from the compression table.
		isIndexed := strings.HasPrefix(name, "grpc-") || name == "content-type" || name == "accept-encoding"
		for _, value := range values {
			// Connect refuses a compression with an empty grpc-encoding. In the compression table, that fails later calls of the C library.
			if httpguts.ValidHeaderFieldValue(value) && (value != "" || name != "grpc-encoding") {
				fields = append(fields, hpack.HeaderField{Name: name, Value: value, Sensitive: !isIndexed})
			}
		}
	}
	return fields
}

func appendHeader(fields []hpack.HeaderField, status int, header http.Header) []hpack.HeaderField {
	return appendFields(append(fields, hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)}), header, false)
}

// FixedReply is a handler whose reply never changes. An HTTP/2 connection sends it without a goroutine, a
// stream or an http.Request.
type FixedReply struct {
	status      int
	header      http.Header
	body        []byte
	http2Fields []hpack.HeaderField
}

// RecordReply returns what writeReply writes, which must have no trailer and a body of at most 16 KiB.
func RecordReply(writeReply func(http.ResponseWriter)) *FixedReply {
	recorder := &replyRecorder{header: http.Header{}}
	writeReply(recorder)
	status := cmp.Or(recorder.status, http.StatusOK)
	return &FixedReply{status, recorder.header, recorder.Bytes(), appendHeader(nil, status, recorder.header)}
}

func (r *FixedReply) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	maps.Copy(writer.Header(), r.header)
	writer.WriteHeader(r.status)
	_, _ = writer.Write(r.body) // The Server handles a failed reply.
}

// replyRecorder is an http.ResponseWriter.
type replyRecorder struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *replyRecorder) Header() http.Header    { return r.header }
func (r *replyRecorder) WriteHeader(status int) { r.status = status }
