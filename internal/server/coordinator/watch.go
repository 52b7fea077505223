package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// requestBytesPerWatch is the size of a request for which a watch counts once more toward Options.MaxWatches.
const requestBytesPerWatch = 4 << 10

var errShuttingDown = errors.New("coordinator is shutting down")

// watchStream is one call of Watch. It uses the budget of calls only while it receives its request or sends a snapshot.
type watchStream struct {
	service       *service
	body          *admittedBody
	requestHeader http.Header
	write         func(*jubileev1.WatchResponse) error
}

// newWatchHandler serves plain JSON as lines, since a stream of Connect needs envelopes.
func (s *service) newWatchHandler() http.HandlerFunc {
	enveloped := connect.NewServerStreamHandler(jubileev1connect.TransactionServiceWatchProcedure,
		func(ctx context.Context, call *connect.Request[encodedRequest], stream *connect.ServerStream[jubileev1.WatchResponse]) error {
			return (&watchStream{s, getAdmittedBody(ctx), call.Header(), stream.Send}).serveWatch(ctx, call.Msg)
		}, handlerOptions)
	return func(writer http.ResponseWriter, request *http.Request) {
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		if mediaType == "application/json" && request.Method == http.MethodPost {
			s.serveWatchAsLines(writer, request)
		} else {
			enveloped.ServeHTTP(writer, request)
		}
	}
}

// serveWatchAsLines reports an error that precedes the first line as Read does.
func (s *service) serveWatchAsLines(writer http.ResponseWriter, request *http.Request) {
	body, hasLine := getAdmittedBody(request.Context()), false
	writeLine := func(response *jubileev1.WatchResponse) error {
		if failure := response.GetError(); failure != nil && !hasLine {
			writer.Header().Set(apiwire.SessionTokenHeader, failure.GetSessionToken())
			return nil
		}
		hasLine = true
		line, err := apiwire.JSON.Marshal(response)
		if err == nil {
			writer.Header().Set("Content-Type", "application/x-ndjson")
			_, err = writer.Write(append(line, '\n'))
		}
		return errors.Join(err, body.controller.Flush())
	}
	body.callContext = request.Context()
	<-body.released
	data, err := io.ReadAll(request.Body)
	if err == nil {
		stream := &watchStream{s, body, request.Header, writeLine}
		err = stream.serveWatch(request.Context(), &encodedRequest{data: data, format: apiwire.JSON})
	}
	if !hasLine {
		_ = errorWriter.Write(writer, request, err)
	}
}

// serveWatch returns the error that has ended the watch, after it has sent that as the last response.
func (w *watchStream) serveWatch(ctx context.Context, encoded *encodedRequest) error {
	message := &jubileev1.ReadRequest{}
	if err := encoded.decodeInto(message, &w.body.reservation); err != nil {
		return err
	}
	request, err := convertReadRequest(message)
	if err != nil {
		return convertError(err)
	}
	s, weight := w.service, 1+w.body.reservedBytes/requestBytesPerWatch
	if !s.watchCapacity.TryAcquire(weight) {
		s.metrics.watchLimit.Inc()
		return newAPIError(connect.CodeResourceExhausted,
			fmt.Errorf("coordinator is at its limit of %d watches", w.body.handler.options.MaxWatches))
	}
	defer s.watchCapacity.Release(weight)
	s.metrics.watches.Inc()
	defer s.metrics.watches.Dec()
	w.body.releaseCapacity()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.watchLifetime, func() { cancel(errShuttingDown) })()
	header := tokenHeader{request: strings.Join(w.requestHeader.Values(apiwire.SessionTokenHeader), ",")}
	_, err = s.runInSession(&header, message.GetSessionToken(), func(session *jubilee.Session) error {
		return w.sendResults(ctx, session, request)
	})
	_ = w.sendResponse(&jubileev1.WatchResponse{Error: newErrorResult(err, header.reply).GetError()})
	return err
}

func (w *watchStream) sendResults(ctx context.Context, session *jubilee.Session, request jubilee.ReadRequest) (err error) {
	var result jubilee.ReadResult
	for result, err = range session.WatchItems(ctx, request) {
		switch {
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		case errors.Is(err, jubilee.ErrWatchInterrupted):
			err = w.sendResponse(&jubileev1.WatchResponse{Interruption: newErrorResult(convertError(err), "").GetError()})
		case err == nil:
			err = w.sendSnapshot(session, result)
		}
		if err != nil {
			break
		}
	}
	return err
}

// sendSnapshot fails with the code unavailable. If the cause lasts, the caller's next Watch gets its own code.
func (w *watchStream) sendSnapshot(session *jubilee.Session, result jubilee.ReadResult) error {
	if err := w.body.handler.authenticateCaller(w.requestHeader); err != nil {
		return err
	}
	snapshot := &jubileev1.ReadResponse{
		SessionToken: string(session.GetToken()), Items: convertItems(result.Items), RoundCount: int32(result.RoundCount),
	}
	if err := w.body.setReservedBytes(int64(proto.Size(snapshot))); err != nil {
		return err
	}
	defer w.body.releaseCapacity()
	return w.sendResponse(&jubileev1.WatchResponse{Snapshot: snapshot})
}

func (w *watchStream) sendResponse(response *jubileev1.WatchResponse) error {
	_ = w.body.controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // HTTP/2 has that timeout for each write.
	return w.write(response)
}
