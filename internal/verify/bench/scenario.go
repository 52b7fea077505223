package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The values of Options.Scenario. Each applies to the middle third of the timed run.
const (
	// ScenarioOverload doubles the rate.
	ScenarioOverload = "overload"
	// ScenarioOrphans adds Options.AbandonRate abandoned commits per second. The other phases have none.
	ScenarioOrphans = "orphans"
	// ScenarioClientCrash kills, once per second, a client process with Options.AbandonRate commits in flight.
	ScenarioClientCrash = "client-crash"
	// ScenarioCutShard makes all replicas of one shard unreachable.
	ScenarioCutShard = "cut-shard"
	// ScenarioKill and ScenarioPause stop one storage node, with SIGKILL and SIGSTOP.
	ScenarioKill  = "kill"
	ScenarioPause = "pause"
	// ScenarioWipe is ScenarioKill that deletes the node's data, so that the last third has a rebuild.
	ScenarioWipe = "wipe"
)

var scenarioNames = []string{ScenarioOverload, ScenarioOrphans, ScenarioClientCrash, ScenarioCutShard, ScenarioKill, ScenarioPause, ScenarioWipe}

const (
	defaultScenarioAbandonRate = 300
	// scenarioMaxOutstanding is above the clients' own bounds, so that they refuse and the generator does not shed.
	scenarioMaxOutstanding = 1 << 16
	scenarioSampleInterval = 250 * time.Millisecond
)

// scenario runs one fault between two phases without it, and measures each phase. Transactions that
// touch a shard of the fault are measured apart from the others.
type scenario struct {
	runner *runner
	timed  *meter
	phases [3]scenarioPhase
	// node is the target of ScenarioKill, ScenarioPause and ScenarioWipe.
	node           *localcluster.Node
	affectedShards []int
	isAffected     shardSet
	// catchUp is nil unless node is set.
	catchUp *catchUpMeter

	// nextCrashTime belongs to the goroutine that schedules transactions, which also fills bursts.
	nextCrashTime time.Time
	bursts        chan []*workload.Transaction

	mutex     sync.Mutex
	faultTime time.Time
	// servedTimes holds, by shard, the first success of a transaction that was scheduled after faultTime.
	servedTimes map[int]time.Time
	result      ScenarioResult
}

type scenarioPhase struct{ unaffected, affected *meter }

// newScenario selects the target of the fault, from the seed.
func (r *runner) newScenario(ctx context.Context) *scenario {
	shardCount, seed := r.cluster.config.ShardCount, r.options.Workload.Seed
	s := &scenario{runner: r, servedTimes: map[int]time.Time{}, bursts: make(chan []*workload.Transaction, 1)}
	switch r.options.Scenario {
	case ScenarioCutShard:
		s.affectedShards = []int{int(seed % uint64(shardCount))}
	case ScenarioKill, ScenarioPause, ScenarioWipe:
		nodes := r.cluster.local.StorageNodes
		s.node = nodes[seed%uint64(len(nodes))]
		for _, shard := range r.cluster.administrator.GetClusterStatus(ctx, nil).Shards {
			if shard.Leader == s.node.ID {
				s.affectedShards = append(s.affectedShards, shard.Shard)
			}
		}
	}
	s.isAffected = newShardSet(shardCount, s.affectedShards)
	return s
}

// attachTo divides the window of timed into the phases.
func (s *scenario) attachTo(timed *meter) {
	duration := timed.end.Sub(timed.start) / time.Duration(len(s.phases))
	for index := range s.phases {
		start := timed.start.Add(time.Duration(index) * duration)
		s.phases[index] = scenarioPhase{newMeter(start, duration), newMeter(start, duration)}
	}
	if s.node != nil {
		s.catchUp = &catchUpMeter{meter: newMeter(s.getFaultWindow().end, duration)}
	}
	timed.scenario, s.timed, s.nextCrashTime = s, timed, s.getFaultWindow().start
}

func (s *scenario) getFaultWindow() *meter { return s.phases[1].unaffected }

// shapeLoad sets the generator's share of abandoned commits for the arrival at scheduledTime, and
// returns the rate there.
func (s *scenario) shapeLoad(rate float64, scheduledTime time.Time) float64 {
	options, isActive := &s.runner.options, s.getFaultWindow().isInWindow(scheduledTime)
	if options.Scenario == ScenarioOverload && isActive {
		return 2 * rate
	}
	if options.Scenario != ScenarioOrphans && options.Scenario != ScenarioClientCrash {
		return rate
	}
	abandonRate, fraction := *cmp.Or(options.AbandonRate, new(float64(defaultScenarioAbandonRate))), 0.0
	switch {
	case !isActive:
	case options.Scenario == ScenarioOrphans:
		rate += abandonRate
		fraction = abandonRate / rate
	case !scheduledTime.Before(s.nextCrashTime) && len(s.bursts) == 0:
		burst := make([]*workload.Transaction, int(abandonRate))
		for index := range burst {
			burst[index] = s.runner.generator.GenerateOrphan()
		}
		s.nextCrashTime = s.nextCrashTime.Add(time.Second)
		s.bursts <- burst
	}
	s.runner.generator.SetAbandonedFraction(fraction)
	return rate
}

