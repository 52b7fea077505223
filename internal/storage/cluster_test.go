package storage

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

const (
	testTick        = 10 * time.Millisecond
	electionTimeout = 10 * testTick
	// productionDemotionTimeout has as many ticks as the default DemotionTimeout.
	productionDemotionTimeout = 12 * electionTimeout
	// quietPeriod is the simulated time during which a test observes that something does not happen.
	quietPeriod = 8 * electionTimeout
	// testTimeout bounds each wait for progress. It is reached only if the cluster is stuck.
	testTimeout       = time.Minute
	testDirectory     = "/data"
	logRetentionBytes = 64 << 10
)

// In a cluster of three, nodeA is the preferred leader of shard 0.
const nodeA, nodeB, nodeC NodeID = 1, 2, 3

var testNodeIDs = []NodeID{nodeA, nodeB, nodeC}

// clusterOptions describes a cluster. The defaults are three nodes and one shard of three replicas.
type clusterOptions struct {
	nodeCount, shardCount int
	seed                  uint64
	adjustConfig          func(*Config)
	// demotionTimeout defaults to an hour, so that a short outage stays shorter than it on a busy machine.
	demotionTimeout time.Duration
	// initialNodeCount, if set, is the number of nodes that have replicas at first.
	initialNodeCount int
	// hasConfigurationsInTable sets Assignment.Configuration.
	hasConfigurationsInTable bool
}

// cluster is an in-process cluster. Its logs and caches are tiny, so that a short test
// rotates segments, flushes tables and needs snapshots.
type cluster struct {
	t       testing.TB
	options clusterOptions
	// replicas is the latest assignment of each shard. The test's goroutine owns it.
	replicas, initialReplicas [][]NodeID
	placementVersion          uint64
	// observed holds the latest configuration of each shard that observeConfigurations has seen.
	observed []Configuration
	ids      []NodeID
	machines map[NodeID]*machine
	network  *network
}

// startCluster starts a parallel test with three nodes, whose requests do not time out. Shard s prefers node s%3+1.
func startCluster(t *testing.T, shardCount int, adjustments ...func(*Config)) *cluster {
	markParallel(t)
	return startClusterWithOptions(t, clusterOptions{shardCount: shardCount, adjustConfig: func(config *Config) {
		config.RequestTimeout, config.LogSegmentBytes, config.LogRetentionBytes, config.SnapshotChunkBytes = testTimeout, 8<<10, 32<<10, 2<<10
		for _, adjust := range adjustments {
			adjust(config)
		}
	}})
}

// startClusterWithOptions starts a cluster, and waits until the preferred replica of each shard leads.
func startClusterWithOptions(t testing.TB, options clusterOptions) *cluster {
	c := newCluster(t, options)
	c.startNodes(c.ids...)
	c.waitUntilBalanced()
	return c
}

// newCluster returns a cluster without running nodes.
func newCluster(t testing.TB, options clusterOptions) *cluster {
	options.nodeCount, options.shardCount = cmp.Or(options.nodeCount, 3), cmp.Or(options.shardCount, 1)
	if options.seed%3 != 0 { // Most runs with random faults demote sooner than production.
		options.demotionTimeout = 6 * electionTimeout
	} else if options.seed != 0 {
		options.demotionTimeout = productionDemotionTimeout
	}
	c := &cluster{t: t, options: options, replicas: make([][]NodeID, options.shardCount), machines: make(map[NodeID]*machine)}
	c.network = &network{
		receive: c.deliverMessage, reportErrorf: t.Errorf, random: rand.New(rand.NewPCG(options.seed, 1)),
		blocked: make(map[link]bool), isolated: make(map[NodeID]bool), leaders: make(map[shardTerm]NodeID),
	}
	for index := range options.nodeCount {
		id := NodeID(index + 1)
		c.ids = append(c.ids, id)
		c.machines[id] = &machine{id: id, disk: faultfs.NewDisk(options.seed<<8 | id), memory: vfs.NewCrashableMem()}
	}
	for shard := range c.replicas {
		for offset := range min(3, options.nodeCount) {
			c.replicas[shard] = append(c.replicas[shard], c.ids[(shard+offset)%cmp.Or(options.initialNodeCount, options.nodeCount)])
		}
	}
	c.initialReplicas, c.observed = slices.Clone(c.replicas), make([]Configuration, options.shardCount)
	t.Cleanup(func() {
		for _, m := range c.machines {
			m.diskHook.Store(nil)
		}
		c.crashNodes(faultfs.DropUnsynced, c.ids...)
	})
	return c
}

