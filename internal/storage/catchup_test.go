package storage

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// simulateCatchUp returns the bytes that a follower with an unlimited backlog receives in tickCount ticks.
// The leader appends one entry of appendBytes in every appendTicks, and the follower answers a tick later.
func simulateCatchUp(l *catchUpLimiter, tickCount, shareBytes, appendTicks, appendBytes int) (totalBytes int) {
	readBytes := max(appendBytes, 1000)
	for tick := range tickCount {
		if tick%appendTicks == 0 {
			l.countAppend(appendBytes)
		}
		for l.handleTick(shareBytes); l.admitRead(); totalBytes += readBytes {
			l.countRead(readBytes)
		}
	}
	return totalBytes
}

func TestCatchUpIsBoundedAndFasterThanTheAppends(t *testing.T) {
	const tickCount, shareBytes = 1000, 100_000
	for _, appendBytes := range []int{0, 200, 200_000, 16 << 20} {
		for _, appendTicks := range []int{1, 10} {
			actual := simulateCatchUp(&catchUpLimiter{isEnabled: true}, tickCount, shareBytes, appendTicks, appendBytes)
			appendedBytes := tickCount / appendTicks * appendBytes
			require.LessOrEqual(t, actual, catchUpFactor*appendedBytes+tickCount*shareBytes+max(appendBytes, 1000))
			require.Greater(t, actual, appendedBytes*5/4+tickCount*shareBytes*9/10, "entries of %d bytes every %d ticks", appendBytes, appendTicks)
		}
	}
}

func TestCatchUpCreditDoesNotAccumulate(t *testing.T) {
	const appendBytes = 100_000
	l := &catchUpLimiter{isEnabled: true}
	for range 1000 {
		l.countAppend(appendBytes)
		l.handleTick(appendBytes)
	}
	require.LessOrEqual(t, simulateCatchUp(l, 1, 0, 1, 0), creditDecayTicks*catchUpFactor*appendBytes)
}

func TestCatchUpIsLimitedOnlyOnABusyNodeWithACurrentFollower(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startCluster(t, 1, slowDownElections)
	c.createKeys(0, "key", 1)
	isLimited := func(operationRate float64) bool {
		inc, result := c.getNode(1).current.Load(), make(chan bool)
		inc.events.pushItem(func() {
			limiter := &inc.replicas[0].log.catchUp
			limiter.admitRead()
			inc.meter.operationRate, limiter.creditBytes = operationRate, -1<<30
			inc.refillCatchUpLimiters()
			result <- !limiter.admitRead()
		})
		return <-result
	}
	c.waitUntil("the limit applies", func() bool { return isLimited(float64(c.getNode(1).config.Tuning.CatchUpLimitRate)) })
	require.False(t, isLimited(float64(c.getNode(1).config.Tuning.CatchUpLimitRate)-1))
	c.isolateNode(2)
	c.isolateNode(3)
	c.waitUntil("the limit is lifted", func() bool { return !isLimited(float64(c.getNode(1).config.Tuning.CatchUpLimitRate)) })
}

func TestFollowerThatIsFarBehindReceivesTheChangedKeysOrElseTheLog(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for name, test := range map[string]struct{ isMerged, isSmall bool }{"not merged": {}, "merged": {true, false}, "merged and small": {true, true}} {
		takesLog := test.isMerged && !test.isSmall
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, slowDownElections, func(config *Config) {
				config.KeyCacheBytes, config.LogRetentionBytes, config.Tuning.CatchUpLimitRate = 16<<20, 4*recentTailBytes, -1 // The node is always busy.
			})
			leader := c.getNode(1).current.Load().engine.OpenShard(0, 16<<20)
			c.createKeys(0, "old", 100)
			for index := 0; index < 8 && takesLog; index++ {
				incompressible := make([]byte, recentTailBytes)
				_, _ = rand.Read(incompressible)
				c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint("padding", index), Value: incompressible})
			}
			require.NoError(t, leader.Flush())
			c.createKeys(0, "shared", 10)
			c.requireEqualReplicas()
			require.NoError(t, c.getNode(3).Purge(t.Context()))
			disk := c.crashNode(3)
			version := c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "old50"}).Version
			c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndDelete, Key: "old50", ExpectedVersion: version})
			for index := range 2 * maxSuccessorLag {
				c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint("new", index), Value: make([]byte, recentTailBytes/maxSuccessorLag)})
			}
			if test.isMerged {
				require.NoError(t, leader.Purge(t.Context()))
			}
			var chunkCount atomic.Int64
			c.network.setFilter(func(sent sentMessage) bool {
				for _, chunk := range sent.frame.GetSnapshotChunks() {
					if chunkCount.Add(1); test.isSmall {
						assert.False(t, chunk.IsIncremental)
						continue
					}
					assert.Equal(t, chunk.SequenceNumber > 0, chunk.IsIncremental)
					for _, record := range chunk.Records {
						assert.NotContains(t, []string{"old99", "shared9"}, string(record.Key))
					}
				}
				// The follower stays far behind until the transfer has started, and until it has ended if it is incremental.
				return (takesLog && chunkCount.Load() > 0) || !slices.ContainsFunc(sent.frame.GetRaftMessages(), func(message *storagepb.RaftMessage) bool {
					return len(message.Entries) > 0 && message.Index > 130 && message.Index < 2*maxSuccessorLag
				})
			})
			c.startNode(3, disk)
			c.requireEqualReplicas()
			require.Positive(t, chunkCount.Load())
			if takesLog {
				require.Zero(t, c.getStatus(3).InstalledSnapshotCount)
			} else {
				require.EqualValues(t, 1, c.getStatus(3).InstalledSnapshotCount)
			}
		})
	}
}

func TestBacklogInMemoryIsLimitedToo(t *testing.T) {
	const lastIndex = 10 * recentEntryCount
	l := &replicaLog{catchUp: catchUpLimiter{isEnabled: true}, applied: position{Index: lastIndex}, last: position{Index: lastIndex}}
	l.tail = slices.Repeat([]*raftpb.Entry{{}}, lastIndex)
	countEntries := func(low uint64) int {
		entries, err := l.Entries(low, lastIndex+1, maxAppendBytes)
		require.NoError(t, err)
		return len(entries)
	}
	require.Equal(t, maxCatchUpEntries, countEntries(1))
	require.Zero(t, countEntries(1+maxCatchUpEntries), "the credit is used up")
	require.Equal(t, recentEntryCount, countEntries(lastIndex-recentEntryCount+1))
}
