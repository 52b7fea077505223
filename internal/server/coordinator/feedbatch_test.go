package coordinator

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/jubileetest"
)

// readBatches returns the batches with transactions, and the error of the last response.
func (s *testServer) readBatches(request *jubileev1.ScanChangesRequest, acceptsParts bool) (batches []*jubileev1.ChangeBatch, last *jubileev1.CallError) {
	call := connect.NewRequest(request)
	if acceptsParts {
		call.Header().Set(transactionPartsHeader, "1")
	}
	stream, err := s.client.ScanChanges(s.Context(), call)
	require.NoError(s, err)
	for ; stream.Receive(); last = stream.Msg().GetError() {
		if batch := stream.Msg().GetBatch(); len(batch.GetTransactions()) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches, last
}

func listWrittenFields(batches []*jubileev1.ChangeBatch) (fields []string) {
	for _, batch := range batches {
		for _, transaction := range batch.GetTransactions() {
			for _, write := range transaction.GetWrites() {
				fields = append(fields, write.GetSetField().GetField())
			}
		}
	}
	return fields
}

func TestTransactionAboveTheReplyLimitContinuesFromEachPart(t *testing.T) {
	const fieldCount = 12_000
	runWithClients(t, map[string]apiclient.ClientOptions{"grpc": {}}, Options{}, func(s *testServer) {
		require.NoError(s, s.cluster.CreateFeed(s.Context(), "lists", jubileetest.FeedOptions{}))
		put := &jubileev1.Put{Fields: map[string][]byte{}}
		for index := range fieldCount {
			put.Fields[fmt.Sprint(index)] = nil
		}
		commit := s.newCommit(newTransactionID(), "{}")
		commit.Msg.Writes = []*jubileev1.Write{{Key: strings.Repeat("\x01", 1000), Kind: &jubileev1.Write_Put{Put: put}}} // JSON needs 6,000 bytes.
		committed, err := s.client.Commit(s.Context(), commit)
		require.NoError(s, err)

		whole, last := s.readBatches(&jubileev1.ScanChangesRequest{Feed: "lists"}, false)
		require.Nil(s, last)
		require.Equal(s, 1, len(whole), "protobuf needs 12 MB, so a caller without the header gets one response")
		require.Len(s, listWrittenFields(whole), fieldCount+1)

		batches, last := s.readBatches(&jubileev1.ScanChangesRequest{Feed: "lists"}, true)
		require.Nil(s, last)
		require.Greater(s, len(batches), 2)
		for index, batch := range batches {
			part := batch.GetTransactions()[0]
			require.Equal(s, committed.Msg.GetVersion(), part.GetVersion())
			require.Equal(s, index < len(batches)-1, part.GetHasMoreWrites())
			require.Equal(s, index < len(batches)-1, batch.GetIsPartial())
		}
		require.Len(s, slices.Compact(slices.Sorted(slices.Values(listWrittenFields(batches)))), fieldCount+1)
		require.Len(s, listWrittenFields(batches), fieldCount+1)

		for _, count := range []int{1, len(batches) - 1, len(batches)} {
			rest, last := s.readBatches(&jubileev1.ScanChangesRequest{Feed: "lists", Cursor: batches[count-1].GetCursor()}, true)
			require.Nil(s, last)
			require.Equal(s, listWrittenFields(batches[count:]), listWrittenFields(rest))
		}
		_, last = s.readBatches(&jubileev1.ScanChangesRequest{Feed: "lists", Cursor: batches[0].GetCursor(), PartitionCount: 2}, true)
		require.Equal(s, "invalid_argument", last.GetCode())
	})
}

func TestTransactionAboveTheReplyLimitEndsAScanThatAcceptsNoParts(t *testing.T) {
	runWithClients(t, map[string]apiclient.ClientOptions{"grpc": {}}, Options{}, func(s *testServer) {
		require.NoError(s, s.cluster.CreateFeed(s.Context(), "lists", jubileetest.FeedOptions{}))
		for _, fieldCount := range []int{1, 70_000} {
			put := &jubileev1.Put{Fields: map[string][]byte{}}
			for index := range fieldCount {
				put.Fields[fmt.Sprint(index)] = nil
			}
			commit := s.newCommit(newTransactionID(), "{}")
			commit.Msg.Writes = []*jubileev1.Write{{Key: strings.Repeat("k", 1000), Kind: &jubileev1.Write_Put{Put: put}}}
			_, err := s.client.Commit(s.Context(), commit)
			require.NoError(s, err)
		}
		batches, last := s.readBatches(&jubileev1.ScanChangesRequest{Feed: "lists"}, false)
		require.Equal(s, "out_of_range", last.GetCode())
		require.Contains(s, last.GetMessage(), transactionPartsHeader)
		require.Equal(s, []string{"", "0"}, listWrittenFields(batches))

		batches, last = s.readBatches(&jubileev1.ScanChangesRequest{Feed: "lists", Cursor: batches[0].GetCursor()}, true)
		require.Nil(s, last)
		require.Equal(s, 70_001, len(listWrittenFields(batches)))
	})
}

func TestNoPartOfABatchExceedsTheLimitInAnyFormat(t *testing.T) {
	const maxBytes, partBytes = 100_000, 10_000
	cursor := jubilee.Cursor(feed.Cursor{Witness: feed.Witness{Owner: 1}}.String())
	for _, change := range []jubilee.Change{
		{Kind: jubilee.ChangeAddCounter, Key: "k", Name: "n", Delta: math.MinInt64},
		{Kind: jubilee.ChangeDeleteField, Key: strings.Repeat("\x01", 100), Name: strings.Repeat(`"`, 100)},
		{Kind: jubilee.ChangeSetField, Key: "k", Name: "n", Value: make([]byte, 1000)},
	} {
		batch := jubilee.ChangeBatch{Cursor: "last"}
		for _, count := range []int{1, 40, 40, 40, 2000, 1} {
			batch.Transactions = append(batch.Transactions, jubilee.CommittedTransaction{Changes: slices.Repeat([]jubilee.Change{change}, count), Cursor: cursor})
		}
		parts, err := splitBatch(batch, maxBytes, partBytes, true)
		require.NoError(t, err)
		counts := []int{0}
		for index, part := range parts {
			response := &jubileev1.ScanChangesResponse{Batch: part.convertBatch()}
			encoded, err := apiwire.JSON.Marshal(response)
			require.NoError(t, err)
			for isJSON, sizeBytes := range map[bool]int{true: len(encoded), false: proto.Size(response)} {
				require.False(t, exceedsEncodedSize(response, isJSON, sizeBytes))
				require.True(t, exceedsEncodedSize(response, isJSON, sizeBytes-1))
			}
			require.LessOrEqual(t, max(len(encoded), proto.Size(response)), min(part.sizeBytes, maxBytes))
			require.Equal(t, index == len(parts)-1, part.Cursor == batch.Cursor)
			require.Equal(t, index < len(parts)-1, part.IsPartial)
			if counts[len(counts)-1] += len(part.Transactions[0].Changes); !part.hasMoreWrites {
				counts = append(counts, 0)
			}
		}
		require.Equal(t, []int{1, 40, 40, 40, 2000, 1, 0}, counts)
	}
}
