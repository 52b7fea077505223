package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestParkedCallsHoldNoLargeShare(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		puts, limit := newPuts("large", 1, 2*minLargeBytes), s.server.admission.budget
		require.NoError(s, commitWrites(s, s.client, puts...))
		s.readItem("large0")
		s.cluster.SetShardReachable(s.cluster.GetKeyShard("large0"), false)
		request := parseMessage[jubileev1.ReadRequest](s, `{"keys": [{"key": "large0"}]}`)
		var calls errgroup.Group
		calls.Go(func() error { return commitWrites(s, s.client, puts...) })
		calls.Go(func() error {
			_, err := s.client.Read(s.Context(), connect.NewRequest(request))
			return err
		})
		require.Eventually(s, func() bool { return limit.parked.Load() >= 2*minLargeBytes+limit.minCost }, maxCallTimeout/2, time.Millisecond)
		share, isAcquired := limit.largeCalls.Acquire(s.Context(), limit.capacity, maxCallTimeout/4)
		require.True(s, isAcquired)
		share.ReduceTo(0)
		s.cluster.SetShardReachable(s.cluster.GetKeyShard("large0"), true)
		require.NoError(s, calls.Wait())
		require.Eventually(s, func() bool { return limit.parked.Load() == 0 }, maxCallTimeout, time.Millisecond)
	})
}

func TestParkedCallsHoldAtMostHalfOfTheBudget(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const valueBytes, maxBytes = 1 << 20, 16 << 20
	runOnAllProtocols(t, Options{MaxBufferedBytes: maxBytes}, func(s *testServer) {
		s.cluster.SetShardReachable(s.cluster.GetKeyShard("large0"), false)
		ctx, cancel := context.WithCancel(s.Context())
		defer cancel()
		results := make(chan error, maxBytes/2/valueBytes)
		for range cap(results) {
			go func() {
				_, err := s.client.Commit(ctx, connect.NewRequest(&jubileev1.CommitRequest{TransactionId: newTransactionID(), Writes: newPuts("large", 1, valueBytes)}))
				results <- err
			}()
		}
		s.requireError(<-results, connect.CodeUnavailable, "no result from shard", "too many calls are already waiting")
	})
}

func TestLargeCallsWaitThroughABriefOutage(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const valueBytes, maxBytes = 1 << 20, 16 << 20
	runOnAllProtocols(t, Options{MaxBufferedBytes: maxBytes, DefaultTimeout: maxCallTimeout}, func(s *testServer) {
		s.server.admission.budget.gracePeriod = maxCallTimeout // The outage is then brief on a host of any speed.
		s.cluster.SetShardReachable(s.cluster.GetKeyShard("large0"), false)
		var calls errgroup.Group
		for range maxBytes / valueBytes {
			calls.Go(func() error { return commitWrites(s, s.client, newPuts("large", 1, valueBytes)...) })
		}
		time.Sleep(2 * time.Second)
		s.cluster.SetShardReachable(s.cluster.GetKeyShard("large0"), true)
		require.NoError(s, calls.Wait())
	})
}

func TestLastingOutageHasOneGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newBudget(16, 16<<20)
		require.Equal(t, outageGracePeriod, limit.recordOutage())
		time.Sleep(outageGracePeriod)
		require.Zero(t, limit.recordOutage())
		limit.parked.Store(1)
		time.Sleep(time.Minute)
		require.Zero(t, limit.recordOutage())
		limit.parked.Store(0)
		require.Equal(t, outageGracePeriod, limit.recordOutage())
	})
}
