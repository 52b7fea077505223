package coordinator

import (
	"compress/gzip"
	"context"
	"io"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

var codecOptions = connect.WithHandlerOptions(
	connect.WithCodec(deferringCodec{apiwire.Binary, "proto"}),
	connect.WithCodec(deferringCodec{apiwire.JSON, "json"}),
	connect.WithCodec(deferringCodec{apiwire.JSON, "json; charset=utf-8"}),
)

var handlerOptions = connect.WithHandlerOptions(
	codecOptions,
	connect.WithCompression("gzip",
		func() connect.Decompressor { return &deferringDecompressor{} }, func() connect.Compressor { return gzip.NewWriter(io.Discard) }),
	// Most HTTP clients accept gzip without being asked to. Replies are never compressed.
	connect.WithCompressMinBytes(math.MaxInt),
	// Connect has applied the caller's deadline here, so the waits count toward it.
	connect.WithRequestGate(func(ctx context.Context, _ connect.Spec, _ connect.Peer, _ http.Header) (context.Context, error) {
		body := getAdmittedBody(ctx)
		body.callContext = ctx
		<-body.released
		return ctx, nil
	}),
)

// newHandlers returns the handlers of all methods by path. They need the context of an admissionHandler.
func (s *service) newHandlers() map[string]http.Handler {
	handlers := map[string]http.Handler{}
	registerUnary(handlers, s, jubileev1connect.TransactionServiceReadProcedure,
		func(ctx context.Context, request *jubileev1.ReadRequest, header *tokenHeader) (*jubileev1.ReadResponse, error) {
			return s.executeChargedRead(ctx, request, header, &getAdmittedBody(ctx).reservation)
		})
	registerUnary(handlers, s, jubileev1connect.TransactionServiceCommitProcedure, s.executeCommit)
	registerUnary(handlers, s, jubileev1connect.TransactionServiceSettleProcedure, s.executeSettle)
	registerUnary(handlers, s, jubileev1connect.TransactionServiceGetOutcomeProcedure, s.getOutcome)
	registerUnary(handlers, s, jubileev1connect.TransactionServiceNewTransactionIdProcedure, s.newTransactionID)
	registerUnary(handlers, s, jubileev1connect.TransactionServiceScanKeysProcedure,
		func(ctx context.Context, request *jubileev1.ScanKeysRequest, _ *tokenHeader) (*jubileev1.ScanKeysResponse, error) {
			return s.scanKeys(ctx, request, &getAdmittedBody(ctx).reservation)
		})
	const executeProcedure = jubileev1connect.TransactionServiceExecuteProcedure
	handlers[executeProcedure] = connect.NewBidiStreamHandler(executeProcedure, s.executeStream, handlerOptions)
	handlers[jubileev1connect.TransactionServiceWatchProcedure] = http.HandlerFunc(s.serveWatch)
	handlers[jubileev1connect.TransactionServiceScanChangesProcedure] = s.newChangeHandler()
	return handlers
}

// registerUnary serves procedure with method. It sets the reply's token header also when method fails.
func registerUnary[Request, Response any](handlers map[string]http.Handler, s *service, procedure string, method func(context.Context, *Request, *tokenHeader) (*Response, error)) {
	serveCall := func(ctx context.Context, call *connect.Request[encodedRequest]) (*connect.Response[Response], error) {
		body, request := getAdmittedBody(ctx), new(Request)
		if err := call.Msg.decodeInto(any(request).(proto.Message), &body.reservation); err != nil {
			return nil, err
		}
		ctx, cancel := applyTimeout(writerhost.AttachParkObserver(ctx, &body.reservation), s.defaultTimeout)
		defer cancel()
		header := tokenHeader{request: strings.Join(call.Header().Values(apiwire.SessionTokenHeader), ",")}
		response, err := method(ctx, request, &header)
		if info, _ := connect.CallInfoForHandlerContext(ctx); header.reply != "" {
			info.ResponseHeader().Set(apiwire.SessionTokenHeader, header.reply)
		}
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(response), nil
	}
	handlers[procedure] = addContentLength(connect.NewUnaryHandler(procedure, serveCall, handlerOptions))
}
