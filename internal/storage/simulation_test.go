package storage

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/internal/verify/testtier"
)

var (
	simulationSeedCount = flag.Uint64("simulation-seeds", 12, "number of runs of TestSimulation")
	firstSimulationSeed = flag.Uint64("simulation-first-seed", 1, "seed of the first run of TestSimulation")
	isSimulationTraced  = flag.Bool("simulation-trace", false, "log each change of a simulated replica's status")
)

const (
	simulatedTick = 50 * time.Millisecond
	// maxSimulatedDelay lets restarts, elections and changes of configuration overtake a message.
	maxSimulatedDelay = 10 * time.Second
	// progressTimeout bounds each wait of a simulation without faults.
	progressTimeout = time.Minute
)

// TestSimulation runs one shard under random faults, on a simulated clock, network and disk. A seed determines every event.
func TestSimulation(t *testing.T) {
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { runSimulation(t, seed, (*simulation).injectRandomFaults) })
	}
}

// TestSimulationWithFullTables adds what TestSimulation omits for exact replay: tables that fill, merges that wait for
// the recovery as in production, and purges of table files. The seed does not determine the times of flushes and merges.
func TestSimulationWithFullTables(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/2; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulationWithConfig(t, seed, func(config *Config) {
				config.KeyCacheBytes, config.PurgeInterval, config.mergesDuringRecovery = []int64{1, 128, 256}[seed%3], time.Minute, false
			}, (*simulation).injectRandomFaults)
		})
	}
}

func TestSimulationReplaysASeed(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/4; seed++ {
		expected := runSimulation(t, seed, (*simulation).injectRandomFaults)
		require.Equal(t, expected, runSimulation(t, seed, (*simulation).injectRandomFaults), "hash of all frames of seed %d", seed)
	}
}

type simulationEvent struct {
	dueTime time.Time
	action  func()
}

// simulation runs its events one at a time, in the order of their due times.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	// events is in descending order of dueTime.
	events            []simulationEvent
	nodes             []*simulatedNode
	initialVoters     []NodeID
	logRetentionBytes int64
	adjustConfig      func(*Config)
	placement         Placement
	network           simulatedNetwork
	// editFrame, unless it is nil, modifies each frame.
	editFrame func(*storagepb.Frame)
	// frameDigest covers every frame, with its send time.
	frameDigest *xxhash.Digest
	register    registerOracle
	history     replicaHistory
	// minReplicaCount is the least number of assigned nodes since the replicas last converged.
	minReplicaCount int
	// dataLossNode is nil, or the last node that lost data.
	dataLossNode *simulatedNode
}

// simulatedNetwork describes the faults of the network. The zero value has none.
type simulatedNetwork struct {
	blockedLinks [][2]NodeID
	isLossy      bool
}

// runSimulation starts a shard, runs scenario, and checks that the shard recovers. It returns a hash of all frames.
func runSimulation(t *testing.T, seed uint64, scenario func(*simulation)) (frameHash uint64) {
	return runSimulationWithConfig(t, seed, func(*Config) {}, scenario)
}

// runSimulationWithConfig is runSimulation with adjustConfig applied to the Config of each process.
func runSimulationWithConfig(t *testing.T, seed uint64, adjustConfig func(*Config), scenario func(*simulation)) (frameHash uint64) {
	return runSimulationWithVoters(t, seed, []NodeID{1, 2, 3}, adjustConfig, scenario)
}

func runSimulationWithVoters(t *testing.T, seed uint64, voters []NodeID, adjustConfig func(*Config), scenario func(*simulation)) (frameHash uint64) {
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its election timeouts from crypto/rand.
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), frameDigest: xxhash.New(), history: newReplicaHistory(voters), adjustConfig: adjustConfig,
			logRetentionBytes: []int64{8 << 10, 1 << 20}[seed/4%2], placement: Placement{Shards: []Assignment{{Replicas: voters}}},
			initialVoters: voters, minReplicaCount: len(voters),
		}
		for index := range uint64(len(voters)) + []uint64{0, 0, 1, 2}[seed%4] {
			s.nodes = append(s.nodes, &simulatedNode{simulation: s, id: index + 1, disk: faultfs.NewDisk(seed), recordDisk: faultfs.NewDisk(seed)})
		}
		defer func() {
			if cause := recover(); cause != nil {
				t.Errorf("panic: %v\n%s%s", cause, s.describeNodes(), debug.Stack())
			}
			s.crashNodes(s.nodes...)
		}()
		s.removeFaults()
		s.scheduleClient()
		scenario(s)
		s.waitUntilConverged()
		frameHash = s.frameDigest.Sum64()
	})
	return frameHash
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) scheduleEvent(delay time.Duration, action func()) {
	dueTime := time.Now().Add(delay)
	index := sort.Search(len(s.events), func(index int) bool { return !s.events[index].dueTime.After(dueTime) })
	s.events = slices.Insert(s.events, index, simulationEvent{dueTime, action})
}

