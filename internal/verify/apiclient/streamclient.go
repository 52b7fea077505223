package apiclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// streamClient sends its calls through one Execute stream, which it opens again after a failure. It
// ignores request headers, and may use a request after a call that ended with its context.
type streamClient struct {
	jubileev1connect.TransactionServiceClient

	mutex      sync.Mutex
	current    *clientStream // nil if there is none.
	lastCallID int64
}

// clientStream is one call of Execute.
type clientStream struct {
	// ctx ends after the last result was delivered. Its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc
	calls  chan apiwire.StreamElement[jubileev1.Call]
	// waiters is guarded by the mutex of the streamClient.
	waiters map[int64]chan *jubileev1.CallResult
}

func (c *streamClient) openStream() *clientStream {
	opened := &clientStream{calls: make(chan apiwire.StreamElement[jubileev1.Call], apiwire.StreamQueueLength), waiters: map[int64]chan *jubileev1.CallResult{}}
	opened.ctx, opened.cancel = context.WithCancelCause(context.Background())
	stream := c.Execute(opened.ctx)
	go func() {
		defer stream.CloseRequest() //nolint:errcheck // Receive reports every failure.
		for {
			select {
			case first := <-opened.calls:
				_, calls := apiwire.CollectBatch(first, opened.calls)
				if stream.Send(&jubileev1.ExecuteRequest{Calls: calls}) != nil {
					return
				}
			case <-opened.ctx.Done():
				return
			}
		}
	}()
	go func() {
		defer stream.CloseResponse() //nolint:errcheck // The stream has already failed.
		for opened.ctx.Err() == nil {
			response, err := stream.Receive()
			c.mutex.Lock()
			for _, result := range response.GetResults() {
				if waiter := opened.waiters[result.GetCallId()]; waiter != nil {
					delete(opened.waiters, result.GetCallId())
					waiter <- result
				}
			}
			if err != nil {
				opened.cancel(err)
			}
			c.mutex.Unlock()
		}
	}()
	return opened
}

func (c *streamClient) closeStream() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != nil {
		c.current.cancel(errors.New("client is closed"))
	}
}

func (c *streamClient) executeCall(ctx context.Context, call *jubileev1.Call) (*jubileev1.CallResult, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.TimeoutMs = int32(min(max(time.Until(deadline).Milliseconds(), 1), math.MaxInt32))
	}
	waiter := make(chan *jubileev1.CallResult, 1)
	c.mutex.Lock()
	if c.current == nil || c.current.ctx.Err() != nil {
		c.current = c.openStream()
	}
	stream := c.current
	c.lastCallID++
	call.CallId, stream.waiters[c.lastCallID] = c.lastCallID, waiter
	c.mutex.Unlock()

	element := apiwire.StreamElement[jubileev1.Call]{Message: call, ByteCount: proto.Size(call)}
	for calls := stream.calls; ; calls = nil {
		select {
		case calls <- element:
		case result := <-waiter:
			return result, convertCallError(result.GetError())
		case <-stream.ctx.Done():
			if len(waiter) == 0 {
				return nil, convertStreamError(context.Cause(stream.ctx))
			}
		case <-ctx.Done():
			c.mutex.Lock()
			delete(stream.waiters, call.GetCallId())
			c.mutex.Unlock()
			return nil, connect.NewError(connect.CodeUnavailable, ctx.Err())
		}
	}
}

// convertStreamError returns the error of a call that has no result when its stream ends with err.
// The code of a coordinator applies to the call, since it first sends all results.
func convertStreamError(err error) error {
	if apiError, _ := errors.AsType[*connect.Error](err); connect.IsWireError(err) {
		callError := connect.NewWireError(apiError.Code(), apiError.Unwrap())
		for _, detail := range apiError.Details() {
			callError.AddDetail(detail)
		}
		return callError
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("stream ended: %w", err))
}

func convertCallError(callError *jubileev1.CallError) error {
	if callError == nil {
		return nil
	}
	code := connect.CodeUnknown
	_ = code.UnmarshalText([]byte(callError.GetCode())) // An undefined name leaves CodeUnknown.
	apiError := connect.NewWireError(code, errors.New(callError.GetMessage()))
	if token := callError.GetSessionToken(); token != "" {
		apiError.Meta().Set(apiwire.SessionTokenHeader, token)
	}
	return apiwire.AddErrorDetails(apiError, callError.GetFailedCondition(), callError.GetUnavailableShard(),
		callError.GetItemFull(), apiwire.NewRejection(code))
}

// callOverStream executes call, and returns the part of its result that getResponse selects.
func callOverStream[Response any](ctx context.Context, c *streamClient, call *jubileev1.Call,
	getResponse func(*jubileev1.CallResult) *Response,
) (*connect.Response[Response], error) {
	result, err := c.executeCall(ctx, call)
	if err != nil {
		return nil, err
	}
	if response := getResponse(result); response != nil {
		return connect.NewResponse(response), nil
	}
	return nil, connect.NewError(connect.CodeUnknown, fmt.Errorf("result %T does not answer call %T", result.GetResponse(), call.GetRequest()))
}

func (c *streamClient) Read(ctx context.Context, request *connect.Request[jubileev1.ReadRequest]) (*connect.Response[jubileev1.ReadResponse], error) {
	return callOverStream(ctx, c, &jubileev1.Call{Request: &jubileev1.Call_Read{Read: request.Msg}}, (*jubileev1.CallResult).GetRead)
}

func (c *streamClient) Commit(ctx context.Context, request *connect.Request[jubileev1.CommitRequest]) (*connect.Response[jubileev1.CommitResponse], error) {
	return callOverStream(ctx, c, &jubileev1.Call{Request: &jubileev1.Call_Commit{Commit: request.Msg}}, (*jubileev1.CallResult).GetCommit)
}

func (c *streamClient) Settle(ctx context.Context, request *connect.Request[jubileev1.SettleRequest]) (*connect.Response[jubileev1.SettleResponse], error) {
	return callOverStream(ctx, c, &jubileev1.Call{Request: &jubileev1.Call_Settle{Settle: request.Msg}}, (*jubileev1.CallResult).GetSettle)
}

func (c *streamClient) GetOutcome(ctx context.Context, request *connect.Request[jubileev1.GetOutcomeRequest]) (*connect.Response[jubileev1.GetOutcomeResponse], error) {
	return callOverStream(ctx, c, &jubileev1.Call{Request: &jubileev1.Call_GetOutcome{GetOutcome: request.Msg}}, (*jubileev1.CallResult).GetGetOutcome)
}

//nolint:revive // The generated service interface fixes the name.
func (c *streamClient) NewTransactionId(ctx context.Context, request *connect.Request[jubileev1.NewTransactionIdRequest]) (*connect.Response[jubileev1.NewTransactionIdResponse], error) {
	call := &jubileev1.Call{Request: &jubileev1.Call_NewTransactionId{NewTransactionId: request.Msg}}
	return callOverStream(ctx, c, call, (*jubileev1.CallResult).GetNewTransactionId)
}
