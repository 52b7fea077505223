package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/jubileetest"
)

func (s *testServer) startScan(request *jubileev1.ScanChangesRequest) *connect.ServerStreamForClient[jubileev1.ScanChangesResponse] {
	stream, err := s.client.ScanChanges(s.Context(), connect.NewRequest(request))
	require.NoError(s, err)
	return stream
}

func TestScanChangesStreamsToThePresent(t *testing.T) {
	runOnBothProtocols(t, Options{}, func(s *testServer) {
		absent := s.startScan(&jubileev1.ScanChangesRequest{Feed: "cards"})
		require.True(s, absent.Receive(), absent.Err())
		require.Equal(s, "not_found", absent.Msg().GetError().GetCode())
		require.False(s, absent.Receive())
		require.Equal(s, connect.CodeNotFound, connect.CodeOf(absent.Err()))

		require.NoError(s, s.cluster.CreateFeed(s.Context(), "cards", jubileetest.FeedOptions{KeyPrefix: "card"}))
		committed := s.mustCommit(removedMember)
		stream := s.startScan(&jubileev1.ScanChangesRequest{Feed: "cards"})
		var transactions []*jubileev1.CommittedTransaction
		for stream.Receive() && !stream.Msg().GetIsComplete() {
			transactions = append(transactions, stream.Msg().GetBatch().GetTransactions()...)
		}
		require.False(s, stream.Receive())
		require.NoError(s, stream.Err())
		require.Len(s, transactions, 1)
		require.Equal(s, committed.GetVersion(), transactions[0].GetVersion())
		require.Len(s, transactions[0].GetWrites(), 1)
		require.Equal(s, "secret", string(transactions[0].GetWrites()[0].GetPut().GetValue()))
	})
}

func TestFeedScansHaveTheirOwnLimitAndEndAtShutdown(t *testing.T) {
	runOnBothProtocols(t, Options{MaxCalls: 16, MaxFeedScans: 20}, func(s *testServer) {
		require.NoError(s, s.cluster.CreateFeed(s.Context(), "cards", jubileetest.FeedOptions{}))
		var stream *connect.ServerStreamForClient[jubileev1.ScanChangesResponse]
		request := &jubileev1.ScanChangesRequest{Feed: "cards", Follow: true}
		for range 20 {
			stream = s.startScan(request)
			require.True(s, stream.Receive(), stream.Err())
			require.NotEmpty(s, stream.Msg().GetBatch().GetCursor())
		}
		refused := s.startScan(request)
		require.True(s, refused.Receive(), refused.Err())
		require.Equal(s, "coordinator is at its limit of 20 feed scans", refused.Msg().GetError().GetMessage())
		s.readItem("card")
		s.stop()
		for stream.Receive() {
			require.False(s, stream.Msg().GetIsComplete())
		}
		require.EqualError(s, stream.Err(), "unavailable: coordinator is shutting down")
	})
}

func TestStuckScanHoldsNoEncodingAndYieldsItsSlotOnlyToARefusedOne(t *testing.T) {
	const valueCount, stallTimeout = 40, 200 * time.Millisecond // The values exceed the buffers of a connection.
	runOnBothProtocols(t, Options{MaxFeedScans: 1}, func(s *testServer) {
		limiter := s.server.service.feedScans
		limiter.stallTimeout = stallTimeout
		require.NoError(s, s.cluster.CreateFeed(s.Context(), "cards", jubileetest.FeedOptions{}))
		for index := range valueCount {
			_, err := s.cluster.Client.NewSession().Commit(s.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(fmt.Sprint(index), make([]byte, 1<<20))}})
			require.NoError(s, err)
		}
		stuck := s.startScan(&jubileev1.ScanChangesRequest{Feed: "cards", Follow: true})
		defer stuck.Close()
		require.True(s, stuck.Receive(), stuck.Err())
		time.Sleep(5 * stallTimeout)

		ctx, cancel := context.WithTimeout(s.Context(), maxCallTimeout)
		defer cancel()
		release, err := limiter.admitEncoding(ctx, maxEncodingBytes)
		require.NoError(s, err)
		release()
		batches, last := s.readBatches(&jubileev1.ScanChangesRequest{Feed: "cards"}, false)
		require.Equal(s, "resource_exhausted", last.GetCode())
		for last != nil {
			require.NoError(s, ctx.Err(), last)
			batches, last = s.readBatches(&jubileev1.ScanChangesRequest{Feed: "cards"}, false)
		}
		require.Len(s, listWrittenFields(batches), valueCount)
	})
}
