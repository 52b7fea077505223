package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// maxReadAheadBytes bounds the cost of the messages of a stream whose calls have not started.
const maxReadAheadBytes = 8 << 20

// serverStream is one call of Execute. Each call in it is admitted and charged like a unary one.
type serverStream struct {
	service   *service
	stream    *connect.BidiStream[encodedRequest, jubileev1.ExecuteResponse]
	admission *admissionHandler
	body      *admittedBody
	results   chan apiwire.StreamElement[jubileev1.CallResult]
	calls     sync.WaitGroup
}

// executeStream sends the result of every call that it started before it returns, unless it cannot send.
func (s *service) executeStream(ctx context.Context, stream *connect.BidiStream[encodedRequest, jubileev1.ExecuteResponse]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := &serverStream{
		service: s, stream: stream, admission: getAdmittedBody(ctx).handler, body: getAdmittedBody(ctx),
		results: make(chan apiwire.StreamElement[jubileev1.CallResult], apiwire.StreamQueueLength),
	}
	controller := current.body.controller
	if err := errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})); err != nil {
		return newAPIError(connect.CodeUnavailable, err)
	}
	var receiveErr, endReason error
	go func() {
		receiveErr = current.receiveCalls(ctx)
		current.calls.Wait()
		close(current.results)
	}()
	stopReceiving := func(reason error) {
		endReason = reason
		current.stopReceiving()
	}
	idleTimer, shutdown := time.NewTimer(idleTimeout), s.shutdown
	defer idleTimer.Stop()
	for {
		select {
		case <-shutdown:
			shutdown = nil
			stopReceiving(errors.New("coordinator is shutting down"))
		case <-idleTimer.C:
			stopReceiving(fmt.Errorf("stream had no call for %s", idleTimeout))
		case first, isOpen := <-current.results:
			switch {
			case !isOpen && endReason != nil:
				return newAPIError(connect.CodeUnavailable, endReason)
			case !isOpen:
				return receiveErr
			}
			if err := current.sendResults(first); err != nil {
				cancel()
				stopReceiving(err)
			}
			idleTimer.Reset(idleTimeout)
		}
	}
}

func (s *serverStream) sendResults(first apiwire.StreamElement[jubileev1.CallResult]) error {
	batch, results := apiwire.CollectBatch(first, s.results)
	_ = s.body.controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // executeStream has checked the support.
	err := s.stream.Send(&jubileev1.ExecuteResponse{Results: results})
	_ = s.body.controller.SetWriteDeadline(time.Time{})
	for _, element := range batch {
		if element.Release != nil {
			element.Release()
		}
	}
	return err
}

// receivedMessage waits for the calls of earlier messages to start.
type receivedMessage struct {
	*encodedRequest
	reservation
	arrivedAt   time.Duration
	queuedBytes int64
}

// receiveCalls reads ahead of the calls that it starts, so that the age of a backlog is known.
func (s *serverStream) receiveCalls(ctx context.Context) (err error) {
	messages, window := make(chan *receivedMessage, apiwire.StreamQueueLength), semaphore.NewWeighted(maxReadAheadBytes)
	var receiveErr error
	go func() {
		defer close(messages)
		for {
			message := &receivedMessage{}
			if message.encodedRequest, receiveErr = s.stream.Receive(); receiveErr != nil {
				return
			}
			message.reservation, message.arrivedAt = s.body.takeReservation(), getElapsed()
			message.queuedBytes = min(message.cost, maxReadAheadBytes)
			_ = window.Acquire(context.Background(), message.queuedBytes) // It fails only if the context ends.
			messages <- message
		}
	}()
	for message := range messages {
		if err == nil {
			if err = s.startCalls(ctx, message); err != nil {
				s.stopReceiving()
			}
		}
		message.releaseCapacity()
		window.Release(message.queuedBytes)
	}
	if err == nil && !errors.Is(receiveErr, io.EOF) {
		return receiveErr
	}
	return err
}

func (s *serverStream) stopReceiving() {
	_ = s.body.controller.SetReadDeadline(time.Unix(1, 0)) // executeStream has checked the support.
}

