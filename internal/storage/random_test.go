package storage

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv/kvtest"
)

var (
	seedCount  = flag.Uint64("seeds", 4, "number of runs of TestRandomFaults")
	firstSeed  = flag.Uint64("first-seed", 1, "seed of the first run of TestRandomFaults")
	faultCount = flag.Int("faults", 16, "number of faults in each run of TestRandomFaults")
)

// TestRandomFaults overlaps faults of every kind under load.
func TestRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		options := clusterOptions{seed: seed, nodeCount: 3, shardCount: 1 + int(seed%3)}
		if seed%4 == 0 {
			options.nodeCount, options.shardCount = 5, 5
		}
		injector := newFaultInjector(startClusterWithOptions(t, options))
		for range *faultCount {
			injector.injectRandomFault()
		}
		injector.workload.finishAndCheck()
	})
}

// TestRandomFaultsWithCacheMisses adds concurrent traffic on more keys than the write-back tables
// hold, and reports of lost connections. With the largest KeyCacheBytes, only the log causes flushes.
func TestRandomFaultsWithCacheMisses(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startClusterWithOptions(t, clusterOptions{seed: seed, shardCount: 1 + int(seed/4%2), adjustConfig: func(config *Config) {
			config.KeyCacheBytes = []int64{1, 4 << 10, 16 << 10, 1 << 20}[seed%4]
		}})
		injector, config := newFaultInjector(c), c.newLoadConfig("warm/")
		config.KeyCount, config.ClientCount, config.Interval = 64, 24, time.Millisecond
		injector.injectFaultsDuringLoad(kvtest.StartLoad(config), false)
	})
}

// TestRandomFaultsWithChangedKeys offers the changed keys to followers at any backlog, so that they arrive beside the log.
// With odd seeds the shards also move.
func TestRandomFaultsWithChangedKeys(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startClusterWithOptions(t, clusterOptions{seed: seed, nodeCount: 3 + int(seed%2), adjustConfig: func(config *Config) {
			config.SnapshotChunkBytes = 1 << 10
		}})
		ctx, stopOffers := context.WithCancel(t.Context())
		var offers sync.WaitGroup
		defer offers.Wait()
		defer stopOffers()
		offers.Go(func() {
			for wait.ForDuration(ctx, 2*testTick) == nil {
				for _, m := range c.machines {
					if current := m.process.Load(); current != nil {
						startOptionalTransfers(current.node)
					}
				}
			}
		})
		injector, config := newFaultInjector(c), c.newLoadConfig("changed/")
		config.KeyCount, config.ClientCount, config.Interval = 64, 24, time.Millisecond
		injector.injectFaultsDuringLoad(kvtest.StartLoad(config), seed%2 == 1)
	})
}

// startOptionalTransfers is offerChangedKeys without its thresholds.
func startOptionalTransfers(node *Node) {
	inc := node.current.Load()
	if inc == nil {
		return
	}
	inc.events.pushItem(func() {
		for _, r := range inc.replicas {
			for _, peer := range r.peers {
				if progress, isLive := r.getProgress(peer); isLive && peer.transfer == nil && progress.Match > 0 && progress.Match < r.log.applied.Index {
					r.incarnation.snapshotSender.runTransfer(r, peer, r.leadership.term, true)
				}
			}
		}
	})
}

// injectFaultsDuringLoad checks load in addition to the workload.
func (f *faultInjector) injectFaultsDuringLoad(load *kvtest.Load, movesShards bool) {
	f.t.Cleanup(load.Stop)
	for range *faultCount {
		if movesShards {
			f.reassignRandomly()
		}
		f.injectRandomFault()
		f.reportPeerLosses()
	}
	f.removeFaults()
	require.NoError(f.t, load.WaitForWrites(20))
	summary, err := load.StopAndCheck()
	require.NoError(f.t, err)
	f.t.Logf("%+v", summary)
	f.workload.finishAndCheck()
}

// runSeeds runs test in parallel for each selected seed.
func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if seed > *firstSeed {
				testtier.SkipUnlessIntegration(t)
			}
			t.Parallel()
			test(t, seed)
		})
	}
}

// faultInjector injects faults that persist until a later one replaces or removes them. It keeps
// within what three replicas tolerate: at most one node at a time lacks data that it had synced.
type faultInjector struct {
	*cluster
	workload *workload
	random   *rand.Rand
	images   map[NodeID][]faultfs.Image
	// dataLossNode is the node that last lost data. If hasLatentCorruption is set, it may find the
	// damage at any later time.
	dataLossNode        NodeID
	hasLatentCorruption bool
}

// newFaultInjector starts the workload of c.
func newFaultInjector(c *cluster) *faultInjector {
	return &faultInjector{cluster: c, workload: c.startWorkload(), random: rand.New(rand.NewPCG(c.options.seed, 2)), images: make(map[NodeID][]faultfs.Image)}
}

