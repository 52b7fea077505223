package writerhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyShortOperationsOfASequencePoll(t *testing.T) {
	var policy pollingPolicy
	now := time.Second
	runOperations := func(isCommit bool, duration time.Duration) {
		for range 10 {
			policy.recordOperation(isCommit, now, now+duration)
			now += duration
		}
	}
	runOperations(false, maxReadPoll/2)
	runOperations(true, maxCommitPoll/2)
	require.Equal(t, maxCommitPoll, policy.getTimeout(true, 1, now))
	runOperations(true, 2*maxCommitPoll)
	require.Equal(t, maxReadPoll, policy.getTimeout(false, 1, now))
	require.Zero(t, policy.getTimeout(true, 1, now), "commits are slow")
	require.Zero(t, policy.getTimeout(false, 2, now), "another call is in progress")
	require.Zero(t, policy.getTimeout(false, 1, now+maxCallerPause), "the caller has paused")
	runOperations(false, 2*maxReadPoll)
	require.Zero(t, policy.getTimeout(false, 1, now), "reads have become slow")
	runOperations(false, maxReadPoll/2)
	require.Equal(t, maxReadPoll, policy.getTimeout(false, 1, now), "reads are fast again")
}

func TestStripeCountFollowsTheCallsInProgress(t *testing.T) {
	const stripeCount = 8
	countUsedStripes := func(maxInFlight int, callCount int64) int {
		host, used := &Host{options: Options{MaxInFlight: maxInFlight}}, map[*stripe]bool{}
		for range stripeCount {
			host.stripes = append(host.stripes, &stripe{})
		}
		host.inFlightCount.Store(callCount)
		for range 1000 {
			used[host.chooseStripe()] = true
		}
		return len(used)
	}
	require.Equal(t, 1, countUsedStripes(defaultMaxInFlight, callsPerStripe-1))
	require.Equal(t, 3, countUsedStripes(defaultMaxInFlight, 2*callsPerStripe))
	require.Equal(t, stripeCount, countUsedStripes(defaultMaxInFlight, 10_000))
	require.Equal(t, stripeCount, countUsedStripes(stripeCount*minConcentratedCapacity-1, 1))
}
