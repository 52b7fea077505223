package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/client/writerhost"
)

// callAgeHeader has the time since the caller's first attempt, to which START_PRESENT refers. Release 0.5.0 would refuse a new field.
const callAgeHeader = "Jubilee-Call-Age-Ms"

// changeStream is one call of ScanChanges. It counts toward Options.MaxFeedScans instead of the budget of calls.
type changeStream struct {
	service       *service
	body          *admittedBody
	requestHeader http.Header
	replyHeader   http.Header
	write         func(*jubileev1.ScanChangesResponse) error
	heartbeats    heartbeatSender
}

// newChangeHandler serves plain JSON as lines, as for Watch.
func (s *service) newChangeHandler() http.HandlerFunc {
	enveloped := connect.NewServerStreamHandler(jubileev1connect.TransactionServiceScanChangesProcedure,
		func(ctx context.Context, call *connect.Request[encodedRequest], stream *connect.ServerStream[jubileev1.ScanChangesResponse]) error {
			changes := &changeStream{service: s, body: getAdmittedBody(ctx), requestHeader: call.Header(), replyHeader: stream.ResponseHeader(), write: stream.Send}
			err := changes.sendChanges(ctx, call.Msg)
			if err != nil {
				_ = changes.sendResponse(newLastResponse(err)) // The caller may be gone.
			}
			return err
		}, handlerOptions)
	return func(writer http.ResponseWriter, request *http.Request) {
		lines, isPlainJSON := newWatchEncoder(writer, request).(*lineEncoder)
		if !isPlainJSON {
			enveloped.ServeHTTP(writer, request)
			return
		}
		encoded, _, err := lines.receiveRequest(request)
		if err == nil {
			writeLine := func(response *jubileev1.ScanChangesResponse) error { return lines.writeLine(response) }
			changes := &changeStream{service: s, body: getAdmittedBody(request.Context()), requestHeader: request.Header, replyHeader: writer.Header(), write: writeLine}
			err = changes.sendChanges(request.Context(), encoded)
		}
		if err != nil && lines.hasLine {
			_ = lines.writeLine(newLastResponse(err)) // The caller may be gone.
		} else if err != nil {
			lines.endStream(nil, err)
		}
	}
}

func newLastResponse(err error) *jubileev1.ScanChangesResponse {
	return &jubileev1.ScanChangesResponse{Error: newErrorResult(err, "").GetError()}
}

// sendChanges returns the API error that ends the call, or nil after its last batch.
func (c *changeStream) sendChanges(ctx context.Context, encoded *encodedRequest) error {
	s, message := c.service, &jubileev1.ScanChangesRequest{}
	if err := encoded.decodeInto(message, &c.body.reservation); err != nil {
		return err
	}
	callAgeMs, err := strconv.ParseUint(cmp.Or(c.requestHeader.Get(callAgeHeader), "0"), 10, 32)
	if err != nil {
		return newAPIError(connect.CodeInvalidArgument, fmt.Errorf("header %s must be an integer from 0 to %d", callAgeHeader, uint32(math.MaxUint32)))
	}
	ctx = writerhost.AttachCallAge(ctx, time.Duration(callAgeMs)*time.Millisecond)
	if !s.feedCapacity.TryAcquire(1) {
		s.metrics.feedLimit.Inc()
		return newAPIError(connect.CodeResourceExhausted,
			fmt.Errorf("coordinator is at its limit of %d feed scans", c.body.handler.options.MaxFeedScans))
	}
	defer s.feedCapacity.Release(1)
	s.metrics.feedScans.Inc()
	defer s.metrics.feedScans.Dec()
	c.body.releaseCapacity()
	c.heartbeats.startHeartbeats(c.requestHeader, c.replyHeader, func() error { return c.writeResponse(&jubileev1.ScanChangesResponse{}) })
	defer c.heartbeats.stopHeartbeats()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.watchLifetime, func() { cancel(errShuttingDown) })()
	request := jubilee.ScanChangesRequest{
		Feed: message.GetFeed(), After: jubilee.Cursor(message.GetCursor()), Start: jubilee.FeedStart(message.GetStart()), Follow: message.GetFollow(),
		PartitionIndex: int(message.GetPartitionIndex()), PartitionCount: int(message.GetPartitionCount()),
	}
	for batch, err := range s.client.ScanChanges(ctx, request) {
		response := &jubileev1.ScanChangesResponse{}
		switch {
		case ctx.Err() != nil:
			return convertError(context.Cause(ctx))
		case errors.Is(err, jubilee.ErrFeedDelayed):
			response.Interruption = newErrorResult(convertError(err), "").GetError()
		case err != nil:
			return convertError(err)
		default:
			response.Batch = convertChangeBatch(batch)
			s.metrics.feedTransactions.Add(float64(len(batch.Transactions)))
		}
		if err := c.body.handler.authenticateCaller(c.requestHeader); err != nil {
			return convertError(err) // If the cause lasts, the caller's next call gets its own code.
		}
		if err := c.sendResponse(response); err != nil {
			return convertError(err)
		}
	}
	c.heartbeats.stopHeartbeats()
	return c.sendResponse(&jubileev1.ScanChangesResponse{IsComplete: true})
}

func (c *changeStream) sendResponse(response *jubileev1.ScanChangesResponse) error {
	return c.heartbeats.sendResponse(func() error { return c.writeResponse(response) })
}

func (c *changeStream) writeResponse(response *jubileev1.ScanChangesResponse) error {
	_ = c.body.controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // HTTP/2 has that timeout for each write.
	return c.write(response)
}

func convertChangeBatch(batch jubilee.ChangeBatch) *jubileev1.ChangeBatch {
	converted := &jubileev1.ChangeBatch{Cursor: string(batch.Cursor), Items: convertItems(batch.Items), IsSnapshotComplete: batch.IsSnapshotComplete}
	converted.IsPartial, converted.SessionToken = batch.IsPartial, string(batch.Token)
	for _, transaction := range batch.Transactions {
		writes := make([]*jubileev1.Write, len(transaction.Changes))
		for index, change := range transaction.Changes {
			writes[index] = convertChange(change)
		}
		converted.Transactions = append(converted.Transactions, &jubileev1.CommittedTransaction{
			TransactionId: transaction.ID.String(), Version: transaction.Version.String(), Writes: writes, Cursor: string(transaction.Cursor),
		})
	}
	return converted
}

func convertChange(change jubilee.Change) *jubileev1.Write {
	write := &jubileev1.Write{Key: change.Key}
	switch change.Kind {
	case jubilee.ChangePut:
		write.Kind = &jubileev1.Write_Put{Put: &jubileev1.Put{Value: change.Value}}
	case jubilee.ChangeDelete:
		write.Kind = &jubileev1.Write_Delete{Delete: &jubileev1.Delete{}}
	case jubilee.ChangeSetField:
		write.Kind = &jubileev1.Write_SetField{SetField: &jubileev1.SetField{Field: change.Name, Value: change.Value}}
	case jubilee.ChangeDeleteField:
		write.Kind = &jubileev1.Write_DeleteField{DeleteField: &jubileev1.DeleteField{Field: change.Name}}
	case jubilee.ChangeAddCounter:
		write.Kind = &jubileev1.Write_AddCounter{AddCounter: &jubileev1.AddCounter{Counter: change.Name, Delta: change.Delta}}
	}
	return write
}
