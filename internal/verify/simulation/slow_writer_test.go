package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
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
	require.NoError(t, commitSlowlyAmongClosures(t, 6*time.Second))
}

func TestStalledAttemptsDeclareHoldTimeOnlyIfLarge(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{1, record.MaxValueBytes} {
		l := newClosureLoad(t)
		host, lastPrepare := l.takeDistantWriter(0), &message.PrepareRequest{}
		l.countRequest = func(_ *modelProcess, request *message.Message) {
			if prepare := request.GetPrepare(); prepare != nil && prepare != lastPrepare { // Its first copy occupies the connection for 2 s.
				arrivals := l.agents[request.Shard].lastArrivals
				lastPrepare, arrivals[host.address] = prepare, max(arrivals[host.address], l.now)+2*time.Second
			}
		}
		id := record.NewID(host.GetClusterTimeMs(), 1, 1).MoveToShard(0, len(l.agents))
		put := writer.Write{Key: findKeyOnShard(0, 1, len(l.agents)), Kind: record.Operation_PUT, Value: make([]byte, valueBytes)}
		commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, writer.CommitRequest{ID: id, Writes: []writer.Write{put}})
		require.NoError(t, err)
		host.waitForOperation(commit, l.now+time.Minute)
		require.NoError(t, commit.Err)
		if valueBytes > 1 {
			require.EqualValues(t, 3, lastPrepare.Attempt.Number)
		} else {
			require.Greater(t, lastPrepare.Attempt.Number, uint32(3))
		}
	}
}
