package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"go.opentelemetry.io/otel/propagation"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/cluster/access"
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

// admissionHandler bounds the resources of calls, and authenticates them before their bodies are read. It enforces
// the body size itself because connect.WithReadMaxBytes reports resource_exhausted, which would tell
// the caller to retry a request that can never succeed.
type admissionHandler struct {
	options Options
	metrics *metrics
	budget  *budget
	gate    *cpuGate

	serviceTokens *serviceTokens

	callRefusal, byteRefusal, cpuRefusal, watchStartRefusal *refusal
	// startingWatchCount counts the calls of Watch that count as calls.
	startingWatchCount atomic.Int64
}

var errorWriter = connect.NewErrorWriter()

func newAdmissionHandler(options Options, metrics *metrics, tokens *serviceTokens) *admissionHandler {
	limitMessage := fmt.Sprintf("coordinator is at its limit of %d calls or %d bytes in progress", options.MaxCalls, options.MaxBufferedBytes)
	return &admissionHandler{
		metrics: metrics, options: options, serviceTokens: tokens,
		budget: newBudget(options.MaxCalls, options.MaxBufferedBytes), gate: newCPUGate(runtime.GOMAXPROCS(0)),
		callRefusal: newRefusal(metrics.callLimit, limitMessage),
		byteRefusal: newRefusal(metrics.byteLimit, limitMessage),
		cpuRefusal:  newRefusal(metrics.cpuLimit, "calls arrive faster than the coordinator's CPUs execute them"),

		watchStartRefusal: newRefusal(metrics.callLimit, "watches arrive faster than the coordinator starts them"),
	}
}

// admittedCall has a share of the budget, and a position in the queue of the cpuGate.
type admittedCall struct {
	reservation
	// released is closed when the call may start.
	released <-chan struct{}
}

// admitCall decides on a call before any work is spent on it, and counts a refusal. It does not block.
func (h *admissionHandler) admitCall() (call admittedCall, cause *refusal) {
	if call.handler = h; !call.tryReserve(0) {
		cause = h.callRefusal
	} else if call.released = h.gate.joinQueue(); call.released == nil {
		call.releaseCapacity()
		cause = h.cpuRefusal
	}
	if cause != nil {
		cause.counter.Inc()
	}
	return call, cause
}

// admitRequest returns the handler of one request: a refusal, or next behind the checks of serveCall.
func (h *admissionHandler) admitRequest(next http.Handler, contentType string) http.Handler {
	call, cause := h.admitCall()
	if cause != nil {
		return cause.getReply(contentType)
	}
	return h.newCallHandler(next, call)
}

// getBearerToken returns the token in the value of a header Authorization, or "".
func getBearerToken(authorization string) string {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// findTokenIndex returns the index of token among the cluster's own API tokens, or -1.
func (h *admissionHandler) findTokenIndex(token string) int {
	if index := h.options.APITokens.GetCurrent().FindIndex(token); index >= 0 || token == "" || access.IsServiceToken(token) {
		return index
	}
	return h.options.APITokens.ReadLatest().FindIndex(token)
}

func (h *admissionHandler) isAuthenticated(authorization string) bool {
	token := getBearerToken(authorization)
	return h.findTokenIndex(token) >= 0 || h.serviceTokens.findCredential(token) != 0
}

// identifyCaller checks the header Authorization against the tokens that are accepted now. The ID 0 has all rights.
func (h *admissionHandler) identifyCaller(header http.Header) (credentialID uint64, err error) {
	token := getBearerToken(header.Get("Authorization"))
	if index := h.findTokenIndex(token); index >= 0 {
		if index > 0 {
			h.metrics.alternateTokenCalls.Inc()
		}
		return 0, nil
	}
	if credentialID, err = h.serviceTokens.waitForCredential(token); err != nil {
		return 0, newAPIError(connect.CodeUnavailable, err)
	}
	if credentialID == 0 {
		h.metrics.unauthenticated.Inc()
		return 0, newAPIError(connect.CodeUnauthenticated, errors.New(`header Authorization is not "Bearer" followed by the API token, or its credential is revoked`))
	}
	return credentialID, nil
}

// authenticateCaller repeats the check of identifyCaller during a stream.
func (h *admissionHandler) authenticateCaller(header http.Header) error {
	_, err := h.identifyCaller(header)
	return err
}

func (h *admissionHandler) newCallHandler(next http.Handler, call admittedCall) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) { h.serveCall(next, call, writer, request) }
}

func (h *admissionHandler) serveCall(next http.Handler, call admittedCall, writer http.ResponseWriter, request *http.Request) {
	body := &admittedBody{ReadCloser: request.Body, admittedCall: call, contentLength: request.ContentLength, controller: http.NewResponseController(writer)}
	defer body.releaseCapacity()
	defer body.upload.share.ReduceTo(0)
	credentialID, err := h.identifyCaller(request.Header)
	if err != nil {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writer.Header().Set("Connection", "close") // Otherwise an HTTP/1.1 reply waits for the body.
		_ = errorWriter.Write(writer, request, err)
		return
	}
	if request.ContentLength > MaxBodyBytes {
		_ = errorWriter.Write(writer, request, newBodySizeError("request body size", request.ContentLength))
		return
	}
	body.reader = chargedReader{source: request.Body, reservation: &body.reservation, quantity: "request body size"}
	body.hasEnvelopes = isGRPC(request)
	if request.URL.Path == jubileev1connect.TransactionServiceExecuteProcedure { // A stream counts as one call, apart from its messages.
		body.isStream, body.hasEnvelopes = true, true
		stream := body.takeReservation()
		defer stream.releaseCapacity()
		h.budget.streamCount.Add(1)
		defer h.budget.streamCount.Add(-1)
	}
	ctx := request.Context()
	//mutation:A2.apiToken false
	if credentialID != 0 {
		ctx = writerhost.AttachCredential(ctx, credentialID)
	}
	if request.Header["Traceparent"] != nil {
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.HeaderCarrier(request.Header))
	}
	request = request.WithContext(context.WithValue(ctx, admittedBodyKey{}, body))
	request.Body = body
	next.ServeHTTP(writer, request)
}

func newBodySizeError(quantity string, byteCount int64) error {
	return newAPIError(connect.CodeInvalidArgument, fmt.Errorf(
		"%s %d bytes exceeds the limit of %d bytes for an encoded request (%d bytes of keys and values)",
		quantity, byteCount, MaxBodyBytes, record.MaxRequestBytes))
}
