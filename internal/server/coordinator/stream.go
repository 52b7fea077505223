package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// serverStream is one call of Execute. Each call in it is admitted and charged like a unary one.
type serverStream struct {
	service *service
	stream  *connect.BidiStream[encodedRequest, jubileev1.ExecuteResponse]
	body    *admittedBody
	results chan apiwire.StreamElement[jubileev1.CallResult]
	calls   sync.WaitGroup
}

// executeStream sends the result of every call that it started before it returns, unless it cannot send.
func (s *service) executeStream(ctx context.Context, stream *connect.BidiStream[encodedRequest, jubileev1.ExecuteResponse]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := &serverStream{
		service: s, stream: stream, body: getAdmittedBody(ctx),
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
		_ = controller.SetReadDeadline(time.Unix(1, 0)) // The same call has succeeded above.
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

func (s *serverStream) receiveCalls(ctx context.Context) error {
	connection := getConnection(ctx)
	for {
		encoded, err := s.stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// A stream must not outlast its token.
		if err := s.body.handler.authenticateCaller(s.stream.RequestHeader()); err != nil {
			return err
		}
		request := &jubileev1.ExecuteRequest{}
		if err := encoded.decodeInto(request, s.body); err != nil {
			return err
		}
		// The calls take over the bytes of their message, so the message's own reservation ends first.
		s.body.reader.readBytes = 0
		_ = s.body.setReservedBytes(0) // A decrease cannot fail.
		for _, call := range request.GetCalls() {
			admitted, err := s.admitCall(call)
			if err != nil {
				s.queueResult(call, newErrorResult(err, ""), nil)
				continue
			}
			s.calls.Add(1)
			connection.beginCall()
			s.service.workers.startTask(func() {
				defer s.calls.Done()
				defer connection.endCall()
				s.queueResult(call, s.service.executeCall(ctx, call), admitted)
			})
		}
	}
}

func (s *serverStream) admitCall(call *jubileev1.Call) (*reservation, error) {
	admitted, err := s.body.handler.admitCall()
	if err != nil {
		return nil, err
	}
	elementCount := countElements(call.GetRead()) + countElements(call.GetCommit())
	if err := admitted.setReservedBytes(int64(proto.Size(call) + elementBytes*elementCount)); err != nil {
		admitted.releaseCapacity()
		return nil, err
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
