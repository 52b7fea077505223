package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

func TestSlowStatusShardDoesNotDelayOtherWritesOfList(t *testing.T) {
	t.Parallel()
	const slowShard, extraLatency = 1, 100 * time.Millisecond
	l := newClosureLoad(t)
	key := findKeyOnShard(0, 0, len(l.agents))
	l.agents[slowShard].extraLatency = extraLatency
	for index := range 4000 {
		id := record.NewID(l.agents[0].GetClusterTimeMs(), l.random.Uint64(), l.random.Uint64())
		l.startCommit(writer.CommitRequest{ID: id, Writes: []writer.Write{setField(key, getMemberName(index%listMemberCount))}})
		if l.runUntil(l.now + time.Millisecond); index == 1000 {
			l.resetResults()
		}
	}
	l.waitForClosures()
	require.Empty(t, l.otherErrors)
	require.Empty(t, l.refusalLatencies)
	knownbug.ExpectFailure(t, "slow-status-shard-delays-list", func(t require.TestingT) {
		require.Less(t, getPercentile(l.commitLatencies, 90), extraLatency/5, "one of 15 IDs is on slowShard")
	})
}

func TestSlowStatusShardDoesNotDelayReadsOfOtherFields(t *testing.T) {
	t.Parallel()
	const slowShard, extraLatency = 1, 100 * time.Millisecond
	l := newClosureLoad(t)
	host, key := l.takeDistantWriter(0), findKeyOnShard(0, 0, len(l.agents))
	l.agents[slowShard].extraLatency = extraLatency
	for index := range 100 {
		l.schedule(time.Duration(index)*50*time.Millisecond, func() {
			id := record.NewID(host.GetClusterTimeMs(), l.random.Uint64(), l.random.Uint64()).MoveToShard(slowShard, len(l.agents))
			l.startCommit(writer.CommitRequest{ID: id, Writes: []writer.Write{setField(key, getMemberName(index%listMemberCount))}})
		})
	}
	l.runUntil(l.now + time.Second)
	measureRead := func(ignoresVersion bool) time.Duration {
		selection := &message.KeyRead{Key: key, Selection: message.KeyRead_NAMES, Names: []string{"unwritten"}, IgnoresVersion: ignoresVersion}
		read, err := writer.NewRead(len(l.agents), &writer.Session{}, []*message.KeyRead{selection}, nil)
		require.NoError(t, err)
		startTime := l.now
		host.waitForOperation(read, l.now+5*time.Second)
		require.NoError(t, read.Err)
		return l.now - startTime
	}
	require.Less(t, measureRead(true), extraLatency/2)
	require.Less(t, measureRead(false), extraLatency/2)
}

func TestSlowShardDoesNotDelayReadsOfStatusShard(t *testing.T) {
	t.Parallel()
	const slowShard, extraLatency = 1, 60 * time.Millisecond
	l := newClosureLoad(t)
	host, key, slowKey := l.takeDistantWriter(0), findKeyOnShard(0, 0, len(l.agents)), findKeyOnShard(1, slowShard, len(l.agents))
	l.agents[slowShard].extraLatency = extraLatency
	for index := range listMemberCount {
		l.schedule(time.Duration(index)*3*time.Millisecond, func() {
			id := record.NewID(host.GetClusterTimeMs(), l.random.Uint64(), l.random.Uint64()).MoveToShard(0, len(l.agents))
			l.startCommit(writer.CommitRequest{ID: id, Writes: []writer.Write{setField(key, getMemberName(index)), setField(slowKey, getMemberName(index))}})
		})
	}
	for range 15 {
		l.runUntil(l.now + 100*time.Millisecond)
		read, err := writer.NewRead(len(l.agents), &writer.Session{}, selectAll(key), nil)
		require.NoError(t, err)
		host.waitForOperation(read, l.now+extraLatency/2)
		require.NoError(t, read.Err)
	}
}
