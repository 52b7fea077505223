package coordinator

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func newCommitCall(callID int64, writes ...*jubileev1.Write) *jubileev1.Call {
	commit := &jubileev1.CommitRequest{TransactionId: newTransactionID(), Writes: writes}
	return &jubileev1.Call{CallId: callID, Request: &jubileev1.Call_Commit{Commit: commit}}
}

func openExecuteStream(s *testServer, calls ...*jubileev1.Call) *connect.BidiStreamForClient[jubileev1.ExecuteRequest, jubileev1.ExecuteResponse] {
	stream := s.client.Execute(s.Context())
	s.Cleanup(func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	require.NoError(s, stream.Send(&jubileev1.ExecuteRequest{Calls: calls}))
	return stream
}

// receiveErrorCodes returns the error code of each call ID, empty after success, and the stream's error.
func receiveErrorCodes(stream *connect.BidiStreamForClient[jubileev1.ExecuteRequest, jubileev1.ExecuteResponse]) (map[int64]string, error) {
	codes := map[int64]string{}
	for {
		response, err := stream.Receive()
		if err != nil {
			return codes, err
		}
		for _, result := range response.GetResults() {
			codes[result.GetCallId()] = result.GetError().GetCode()
		}
	}
}

func TestStreamMatchesResultsToConcurrentCallsAndReleasesCapacity(t *testing.T) {
	t.Parallel()
	const maxCalls, maxBytes = 1000, 64 << 20
	s := startTestServer(t, apiclient.ClientOptions{UseStream: true}, Options{MaxCalls: maxCalls, MaxBufferedBytes: maxBytes})
	requireConcurrentCalls(s)
	for range MaxBodyBytes>>20 + 1 { // The size limit applies to a message, not to the stream.
		require.NoError(t, commitWrites(s, s.client, newPuts("large", 1, 1<<20)...))
	}
	occupyBudget(s, 1, 0)()
	s.client.Close()
	occupyBudget(s, 0, 0)
}

func TestEarlierTypeScriptClientGetsTokensOfFormat1(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for declaredFormat, expectedBytes := range map[string]int{"": token.TextBytes, "2": token.EvidenceTextBytes} {
		stream := s.client.Execute(s.Context())
		stream.RequestHeader().Set("User-Agent", "connect-es/2.1.2")
		stream.RequestHeader().Set("Jubilee-Token-Format", declaredFormat)
		require.NoError(t, stream.Send(&jubileev1.ExecuteRequest{Calls: []*jubileev1.Call{newCommitCall(1, newPuts("card", 1, 1)...)}}))
		response, err := stream.Receive()
		require.NoError(t, err)
		require.Len(t, response.GetResults()[0].GetCommit().GetSessionToken(), expectedBytes)
		require.NoError(t, stream.CloseRequest())
		require.NoError(t, stream.CloseResponse())
	}
}

func TestStreamRefusesSingleCallsAndContinues(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{UseStream: true}, Options{MaxCalls: 2})
	require.False(t, s.readItem("card0").GetExists())
	release := occupyBudget(s, 1, 0)
	s.requireError(commitWrites(s, s.client, newPuts("card", 1, 1)...), connect.CodeResourceExhausted, "2 calls")
	release()
	require.False(t, s.readItem("card0").GetExists())
}

func TestStreamAnswersEveryCallAfterTheCallerHasFinishedSending(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	expired := newCommitCall(3, newPuts("expired", 1, 1)...)
	expired.TimeoutMs = -1
	stream := openExecuteStream(s, newCommitCall(1, newPuts("card", 1, 1)...), &jubileev1.Call{CallId: 2}, expired)
	require.NoError(t, stream.CloseRequest())
	actual, err := receiveErrorCodes(stream)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, map[int64]string{1: "", 2: "invalid_argument", 3: "unavailable"}, actual)
}

func TestUnknownFieldEndsTheStreamAfterEarlierResults(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	stream := openExecuteStream(s, newCommitCall(1, newPuts("accepted", 1, 1)...))
	malformed := newCommitCall(2, newPuts("refused", 1, 1)...)
	malformed.GetCommit().ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	require.NoError(t, stream.Send(&jubileev1.ExecuteRequest{Calls: []*jubileev1.Call{malformed}}))
	actual, err := receiveErrorCodes(stream)
	s.requireError(err, connect.CodeInvalidArgument, "no field number 99")
	require.Equal(t, map[int64]string{1: ""}, actual)
	require.False(t, s.readItem("refused0").GetExists())
}

func TestShutdownEndsAnOpenStream(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{ShutdownTimeout: time.Hour})
	stream := openExecuteStream(s, newCommitCall(1, newPuts("card", 1, 1)...))
	_, err := stream.Receive()
	require.NoError(t, err)
	go s.stop()
	_, err = receiveErrorCodes(stream)
	s.requireError(err, connect.CodeUnavailable, "shutting down")
}

func TestStreamClientReopensItsStream(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{UseStream: true}, Options{})
	s.mustCommit(incrementViews)
	s.client.Close()
	s.mustCommit(incrementViews)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := s.client.Commit(ctx, s.newCommit(newTransactionID(), incrementViews)); err != nil {
		require.True(t, errors.Is(err, context.Canceled) && !connect.IsWireError(err), "an abandoned call has an unknown outcome: %v", err)
	}
}
