package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// countLossyUpdates offers 80 updates of one key per second, while a tenth of the messages are lost.
func countLossyUpdates(t *testing.T, storeRetryDelay time.Duration) (failureCount, commitCount int) {
	load := newClosureLoad(t)
	load.dropProbability, load.storeRetryDelay = 0.1, storeRetryDelay
	load.offerClosures(80, 20*time.Second, func() modelClosure { return newUpdate("key") })
	load.waitForClosures()
	require.NotEmpty(t, load.commitLatencies)
	return len(load.refusalLatencies) + len(load.otherErrors), len(load.commitLatencies)
}

func TestLostMessagesDoNotInflateTheTimeout(t *testing.T) {
	t.Parallel()
	load := newClosureLoad(t)
	load.dropProbability = 0.1
	load.writers = load.writers[:1]
	for range 500 {
		load.startCommit(writer.CommitRequest{Writes: []writer.Write{putCounter("key", 1)}})
		load.waitForClosures()
	}
	t.Logf("%d failures, p90 %v", len(load.otherErrors), getPercentile(load.commitLatencies, 90))
	require.Empty(t, load.otherErrors)
	require.Less(t, getPercentile(load.commitLatencies, 90), 300*time.Millisecond)
}

func TestLateCopiesOfCommittedUpdatesDoNotHoldTheKey(t *testing.T) {
	t.Parallel()
	load := newClosureLoad(t)
	load.lateProbability, load.maxLateDelay = 0.1, 320*time.Millisecond
	load.offerClosures(400, 10*time.Second, func() modelClosure { return newUpdate("key") })
	load.waitForClosures()
	t.Logf("%d commits per second", len(load.commitLatencies)/10)
	require.Greater(t, len(load.commitLatencies), 10*100)
}

func TestUpdatesOfOneKeyContinueWhileMessagesAreLost(t *testing.T) {
	t.Parallel()
	failureCount, commitCount := countLossyUpdates(t, 0)
	require.Less(t, failureCount, commitCount/9, "a tenth of the calls")
	failureCount, commitCount = countLossyUpdates(t, 100*time.Millisecond)
	require.Less(t, failureCount, commitCount/2, "a third of the calls")
	knownbug.ExpectFailure(t, "hot-update-under-faults", func(t require.TestingT) {
		require.Less(t, failureCount, commitCount/9, "a tenth of the calls")
	})
}
