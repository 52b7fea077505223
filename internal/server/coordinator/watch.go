package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

// requestBytesPerWatch is the size of a request for which a watch counts once more toward Options.MaxWatches.
const requestBytesPerWatch = 4 << 10

var errShuttingDown = errors.New("coordinator is shutting down")

// watchStream is one call of Watch. It uses a goroutine and the budget of calls only while it receives its request,
// reads or sends.
type watchStream struct {
	service       *service
	writer        http.ResponseWriter
	encoder       watchEncoder
	heartbeats    heartbeatSender
	reservation   reservation
	authorization string
	session       *jubilee.Session
	watch         *jubilee.Watch
	weight        int64
	snapshots     *snapshotQueue
	// droppedBytes is the cost of a snapshot for which the connection had no room, or 0. Its poll started at pollTime.
	droppedBytes int64
	pollTime     time.Time
	// hasSentSnapshot means that the caller has received the unknown commits of session.
	hasSentSnapshot bool
	// call ends when the caller leaves, and at its deadline.
	call               context.Context
	cancelDeadline     context.CancelFunc
	stopShutdownWakeUp func() bool
	// credentialLifetime ends when the caller's credential is revoked.
	credentialLifetime   context.Context
	stopRevocationWakeUp func() bool
	finishReply          func()
	// wakeCount counts the events that no poll has covered. Whoever raises it from 0 starts runPolls.
	wakeCount atomic.Int64
}

func (s *service) serveWatch(writer http.ResponseWriter, request *http.Request) {
	w := &watchStream{service: s, writer: writer, encoder: newWatchEncoder(writer, request)}
	encoded, deadline, err := w.encoder.receiveRequest(request)
	if err == nil {
		err = w.openWatch(request, encoded)
	}
	if err != nil {
		if !errors.Is(err, errAnswered) {
			w.encoder.endStream(nil, err)
		}
		return
	}
	if w.call, w.cancelDeadline = request.Context(), func() {}; !deadline.IsZero() {
		w.call, w.cancelDeadline = context.WithDeadline(w.call, deadline)
	}
	var waitForReply func()
	w.finishReply, waitForReply = httpserver.ExtendReply(writer)
	w.heartbeats.startHeartbeats(request.Header, writer.Header(), func() error { return w.encoder.writeResponse(&jubileev1.WatchResponse{}) })
	w.wakeCount.Store(1)
	context.AfterFunc(w.call, w.wakeUp)
	w.stopShutdownWakeUp = context.AfterFunc(s.watchLifetime, w.wakeUp)
	w.credentialLifetime = context.Background()
	if id := writerhost.GetCredentialID(w.call); id != 0 {
		w.credentialLifetime = w.reservation.handler.serviceTokens.getLifetime(id)
	}
	w.stopRevocationWakeUp = context.AfterFunc(w.credentialLifetime, w.wakeUp)
	s.workers.StartTask(w.runPolls)
	waitForReply()
}

// openWatch moves the call from the budget of calls to that of watches.
func (w *watchStream) openWatch(call *http.Request, encoded *encodedRequest) error {
	s, body, message := w.service, getAdmittedBody(call.Context()), &jubileev1.ReadRequest{}
	if err := encoded.decodeInto(message, &body.reservation); err != nil {
		return err
	}
	request, err := convertReadRequest(message)
	if err != nil {
		return convertError(err)
	}
	headerToken := strings.Join(call.Header.Values(apiwire.SessionTokenHeader), ",")
	if w.session, err = s.resumeSession(message.GetSessionToken(), headerToken); err != nil {
		return err
	}
	w.weight = 1 + body.reservedBytes/requestBytesPerWatch
	if !s.watchCapacity.TryAcquire(w.weight) {
		s.metrics.watchLimit.Inc()
		s.watchRefusalTime.Store(new(time.Now()))
		return newAPIError(connect.CodeResourceExhausted,
			fmt.Errorf("coordinator is at its limit of %d watches", body.handler.options.MaxWatches))
	}
	s.metrics.watches.Inc()
	body.releaseCapacity()
	endWatchStart(call.Context())
	body.callContext = nil // It would retain the header and the state of Connect.
	w.reservation.handler, w.authorization = body.handler, call.Header.Get("Authorization")
	w.snapshots = body.handler.budget.getSnapshotQueue(call.Context())
	w.watch = w.session.OpenWatch(request, w.wakeUp)
	return nil
}

func (w *watchStream) wakeUp() {
	if w.wakeCount.Add(1) == 1 {
		w.service.workers.StartTask(w.runPolls)
	}
}

// runPolls returns when the watch is idle or has ended. In the latter case wakeCount never returns to 0.
func (w *watchStream) runPolls() {
	for count := w.wakeCount.Load(); count > 0; count = w.wakeCount.Add(-count) {
		if err := w.sendDueResults(); err != nil {
			w.endWatch(err)
			return
		}
	}
}

// sendDueResults returns the error that ends the watch, or nil if that is idle.
func (w *watchStream) sendDueResults() error {
	ctx, cancel := context.WithCancel(w.call)
	defer cancel()
	defer context.AfterFunc(w.service.watchLifetime, cancel)()
	for {
		result, share, err := w.pollSnapshot(ctx)
		switch {
		case w.service.watchLifetime.Err() != nil:
			share.release()
			return errShuttingDown
		//mutation:A4.idleWatch false
		case w.credentialLifetime.Err() != nil:
			share.release()
			return fmt.Errorf("%w: the credential is revoked", jubilee.ErrPermissionDenied)
		case errors.Is(err, jubilee.ErrInvalidToken): // A token of the next cluster would replace the caller's, and hide its lost history.
			return err
		case errors.Is(err, jubilee.ErrWatchInterrupted):
			err = w.sendResponse(&jubileev1.WatchResponse{Interruption: newErrorResult(convertError(err), "").GetError()})
		case result != nil:
			err = w.sendSnapshot(ctx, result, share)
		case err == nil:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (w *watchStream) sendResponse(response *jubileev1.WatchResponse) error {
	return w.heartbeats.sendResponse(func() error { return w.encoder.writeResponse(response) })
}

func (w *watchStream) endWatch(cause error) {
	w.watch.Close()
	w.heartbeats.stopHeartbeats()
	w.stopShutdownWakeUp()
	w.stopRevocationWakeUp()
	w.cancelDeadline()
	err := convertError(cause)
	w.encoder.endStream(&jubileev1.WatchResponse{Error: newErrorResult(err, string(w.session.GetToken())).GetError()}, err)
	w.service.watchCapacity.Release(w.weight)
	w.service.metrics.watches.Dec()
	w.finishReply()
}
