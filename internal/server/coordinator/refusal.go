package coordinator

import (
	"errors"
	"maps"
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"jubilee.example/jubilee/api/jubileev1"
)

// refusal is one cause of resource_exhausted. Its replies are encoded in advance, because the time
// that refusals take during an overload is lost to the admitted calls.
type refusal struct {
	message string
	counter prometheus.Counter
	// replies has the unary reply for each common Content-Type, and result the reply in a stream.
	replies map[string]*recordedReply
	result  *jubileev1.CallResult_Error
}

func newRefusal(counter prometheus.Counter, message string) *refusal {
	r := &refusal{message: message, counter: counter, replies: map[string]*recordedReply{}}
	r.result = &jubileev1.CallResult_Error{Error: newErrorResult(r.newError(), "").GetError()}
	for _, contentType := range []string{"application/json", "application/proto", "application/grpc", "application/grpc+proto"} {
		reply := &recordedReply{header: http.Header{}, status: http.StatusOK}
		_ = errorWriter.Write(reply, &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {contentType}}}, r.newError()) // reply cannot fail.
		// gRPC allows the trailers of a reply without a message among its headers, which saves a frame.
		reply.header.Del("Trailer")
		r.replies[contentType] = reply
	}
	return r
}

func (r *refusal) newError() error {
	return newAPIError(connect.CodeResourceExhausted, errors.New(r.message))
}

func (r *refusal) countError() error {
	r.counter.Inc()
	return r.newError()
}

func (r *refusal) writeReply(writer http.ResponseWriter, request *http.Request) {
	reply := r.replies[request.Header.Get("Content-Type")]
	if reply == nil {
		_ = errorWriter.Write(writer, request, r.countError())
		return
	}
	r.counter.Inc()
	maps.Copy(writer.Header(), reply.header)
	writer.WriteHeader(reply.status)
	_, _ = writer.Write(reply.body)
}

// recordedReply is an http.ResponseWriter.
type recordedReply struct {
	header http.Header
	status int
	body   []byte
}

func (r *recordedReply) Header() http.Header    { return r.header }
func (r *recordedReply) WriteHeader(status int) { r.status = status }

func (r *recordedReply) Write(data []byte) (int, error) {
	r.body = append(r.body, data...)
	return len(data), nil
}
