package storagetest

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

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
	c.waitUntilSettled()
	for _, load := range []*kvtest.Load{w.hot, w.cold} {
		summary, err := load.StopAndCheck()
		require.NoError(c.t, err)
		c.t.Logf("%+v", summary)
	}
	c.requireEqualReplicas()
	c.waitUntilSettled()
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
func (c *cluster) executeOnLeader(operation kv.Operation, candidates ...nodeID) kv.Result {
	c.t.Helper()
	var actual outcome
	c.waitUntil(fmt.Sprintf("one of nodes %v completes an operation", candidates), func() bool {
		actual = <-c.waitForLeader(candidates...).startOperation(operation)
		return actual.err == nil
	})
	return actual.Result
}

// writeValue sets the scripted key through the leader among candidates, and returns its version.
func (c *cluster) writeValue(value string, candidates ...nodeID) kv.Version {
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

func (c *cluster) requireValue(expected string, candidates ...nodeID) {
	c.t.Helper()
	require.Equal(c.t, expected, string(c.executeOnLeader(scriptedGet, candidates...).Value))
}

// requireNoService checks for several election timeouts that none of the nodes answers a request.
func (c *cluster) requireNoService(ids ...nodeID) {
	c.t.Helper()
	for deadline := time.Now().Add(8 * electionTimeout); time.Now().Before(deadline); time.Sleep(testTick) {
		for _, id := range ids {
			for _, operation := range []kv.Operation{scriptedGet, scriptedGetRelaxed, newScriptedSwap(0, "unexpected")} {
				require.ErrorIs(c.t, (<-c.machines[id].startOperation(operation)).err, kv.ErrUnavailable, "node %d", id)
			}
		}
	}
}
