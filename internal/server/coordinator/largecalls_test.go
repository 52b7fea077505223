package coordinator

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func (s *testServer) acquireAllLargeBytes() bulk.Share {
	limit := s.server.admission.budget
	share, isAcquired := limit.largeCalls.Acquire(s.Context(), limit.capacity, time.Minute)
	require.True(s, isAcquired)
	return share
}

func TestLargeCallsWaitInsteadOfExceedingTheBudget(t *testing.T) {
	const callCount, valueBytes, maxBytes = 12, 1 << 20, 16 << 20
	runOnAllProtocols(t, Options{MaxBufferedBytes: maxBytes}, func(s *testServer) {
		request := parseMessage[jubileev1.ReadRequest](s, `{"keys": [{"key": "large0"}, {"key": "large1"}]}`)
		var calls errgroup.Group
		for range callCount {
			calls.Go(func() error {
				if err := commitWrites(s, s.client, newPuts("large", 2, valueBytes)...); err != nil {
					return err
				}
				reply, err := s.client.Read(s.Context(), connect.NewRequest(request))
				if err == nil && len(reply.Msg.GetItems()[1].GetValue()) != valueBytes {
					s.Errorf("the value has %d bytes", len(reply.Msg.GetItems()[1].GetValue()))
				}
				return err
			})
		}
		require.NoError(s, calls.Wait())
		s.acquireAllLargeBytes() // Every call has released its share.
	})
}

func TestLargeCallIsRefusedAfterItsWaitWhileSmallOnesPass(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnAllProtocols(t, Options{DefaultTimeout: 4 * time.Second}, func(s *testServer) {
		s.acquireAllLargeBytes()
		s.requireError(commitWrites(s, s.client, newPuts("large", 1, 2*minLargeBytes)...), connect.CodeResourceExhausted)
		require.False(s, s.readItem("large0").GetExists())
	})
}

func TestReadOfKnownLargeItemsWaitsBeforeItRuns(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnAllProtocols(t, Options{DefaultTimeout: 4 * time.Second}, func(s *testServer) {
		require.NoError(s, commitWrites(s, s.client, newPuts("large", 1, 2*minLargeBytes)...))
		require.Len(s, s.readItem("large0").GetValue(), 2*minLargeBytes)
		share := s.acquireAllLargeBytes()
		_, err := s.callRead(`{"keys": [{"key": "large0"}]}`)
		s.requireError(err, connect.CodeResourceExhausted)
		registry := prometheus.NewRegistry()
		registry.MustRegister(s.server.service.metrics.read.calls[0])
		families, err := registry.Gather()
		require.NoError(s, err)
		require.Equal(s, 1.0, families[0].GetMetric()[0].GetCounter().GetValue(), "executed reads")
		_, err = s.callRead(`{"keys": [{"key": "large0", "fields": ["a"]}]}`)
		require.NoError(s, err)

		share.ReduceTo(0)
		s.mustCommit(`{"writes": [{"key": "large0", "delete": {}}]}`)
		require.False(s, s.readItem("large0").GetExists())
		s.acquireAllLargeBytes()
		require.False(s, s.readItem("large0").GetExists(), "the item is now known to be small")
	})
}
