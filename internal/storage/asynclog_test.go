//go:build unix

package storage

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// asyncLogCluster has real files and the default settings. Simulated disks never take the asynchronous path of the log.
type asyncLogCluster struct {
	*cluster
	// The next started write of a node with shouldStall does not complete, and sets isStalled.
	shouldStall, isStalled [nodeC + 1]atomic.Bool
}

func startAsyncLogCluster(t *testing.T) *asyncLogCluster {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, directory := &asyncLogCluster{}, t.TempDir()
	var hasStartedWrite atomic.Bool
	c.cluster = startClusterWithOptions(t, clusterOptions{adjustConfig: func(config *Config) {
		useRealFiles(config, directory)
		id := config.NodeID
		config.isStartedWriteStalled = func() bool {
			hasStartedWrite.Store(true)
			c.isStalled[id].Store(c.shouldStall[id].Load())
			return c.isStalled[id].Load()
		}
	}})
	if c.createKeys(0, "first", 20); !hasStartedWrite.Load() {
		testtier.SkipUnsupported(t, "the temporary directory does not support asynchronous direct I/O")
	}
	return c
}

func (c *asyncLogCluster) resumeLog(id NodeID) {
	c.shouldStall[id].Store(false)
	c.getNode(id).current.Load().logWriter.poll.Schedule()
}

func TestAsyncLogWriteIsNotAcknowledgedBeforeAMajorityHasCompletedIt(t *testing.T) {
	c := startAsyncLogCluster(t)
	c.shouldStall[nodeA].Store(true)
	c.shouldStall[nodeB].Store(true)
	writeCount := 0
	c.waitUntil("a write has stalled on two nodes", func() bool { // One that extends the file takes the blocking path.
		writeCount++
		isAcknowledged := slices.ContainsFunc(c.ids, func(id NodeID) bool {
			_, err := executeOperations(c.getNode(id), 0, kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint("key", writeCount)})
			return err == nil
		})
		isMajorityStalled := c.isStalled[nodeA].Load() && c.isStalled[nodeB].Load()
		require.False(t, isAcknowledged && isMajorityStalled)
		return isMajorityStalled
	})
	c.resumeLog(nodeA)
	c.resumeLog(nodeB)
	c.createKeys(0, "later", 5)
	c.requireEqualReplicas()
}

func TestNodeWithAHungAsyncLogWriteIsOutOfServiceUntilItCompletes(t *testing.T) {
	for name, id := range map[string]NodeID{"leader": nodeA, "follower": nodeC} {
		t.Run(name, func(t *testing.T) {
			c := startAsyncLogCluster(t)
			c.shouldStall[id].Store(true)
			c.createKeys(0, "key", 20)
			c.waitUntil("the node reports the hang", func() bool { return strings.Contains(c.getStatus(id).DiskError, "has not returned") })
			require.True(t, c.isStalled[id].Load())
			c.createKeys(0, "later", 20)

			c.resumeLog(id)
			c.waitUntil("the node has no disk error", func() bool { return c.getStatus(id).DiskError == "" })
			c.requireEqualReplicas()
			c.requireKeys(0, "key", 20)
		})
	}
}
