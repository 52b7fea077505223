package coordinator

import (
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

// refusal is one cause of resource_exhausted. Its replies are encoded in advance, because the time
// that refusals take during an overload is lost to the admitted calls.
type refusal struct {
	message string
	counter prometheus.Counter
	// replies has the unary reply for each common Content-Type, and result the reply in a stream.
	replies       map[string]*httpserver.FixedReply
	result        *jubileev1.CallResult_Error
	encodedResult []byte
}

func newRefusal(counter prometheus.Counter, message string) *refusal {
	r := &refusal{message: message, counter: counter, replies: map[string]*httpserver.FixedReply{}}
	r.result = &jubileev1.CallResult_Error{Error: newErrorResult(r.newError(), "").GetError()}
	r.encodedResult, _ = proto.Marshal(&jubileev1.CallResult{Response: r.result}) // Its strings are valid UTF-8.
	for _, contentType := range []string{"application/json", "application/proto", "application/grpc", "application/grpc+proto"} {
		r.replies[contentType] = httpserver.RecordReply(func(writer http.ResponseWriter) {
			r.writeReply(writer, &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {contentType}}})
		})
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

func (r *refusal) getReply(contentType string) http.Handler {
	if reply := r.replies[contentType]; reply != nil {
		return reply
	}
	return http.HandlerFunc(r.writeReply)
}

func (r *refusal) writeReply(writer http.ResponseWriter, request *http.Request) {
	_ = errorWriter.Write(writer, request, r.newError()) // The server handles a failed reply.
}
