package coordinator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// watchEncoder writes the responses of one call of Watch.
type watchEncoder interface {
	// receiveRequest returns the request and the caller's deadline, which is zero if there is none.
	receiveRequest(request *http.Request) (*encodedRequest, time.Time, error)
	writeResponse(response *jubileev1.WatchResponse) error
	// endStream sends last, if it is not nil, and then err as the status of the call.
	endStream(last *jubileev1.WatchResponse, err error)
}

// errAnswered means that Connect has refused a request and has written the reply.
var errAnswered = errors.New("the request is answered")

// newWatchEncoder serves plain JSON as lines, since a stream of Connect needs envelopes. It disables the buffering of nginx.
func newWatchEncoder(writer http.ResponseWriter, request *http.Request) watchEncoder {
	writer.Header().Set("X-Accel-Buffering", "no")
	contentType := request.Header.Get("Content-Type")
	mediaType, _, _ := mime.ParseMediaType(contentType)
	if mediaType == "application/json" && request.Method == http.MethodPost {
		return &lineEncoder{writer: writer}
	}
	encoder := &envelopeEncoder{writer: writer, contentType: contentType, format: apiwire.Binary}
	if strings.HasSuffix(mediaType, "+json") {
		encoder.format = apiwire.JSON
	}
	return encoder
}

func writeAndFlush(writer http.ResponseWriter, data []byte) error {
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // HTTP/2 has that timeout for each write.
	_, err := writer.Write(data)
	return errors.Join(err, controller.Flush())
}

func newPostRequest(contentType string, body []byte) *http.Request {
	return &http.Request{
		Method: http.MethodPost, URL: &url.URL{}, ProtoMajor: 2, Header: http.Header{"Content-Type": {contentType}},
		Body: io.NopCloser(bytes.NewReader(body)),
	}
}

// lineEncoder reports an error that precedes the first line as Read does.
type lineEncoder struct {
	writer  http.ResponseWriter
	hasLine bool
}

func (e *lineEncoder) receiveRequest(request *http.Request) (*encodedRequest, time.Time, error) {
	body := getAdmittedBody(request.Context())
	body.callContext = request.Context()
	<-body.released
	data, err := io.ReadAll(request.Body)
	return &encodedRequest{data: data, format: apiwire.JSON}, time.Time{}, err
}

func (e *lineEncoder) writeResponse(response *jubileev1.WatchResponse) error {
	return e.writeLine(response)
}

func (e *lineEncoder) writeLine(response proto.Message) error {
	line, err := apiwire.JSON.Marshal(response)
	if err != nil {
		return err
	}
	e.writer.Header().Set("Content-Type", "application/x-ndjson")
	e.hasLine = true
	return writeAndFlush(e.writer, append(line, '\n'))
}

func (e *lineEncoder) endStream(last *jubileev1.WatchResponse, err error) {
	if e.hasLine {
		_ = e.writeResponse(last) // The caller may be gone.
		return
	}
	if last != nil {
		e.writer.Header().Set(apiwire.SessionTokenHeader, last.GetError().GetSessionToken())
	}
	_ = errorWriter.Write(e.writer, newPostRequest("application/json", nil), err)
}

// envelopeEncoder serves gRPC, gRPC-Web and Connect's streams, which differ only in their start and end. A handler of
// Connect holds a goroutine until its stream ends. So one call of it receives the request, and another writes the end.
type envelopeEncoder struct {
	writer      http.ResponseWriter
	contentType string
	format      apiwire.Format
}

// envelopePrefixBytes precede each message: its flags, which are 0 without compression, and its length.
const envelopePrefixBytes = 5

type (
	connectWatchStream = connect.ServerStream[jubileev1.WatchResponse]
	watchStep          func(context.Context, *encodedRequest, *connectWatchStream) error
	watchStepKey       struct{}
)

func runWatchStep(ctx context.Context, call *connect.Request[encodedRequest], stream *connectWatchStream) error {
	return ctx.Value(watchStepKey{}).(watchStep)(ctx, call.Msg, stream)
}

var (
	watchStartHandler = connect.NewServerStreamHandler(jubileev1connect.TransactionServiceWatchProcedure, runWatchStep, handlerOptions)
	watchEndHandler   = connect.NewServerStreamHandler(jubileev1connect.TransactionServiceWatchProcedure, runWatchStep, codecOptions)
)

func serveWatchStep(handler http.Handler, writer http.ResponseWriter, request *http.Request, step watchStep) {
	handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), watchStepKey{}, step)))
}

func (e *envelopeEncoder) receiveRequest(request *http.Request) (received *encodedRequest, deadline time.Time, err error) {
	writer, err := &detachableWriter{e.writer}, errAnswered
	serveWatchStep(watchStartHandler, writer, request, func(ctx context.Context, message *encodedRequest, _ *connectWatchStream) error {
		deadline, _ = ctx.Deadline()
		received, err = message, nil
		writer.ResponseWriter = discardingWriter{}
		return nil
	})
	return received, deadline, err
}

func (e *envelopeEncoder) writeResponse(response *jubileev1.WatchResponse) error {
	envelope, err := e.format.MarshalAppend(make([]byte, envelopePrefixBytes), response)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(envelope[1:], uint32(len(envelope)-envelopePrefixBytes))
	return writeAndFlush(e.writer, envelope)
}

func (e *envelopeEncoder) endStream(last *jubileev1.WatchResponse, err error) {
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	request := newPostRequest(e.contentType, make([]byte, envelopePrefixBytes))
	serveWatchStep(watchEndHandler, e.writer, request, func(_ context.Context, _ *encodedRequest, stream *connectWatchStream) error {
		if last != nil {
			_ = stream.Send(last) // The caller may be gone.
		}
		return err
	})
}

// detachableWriter lets a handler's later output go to another writer.
type detachableWriter struct{ http.ResponseWriter }

func (w *detachableWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

type discardingWriter struct{}

func (discardingWriter) Header() http.Header            { return http.Header{} }
func (discardingWriter) WriteHeader(int)                {}
func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }
