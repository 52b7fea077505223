package storage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
)

// workload is concurrent traffic on a few keys of each shard, next to cold keys that are written
// once. Overwrites would hide the loss of old data, which the cold keys reveal.
type workload struct {
	cluster   *cluster
	hot, cold *kvtest.Load
}

func (c *cluster) newLoadConfig(keyPrefix string) kvtest.LoadConfig {
	config := kvtest.LoadConfig{
		ShardCount: len(c.replicas), KeyPrefix: keyPrefix, KeyCount: 200, ValueBytes: 400, Timeout: testTimeout, Seed: c.options.seed,
	}
	for _, id := range c.ids {
		config.Stores = append(config.Stores, c.machines[id])
	}
	return config
}

// startWorkload writes the cold keys and starts the traffic on the hot ones.
func (c *cluster) startWorkload() *workload {
	c.t.Helper()
	config := c.newLoadConfig("cold/")
	if isClockSimulated() { // It advances only while all clients pause.
		config.Interval = time.Millisecond
	}
	w := &workload{cluster: c, cold: kvtest.StartLoad(config)}
	err := w.cold.WaitForWrites(100)
	w.cold.Stop()
	require.NoError(c.t, err, c.describeNodes())
	config.KeyPrefix, config.KeyCount, config.Interval = "hot/", 6, time.Millisecond
	w.hot = kvtest.StartLoad(config)
	c.t.Cleanup(w.hot.Stop)
	return w
}

// waitForProgress waits until every shard has acknowledged further writes.
func (w *workload) waitForProgress() {
	w.cluster.t.Helper()
	if err := w.hot.WaitForWrites(20); err != nil {
		w.cluster.t.Fatalf("%v:\n%s", err, w.cluster.describeNodes())
	}
}

// finishAndCheck removes all faults, and requires that service resumes, that the history is
// linearizable, that every replica votes again, and that the replicas are equal.
func (w *workload) finishAndCheck() {
	c := w.cluster
	c.t.Helper()
	c.removeFaults()
	w.waitForProgress()
	c.waitUntilMembershipStable()
	for _, load := range []*kvtest.Load{w.hot, w.cold} {
		summary, err := load.StopAndCheck()
		require.NoError(c.t, err)
		c.t.Logf("%+v", summary)
	}
	c.requireEqualReplicas()
	c.waitUntilMembershipStable()
}

// The scripted scenarios use one key of shard 0.
const scriptedKey = "scripted"

var (
	scriptedGet        = kv.Operation{Kind: kv.Get, Key: scriptedKey}
	scriptedGetRelaxed = kv.Operation{Kind: kv.GetRelaxed, Key: scriptedKey}
)

func newScriptedSwap(expectedVersion kv.Version, value string) kv.Operation {
	return kv.Operation{Kind: kv.CompareAndSwap, Key: scriptedKey, ExpectedVersion: expectedVersion, Value: []byte(value)}
}

// executeOnLeader repeats operation until the leader among candidates completes it.
func (c *cluster) executeOnLeader(operation kv.Operation, candidates ...NodeID) kv.Result {
	c.t.Helper()
	var actual outcome
	c.waitUntil(fmt.Sprintf("one of nodes %v completes an operation", candidates), func() bool {
		actual = <-c.waitForLeader(candidates...).startOperation(operation)
		return actual.err == nil
	})
	return actual.Result
}

// writeValue sets the scripted key through the leader among candidates, and returns its version.
func (c *cluster) writeValue(value string, candidates ...NodeID) kv.Version {
	c.t.Helper()
	var current kv.Result
	c.waitUntil("the value is written", func() bool {
		if current = c.executeOnLeader(scriptedGet, candidates...); string(current.Value) != value {
			c.executeOnLeader(newScriptedSwap(current.Version, value), candidates...)
		}
		return string(current.Value) == value
	})
	return current.Version
}

func (c *cluster) requireValue(expected string, candidates ...NodeID) {
	c.t.Helper()
	require.Equal(c.t, expected, string(c.executeOnLeader(scriptedGet, candidates...).Value))
}

// requireNoService checks for quietPeriod that none of the nodes answers a request.
func (c *cluster) requireNoService(ids ...NodeID) {
	c.t.Helper()
	c.requireUnavailable(ids, scriptedGet, scriptedGetRelaxed, newScriptedSwap(0, "unexpected"))
}

// requireNoReads allows the relaxed reads of a leader that does not know that it was deposed.
func (c *cluster) requireNoReads(ids ...NodeID) {
	c.t.Helper()
	c.requireUnavailable(ids, scriptedGet)
}

func (c *cluster) requireUnavailable(ids []NodeID, operations ...kv.Operation) {
	c.t.Helper()
	for deadline := time.Now().Add(quietPeriod); time.Now().Before(deadline); advanceClock(c.t, testTick) {
		for _, id := range ids {
			for _, operation := range operations {
				require.ErrorIs(c.t, (<-c.machines[id].startOperation(operation)).err, kv.ErrUnavailable, "node %d", id)
			}
		}
	}
}

func executeOperations(store kv.Store, shard int, operations ...kv.Operation) ([]kv.Result, error) {
	return wait.ForCallback(context.Background(), func(done func([]kv.Result, error)) { store.Submit(shard, kv.Batch{Operations: operations}, done) })
}

// executeOnShard retries operation on the nodes that are not isolated until one serves it.
func (c *cluster) executeOnShard(shard int, operation kv.Operation) kv.Result {
	c.t.Helper()
	var results []kv.Result
	c.waitUntil("a node serves the operation", func() bool {
		return slices.ContainsFunc(c.ids, func(id NodeID) bool {
			if c.network.isIsolated(id) {
				return false
			}
			var err error
			results, err = executeOperations(c.machines[id], shard, operation)
			return err == nil
		})
	})
	return results[0]
}

func formatValue(key string) []byte { return fmt.Appendf(nil, "%-500s", key) }

// createKeys creates count keys with prefix. A mismatch means that an earlier attempt applied.
func (c *cluster) createKeys(shard int, prefix string, count int) {
	c.t.Helper()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		c.executeOnShard(shard, kv.Operation{Kind: kv.CompareAndSwap, Key: key, Value: formatValue(key)})
	}
}

func (c *cluster) requireKeys(shard int, prefix string, count int) {
	c.t.Helper()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		require.Equal(c.t, formatValue(key), c.executeOnShard(shard, kv.Operation{Kind: kv.Get, Key: key}).Value)
	}
}
