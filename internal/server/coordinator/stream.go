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
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// serverStream is one call of Execute. Each call in it is admitted and charged like a unary one.
type serverStream struct {
	service   *service
	stream    *connect.BidiStream[encodedRequest, jubileev1.ExecuteResponse]
	admission *admissionHandler
	body      *admittedBody
	results   chan apiwire.StreamElement[jubileev1.CallResult]
	calls     sync.WaitGroup
	sendMutex sync.Mutex
	// refusals is the buffer of filterCalls.
	refusals    []byte
	tokenFormat tokenFormat
}

// executeStream sends the result of every call that it started before it returns, unless it cannot send.
func (s *service) executeStream(ctx context.Context, stream *connect.BidiStream[encodedRequest, jubileev1.ExecuteResponse]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Release 0.5.0 ends the whole stream for reserve_duration_ms, so a client must know before it sends that field.
	stream.ResponseHeader().Set("Jubilee-Reserve-Duration", "1")
	current := &serverStream{
		service: s, stream: stream, admission: getAdmittedBody(ctx).handler, body: getAdmittedBody(ctx),
		results: make(chan apiwire.StreamElement[jubileev1.CallResult], apiwire.StreamQueueLength),

		tokenFormat: getTokenFormat(stream.RequestHeader()),
	}
	if err := current.body.controller.SetReadDeadline(time.Time{}); err != nil {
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
		current.body.stopReading()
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
			if endReason == nil && s.isolation.isIsolated() { // A load balancer of HTTP/2 streams passes on no GOAWAY.
				stopReceiving(errors.New("no node answers this coordinator"))
			}
			idleTimer.Reset(idleTimeout)
		}
	}
}

func (s *serverStream) sendResults(first apiwire.StreamElement[jubileev1.CallResult]) error {
	batch, results := apiwire.CollectBatch(first, s.results)
	err := s.sendResponse(&jubileev1.ExecuteResponse{Results: results})
	for _, element := range batch {
		if element.Release != nil {
			element.Release()
		}
	}
	return err
}

func (s *serverStream) receiveCalls(ctx context.Context) error {
	for buffer := []byte(nil); ; {
		message := &encodedRequest{data: buffer[:0]} // Decoding retains no input.
		err := s.stream.Conn().Receive(message)
		if len(message.data) < minLargeBytes {
			buffer = message.data
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.startCalls(ctx, message); err != nil {
			return err
		}
	}
}

func (s *serverStream) startCalls(ctx context.Context, message *encodedRequest) error {
	messageBytes := s.body.takeReservation()
	defer messageBytes.releaseCapacity()
	// A stream must not outlast its token.
	if err := s.admission.authenticateCaller(s.stream.RequestHeader()); err != nil {
		return err
	}
	var admitted []admittedCall // Of the first calls that remain in message.
	// Decoding would be most of the cost of a refusal. The calls of a large message could leave no budget to decode it.
	if message.format == apiwire.Binary && !message.isCompressed() && len(message.data) < minLargeBytes {
		messageBytes.releaseCapacity()
		admitted = s.filterCalls(message)
	}
	request := &jubileev1.ExecuteRequest{}
	if err := message.decodeInto(request, &messageBytes); err != nil {
		for index := range admitted {
			admitted[index].releaseCapacity()
		}
		return err
	}
	// The calls take over the bytes of their message.
	largeShare := messageBytes.largeShare.Split(MaxBodyBytes)
	defer largeShare.ReduceTo(0)
	messageBytes.releaseCapacity()
	for _, call := range request.GetCalls() {
		if len(admitted) == 0 {
			next, cause := s.admission.admitCall()
			if cause != nil {
				s.queueRefusal(call.GetCallId(), cause)
				continue
			}
			admitted = append(admitted, next)
		}
		byteCount := int64(proto.Size(call))
		admitted[0].largeShare = largeShare.Split(byteCount)
		s.startCall(ctx, call, byteCount, admitted[0])
		admitted = admitted[1:]
	}
	return nil
}

// filterCalls removes the refused calls from a binary message, and sends their results.
func (s *serverStream) filterCalls(message *encodedRequest) (admitted []admittedCall) {
	message.data = apiwire.FilterCalls(message.data, func(callID int64) bool {
		call, cause := s.admission.admitCall()
		if cause == nil {
			admitted = append(admitted, call)
		} else if s.refusals = apiwire.AppendResult(s.refusals, callID, cause.encodedResult); len(s.refusals) >= apiwire.StreamBatchBytes {
			s.sendRefusals()
		}
		return cause == nil
	})
	s.sendRefusals()
	return admitted
}

func (s *serverStream) sendRefusals() {
	if len(s.refusals) > 0 {
		response := &jubileev1.ExecuteResponse{}
		response.ProtoReflect().SetUnknown(s.refusals) // The codec copies these bytes into the message.
		_ = s.sendResponse(response)                   // The next Receive fails too.
		s.refusals = s.refusals[:0]
	}
}

func (s *serverStream) sendResponse(response *jubileev1.ExecuteResponse) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.stream.Send(response)
}