func (s *serverStream) startCalls(ctx context.Context, message *receivedMessage) error {
	// A stream must not outlast its token.
	if err := s.admission.authenticateCaller(s.stream.RequestHeader()); err != nil {
		return err
	}
	request, connection := &jubileev1.ExecuteRequest{}, getConnection(ctx)
	if err := message.decodeInto(request, &message.reservation); err != nil {
		return err
	}
	message.releaseCapacity() // The calls take over the bytes of their message.
	for _, call := range request.GetCalls() {
		admitted, cause := s.admitCall(connection, call, getElapsed()-message.arrivedAt)
		if cause != nil {
			cause.counter.Inc()
			s.queueResult(call, &jubileev1.CallResult{Response: cause.result}, nil)
			continue
		}
		s.calls.Add(1)
		s.service.workers.startTask(func() {
			defer s.calls.Done()
			s.queueResult(call, s.service.executeCall(ctx, call), admitted)
		})
	}
	return nil
}

func (s *serverStream) admitCall(connection *callerConnection, call *jubileev1.Call, delay time.Duration) (*reservation, *refusal) {
	admitted, cause := s.admission.admitCall(connection, delay)
	if cause != nil {
		return nil, cause
	}
	if elementCount := countElements(call.GetRead()) + countElements(call.GetCommit()); !admitted.tryReserve(int64(proto.Size(call) + elementBytes*elementCount)) {
		admitted.releaseCapacity()
		return nil, s.admission.byteRefusal
	}
	return &admitted, nil
}

func (s *serverStream) queueResult(call *jubileev1.Call, result *jubileev1.CallResult, admitted *reservation) {
	result.CallId = call.GetCallId()
	byteCount := proto.Size(result)
	if result.GetRead() != nil { // Refusing a read has no effect.
		if err := admitted.setReservedBytes(admitted.reservedBytes + int64(byteCount)); err != nil {
			s.queueResult(call, newErrorResult(err, ""), admitted)
			return
		}
	}
	element := apiwire.StreamElement[jubileev1.CallResult]{Message: result, ByteCount: byteCount}
	if admitted != nil {
		element.Release = admitted.releaseCapacity
	}
	s.results <- element
}

func (s *service) executeCall(ctx context.Context, call *jubileev1.Call) *jubileev1.CallResult {
	timeout := s.defaultTimeout
	if call.GetTimeoutMs() != 0 {
		timeout = limitTimeout(time.Duration(call.GetTimeoutMs()) * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, header, err := &jubileev1.CallResult{}, tokenHeader{}, error(nil)
	switch request := call.GetRequest().(type) {
	case *jubileev1.Call_Read:
		response := &jubileev1.CallResult_Read{}
		response.Read, err = s.executeRead(ctx, request.Read, &header)
		result.Response = response
	case *jubileev1.Call_Commit:
		response := &jubileev1.CallResult_Commit{}
		response.Commit, err = s.executeCommit(ctx, request.Commit, &header)
		result.Response = response
	case *jubileev1.Call_Settle:
		response := &jubileev1.CallResult_Settle{}
		response.Settle, err = s.executeSettle(ctx, request.Settle, &header)
		result.Response = response
	case *jubileev1.Call_GetOutcome:
		response := &jubileev1.CallResult_GetOutcome{}
		response.GetOutcome, err = s.getOutcome(ctx, request.GetOutcome, &header)
		result.Response = response
	case *jubileev1.Call_NewTransactionId:
		response := &jubileev1.CallResult_NewTransactionId{}
		response.NewTransactionId, err = s.newTransactionID(ctx, request.NewTransactionId, &header)
		result.Response = response
	default:
		err = newAPIError(connect.CodeInvalidArgument, errors.New("a call needs one of read, commit, settle, getOutcome and newTransactionId"))
	}
	if err != nil {
		return newErrorResult(err, header.reply)
	}
	return result
}

// newErrorResult converts err, which is a *connect.Error.
func newErrorResult(err error, sessionToken string) *jubileev1.CallResult {
	apiError, _ := errors.AsType[*connect.Error](err)
	converted := &jubileev1.CallError{Code: apiError.Code().String(), Message: apiError.Message(), SessionToken: sessionToken}
	converted.FailedCondition, converted.UnavailableShard = getErrorDetails(apiError)
	return &jubileev1.CallResult{Response: &jubileev1.CallResult_Error{Error: converted}}
}
