package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// slowDownElections keeps the first leader in place on a busy machine.
func slowDownElections(config *Config) { config.TickInterval = 200 * time.Millisecond }

func TestProposalInFlightAffectsLaterWritesButNoResult(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1, slowDownElections)
		leader := c.getNode(1)
		var droppedCount atomic.Int64
		c.network.setFilter(func(sent sentMessage) bool {
			if bytes.Contains(sent.data, []byte("first")) {
				droppedCount.Add(1)
			}
			return !slices.ContainsFunc(sent.frame.RaftMessages, func(m *storagepb.RaftMessage) bool { return len(m.Entries) > 0 })
		})
		submitCreation := func(value string) chan []kv.Result {
			done := make(chan []kv.Result, 1)
			operations := []kv.Operation{{Kind: kv.CompareAndSwap, Key: "key", Value: []byte(value)}, {Kind: kv.Get, Key: "key"}}
			leader.Submit(0, kv.Batch{Operations: operations, HasFinalGet: true}, func(results []kv.Result, _ error) { done <- results })
			return done
		}
		firstDone := submitCreation("first")
		c.waitUntil("the first batch is proposed", func() bool { return droppedCount.Load() > 0 })
		secondDone := submitCreation("second")
		advanceClock(t, quietPeriod)
		require.Empty(t, firstDone)
		require.Empty(t, secondDone, "a mismatch against an uncommitted write was delivered")
		require.Zero(t, c.executeOnShard(0, kv.Operation{Kind: kv.GetRelaxed, Key: "key"}))

		c.network.setFilter(nil)
		first := <-firstDone
		require.Len(t, first, 2)
		expected := kv.Result{Version: first[0].Version, Value: []byte("first")}
		require.Equal(t, expected, first[1])
		require.Equal(t, []kv.Result{{Mismatch: true}, expected}, <-secondDone)
		c.requireEqualReplicas()
	})
}

func TestRestartedFollowerAppliesDeltasToValuesOnDisk(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startCluster(t, 1, slowDownElections, func(config *Config) { config.KeyCacheBytes, config.LogRetentionBytes = 1<<20, 1<<20 })
	var value []byte
	for index := range 4000 {
		value = fmt.Append(value, index)
	}
	version := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", Value: value}).Version
	c.requireEqualReplicas() // Flushes each replica.
	c.startNode(3, c.crashNode(3))
	c.createKeys(0, "other", 1)
	c.requireEqualReplicas() // The leader has finished probing node 3, which resends entries.

	var hasSentValue atomic.Bool
	unchanged := value[5000:6000]
	c.network.setFilter(func(sent sentMessage) bool {
		hasSentValue.CompareAndSwap(false, bytes.Contains(sent.data, unchanged))
		return true
	})
	for index := range 20 {
		value = slices.Concat(value[100:], fmt.Append(nil, "suffix", index))
		result := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", ExpectedVersion: version, Value: value})
		require.False(t, result.Mismatch)
		version = result.Version
	}
	c.requireEqualReplicas()
	require.False(t, hasSentValue.Load(), "an unchanged range was replicated again")
	c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", ExpectedVersion: version, Value: value, IsNewContent: true})
	require.True(t, hasSentValue.Load(), "a value with IsNewContent was sent as a delta")
	require.Zero(t, c.getStatus(3).DiskFailureCount)
}

func TestFollowersReceiveEachByteOfAnUncachedKeyOnce(t *testing.T) {
	runWithSimulatedClock(t, checkWritesOfUncachedKeys)
}

func checkWritesOfUncachedKeys(t *testing.T) {
	c := startCluster(t, 1, slowDownElections, func(config *Config) { config.KeyCacheBytes, config.LogRetentionBytes = 1<<20, 1<<20 })
	var text []byte
	for index := range 1000 {
		text = fmt.Append(text, 1000+index)
	}
	old, added, versions := text[:1000], text[1000:2000], map[string]kv.Version{}
	writeValue := func(key string, value []byte) {
		result := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: versions[key], Value: value})
		require.False(t, result.Mismatch)
		versions[key] = result.Version
	}
	finalValues := map[string][]byte{"replaced": added, "reverted": old, "extended": nil}
	for key := range finalValues {
		writeValue(key, old)
	}
	c.requireEqualReplicas() // Flushes each replica.
	for _, id := range testNodeIDs {
		c.startNode(id, c.crashNode(id))
	}
	c.createKeys(0, "other", 1)
	c.requireEqualReplicas()

	var oldCount, addedCount atomic.Int64
	c.network.setFilter(func(sent sentMessage) bool {
		oldCount.Add(int64(bytes.Count(sent.data, old[100:200])))
		addedCount.Add(int64(bytes.Count(sent.data, added[100:200])))
		return true
	})
	for key := range finalValues {
		writeValue(key, slices.Concat(old, added))
	}
	writeValue("replaced", finalValues["replaced"])
	require.Zero(t, oldCount.Load())
	writeValue("reverted", finalValues["reverted"])
	require.Positive(t, oldCount.Load(), "a follower would read the old value from its disk")
	c.requireEqualReplicas()
	require.LessOrEqual(t, addedCount.Load(), int64(2*len(finalValues)))
}

func TestNewLeaderEvaluatesAgainstItsUnappliedEntries(t *testing.T) {
	const keyCount = 25
	c := startCluster(t, 1)
	release := make(chan struct{})
	for _, id := range []NodeID{2, 3} { // Each follower queues its committed entries behind a blocked task.
		r := c.getNode(id).shards[0].replica.Load()
		r.partition.events.pushItem(func() {
			r.queuedApplyCount++
			r.applier.tasks.pushItem(func() error {
				<-release
				r.partition.events.pushItem(func() { r.queuedApplyCount-- })
				return nil
			})
		})
	}
	c.createKeys(0, "key", keyCount)
	c.isolateNode(1)
	go func() {
		defer close(release)
		for t.Context().Err() == nil && c.getNode(2).GetLeader(0) < 2 {
			time.Sleep(testTick)
		}
		time.Sleep(testTick)
	}()
	for index := range keyCount {
		require.True(t, c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint("key", index)}).Mismatch)
	}
	c.reconnectNode(1)
	c.requireEqualReplicas()
}
