package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestCommitThatWaitsForALockHoldsNoLargeShare(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		id, limit := newTransactionID(), s.server.admission.budget
		_, err := s.callRead(fmt.Sprintf(`{"keys": [{"key": "large0"}], "reserveForTransactionId": %q, "reserveDurationMs": 5000}`, id))
		require.NoError(s, err)
		var calls errgroup.Group
		calls.Go(func() error { return commitWrites(s, s.client, newPuts("large", 1, 2*minLargeBytes)...) })
		require.Eventually(s, func() bool { return limit.parked.Load() >= 2*minLargeBytes }, maxCallTimeout/2, time.Millisecond)
		share, isAcquired := limit.largeCalls.TryAcquire(limit.capacity)
		require.True(s, isAcquired)
		share.ReduceTo(0)
		_, err = s.callCommit(id, `{"writes": [{"key": "large0", "put": {}}]}`)
		require.NoError(s, err)
		require.NoError(s, calls.Wait())
		require.Eventually(s, func() bool { return limit.parked.Load() == 0 }, maxCallTimeout, time.Millisecond)
	})
}