func (c *cluster) deliverMessage(delivered sentMessage) {
	if current := c.machines[delivered.to].process.Load(); current != nil {
		current.node.Receive(delivered.from, delivered.data)
	}
}

// openNode starts a process for the node, unless it has one.
func (c *cluster) openNode(id NodeID) (err error) {
	m := c.machines[id]
	if m.process.Load() != nil {
		return nil
	}
	started := &process{id: id, network: c.network}
	started.isPlacementCurrent.Store(c.placementVersion == 0)
	config := Config{
		ClusterID: "test", NodeID: id, DataDirectory: testDirectory, FS: m.getFS(), Replicas: c.initialReplicas, Network: started,
		IsPlacementCurrent: func(int) bool { return started.isPlacementCurrent.Load() },
		Logger:             m.newLogger(c.t), RuntimeDirectory: "/", RuntimeFS: m.memory,
		TickInterval: testTick, RequestTimeout: 5 * electionTimeout, DemotionTimeout: cmp.Or(c.options.demotionTimeout, time.Hour),
		LogSegmentBytes: 16 << 10, LogRetentionBytes: logRetentionBytes,
		BlockCacheBytes: 64 << 10, KeyCacheBytes: 8 << 10, SnapshotChunkBytes: 8 << 10,
	}
	if c.options.adjustConfig != nil {
		c.options.adjustConfig(&config)
	}
	if started.node, err = Open(config); err == nil {
		m.process.Store(started)
	}
	return err
}

// useRealFiles resets config to the default settings, with a data directory below directory.
func useRealFiles(config *Config, directory string) {
	*config = Config{
		ClusterID: config.ClusterID, NodeID: config.NodeID, Replicas: config.Replicas, Network: config.Network,
		DataDirectory: filepath.Join(directory, fmt.Sprint("node-", config.NodeID)),
	}
}

func (c *cluster) startNodes(ids ...NodeID) {
	c.t.Helper()
	for _, id := range ids {
		require.NoError(c.t, c.openNode(id), "start node %d", id)
	}
}

func newDisk() *faultfs.Disk { return faultfs.NewDisk(0) }

// startNode starts a node that is down on disk.
func (c *cluster) startNode(id NodeID, disk *faultfs.Disk) {
	c.t.Helper()
	c.machines[id].disk = disk
	c.startNodes(id)
}

// crashNode stops a node as a power loss would, and returns its disk.
func (c *cluster) crashNode(id NodeID) *faultfs.Disk {
	c.crashNodes(faultfs.DropUnsynced, id)
	return c.machines[id].disk
}

// copyDisk returns what the node's disk would hold after a power loss.
func (c *cluster) copyDisk(id NodeID) *faultfs.Disk {
	disk := newDisk()
	disk.Restore(c.machines[id].disk.TakeImage())
	return disk
}

// crashNodes suspends the disks of all the nodes, and then cuts the nodes off at the same instant.
func (c *cluster) crashNodes(mode faultfs.CrashMode, ids ...NodeID) {
	var suspended, closed sync.WaitGroup
	suspended.Add(len(ids))
	for _, id := range ids {
		closed.Go(func() {
			var crashed *process
			err := c.machines[id].disk.Crash(mode, func() {
				suspended.Done()
				suspended.Wait()
				// A node that acknowledges before its sync does so during this interval. A simulated clock
				// would not advance, because the node's disk operations wait for a mutex.
				if !isClockSimulated() {
					time.Sleep(testTick / 4)
				}
				if crashed = c.machines[id].process.Swap(nil); crashed != nil {
					crashed.isDead.Store(true)
				}
				c.machines[id].detachMemory()
			})
			if crashed != nil {
				err = cmp.Or(err, crashed.node.Close())
			}
			if err != nil {
				c.t.Errorf("crash node %d: %v", id, err)
			}
		})
	}
	closed.Wait()
}