var randomFaults = []struct {
	name   string
	weight int
	inject func(*faultInjector, NodeID)
}{
	{"remove all faults", 4, func(f *faultInjector, _ NodeID) { f.removeFaults(); f.workload.waitForProgress() }},
	{"lossy messages", 2, func(f *faultInjector, _ NodeID) { f.network.setFaults(lossyMessages) }},
	{"isolate", 2, func(f *faultInjector, id NodeID) { f.network.unblockLinks(); f.isolateNode(id) }},
	{"block outgoing", 1, func(f *faultInjector, id NodeID) { f.network.unblockLinks(); f.network.blockLinks([]NodeID{id}, f.ids) }},
	{"block incoming", 1, func(f *faultInjector, id NodeID) { f.network.unblockLinks(); f.network.blockLinks(f.ids, []NodeID{id}) }},
	{"block one link", 1, func(f *faultInjector, id NodeID) { f.network.blockLinks([]NodeID{id}, []NodeID{f.drawNode()}) }},
	{"pause", 1, (*faultInjector).pauseBriefly},
	{"crash", 1, func(f *faultInjector, id NodeID) { f.crashNodes(f.drawCrashMode(), id) }},
	{"crash and restart", 3, func(f *faultInjector, id NodeID) { f.crashNodes(f.drawCrashMode(), id); f.restartNodes(id) }},
	{"close and restart", 1, func(f *faultInjector, id NodeID) { f.closeNode(id); f.restartNodes(id) }},
	{"power loss of all nodes", 2, func(f *faultInjector, _ NodeID) { f.crashNodes(f.drawCrashMode(), f.ids...); f.restartNodes(f.ids...) }},
	{"disk fault", 3, (*faultInjector).injectDiskFault},
	{"wipe", 1, func(f *faultInjector, id NodeID) { f.destroyData(id, func(m *machine) { m.disk.Wipe() }) }},
	{"old copy", 2, func(f *faultInjector, id NodeID) { f.destroyData(id, f.restoreRandomImage) }},
	{"corrupt file", 1, func(f *faultInjector, id NodeID) { f.destroyData(id, f.corruptRandomFile) }},
}

func (f *faultInjector) injectRandomFault() {
	var candidates []int
	for index, fault := range randomFaults {
		candidates = append(candidates, slices.Repeat([]int{index}, fault.weight)...)
	}
	fault, id := randomFaults[candidates[f.random.IntN(len(candidates))]], f.drawNode()
	f.images[id] = append(f.images[id], f.machines[id].disk.TakeImage())
	f.t.Logf("%s fault %q, node %d", time.Now().Format("15:04:05.000"), fault.name, id)
	fault.inject(f, id)
	f.sleepRandomly()
}

// reportPeerLosses tells about half of the running nodes that their connection to one node has broken.
func (f *faultInjector) reportPeerLosses() {
	lost := f.drawNode()
	for _, id := range f.ids {
		if current := f.machines[id].process.Load(); f.random.IntN(2) == 0 && current != nil && id != lost {
			current.node.HandlePeerLoss(lost)
		}
	}
}

// sleepRandomly favors short intervals, so that faults also interrupt the recovery from earlier ones.
func (f *faultInjector) sleepRandomly() {
	time.Sleep(time.Duration(f.random.Int64N(int64(testTick << f.random.IntN(8)))))
}

func (f *faultInjector) drawNode() NodeID {
	return f.ids[f.random.IntN(len(f.ids))]
}

func (f *faultInjector) drawCrashMode() faultfs.CrashMode {
	return faultfs.CrashMode(f.random.IntN(int(faultfs.CrashModeCount)))
}

// restartNodes leaves a node down if its disk fails during the start.
func (f *faultInjector) restartNodes(ids ...NodeID) {
	for _, id := range ids {
		errorCount := f.machines[id].disk.GetErrorCount()
		if err := f.openNode(id); f.machines[id].disk.GetErrorCount() == errorCount {
			require.NoError(f.t, err, "start node %d", id)
		}
	}
}

func (f *faultInjector) pauseBriefly(id NodeID) {
	duration := time.Duration(f.random.Int64N(int64(5 * electionTimeout)))
	if f.machines[id].process.Load() != nil {
		defer f.pauseNode(id)()
		time.Sleep(duration)
	}
}

func (f *faultInjector) injectDiskFault(id NodeID) {
	faults := []faultfs.Faults{
		{IsFull: true},
		{SyncLatency: testTick},
		{SyncLatency: electionTimeout},
		{ReadErrorProbability: 0.02},
		{WriteErrorProbability: 0.01},
		{SyncErrorProbability: 0.02},
		{SyncErrorProbability: 0.02, LosesPagesOnSyncError: true},
		{FailingOperation: 1 + f.random.IntN(300)},
	}
	selected := faults[f.random.IntN(len(faults))]
	f.t.Logf("%+v", selected)
	f.setDiskFaults(selected, id)
}

// destroyData crashes a node and damages its disk. If another node may still lack data, it selects
// that one instead.
func (f *faultInjector) destroyData(id NodeID, damage func(*machine)) {
	if f.dataLossNode != 0 && (f.hasLatentCorruption || !f.hasRecovered(f.dataLossNode)) {
		id = f.dataLossNode
	}
	f.dataLossNode = id
	f.t.Logf("node %d loses data", id)
	f.crashNodes(f.drawCrashMode(), id)
	damage(f.machines[id])
	f.restartNodes(id)
}

func (f *faultInjector) restoreRandomImage(m *machine) {
	if images, draw := f.images[m.id], f.random.Float64(); len(images) > 0 {
		m.disk.Restore(images[int(draw*float64(len(images)))])
	}
}

func (f *faultInjector) corruptRandomFile(m *machine) {
	f.hasLatentCorruption = true
	m.isCorruptionExpected.Store(true)
	fileDraw, offsetDraw := f.random.Float64(), f.random.Float64()
	if files := f.listStateFiles(m.id, ""); len(files) > 0 {
		file := files[int(fileDraw*float64(len(files)))]
		offset := int64(offsetDraw * float64(file.SizeBytes))
		f.t.Logf("corrupt %+v at offset %d", file, offset)
		require.NoError(f.t, m.disk.CorruptFile(file.Path, offset))
	}
}
