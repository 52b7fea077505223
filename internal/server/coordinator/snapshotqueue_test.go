package coordinator

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testtier"
)

type watchClientStream = connect.ServerStreamForClient[jubileev1.WatchResponse]

// newWatchOpener returns a function that opens a watch of key, and receives its first snapshot. All use one connection with config.
func (s *testServer) newWatchOpener(config http.HTTP2Config) func(key string) *watchClientStream {
	transport := &http.Transport{Protocols: &http.Protocols{}, HTTP2: &config}
	transport.Protocols.SetUnencryptedHTTP2(true)
	s.Cleanup(transport.CloseIdleConnections)
	client := jubileev1connect.NewTransactionServiceClient(&http.Client{Transport: transport}, s.clientOptions.URL)
	return func(key string) *watchClientStream {
		request := connect.NewRequest(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: key}}})
		request.Header().Set("Authorization", "Bearer "+testAPIToken)
		stream, err := client.Watch(s.Context(), request)
		require.NoError(s, err)
		require.True(s, stream.Receive(), stream.Err())
		return stream
	}
}

// receiveValue waits for a snapshot whose item has valueBytes, and returns the number of interruptions before it.
func receiveValue(t *testing.T, stream *watchClientStream, valueBytes int) (interruptionCount int) {
	for assert.True(t, stream.Receive(), "%v", stream.Err()) && assert.Nil(t, stream.Msg().GetError()) {
		if stream.Msg().GetInterruption() != nil {
			interruptionCount++
		} else if len(stream.Msg().GetSnapshot().GetItems()[0].GetValue()) == valueBytes {
			break
		}
	}
	return interruptionCount
}

func TestWatchesOfABlockedConnectionLeaveCapacityForOthers(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessIntegration(t)
	const watchCount, valueBytes = 200, 32 << 10
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxCalls: 64, MaxBufferedBytes: 4 << 20, ShutdownTimeout: time.Second})
	openBlockedWatch, streams := s.newWatchOpener(http.HTTP2Config{MaxReceiveBufferPerConnection: 64 << 10}), make([]*watchClientStream, watchCount)
	for index := range streams {
		streams[index] = openBlockedWatch("card0")
	}
	healthy := s.newWatchOpener(http.HTTP2Config{})("card0")
	require.NoError(t, commitWrites(s, s.client, newPuts("card", 1, valueBytes)...))
	require.Zero(t, receiveValue(t, healthy, valueBytes))
	for endTime := time.Now().Add(maxSnapshotDelay + time.Second); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
		s.readItem("unrelated")
		require.False(t, s.server.admission.budget.isLow())
	}

	interruptionCounts := make([]int, watchCount)
	var receivers sync.WaitGroup
	for index, stream := range streams {
		receivers.Go(func() { interruptionCounts[index] = receiveValue(t, stream, valueBytes) })
	}
	receivers.Wait()
	require.Contains(t, interruptionCounts, 1, "a watch that waits for its connection must report that it is stale")
}

// The streams of a proxy's connection belong to different callers.
func TestUnreadWatchesLeaveTheirConnectionToOthers(t *testing.T) {
	t.Parallel()
	const valueBytes = 512 << 10
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxBufferedBytes: 16 << 20, ShutdownTimeout: time.Second})
	openWatch := s.newWatchOpener(http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10})
	unread, healthy := openWatch("unread0"), openWatch("healthy0")
	require.NoError(t, commitWrites(s, s.client, newPuts("unread", 1, valueBytes)...))
	require.Eventually(t, func() bool { return s.server.admission.budget.snapshotCost.Load() > valueBytes }, stallTestTimeout, time.Millisecond)
	require.NoError(t, commitWrites(s, s.client, newPuts("healthy", 1, valueBytes)...))
	receiveValue(t, healthy, valueBytes)
	receiveValue(t, unread, valueBytes) // It would have been reset if the other had waited for its transferTimeout.
}

func TestBusyConnectionsShareAQuarterOfTheBudgetForSnapshots(t *testing.T) {
	t.Parallel()
	const capacity, snapshotBytes, connectionCount = 64 << 20, 4 << 10, 64
	limit := newBudget(1024, capacity)
	queues, shares := make([]*snapshotQueue, connectionCount), []*snapshotShare{}
	for index := range queues {
		queues[index] = &snapshotQueue{budget: limit}
		shares = append(shares, queues[index].tryAcquire(snapshotBytes))
	}
	for _, queue := range queues {
		for share := queue.tryAcquire(snapshotBytes); share != nil; share = queue.tryAcquire(snapshotBytes) {
			shares = append(shares, share)
		}
	}
	require.Len(t, shares, capacity/4/snapshotBytes)
	for _, share := range shares {
		share.release()
	}
	require.Zero(t, limit.busyQueueCount.Load())
}
