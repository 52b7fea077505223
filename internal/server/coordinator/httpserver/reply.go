package httpserver

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// maxBufferedReplyBytes is the size up to which a reply is sent at once, with its length.
const maxBufferedReplyBytes = 32 << 10

var replyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// replySender encodes one reply in the protocol of its connection. SetReadDeadline serves http.ResponseController.
type replySender interface {
	// sendHeader takes the length of the body, or -1 if it is unknown or a trailer may follow.
	sendHeader(status int, header http.Header, bodyBytes int)
	sendBody(data []byte) error
	// endReply sends the fields of header that have http.TrailerPrefix.
	endReply(header http.Header) error
	SetReadDeadline(time.Time) error
}

// replyWriter is an http.ResponseWriter. Unlike in net/http, the header includes the fields that are set after
// WriteHeader, until the first bytes are sent. So a gRPC error without a message takes one frame.
type replyWriter struct {
	replySender
	header                  http.Header
	status                  int
	buffer                  *bytes.Buffer // nil if it would be empty.
	omitsBody, isHeaderSent bool
	err                     error
}

func (w *replyWriter) Header() http.Header    { return w.header }
func (w *replyWriter) WriteHeader(status int) { w.status = status }
func (w *replyWriter) Flush()                 { w.sendBuffer(-1) }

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
		w.err = w.sendBody(data)
	}
}

func (w *replyWriter) sendBuffer(bodyBytes int) {
	if !w.isHeaderSent {
		w.isHeaderSent = true
		w.sendHeader(w.status, w.header, bodyBytes)
	}
	if w.buffer != nil {
		w.sendData(w.buffer.Bytes())
		w.buffer.Reset()
		replyBuffers.Put(w.buffer)
		w.buffer = nil
	}
}

func (w *replyWriter) finishReply() error {
	bodyBytes := 0
	if w.buffer != nil {
		bodyBytes = w.buffer.Len()
	}
	if w.sendBuffer(bodyBytes); w.err != nil {
		return w.err
	}
	return w.endReply(w.header)
}

// visitFields visits the trailer fields of header, or the others. It omits invalid values, and the fields that the protocol sets.
func visitFields(header http.Header, isTrailer bool, visit func(name, value string)) {
	for key, values := range header {
		name, hasPrefix := strings.CutPrefix(key, http.TrailerPrefix)
		if hasPrefix != isTrailer || name == "Connection" || name == "Content-Length" || name == "Trailer" {
			continue
		}
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				visit(name, value)
			}
		}
	}
}

// appendHTTP2Fields appends the fields that visitFields selects.
func appendHTTP2Fields(fields []hpack.HeaderField, header http.Header, isTrailer bool) []hpack.HeaderField {
	visitFields(header, isTrailer, func(name, value string) {
		name = strings.ToLower(name)
		// Other values rarely repeat, and would evict these from the compression table.
		isIndexed := strings.HasPrefix(name, "grpc-") || name == "content-type" || name == "accept-encoding"
		fields = append(fields, hpack.HeaderField{Name: name, Value: value, Sensitive: !isIndexed})
	})
	return fields
}

func appendHTTP2Header(fields []hpack.HeaderField, status int, header http.Header) []hpack.HeaderField {
	return appendHTTP2Fields(append(fields, hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)}), header, false)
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
	return &FixedReply{status, recorder.header, recorder.Bytes(), appendHTTP2Header(nil, status, recorder.header)}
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