func (s *scenario) addReply(transaction *workload.Transaction, result *reply, scheduledTime, endTime time.Time) {
	var shards []int
	if len(s.affectedShards) > 0 {
		shards = s.isAffected.listTouchedShards(transaction, result.id)
	}
	for _, phase := range s.phases {
		target := phase.unaffected
		if len(shards) > 0 {
			target = phase.affected
		}
		if target.isInWindow(scheduledTime) || target.isInWindow(endTime) {
			target.addReply(transaction, result, scheduledTime, endTime)
		}
	}
	if s.catchUp != nil {
		s.catchUp.addReply(transaction, result, scheduledTime, endTime)
	}
	if len(shards) == 0 || transaction.IsAbandoned {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case result.err != nil:
		if shard, isNamed := getNamedShard(result.err); !isNamed || !slices.Contains(s.affectedShards, shard) {
			s.result.UnnamedErrorCount++
			s.result.UnnamedErrorExample = result.err.Error()
		}
		overrun := endTime.Sub(scheduledTime) - s.runner.options.Timeout
		s.result.MaxDeadlineOverrunMs = max(s.result.MaxDeadlineOverrunMs, 1000*overrun.Seconds())
	case result.outcome == history.OutcomeOK && !s.faultTime.IsZero() && scheduledTime.After(s.faultTime):
		for _, shard := range shards {
			s.servedTimes[shard] = cmp.Or(s.servedTimes[shard], endTime)
		}
	}
}

// addShed counts an arrival that the generator shed. Its keys are unknown, so it counts as unaffected.
func (s *scenario) addShed(scheduledTime time.Time) {
	for _, phase := range s.phases {
		phase.unaffected.addUnstarted(failureShed, 1, scheduledTime)
	}
}

func getNamedShard(err error) (shard int, isNamed bool) {
	if shardError, isShardError := errors.AsType[*jubilee.ShardError](err); isShardError {
		return shardError.Shard, true
	}
	return decodeUnavailableShard(err)
}

// run injects the fault and samples the cluster, until the last phase ends.
func (s *scenario) run(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return s.injectFault(ctx) })
	for index, phase := range s.phases {
		for wait.ForDuration(ctx, scenarioSampleInterval) == nil && time.Now().Before(phase.unaffected.end) {
			s.sampleCluster(ctx, &s.result.Phases[index])
		}
	}
	return group.Wait()
}

func (s *scenario) injectFault(ctx context.Context) error {
	var start, end func() error
	switch s.runner.options.Scenario {
	case ScenarioClientCrash:
		return s.crashClients(ctx)
	case ScenarioKill:
		start, end = s.node.Kill, s.node.Start
	case ScenarioWipe:
		start, end = func() error { return errors.Join(s.node.Kill(), os.RemoveAll(s.node.DataDirectory)) }, s.node.Start
	case ScenarioPause:
		start, end = s.node.Pause, s.node.Resume
	case ScenarioCutShard:
		start = func() error {
			return s.setFaults(ctx, &adminpb.Faults{CutOffShards: []uint32{uint32(s.affectedShards[0])}})
		}
		end = func() error { return s.setFaults(ctx, &adminpb.Faults{}) }
	default:
		return nil
	}
	if err := wait.ForDuration(ctx, time.Until(s.getFaultWindow().start)); err != nil {
		return err
	}
	if err := start(); err != nil {
		return err
	}
	s.mutex.Lock()
	s.faultTime = time.Now()
	s.mutex.Unlock()
	return errors.Join(wait.ForDuration(ctx, time.Until(s.getFaultWindow().end)), end())
}

func (s *scenario) setFaults(ctx context.Context, faults *adminpb.Faults) error {
	ctx, cancel := context.WithTimeout(ctx, s.runner.options.RecoveryTimeout)
	defer cancel()
	var group errgroup.Group
	for _, node := range s.runner.cluster.local.StorageNodes {
		group.Go(func() error { return s.runner.cluster.administrator.SetFaults(ctx, node.ID, faults) })
	}
	return group.Wait()
}

// sampleCluster updates the gauges of phase. It leaves out the agents of the affected shards.
func (s *scenario) sampleCluster(ctx context.Context, phase *PhaseResult) {
	ctx, cancel := context.WithTimeout(ctx, scenarioSampleInterval)
	defer cancel()
	phase.LastBlockedKeys = 0
	sampleTime, status := time.Now(), s.runner.cluster.administrator.GetClusterStatus(ctx, nil)
	if s.catchUp != nil {
		s.catchUp.observeStatus(status, sampleTime)
	}
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			if agent := replica.GetAgent(); !s.isAffected[replica.Shard] {
				phase.LastBlockedKeys += int(agent.GetBlockedKeys())
				phase.MaxUndecidedSeconds = max(phase.MaxUndecidedSeconds, agent.GetOldestUndecidedSeconds())
			}
		}
	}
	phase.MaxBlockedKeys = max(phase.MaxBlockedKeys, phase.LastBlockedKeys)
	for _, node := range s.runner.cluster.local.GetNodes() {
		phase.MaxNodeResidentMiB = max(phase.MaxNodeResidentMiB, readResidentMiB(procfs.NewProc(node.GetPID())))
	}
	phase.MaxBenchResidentMiB = max(phase.MaxBenchResidentMiB, readResidentMiB(procfs.Self()))
}

// readResidentMiB returns 0 for a process that is not running.
func readResidentMiB(process procfs.Proc, err error) int {
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.ResidentMemory() >> 20
}

// summarize returns the result. Every transaction must have ended.
func (s *scenario) summarize() *ScenarioResult {
	result := &s.result
	result.Name, result.AffectedShards = s.runner.options.Scenario, s.affectedShards
	for index, phase := range s.phases {
		result.Phases[index].Name = [...]string{"before", "during", "after"}[index]
		result.Phases[index].Unaffected, result.Phases[index].Affected = phase.unaffected.summarize(), phase.affected.summarize()
	}
	if s.catchUp != nil {
		result.CatchUp = s.catchUp.summarize()
	}
	for _, shard := range s.affectedShards {
		servedTime := cmp.Or(s.servedTimes[shard], time.Now())
		result.OutageSeconds = max(result.OutageSeconds, servedTime.Sub(s.faultTime).Seconds())
	}
	return result
}
