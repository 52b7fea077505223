package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// commitAmongClosures commits otherWrites and an addition to a counter from host, while 10 younger closures per second rewrite that counter.
func (l *closureLoad) commitAmongClosures(host *modelProcess, timeout time.Duration, otherWrites ...writer.Write) error {
	for delay := 50 * time.Millisecond; delay < timeout; delay += 100 * time.Millisecond {
		l.schedule(delay, func() { l.startClosure(newUpdate("board"), func() {}) })
	}
	commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, writer.CommitRequest{Writes: append(addToCounters([]string{"board"}), otherWrites...)})
	require.NoError(l.t, err)
	host.waitForOperation(commit, l.now+timeout)
	return commit.Err
}

func commitSlowlyAmongClosures(t *testing.T, roundTrip time.Duration) error {
	l := newClosureLoad(t)
	return l.commitAmongClosures(l.takeDistantWriter(roundTrip), 30*roundTrip)
}

func TestSlowWriterCommitsAmongYoungerClosures(t *testing.T) {
	t.Parallel()
	require.NoError(t, commitSlowlyAmongClosures(t, 500*time.Millisecond))
	err := commitSlowlyAmongClosures(t, 2500*time.Millisecond)
	knownbug.ExpectFailure(t, "slow-commit-starves", func(t require.TestingT) { require.NoError(t, err) })
}

func TestSlowUploadDelaysOtherWritersForBoundedTime(t *testing.T) {
	t.Parallel()
	for _, transferTime := range []time.Duration{8 * time.Second, 2 * time.Second} {
		l := newClosureLoad(t)
		put := writer.Write{Key: "attachment", Kind: record.Operation_PUT, Value: make([]byte, record.MaxValueBytes)}
		host, uploadedAttemptNumber := l.takeDistantWriter(0), uint32(0)
		l.countRequest = func(_ *modelProcess, request *message.Message) {
			prepare := request.GetPrepare()
			if len(prepare.GetKeys()) == 1 && prepare.Keys[0].Key == put.Key && prepare.Attempt.Number > uploadedAttemptNumber {
				// The first copy of each attempt's large Prepare occupies the connection for transferTime.
				arrivals := l.agents[request.Shard].lastArrivals
				uploadedAttemptNumber, arrivals[host.address] = prepare.Attempt.Number, max(arrivals[host.address], l.now)+transferTime
			}
		}
		err := l.commitAmongClosures(host, 10*transferTime, put)
		l.waitForClosures()
		t.Logf("transferTime %v: %d attempts, error %v, slowest closure %v", transferTime, uploadedAttemptNumber, err, slices.Max(l.commitLatencies))
		require.Positive(t, uploadedAttemptNumber)
		require.Less(t, slices.Max(l.commitLatencies), time.Second)
		require.Empty(t, l.refusalLatencies)
		require.Empty(t, l.otherErrors)
	}
}