func (s *serverStream) startCall(ctx context.Context, call *jubileev1.Call, byteCount int64, admitted admittedCall) {
	if elementCount := countElements(call.GetRead()) + countElements(call.GetCommit()); !admitted.tryReserve(byteCount + int64(elementBytes*elementCount)) {
		admitted.releaseCapacity()
		s.admission.byteRefusal.counter.Inc()
		s.queueRefusal(call.GetCallId(), s.admission.byteRefusal)
		return
	}
	s.calls.Add(1)
	s.service.workers.StartTask(func() {
		defer s.calls.Done()
		s.queueResult(call, s.service.executeCall(ctx, call, &admitted, tokenHeader{format: s.tokenFormat}), &admitted.reservation)
	})
}

func (s *serverStream) queueRefusal(callID int64, cause *refusal) {
	s.results <- apiwire.StreamElement[jubileev1.CallResult]{Message: &jubileev1.CallResult{CallId: callID, Response: cause.result}, ByteCount: len(cause.message)}
}

func (s *serverStream) queueResult(call *jubileev1.Call, result *jubileev1.CallResult, admitted *reservation) {
	result.CallId = call.GetCallId()
	s.results <- apiwire.StreamElement[jubileev1.CallResult]{Message: result, ByteCount: proto.Size(result), Release: admitted.releaseCapacity}
}

// executeCall starts the timeout of call, and then waits for the cpuGate.
func (s *service) executeCall(ctx context.Context, call *jubileev1.Call, admitted *admittedCall, header tokenHeader) *jubileev1.CallResult {
	timeout := s.defaultTimeout
	if call.GetTimeoutMs() != 0 {
		timeout = limitTimeout(time.Duration(call.GetTimeoutMs()) * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(writerhost.AttachParkObserver(ctx, &admitted.reservation), timeout)
	defer cancel()
	<-admitted.released
	result, err := &jubileev1.CallResult{}, error(nil)
	switch request := call.GetRequest().(type) {
	case *jubileev1.Call_Read:
		response := &jubileev1.CallResult_Read{}
		response.Read, err = s.executeChargedRead(ctx, request.Read, &header, &admitted.reservation)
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
	case *jubileev1.Call_ScanKeys:
		response := &jubileev1.CallResult_ScanKeys{}
		response.ScanKeys, err = s.scanKeys(ctx, request.ScanKeys, &admitted.reservation)
		result.Response = response
	default:
		err = newAPIError(connect.CodeInvalidArgument, errors.New("a call needs one of read, commit, settle, getOutcome, newTransactionId and scanKeys"))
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
	converted.ItemFull = GetItemFull(apiError)
	return &jubileev1.CallResult{Response: &jubileev1.CallResult_Error{Error: converted}}
}
