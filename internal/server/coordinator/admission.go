package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"go.opentelemetry.io/otel/propagation"
	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

const (
	// MaxBodyBytes bounds an encoded request, before and after decompression. It leaves room for the
	// base64 form of record.MaxRequestBytes, which the library enforces on the decoded request.
	MaxBodyBytes = 2 * record.MaxRequestBytes
	// maxDiscardedBytes bounds what is read of the body of a refused call.
	maxDiscardedBytes = 8 * MaxBodyBytes
	// elementBytes estimates the memory of one decoded list element or map entry, with the library's copy.
	// The largest request stays below the default MaxBufferedBytes, so it can run among other calls.
	elementBytes = 192
)

// admissionHandler authenticates a call and bounds its resources before its body is read. It enforces
// the body size itself because connect.WithReadMaxBytes reports resource_exhausted, which would tell
// the caller to retry a request that can never succeed.
type admissionHandler struct {
	next        http.Handler
	options     Options
	calls       *semaphore.Weighted
	bytes       *semaphore.Weighted
	errorWriter *connect.ErrorWriter
	metrics     *metrics
}

func newAdmissionHandler(next http.Handler, options Options, metrics *metrics) *admissionHandler {
	return &admissionHandler{
		next:        next,
		metrics:     metrics,
		options:     options,
		calls:       semaphore.NewWeighted(int64(options.MaxCalls)),
		bytes:       semaphore.NewWeighted(options.MaxBufferedBytes),
		errorWriter: connect.NewErrorWriter(),
	}
}

// authenticateCaller checks the header Authorization against the tokens that are accepted now.
func (h *admissionHandler) authenticateCaller(header http.Header) error {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	switch index := h.options.APITokens.GetCurrent().FindIndex(token); {
	case index < 0 || !strings.EqualFold(scheme, "Bearer"):
		h.metrics.unauthenticated.Inc()
		return newAPIError(connect.CodeUnauthenticated, errors.New(`header Authorization is not "Bearer" followed by the API token`))
	case index > 0:
		h.metrics.alternateTokenCalls.Inc()
	}
	return nil
}

func (h *admissionHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := h.authenticateCaller(request.Header); err != nil {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		if request.ProtoMajor == 1 { // Otherwise net/http waits for the body before it sends the reply.
			writer.Header().Set("Connection", "close")
		}
		_ = h.errorWriter.Write(writer, request, err)
		return
	}
	body := &admittedBody{ReadCloser: request.Body}
	body.reader = chargedReader{source: request.Body, reservation: &body.reservation, quantity: "request body size"}
	if request.URL.Path == jubileev1connect.TransactionServiceExecuteProcedure {
		body.controller = http.NewResponseController(writer)
	}
	if request.ContentLength > MaxBodyBytes {
		err := newBodySizeError("request body size", request.ContentLength)
		if request.ContentLength <= maxDiscardedBytes { // Discarding part of a body would only delay the refusal.
			err = body.refuseRequest(err)
		}
		_ = h.errorWriter.Write(writer, request, err)
		return
	}
	var err error
	if body.reservation, err = h.admitCall(); err != nil {
		_ = h.errorWriter.Write(writer, request, body.refuseRequest(err))
		return
	}
	defer body.releaseCapacity()
	if request.ProtoMajor == 2 {
		connection := getConnection(request.Context())
		connection.beginCall()
		defer connection.endCall()
	}
	ctx := request.Context()
	if request.Header["Traceparent"] != nil {
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.HeaderCarrier(request.Header))
	}
	request = request.WithContext(context.WithValue(ctx, admittedBodyKey{}, body))
	request.Body = body
	h.next.ServeHTTP(writer, request)
}

func newBodySizeError(quantity string, byteCount int64) error {
	return newAPIError(connect.CodeInvalidArgument, fmt.Errorf(
		"%s %d bytes exceeds the limit of %d bytes for an encoded request (%d bytes of keys and values)",
		quantity, byteCount, MaxBodyBytes, record.MaxRequestBytes))
}

type admittedBodyKey struct{}

func getAdmittedBody(ctx context.Context) *admittedBody {
	return ctx.Value(admittedBodyKey{}).(*admittedBody)
}

// admittedBody is a request body that reserves its share of MaxBufferedBytes as it is read.
type admittedBody struct {
	io.ReadCloser
	reservation
	// controller is set for a stream, whose reader counts only the current message.
	controller *http.ResponseController
	reader     chargedReader
}

func (b *admittedBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	if _, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
		err = b.refuseRequest(err)
	}
	return count, err
}

// chargedReader reserves the bytes that it returns, and fails after MaxBodyBytes.
type chargedReader struct {
	source      io.Reader
	reservation *reservation
	// quantity names readBytes in an error.
	quantity  string
	readBytes int64
}

func (r *chargedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.readBytes += int64(count); r.readBytes > MaxBodyBytes {
		return 0, newBodySizeError(r.quantity+" of at least", r.readBytes)
	}
	if err := r.reservation.setReservedBytes(r.reservation.reservedBytes + int64(count)); err != nil {
		return 0, err
	}
	return count, err
}

// refuseRequest discards the rest of the body and returns err. An HTTP/1.1 client that sends the whole body
// before it reads would otherwise see a connection reset, which means "outcome unknown".
func (b *admittedBody) refuseRequest(err error) error {
	if b.controller == nil { // The body of a stream has no end to wait for.
		_, _ = io.CopyN(io.Discard, b.ReadCloser, maxDiscardedBytes)
	}
	return err
}

// reservation is one of MaxCalls, with its share of MaxBufferedBytes.
type reservation struct {
	handler       *admissionHandler
	reservedBytes int64
}

func (h *admissionHandler) admitCall() (reservation, error) {
	if !h.calls.TryAcquire(1) {
		h.metrics.callLimit.Inc()
		return reservation{}, newAPIError(connect.CodeResourceExhausted,
			fmt.Errorf("coordinator is at its limit of %d calls in progress", h.options.MaxCalls))
	}
	return reservation{handler: h}, nil
}

func (r *reservation) releaseCapacity() {
	r.handler.bytes.Release(r.reservedBytes)
	r.handler.calls.Release(1)
}

func (r *reservation) setReservedBytes(byteCount int64) error {
	// A call that is larger than the whole budget runs alone.
	byteCount = min(byteCount, r.handler.options.MaxBufferedBytes)
	switch increase := byteCount - r.reservedBytes; {
	case increase < 0:
		r.handler.bytes.Release(-increase)
	case increase > 0 && !r.handler.bytes.TryAcquire(increase):
		r.handler.metrics.byteLimit.Inc()
		return newAPIError(connect.CodeResourceExhausted, fmt.Errorf(
			"coordinator cannot buffer %d bytes within its limit of %d bytes", byteCount, r.handler.options.MaxBufferedBytes))
	}
	r.reservedBytes = byteCount
	return nil
}

// countElements returns the number of list elements and map entries in a request, up to apiwire.MaxListElements.
func countElements(message any) (count int) {
	switch request := message.(type) {
	case *jubileev1.CommitRequest:
		count = len(request.GetAfterTransactionIds()) + len(request.GetConditions())
		for _, write := range request.GetWrites() {
			count += 1 + len(write.GetPut().GetFields()) + len(write.GetPut().GetCounters())
		}
	case *jubileev1.ReadRequest:
		count = len(request.GetConditions())
		for _, selector := range request.GetKeys() {
			count += 1 + len(selector.GetFields())
		}
	}
	return min(count, apiwire.MaxListElements)
}
