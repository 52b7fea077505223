package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

// callAgeHeader has the time since the caller's first attempt, to which START_PRESENT refers. Release 0.5.0 would refuse a new field.
const callAgeHeader = "Jubilee-Call-Age-Ms"

// transactionPartsHeader with the value 1 states that the caller joins the parts of a transaction (F16).
const transactionPartsHeader = "Jubilee-Transaction-Parts"

// changeStream is one call of ScanChanges. It counts toward Options.MaxFeedScans instead of the budget of calls.
type changeStream struct {
	service       *service
	body          *admittedBody
	requestHeader http.Header
	replyHeader   http.Header
	write         func(*jubileev1.ScanChangesResponse) error
	output        *observedWriter
	heartbeats    heartbeatSender
}

// newChangeHandler serves plain JSON as lines, as for Watch.
func (s *service) newChangeHandler() http.HandlerFunc {
	enveloped := connect.NewServerStreamHandler(jubileev1connect.TransactionServiceScanChangesProcedure,
		func(ctx context.Context, call *connect.Request[encodedRequest], stream *connect.ServerStream[jubileev1.ScanChangesResponse]) error {
			changes := &changeStream{service: s, body: getAdmittedBody(ctx), requestHeader: call.Header(), replyHeader: stream.ResponseHeader(), write: stream.Send}
			changes.output = ctx.Value(observedWriterKey{}).(*observedWriter)
			err := changes.sendChanges(ctx, call.Msg)
			if err != nil {
				_ = changes.sendResponse(newLastResponse(err)) // The caller may be gone.
			}
			return err
		}, handlerOptions)
	return func(writer http.ResponseWriter, request *http.Request) {
		httpserver.ReplaceTransferTimeout(writer, s.feedScans.getStallPolicy())
		output := &observedWriter{ResponseWriter: writer}
		lines, isPlainJSON := newWatchEncoder(output, request).(*lineEncoder)
		if !isPlainJSON {
			enveloped.ServeHTTP(output, request.WithContext(context.WithValue(request.Context(), observedWriterKey{}, output)))
			return
		}
		encoded, _, err := lines.receiveRequest(request)
		if err == nil {
			writeLine := func(response *jubileev1.ScanChangesResponse) error { return lines.writeLine(response) }
			changes := &changeStream{service: s, body: getAdmittedBody(request.Context()), requestHeader: request.Header, replyHeader: writer.Header(), write: writeLine, output: output}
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
	ctx = writerhost.AttachFeedBuffer(writerhost.AttachCallAge(ctx, time.Duration(callAgeMs)*time.Millisecond), s.feedScans.bufferBytes)
	ctx = writerhost.AttachFeedStallTimeout(ctx, s.feedScans.stallTimeout)
	if !s.feedScans.tryAcquireSlot() {
		s.metrics.feedLimit.Inc()
		return newAPIError(connect.CodeResourceExhausted,
			fmt.Errorf("coordinator is at its limit of %d feed scans", c.body.handler.options.MaxFeedScans))
	}
	defer s.feedScans.releaseSlot()
	s.metrics.feedScans.Inc()
	defer s.metrics.feedScans.Dec()
	c.body.releaseCapacity()
	c.heartbeats.startHeartbeats(c.requestHeader, c.replyHeader, func() error { return c.write(&jubileev1.ScanChangesResponse{}) })
	defer c.heartbeats.stopHeartbeats()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.watchLifetime, func() { cancel(errShuttingDown) })()
	request := jubilee.ScanChangesRequest{
		Feed: message.GetFeed(), After: jubilee.Cursor(message.GetCursor()), Start: jubilee.FeedStart(message.GetStart()), Follow: message.GetFollow(),
		PartitionIndex: int(message.GetPartitionIndex()), PartitionCount: int(message.GetPartitionCount()),
	}
	for batch, err := range s.client.ScanChanges(ctx, request) {
		if ctx.Err() != nil {
			return convertError(context.Cause(ctx))
		} else if err != nil && !errors.Is(err, jubilee.ErrFeedDelayed) {
			return convertError(err)
		}
		if err := c.body.handler.authenticateCaller(c.requestHeader); err != nil {
			return convertError(err) // If the cause lasts, the caller's next call gets its own code.
		}
		if err != nil {
			err = c.sendResponse(&jubileev1.ScanChangesResponse{Interruption: newErrorResult(convertError(err), "").GetError()})
		} else {
			s.metrics.feedTransactions.Add(float64(len(batch.Transactions)))
			err = c.sendBatch(ctx, batch)
		}
		if err != nil {
			return convertError(cmp.Or(context.Cause(ctx), err))
		}
	}
	c.heartbeats.stopHeartbeats()
	return c.sendResponse(&jubileev1.ScanChangesResponse{IsComplete: true})
}

func (c *changeStream) sendResponse(response *jubileev1.ScanChangesResponse) error {
	return c.heartbeats.sendResponse(func() error { return c.write(response) })
}

// sendBatch holds a share of feedScanLimiter.encodings from the conversion of each part to its first write, which may wait for the consumer.
func (c *changeStream) sendBatch(ctx context.Context, batch jubilee.ChangeBatch) error {
	//mutation:F16.optIn replace c.requestHeader.Get(transactionPartsHeader) == "1" => true
	acceptsParts := c.requestHeader.Get(transactionPartsHeader) == "1"
	parts, err := splitBatch(batch, maxFeedResponseBytes, feedPartBytes, acceptsParts)
	for ; err == nil && len(parts) > 0; parts = parts[1:] {
		part := parts[0]
		parts[0] = batchPart{} // Only the encoding stays in memory during the write.
		err = c.heartbeats.sendResponse(func() error {
			release, err := c.service.feedScans.admitEncoding(ctx, part.estimateMemory())
			if err != nil {
				return err
			}
			response := &jubileev1.ScanChangesResponse{Batch: part.convertBatch()}
			isJSON := strings.Contains(strings.ToLower(c.requestHeader.Get("Content-Type")), "json")
			//mutation:F16.replyLimit false 1 of 2
			if part.sizeBytes > maxFeedResponseBytes && exceedsEncodedSize(response, isJSON, maxFeedResponseBytes) {
				release()
				// As for any cursor that cannot be continued, a caller of release 0.5.0 starts again from a snapshot.
				return fmt.Errorf("%w: transaction %s exceeds the limit of %d bytes of a response; update the client or send the header `%s: 1` to receive it in parts, or start again from a snapshot",
					jubilee.ErrCursorExpired, part.Transactions[0].ID, maxFeedResponseBytes, transactionPartsHeader)
			}
			part = batchPart{}
			c.output.beforeWrite = func() {
				response.Batch = nil
				release()
			}
			defer c.output.notifyObserver()
			return c.write(response)
		})
	}
	return err
}

type observedWriterKey struct{}

// observedWriter reports the first write of a response, which follows its encoding.
type observedWriter struct {
	http.ResponseWriter
	// beforeWrite is nil once it has been called.
	beforeWrite func()
}

func (w *observedWriter) notifyObserver() {
	if observer := w.beforeWrite; observer != nil {
		w.beforeWrite = nil
		observer()
	}
}

func (w *observedWriter) Write(data []byte) (int, error) {
	w.notifyObserver()
	return w.ResponseWriter.Write(data)
}

func (w *observedWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

func (w *observedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
