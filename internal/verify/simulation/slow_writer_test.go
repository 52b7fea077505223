package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

func (l *closureLoad) scheduleBoardUpdates(duration time.Duration) {
	for delay := 50 * time.Millisecond; delay < duration; delay += 100 * time.Millisecond {
		l.schedule(delay, func() { l.startClosure(newUpdate("board"), func() {}) })
	}
}

// commitAmongClosures commits otherWrites and an addition to a counter from host, while 10 younger closures per second rewrite that counter.
func (l *closureLoad) commitAmongClosures(host *modelProcess, timeout time.Duration, otherWrites ...writer.Write) error {
	l.scheduleBoardUpdates(timeout)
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
	require.NoError(t, commitSlowlyAmongClosures(t, 2500*time.Millisecond))
}

// takeSlowUploader returns a writer on which the first copy of each attempt's Prepare of put occupies the connection for transferTime.
func (l *closureLoad) takeSlowUploader(transferTime time.Duration) (host *modelProcess, put writer.Write, uploadCount *int) {
	host, uploadCount = l.takeDistantWriter(0), new(0)
	put = writer.Write{Key: "attachment", Kind: record.Operation_PUT, Value: make([]byte, record.MaxValueBytes)}
	uploadedAttemptNumber := uint32(0)
	l.countRequest = func(_ *modelProcess, request *message.Message) {
		prepare := request.GetPrepare()
		if len(prepare.GetKeys()) == 1 && prepare.Keys[0].Key == put.Key && prepare.Attempt.Number > uploadedAttemptNumber {
			arrivals := l.agents[request.Shard].lastArrivals
			uploadedAttemptNumber, arrivals[host.address] = prepare.Attempt.Number, max(arrivals[host.address], l.now)+transferTime
			*uploadCount++
		}
	}
	return host, put, uploadCount
}

func TestSlowUploadOfClosureThatReadsContendedKey(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	_, put, uploadCount := l.takeSlowUploader(2 * time.Second)
	l.timeout = 30 * time.Second
	l.scheduleBoardUpdates(l.timeout)
	slow, writers := newUpdate("board"), l.writers
	slow.getWrites = func([]*message.KeyState) []writer.Write { return append(addToCounters([]string{"board"}), put) }
	l.writers, l.idleWriterCount = writers[:1], 0
	l.startClosure(slow, func() {})
	l.writers, l.idleWriterCount = writers, 1
	l.waitForClosures()
	require.Positive(t, *uploadCount)
	require.LessOrEqual(t, len(l.otherErrors), 1, "only the slow closure may fail")
	knownbug.ExpectError(t, "slow-commit-starves", errors.Join(l.otherErrors...), "conflict with a concurrent transaction")
}

func TestSlowUploadDelaysOtherWritersForBoundedTime(t *testing.T) {
	t.Parallel()
	for _, transferTime := range []time.Duration{8 * time.Second, 2 * time.Second} {
		l := newClosureLoad(t)
		host, put, uploadCount := l.takeSlowUploader(transferTime)
		err := l.commitAmongClosures(host, 10*transferTime, put)
		l.waitForClosures()
		t.Logf("transferTime %v: %d attempts, error %v, slowest closure %v", transferTime, *uploadCount, err, slices.Max(l.commitLatencies))
		require.Positive(t, *uploadCount)
		require.NoError(t, err)
		require.Less(t, slices.Max(l.commitLatencies), time.Second)
		require.Empty(t, l.refusalLatencies)
		require.Empty(t, l.otherErrors)
	}
}