// closeNode shuts a node down gracefully.
func (c *cluster) closeNode(id NodeID) {
	if current := c.machines[id].process.Load(); current != nil {
		require.NoError(c.t, current.node.Close())
		c.machines[id].process.Store(nil)
	}
}

// pauseNode freezes the Raft loop of a running node until resume is first called.
func (c *cluster) pauseNode(id NodeID) (resume func()) {
	paused := c.machines[id].process.Load()
	paused.pauseMutex.Lock()
	resume = sync.OnceFunc(paused.pauseMutex.Unlock)
	c.t.Cleanup(resume)
	return resume
}

func (c *cluster) isolateNode(id NodeID)   { c.network.setIsolated(id, true) }
func (c *cluster) reconnectNode(id NodeID) { c.network.setIsolated(id, false) }

// getNode returns nil while the node is down.
func (c *cluster) getNode(id NodeID) *Node {
	if current := c.machines[id].process.Load(); current != nil {
		return current.node
	}
	return nil
}

func (c *cluster) getStatus(id NodeID) Status { return c.machines[id].getStatus() }

// removeFaults repairs the network and all disks, and starts the nodes that are down.
func (c *cluster) removeFaults() {
	c.network.setFilter(nil)
	c.network.setFaults(messageFaults{})
	c.network.unblockLinks()
	c.setDiskFaults(faultfs.Faults{}, c.ids...)
	c.startNodes(c.ids...)
	c.deliverPlacement(c.ids...)
}

func (c *cluster) setDiskFaults(faults faultfs.Faults, ids ...NodeID) {
	for _, id := range ids {
		c.machines[id].disk.SetFaults(faults)
	}
}

// listStateFiles returns the non-empty files of a node whose path contains pattern.
func (c *cluster) listStateFiles(id NodeID, pattern string) []faultfs.File {
	files := c.machines[id].disk.ListFiles(testDirectory + "/state")
	return slices.DeleteFunc(files, func(file faultfs.File) bool { return file.SizeBytes == 0 || !strings.Contains(file.Path, pattern) })
}

func (c *cluster) describeNodes() string {
	var description strings.Builder
	for _, id := range c.ids {
		fmt.Fprintf(&description, "node %d: %+v\n", id, c.machines[id].getStatus())
	}
	return description.String()
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout waiting until %s:\n%s", description, c.describeNodes())
		}
	}
}

func (c *cluster) waitUntilVoting(ids ...NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.waitUntil(fmt.Sprintf("node %d votes", id), c.machines[id].isVoting)
	}
}

// waitForLeader waits until one of candidates is the ready leader of shard 0, and returns it.
func (c *cluster) waitForLeader(candidates ...NodeID) *machine {
	c.t.Helper()
	index := -1
	c.waitUntil(fmt.Sprintf("one of nodes %v leads", candidates), func() bool {
		index = slices.IndexFunc(candidates, func(id NodeID) bool { return c.machines[id].getShardStatus(0).IsReadyLeader })
		return index >= 0
	})
	return c.machines[candidates[index]]
}

func (c *cluster) waitUntilBalanced() {
	c.t.Helper()
	c.waitUntilMembershipStable()
	for shard, ids := range c.replicas {
		c.waitUntil(fmt.Sprintf("node %d leads shard %d", ids[0], shard), func() bool { return c.machines[ids[0]].getShardStatus(shard).IsReadyLeader })
	}
}

// requireEqualReplicas waits until the replicas of each shard have applied the same entries, and
// compares their contents.
func (c *cluster) requireEqualReplicas() {
	c.t.Helper()
	for shard, ids := range c.replicas {
		indexes, hashes := make([]uint64, len(ids)), make([]uint64, len(ids))
		c.waitUntil(fmt.Sprintf("the replicas of shard %d have the same applied index", shard), func() bool {
			for offset, id := range ids {
				var err error
				if indexes[offset], hashes[offset], err = c.getNode(id).HashReplica(shard); err != nil {
					return false
				}
			}
			return slices.Min(indexes) == slices.Max(indexes)
		})
		require.Equal(c.t, slices.Min(hashes), slices.Max(hashes), "hashes %x of shard %d on nodes %v at index %d", hashes, shard, ids, indexes[0])
	}
}