// runNextEvent first lets the goroutines that send snapshots run until they block.
func (s *simulation) runNextEvent() {
	event := s.events[len(s.events)-1]
	s.events = s.events[:len(s.events)-1]
	time.Sleep(time.Until(event.dueTime))
	synctest.Wait()
	event.action()
}

func (s *simulation) runForDuration(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		s.runNextEvent()
	}
}

func (s *simulation) runUntil(description string, timeout time.Duration, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); s.runNextEvent() {
		if time.Now().After(deadline) {
			s.failRun("timeout of %v waiting until %s", timeout, description)
		}
	}
}

func (s *simulation) logEvent(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%s %s", time.Now().Format("04:05.000"), fmt.Sprintf(format, arguments...))
}

func (s *simulation) failRun(format string, arguments ...any) {
	s.t.Helper()
	s.logEvent(format, arguments...)
	s.t.Fatal("\n" + s.describeNodes())
}

func (s *simulation) describeNodes() string {
	var description strings.Builder
	for _, node := range s.nodes {
		fmt.Fprintln(&description, node.describeStatus())
	}
	return description.String()
}

func (s *simulation) sendMessage(sender, recipient *simulatedNode, message []byte) {
	if s.editFrame != nil {
		frame, err := decodeFrame(message)
		require.NoError(s.t, err)
		s.editFrame(frame)
		message = encodeFrame(nil, frame)
	}
	fmt.Fprint(s.frameDigest, time.Now().UnixNano(), recipient.id)
	_, _ = s.frameDigest.Write(message)
	copyCount := 1
	if slices.Contains(s.network.blockedLinks, [2]NodeID{sender.id, recipient.id}) {
		return
	} else if s.network.isLossy {
		copyCount = []int{0, 1, 1, 1, 1, 1, 2, 2}[s.random.IntN(8)]
	}
	for range copyCount {
		maxDelay := 2 * time.Millisecond
		if s.network.isLossy {
			if maxDelay = simulatedTick; s.random.IntN(20) == 0 {
				maxDelay = maxSimulatedDelay
			}
		}
		s.scheduleEvent(s.drawDuration(maxDelay), func() {
			recipient.runStep(func() { recipient.incarnation.node.Receive(sender.id, message) })
		})
	}
}

// waitForWrite waits until a write that starts after the call has been acknowledged.
func (s *simulation) waitForWrite(timeout time.Duration) {
	s.t.Helper()
	startedCount := s.register.startedWriteCount
	s.runUntil("a write is acknowledged", timeout, func() bool { return s.register.lastAcknowledgedID > startedCount })
}

// waitUntilConverged removes all faults, and waits until the assigned nodes vote and have synced and applied equal logs.
func (s *simulation) waitUntilConverged() {
	s.t.Helper()
	s.removeFaults()
	s.waitForWrite(progressTimeout)
	s.register.isClientPaused = true
	assigned := slices.Sorted(slices.Values(s.placement.Shards[0].Replicas))
	s.runUntil("the replicas have converged", progressTimeout, func() bool {
		first := s.nodes[assigned[0]-1].getReplica()
		return first != nil && first.description.IsStable && slices.Equal(first.description.Voters, assigned) &&
			!slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool {
				r := node.getReplica()
				return !s.hasRecovered(node) || (r != nil && (r.log.last != first.log.last || r.log.applied != r.log.last || len(r.unsynced) > 0))
			})
	})
	s.register.isClientPaused, s.minReplicaCount = false, len(assigned)
	hashes := map[uint64]bool{}
	for _, id := range assigned {
		_, hash, err := s.nodes[id-1].incarnation.node.HashReplica(0)
		require.NoError(s.t, err)
		hashes[hash] = true
	}
	require.Len(s.t, hashes, 1, "distinct hashes of the replicas")
}
