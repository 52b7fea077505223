package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.opentelemetry.io/otel/propagation"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/protocol/record"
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
	next    http.Handler
	options Options
	metrics *metrics
	budget  *budget
	gate    *cpuGate
	shedder *shedder

	callRefusal, byteRefusal, cpuRefusal *refusal
}

var errorWriter = connect.NewErrorWriter()

func newAdmissionHandler(next http.Handler, options Options, metrics *metrics) *admissionHandler {
	limitMessage := fmt.Sprintf("coordinator is at its limit of %d calls or %d bytes in progress", options.MaxCalls, options.MaxBufferedBytes)
	return &admissionHandler{
		next: next, metrics: metrics, options: options,
		budget: newBudget(options.MaxCalls, options.MaxBufferedBytes), gate: &cpuGate{}, shedder: &shedder{},
		callRefusal: newRefusal(metrics.callLimit, limitMessage),
		byteRefusal: newRefusal(metrics.byteLimit, limitMessage),
		cpuRefusal:  newRefusal(metrics.cpuLimit, "calls arrive faster than the coordinator's CPUs execute them"),
	}
}

// admitCall returns the reservation of a new call, or the cause of its refusal. streamDelay is how long the call has waited in its stream.
func (h *admissionHandler) admitCall(connection *callerConnection, streamDelay time.Duration) (reservation, *refusal) {
	admitted, now := reservation{handler: h}, getElapsed()
	queueShedder, delay := h.shedder, time.Duration(0)
	if connection.isMultiplexed.Load() {
		queueShedder, delay = &connection.shedder, h.gate.measureProbeAge(now)+connection.input.getDelay(now)+streamDelay
	} else {
		delay = h.gate.getDelay(now)
	}
	switch {
	case queueShedder.shouldRefuseCall(now, delay):
		return admitted, h.cpuRefusal
	case !admitted.tryReserve(0):
		return admitted, h.callRefusal
	}
	return admitted, nil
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
		_ = errorWriter.Write(writer, request, err)
		return
	}
	body := &admittedBody{ReadCloser: request.Body, reservation: reservation{handler: h}}
	body.reader = chargedReader{source: request.Body, reservation: &body.reservation, quantity: "request body size"}
	if request.URL.Path == jubileev1connect.TransactionServiceExecuteProcedure {
		body.controller = http.NewResponseController(writer)
	}
	if request.ContentLength > MaxBodyBytes {
		err := newBodySizeError("request body size", request.ContentLength)
		if request.ContentLength <= maxDiscardedBytes { // Discarding part of a body would only delay the refusal.
			body.discardRest()
		}
		_ = errorWriter.Write(writer, request, err)
		return
	}
	connection := getConnection(request.Context())
	if request.ProtoMajor == 2 {
		connection.isMultiplexed.Store(true)
	}
	var cause *refusal
	if body.reservation, cause = h.admitCall(connection, 0); cause != nil {
		body.discardRest()
		cause.writeReply(writer, request)
		return
	}
	defer body.releaseCapacity()
	if body.controller != nil { // A stream counts as one call, apart from its messages.
		stream := body.takeReservation()
		defer stream.releaseCapacity()
	}
	if request.ProtoMajor == 1 { // Each waiting HTTP/2 call would slow down all writes of its connection.
		h.gate.waitForCPU()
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
