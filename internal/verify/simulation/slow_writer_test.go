package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// commitSlowlyAmongClosures adds to a counter with the given roundTrip, while 10 younger closures per second rewrite it.
func commitSlowlyAmongClosures(t *testing.T, roundTrip time.Duration) error {
	l, timeout := newClosureLoad(t), 30*roundTrip
	host := l.takeDistantWriter(roundTrip)
	for delay := 50 * time.Millisecond; delay < timeout; delay += 100 * time.Millisecond {
		l.schedule(delay, func() { l.startClosure(newUpdate("board"), func() {}) })
	}
	commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, writer.CommitRequest{Writes: addToCounters([]string{"board"})})
	require.NoError(t, err)
	host.waitForOperation(commit, l.now+timeout)
	return commit.Err
}

func TestSlowWriterCommitsAmongYoungerClosures(t *testing.T) {
	t.Parallel()
	require.NoError(t, commitSlowlyAmongClosures(t, 2500*time.Millisecond))
	err := commitSlowlyAmongClosures(t, 6*time.Second)
	knownbug.ExpectFailure(t, "slow-commit-starves", func(t require.TestingT) { require.NoError(t, err) })
}
