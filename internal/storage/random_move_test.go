package storage

import (
	"slices"
	"testing"

	"jubilee.example/jubilee/internal/verify/testtier"
)

// TestRandomMoves reassigns shards during faults of every kind. Tables reach only some nodes, moves are
// reverted or redirected midway, and old copies of disks are from before any number of moves.
func TestRandomMoves(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		injector := newFaultInjector(startClusterWithOptions(t, clusterOptions{
			seed: seed, nodeCount: 4 + int(seed%3), shardCount: 1 + int(seed/3%3), hasConfigurationsInTable: seed%2 == 0,
		}))
		for range *faultCount {
			injector.reassignRandomly()
			injector.injectRandomFault()
			injector.reportPeerLosses()
			if injector.random.IntN(8) == 0 {
				injector.removeFaults()
				injector.waitUntilMembershipStable()
			}
		}
		injector.workload.finishAndCheck()
		for shard, latest := range injector.observed {
			t.Logf("shard %d reached generation %d", shard, latest.Generation)
		}
	})
}

// reassignRandomly replaces one or all nodes of a shard, or only its preferred leader, and tells most nodes.
func (f *faultInjector) reassignRandomly() {
	shard := f.random.IntN(len(f.replicas))
	ids := slices.Clone(f.replicas[shard])
	for range []int{0, 1, 1, 1, 6}[f.random.IntN(5)] {
		if id, index := f.drawNode(), f.random.IntN(len(ids)); !slices.Contains(ids, id) {
			ids[index] = id
		}
	}
	f.random.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	f.t.Logf("assign shard %d to nodes %v", shard, ids)
	f.observeConfigurations()
	f.assignShard(shard, ids...)
	f.deliverPlacement(slices.DeleteFunc(slices.Clone(f.ids), func(NodeID) bool { return f.random.IntN(4) == 0 })...)
	f.sleepRandomly()
}
