package coordinator

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// runOnUploadProcedures runs test in parallel for a stream and for a unary method, with each of starts.
func runOnUploadProcedures(t *testing.T, options Options, starts map[string][]byte, test func(s *testServer, procedure string, start []byte)) {
	t.Parallel()
	options.ShutdownTimeout = time.Second
	for name, start := range starts {
		for _, procedure := range []string{jubileev1connect.TransactionServiceExecuteProcedure, jubileev1connect.TransactionServiceCommitProcedure} {
			t.Run(name+procedure, func(t *testing.T) {
				t.Parallel()
				test(startTestServer(t, apiclient.ClientOptions{}, options), procedure, start)
			})
		}
	}
}

func TestStalledRequestsOfAnySizeReleaseTheBudget(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const maxCalls = 16
	starts := map[string][]byte{"empty": nil, "prefix": {0, 0}, "small": newPartialMessage(100, 50), "medium": newPartialMessage(480<<10, 20<<10)}
	runOnUploadProcedures(t, Options{MaxCalls: maxCalls}, starts, func(s *testServer, procedure string, start []byte) {
		endedCount := s.startPartialRequests(procedure, maxCalls-1, start)
		require.Eventually(s, func() bool { return endedCount.Load() > 0 && !s.server.admission.budget.isLow() }, stallTestTimeout, time.Millisecond)
		s.mustCommit(incrementViews)
	})
}

// No request stalls within the test, so the uploads behave like those on a slow link.
func TestSlowUploadsOfOneConnectionLeaveCapacityForOthers(t *testing.T) {
	const maxCalls, uploadCount = 256, 100
	starts := map[string][]byte{"medium": newPartialMessage(480<<10, 400<<10), "large": newPartialMessage(1<<20, 600<<10)}
	runOnUploadProcedures(t, Options{MaxCalls: maxCalls, MaxBufferedBytes: 16 << 20}, starts, func(s *testServer, procedure string, start []byte) {
		limit := s.server.admission.budget
		limit.uploadStallTimeout = time.Hour
		endedCount := s.startPartialRequests(procedure, uploadCount, start)
		const receivedCount, waitingCount = 4, maxCalls / 8
		require.Eventually(s, func() bool { return endedCount.Load() >= uploadCount-receivedCount-waitingCount }, stallTestTimeout, time.Millisecond)
		for _, valueBytes := range []int{1, 480 << 10, 1 << 20} {
			require.NoError(s, commitWrites(s, s.client, newPuts("other", 1, valueBytes)...))
		}
		require.False(s, limit.isLow())
	})
}

// fillBudgetFromManyConnections starts a server whose budget is held by one incomplete upload on each of many connections.
func fillBudgetFromManyConnections(t *testing.T, uploadStallTimeout time.Duration) (s *testServer, hasEndedUpload func() bool) {
	const connectionCount, sentBytes = 37, 400 << 10
	s = startTestServer(t, apiclient.ClientOptions{}, Options{MaxCalls: 256, MaxBufferedBytes: 16 << 20, ShutdownTimeout: time.Second})
	limit := s.server.admission.budget
	limit.uploadStallTimeout = uploadStallTimeout
	endedCounts := make([]*atomic.Int64, connectionCount)
	for index := range endedCounts {
		endedCounts[index] = s.startPartialRequests(jubileev1connect.TransactionServiceCommitProcedure, 1, newPartialMessage(480<<10, sentBytes))
	}
	hasEndedUpload = func() bool {
		return slices.ContainsFunc(endedCounts, func(count *atomic.Int64) bool { return count.Load() > 0 })
	}
	require.Eventually(s, func() bool { return limit.used.Load() >= connectionCount*sentBytes || hasEndedUpload() }, stallTestTimeout, time.Millisecond)
	return s, hasEndedUpload
}

func TestStalledUploadsOfManyConnectionsReleaseTheBudget(t *testing.T) {
	t.Parallel()
	s, hasEndedUpload := fillBudgetFromManyConnections(t, stallTimeout)
	require.Eventually(s, func() bool { return hasEndedUpload() && !s.server.admission.budget.isLow() }, stallTestTimeout, time.Millisecond)
	require.NoError(s, commitWrites(s, s.client, newPuts("other", 1, 480<<10)...))
}

func TestSlowUploadsOfManyConnectionsLeaveCapacityForOthers(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessIntegration(t)
	s, hasEndedUpload := fillBudgetFromManyConnections(t, time.Hour)
	s.mustCommit(incrementViews)
	require.Eventually(s, func() bool { return hasEndedUpload() && !s.server.admission.budget.isLow() }, stallTestTimeout, time.Millisecond)
	require.NoError(s, commitWrites(s, s.client, newPuts("other", 1, 480<<10)...))
}

func TestCommitIsNotRefusedWhileSlowUploadsHoldTheBudget(t *testing.T) {
	t.Parallel()
	testtier.SkipUnlessIntegration(t)
	// If the host stalls a trial for seconds, its uploads are reset before the commit.
	const trialCount = 10
	var err error
	hasTimelyTrial := false
	for range trialCount {
		startTime := time.Now()
		s, _ := fillBudgetFromManyConnections(t, time.Hour)
		if err = commitWrites(s, s.client, newPuts("other", 1, 480<<10)...); err != nil {
			require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), "%v", err)
			break
		}
		hasTimelyTrial = hasTimelyTrial || time.Since(startTime) < stallTimeout
	}
	if err == nil && !hasTimelyTrial {
		t.Skipf("each of %d trials took more than %s, so its uploads may have been reset", trialCount, stallTimeout)
	}
	knownbug.ExpectFailure(t, "slow-uploads-refuse-other-calls", func(t require.TestingT) { require.NoError(t, err) })
}
