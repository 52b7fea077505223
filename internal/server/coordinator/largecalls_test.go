package coordinator

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/api/jubileev1"
)

func TestLargeCallsWaitInsteadOfExceedingTheBudget(t *testing.T) {
	const callCount, valueBytes, maxBytes = 12, 1 << 20, 16 << 20
	runOnBothProtocols(t, Options{MaxBufferedBytes: maxBytes}, func(s *testServer) {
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
		require.NoError(s, s.server.admission.budget.largeBytes.Acquire(s.Context(), maxBytes/2), "every call releases its share")
	})
}

func TestLargeCallIsRefusedAfterItsWaitWhileSmallOnesPass(t *testing.T) {
	runOnBothProtocols(t, Options{DefaultTimeout: 4 * time.Second}, func(s *testServer) {
		limit := s.server.admission.budget
		require.True(s, limit.largeBytes.TryAcquire(limit.capacity/2))
		s.requireError(commitWrites(s, s.client, newPuts("large", 1, 2*minLargeBytes)...), connect.CodeResourceExhausted)
		require.False(s, s.readItem("large0").GetExists())
	})
}
