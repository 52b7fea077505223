package apiclient

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

const reconnectDelay = 100 * time.Millisecond

// nativeClient makes unary calls with grpc-go, as the stubs of most gRPC applications do.
type nativeClient struct {
	jubileev1connect.TransactionServiceClient
	connection    *grpc.ClientConn
	authorization string
}

// NewNativeClient is NewClient for unary calls with grpc-go. It ignores UseJSON and UseStream.
func NewNativeClient(options ClientOptions) (*Client, error) {
	scheme, address, _ := strings.Cut(options.URL, "://")
	security := insecure.NewCredentials()
	if scheme == "https" {
		security = credentials.NewTLS(options.newTLSConfig())
	}
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		// By default, the calls of a restarted coordinator could fail for another 2 minutes.
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: reconnectDelay, MaxDelay: reconnectDelay}, MinConnectTimeout: time.Minute}))
	if err != nil {
		return nil, err
	}
	client := NewClient(ClientOptions{URL: options.URL, APIToken: options.APIToken, RootCAs: options.RootCAs})
	client.TransactionServiceClient = &nativeClient{
		TransactionServiceClient: client.TransactionServiceClient, connection: connection, authorization: "Bearer " + options.APIToken,
	}
	return client, nil
}

// invokeProcedure ignores the headers of request, and returns none.
func invokeProcedure[Response, Request any](ctx context.Context, c *nativeClient, procedure string, request *connect.Request[Request],
) (*connect.Response[Response], error) {
	response := connect.NewResponse(new(Response))
	var header, trailer metadata.MD
	err := c.connection.Invoke(metadata.AppendToOutgoingContext(ctx, "authorization", c.authorization),
		procedure, request.Msg, response.Msg, grpc.Header(&header), grpc.Trailer(&trailer))
	if err != nil {
		return nil, convertStatus(status.Convert(err), metadata.Join(header, trailer))
	}
	return response, nil
}

// convertStatus returns the error of a failed call. Without replyMetadata, the status is that of a
// transport failure, which says nothing about the outcome.
func convertStatus(callStatus *status.Status, replyMetadata metadata.MD) error {
	if len(replyMetadata) == 0 {
		return connect.NewError(connect.CodeUnavailable, callStatus.Err())
	}
	apiError := connect.NewWireError(connect.Code(callStatus.Code()), errors.New(callStatus.Message()))
	for _, token := range replyMetadata.Get(apiwire.SessionTokenHeader) {
		apiError.Meta().Add(apiwire.SessionTokenHeader, token)
	}
	for _, detail := range callStatus.Proto().GetDetails() {
		apiError = apiwire.AddErrorDetails(apiError, detail)
	}
	return apiError
}

func (c *nativeClient) Read(ctx context.Context, request *connect.Request[jubileev1.ReadRequest]) (*connect.Response[jubileev1.ReadResponse], error) {
	return invokeProcedure[jubileev1.ReadResponse](ctx, c, jubileev1connect.TransactionServiceReadProcedure, request)
}

func (c *nativeClient) Commit(ctx context.Context, request *connect.Request[jubileev1.CommitRequest]) (*connect.Response[jubileev1.CommitResponse], error) {
	return invokeProcedure[jubileev1.CommitResponse](ctx, c, jubileev1connect.TransactionServiceCommitProcedure, request)
}

func (c *nativeClient) Settle(ctx context.Context, request *connect.Request[jubileev1.SettleRequest]) (*connect.Response[jubileev1.SettleResponse], error) {
	return invokeProcedure[jubileev1.SettleResponse](ctx, c, jubileev1connect.TransactionServiceSettleProcedure, request)
}

func (c *nativeClient) GetOutcome(ctx context.Context, request *connect.Request[jubileev1.GetOutcomeRequest]) (*connect.Response[jubileev1.GetOutcomeResponse], error) {
	return invokeProcedure[jubileev1.GetOutcomeResponse](ctx, c, jubileev1connect.TransactionServiceGetOutcomeProcedure, request)
}

//nolint:revive // The generated service interface fixes the name.
func (c *nativeClient) NewTransactionId(ctx context.Context, request *connect.Request[jubileev1.NewTransactionIdRequest]) (*connect.Response[jubileev1.NewTransactionIdResponse], error) {
	return invokeProcedure[jubileev1.NewTransactionIdResponse](ctx, c, jubileev1connect.TransactionServiceNewTransactionIdProcedure, request)
}
