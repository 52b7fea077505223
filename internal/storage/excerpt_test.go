package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

func generateSourceValue(seed byte) []byte {
	value := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value)
	return value
}

func newValueWrite(key string, expected kv.Version, value []byte, sourceKeys ...string) kv.Operation {
	return kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: expected, Value: value, SourceKeys: &sourceKeys}
}

func TestExcerptIsSentAsADeltaOnlyInAFinalizedCluster(t *testing.T) {
	for _, gate := range []*version.Gate{{}, nil} {
		t.Run(fmt.Sprint("finalized=", gate == nil), func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1, slowDownElections, func(config *Config) { config.VersionGate = gate })
				first, second := generateSourceValue(1), generateSourceValue(2)
				c.executeOnShard(0, newValueWrite("first", 0, first))
				c.executeOnShard(0, newValueWrite("second", 0, second))
				c.requireEqualReplicas() // Flushes each replica, so that the restarted one has the sources only on its disk.
				c.startNode(3, c.crashNode(3))
				excerpt := slices.Concat(second[500:], []byte("literal"), first[:900])
				var hasSentValue atomic.Bool
				c.network.setFilter(func(sent sentMessage) bool {
					hasSentValue.CompareAndSwap(false, bytes.Contains(sent.data, excerpt))
					return true
				})
				c.executeOnShard(0, newValueWrite("excerpt", 0, excerpt, "first", "absent", "second"))
				c.requireEqualReplicas()
				require.Equal(t, gate != nil, hasSentValue.Load())
				c.executeOnShard(0, newValueWrite("unrelated", 0, generateSourceValue(3), "first"))
				c.requireEqualReplicas()
			})
		})
	}
}

// TestExcerptUsesTheSourcesBeforeItsEntry replaces one source in an earlier proposal, and another in the same batch.
func TestExcerptUsesTheSourcesBeforeItsEntry(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c, first, second := startCluster(t, 1, slowDownElections), generateSourceValue(1), generateSourceValue(2)
		firstVersion := c.executeOnShard(0, newValueWrite("first", 0, first)).Version
		secondVersion := c.executeOnShard(0, newValueWrite("second", 0, second)).Version
		c.network.setFilter(func(sent sentMessage) bool {
			return !slices.ContainsFunc(sent.frame.RaftMessages, func(m *storagepb.RaftMessage) bool { return len(m.Entries) > 0 })
		})
		errs, excerpt := make(chan error, 2), slices.Concat(first[:300], second)
		for _, operations := range [][]kv.Operation{
			{newValueWrite("first", firstVersion, generateSourceValue(3))},
			{newValueWrite("second", secondVersion, generateSourceValue(4)), newValueWrite("excerpt", 0, excerpt, "first", "second")},
		} {
			c.getNode(1).Submit(0, kv.Batch{Operations: operations}, func(_ []kv.Result, err error) { errs <- err })
			advanceClock(t, quietPeriod)
		}
		c.network.setFilter(nil)
		require.NoError(t, <-errs)
		require.NoError(t, <-errs)
		c.requireEqualReplicas()
		require.Equal(t, excerpt, c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "excerpt"}).Value)
	})
}
