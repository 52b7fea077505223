package bootstrap

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// settleTime is simulated, and covers many retransmissions.
const settleTime = time.Minute

var testNodeIDs = []topology.NodeID{1, 2, 3, 4}

type testNode struct {
	dataDirectory, credentialsDirectory string
	// hasData stands for the store.
	hasData     atomic.Bool
	participant atomic.Pointer[Participant]
	stop        func()
}

// testCluster has a network that loses, repeats and delays messages.
type testCluster struct {
	t      *testing.T
	nodes  map[topology.NodeID]*testNode
	mutex  sync.Mutex
	random *rand.Rand
}

func runWithCluster(t *testing.T, name string, seed uint64, test func(*testing.T, *testCluster)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			c := &testCluster{t: t, nodes: map[topology.NodeID]*testNode{}, random: rand.New(rand.NewPCG(seed, 0))}
			for _, id := range testNodeIDs {
				c.nodes[id] = &testNode{dataDirectory: t.TempDir(), credentialsDirectory: t.TempDir(), stop: func() {}}
			}
			defer func() {
				for _, node := range c.nodes {
					node.stop()
				}
			}()
			test(t, c)
		})
	})
}

func (c *testCluster) drawDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.random.Int64N(int64(200 * time.Millisecond)))
}

func (c *testCluster) restartNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		node := c.nodes[id]
		node.stop()
		participant := New(Config{
			NodeID: id, InitialNodes: testNodeIDs, DataDirectory: node.dataDirectory, CredentialsDirectory: node.credentialsDirectory,
			Logger: slog.New(slog.DiscardHandler),
			GetProgress: func() Progress {
				if node.hasData.Load() {
					return Progress{IsKnown: true, HasHistory: true}
				}
				return Progress{IsKnown: true, HasUnstartedShard: true, BlockedShards: []int{0}}
			},
			Send: func(to topology.NodeID, message *topologypb.Bootstrap) {
				for delay := c.drawDelay(); delay < 120*time.Millisecond; delay = c.drawDelay() {
					time.AfterFunc(delay, func() {
						if receiver := c.nodes[to].participant.Load(); receiver != nil {
							receiver.Receive(id, message)
						}
					})
				}
			},
		})
		node.participant.Store(participant)
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		group.Go(func() { participant.Run(ctx) })
		node.stop = func() { cancel(); group.Wait() }
	}
}

func (c *testCluster) eraseNode(id topology.NodeID, erasesMarker bool) {
	node := c.nodes[id]
	node.stop()
	node.hasData.Store(false)
	if node.dataDirectory = c.t.TempDir(); erasesMarker {
		node.credentialsDirectory = c.t.TempDir()
	}
}

func (c *testCluster) requirePermits(expected ...topology.NodeID) {
	c.t.Helper()
	time.Sleep(settleTime)
	var actual []topology.NodeID
	for _, id := range testNodeIDs {
		if participant := c.nodes[id].participant.Load(); participant != nil && participant.HasPermit() {
			actual = append(actual, id)
		}
	}
	require.Equal(c.t, expected, actual)
}

// startShards completes a bootstrap.
func (c *testCluster) startShards() {
	c.restartNodes(testNodeIDs...)
	c.requirePermits(testNodeIDs...)
	for _, node := range c.nodes {
		node.hasData.Store(true)
	}
	c.requirePermits()
}

func TestBootstrapWaitsForEveryInitialNode(t *testing.T) {
	runWithCluster(t, "late node", 1, func(t *testing.T, c *testCluster) {
		c.restartNodes(1, 2, 3)
		c.requirePermits()
		require.ErrorContains(t, c.nodes[1].participant.Load().GetError(), "[4]")
		c.restartNodes(4)
		c.requirePermits(testNodeIDs...)
	})
}

func TestBootstrapSurvivesRestarts(t *testing.T) {
	for seed := range uint64(20) {
		runWithCluster(t, fmt.Sprint(seed), seed, func(_ *testing.T, c *testCluster) {
			c.restartNodes(testNodeIDs...)
			for range 20 {
				delay := c.drawDelay()
				time.Sleep(delay / 2)
				c.restartNodes(testNodeIDs[int(delay)%len(testNodeIDs)])
			}
			c.requirePermits(testNodeIDs...)
		})
	}
}

func TestOneSurvivingRecordPreventsASecondBootstrap(t *testing.T) {
	for _, survivor := range testNodeIDs {
		for _, record := range []string{"marker", "data directory", "store of the first release"} {
			runWithCluster(t, fmt.Sprint(record, " of node ", survivor), 1, func(t *testing.T, c *testCluster) {
				c.startShards()
				for _, id := range testNodeIDs {
					if id == survivor && record == "data directory" {
						c.nodes[id].stop()
						c.nodes[id].credentialsDirectory = t.TempDir()
					} else {
						c.eraseNode(id, id != survivor || record != "marker")
					}
				}
				c.nodes[survivor].hasData.Store(record != "marker")
				c.restartNodes(testNodeIDs...)
				c.requirePermits()
				if record != "marker" {
					require.FileExists(t, filepath.Join(c.nodes[survivor].credentialsDirectory, MarkerFileName))
				}
			})
		}
	}
}

func TestNodeThatCannotWriteTheMarkerNeedsAnAdministrator(t *testing.T) {
	runWithCluster(t, "no directory", 1, func(t *testing.T, c *testCluster) {
		require.NoError(t, os.Remove(c.nodes[2].credentialsDirectory)) // A mode would not stop root.
		c.restartNodes(testNodeIDs...)
		c.requirePermits()
		require.ErrorContains(t, c.nodes[2].participant.Load().GetError(), "cannot be recorded")
		c.nodes[2].hasData.Store(true) // The result of `node bootstrap`.
		c.requirePermits()
		require.NoError(t, c.nodes[2].participant.Load().GetError())
	})
}

func TestInvalidStateHasNoPermit(t *testing.T) {
	for _, content := range []string{"", "{", `{"format_version":2,"phase":"permitted"}`, `{"format_version":1,"phase":"other"}`} {
		runWithCluster(t, content, 1, func(t *testing.T, c *testCluster) {
			require.NoError(t, os.WriteFile(filepath.Join(c.nodes[3].dataDirectory, StateFileName), []byte(content), 0o600))
			c.restartNodes(testNodeIDs...)
			c.requirePermits()
		})
	}
}
