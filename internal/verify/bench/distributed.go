package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/peergroup"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The values of Distribution.Finish. Each includes the steps of those before it.
const (
	FinishSettle   = "settle"
	FinishReadBack = "read-back"
	FinishCheck    = "check"
)

const (
	dataSetFileName = "data-set.json"
	resultsFileName = "results.jsonl"
	// processNumberStride times the start count, plus the index, is the process number of a history.
	processNumberStride = 10_000
)

// Distribution makes a run one of several processes, which Workload.ProcessIndex and
// Workload.ProcessCount number. Process 0 decides the workload and the phases, and has the result.
type Distribution struct {
	// Addresses has the host:port of each process. ListenAddress replaces this one's for binding.
	Addresses     []string
	ListenAddress string
	// Directory keeps the histories. A later run with the same directories uses the same data.
	Directory string
	// Phases run in order. Default: one phase, from Options.
	Phases []Phase
	// Finish is the last step. Default: FinishCheck.
	Finish string
}

func (d *Distribution) validateOptions(options *Options) error {
	switch {
	case len(d.Addresses) != options.Workload.ProcessCount:
		return fmt.Errorf("peers has %d addresses, but the process count is %d", len(d.Addresses), options.Workload.ProcessCount)
	case options.ConfigPath == "" || d.Directory == "":
		return errors.New("a run of several processes needs the config of a running cluster and a history directory")
	case options.HistoryPath != "" || options.CPUProfilePath != "" || len(options.ClosedLoopConcurrencies) > 0:
		return errors.New("a run of several processes supports no history file, CPU profile or closed loop")
	case !slices.Contains([]string{FinishSettle, FinishReadBack, FinishCheck}, d.Finish):
		return fmt.Errorf("finish %q is not %s, %s or %s", d.Finish, FinishSettle, FinishReadBack, FinishCheck)
	}
	return nil
}

// listPhases returns the phases with their defaults.
func (d *Distribution) listPhases(options *Options) []Phase {
	phases := slices.Clone(d.Phases)
	if len(phases) == 0 {
		phases = []Phase{{}}
	}
	for index := range phases {
		phase := &phases[index]
		phase.Name, phase.Workload = cmp.Or(phase.Name, strconv.Itoa(index+1)), cmp.Or(phase.Workload, options.Workload.Name)
		phase.Rate, phase.Duration = cmp.Or(phase.Rate, options.Rate), cmp.Or(phase.Duration, options.Duration)
		phase.ShouldSearch = phase.ShouldSearch || phase.Rate == 0
	}
	return phases
}

// dataSet describes the preloaded data, for the runs that follow.
type dataSet struct {
	FormatVersion int             `json:"format_version"`
	ClusterID     string          `json:"cluster_id"`
	Workload      workload.Config `json:"workload"`
}

// runDistributed is Run for one of several processes. Only process 0 returns a result.
func (r *runner) runDistributed(ctx context.Context) (*Result, error) {
	options, distribution := &r.options, r.options.Distribution
	config, err := topology.Load(options.ConfigPath)
	if err = errors.Join(err, os.MkdirAll(distribution.Directory, 0o700)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var services []any
	var plan *leader
	if options.Workload.ProcessIndex == 0 {
		var closeLeader func()
		if plan, closeLeader, err = r.openLeader(ctx, config); err != nil {
			cancel()
			return nil, err
		}
		defer closeLeader()
		services = append(services, plan.hub)
	}
	peers, err := peergroup.Open(config, peergroup.Options{
		Addresses: distribution.Addresses, Index: options.Workload.ProcessIndex,
		ListenAddress: distribution.ListenAddress, ConnectTimeout: options.RecoveryTimeout,
	}, services...)
	if err == nil {
		defer peers.Close()
	}
	defer cancel() // Ends the hub's calls, for which peers.Close waits.
	if err != nil {
		return nil, err
	}
	r.cluster = &cluster{configPath: options.ConfigPath, config: config}
	m := &member{runner: r, peers: peers, generators: map[string]*workload.Generator{}}
	if plan != nil {
		plan.onExit = peers.StopListening
		return plan.runWithMember(ctx, m)
	}
	report, err := m.runSteps(ctx)
	if err == nil {
		err = r.explainViolations(report, distribution.Directory)
	}
	return nil, err
}

func (r *runner) openLeader(ctx context.Context, config *topology.Config) (plan *leader, closeLeader func(), err error) {
	directory := r.options.Distribution.Directory
	plan = &leader{runner: &runner{options: r.options, logf: r.logf, accountant: r.accountant}}
	for _, phase := range r.options.Distribution.Phases {
		if len(phase.FaultedShards) > 0 && slices.Max(phase.FaultedShards) >= config.ShardCount {
			return nil, nil, fmt.Errorf("%w: shards %v of a phase are outside 0 to %d", ErrInvalidOptions, phase.FaultedShards, config.ShardCount-1)
		}
	}
	data, err := plan.loadDataSet(filepath.Join(directory, dataSetFileName), config.ClusterID)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	shown := &plan.runner.options.Workload
	data.Workload.HotKeyFactor, data.Workload.HotCardCount = shown.HotKeyFactor, shown.HotCardCount // The data does not depend on them.
	plan.hub = newHub(ctx, data.Workload, r.logf)
	shown.Seed, shown.KeyPrefix, shown.KeyCount = data.Workload.Seed, data.Workload.KeyPrefix, data.Workload.KeyCount
	r.logf("data of workload %s, seed %d, key prefix %s, %d keys", data.Workload.Name, shown.Seed, shown.KeyPrefix, shown.KeyCount)
	results, err := os.OpenFile(filepath.Join(directory, resultsFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if plan.runner.cluster, err = openCluster(ctx, &r.options, nil); err != nil {
		return nil, nil, errors.Join(err, results.Close())
	}
	plan.results = results
	return plan, func() { _, _ = results.Close(), plan.runner.cluster.close() }, nil // Neither buffers anything.
}

// loadDataSet returns the data that an earlier run left, or arranges a preload.
func (l *leader) loadDataSet(filePath, clusterID string) (*dataSet, error) {
	expected, saved := &dataSet{1, clusterID, l.runner.options.Workload}, &dataSet{}
	content, err := os.ReadFile(filePath)
	if errors.Is(err, fs.ErrNotExist) {
		content, err = json.Marshal(expected)
		l.onPreloaded = func() error { return os.WriteFile(filePath, content, 0o600) }
		return expected, err
	}
	if err = cmp.Or(err, json.Unmarshal(content, saved)); err != nil {
		return nil, fmt.Errorf("read %s: %w", filePath, err)
	}
	if saved.FormatVersion != expected.FormatVersion || saved.ClusterID != clusterID || saved.Workload.ProcessCount != expected.Workload.ProcessCount {
		return nil, fmt.Errorf("%s has format version %d, cluster %s and %d processes, expected %d, %s and %d; use a new history directory", filePath,
			saved.FormatVersion, saved.ClusterID, saved.Workload.ProcessCount, expected.FormatVersion, clusterID, expected.Workload.ProcessCount)
	}
	return saved, nil
}

// runWithMember runs the plan, and process 0's part of it.
func (l *leader) runWithMember(ctx context.Context, m *member) (*Result, error) {
	var phases []*Result
	var report *history.Report
	var planEndTime time.Time
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		phases, err = l.runPlan(ctx)
		planEndTime = time.Now()
		return err
	})
	group.Go(func() (err error) {
		report, err = m.runSteps(ctx)
		return err
	})
	err := group.Wait()
	if report != nil {
		l.runner.accountant.addOwnStep("check, which all processes end together", planEndTime)
		l.writeLine(map[string]any{"check": report})
	}
	l.runner.violations.explanations = l.hub.violations.takeExplanations()
	if err = errors.Join(l.runner.explainViolations(report, l.runner.options.Distribution.Directory), err); err != nil {
		return nil, err
	}
	if len(phases) == 0 {
		return nil, errNoRate
	}
	result := *phases[len(phases)-1]
	if result.Phases, result.Timeline, result.Report = phases, nil, report; report != nil {
		result.CheckedTransactionCount = report.TransactionCount
	}
	return &result, nil
}

// runSteps joins the leader, executes its steps, and returns the report of the check if there is one.
func (m *member) runSteps(ctx context.Context) (*history.Report, error) {
	config, index := workload.Config{}, m.peers.GetIndex()
	if err := m.callHub(ctx, "Join", JoinRequest{index, m.peers.GetCount()}, &config); err != nil {
		return nil, err
	}
	config.ProcessIndex = index
	m.options.Workload = config
	var paths []string
	for ; ; m.startCount++ {
		name := fmt.Sprintf("%s-%d-%d.history", path.Base(config.KeyPrefix), index, m.startCount)
		paths = append(paths, filepath.Join(m.options.Distribution.Directory, name))
		if _, err := os.Stat(paths[m.startCount]); err != nil {
			break
		}
	}
	lastStep, err := m.recordSteps(ctx, paths)
	if err != nil || lastStep != stepExitAndCheck {
		return nil, err
	}
	startTime := time.Now()
	report, err := CheckTogether(ctx, m.peers, paths)
	if err == nil {
		m.logf("checked %d transactions in %.1f s", report.TransactionCount, time.Since(startTime).Seconds())
	}
	return report, err
}

// recordSteps records to the last of paths. It also settles what a crash or an error left open in the one before.
func (m *member) recordSteps(ctx context.Context, paths []string) (lastStep stepKind, err error) {
	process := m.startCount*processNumberStride + m.peers.GetIndex()
	m.random = rand.New(rand.NewPCG(m.options.Workload.Seed, ^uint64(process)))
	m.outgoingTokens, m.incomingTokens = make(chan MovedToken, maxMovedTokens), make(chan MovedToken, maxMovedTokens)
	if err := m.selectWorkload(m.options.Workload.Name); err != nil {
		return 0, err
	}
	// The samples replace ClockError, unless the process dies before the first.
	if m.recorder, err = history.CreateRecorder(paths[m.startCount], history.RecorderOptions{Process: uint32(process), ClockError: time.Hour}); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, m.recorder.Close(), m.cluster.close()) }()
	if err := m.recorder.SetWriteAhead(true); err != nil {
		return 0, err
	}
	ctx, m.abort = context.WithCancelCause(ctx)
	defer m.abort(nil)
	closeClients, err := m.connectClients(ctx)
	defer closeClients()
	if err != nil {
		return 0, err
	}
	if m.startCount > 0 {
		m.settleHistory(paths[m.startCount-1])
	}
	return m.executeSteps(ctx)
}

// settleHistory only logs an error: the phases can still be measured, and the check reports it again.
func (m *member) settleHistory(historyPath string) {
	files, err := history.ReadFiles(historyPath)
	if err != nil {
		m.logf("%v", err)
		return
	}
	ids, err := history.ListUnsettledIDs(files[0])
	if err != nil {
		m.logf("%v", err)
	} else if len(ids) > 0 {
		m.logf("settling %d transactions that %s leaves open", len(ids), historyPath)
	}
	for _, id := range ids {
		m.settler.scheduleSettlement(id, m.cluster.config.IDRetention)
	}
}

// CheckTogether checks the history that the files at paths form with those of the other peers.
func CheckTogether(ctx context.Context, peers history.Peers, paths []string) (*history.Report, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(checkerGCPercent))
	files, err := history.ReadFiles(paths...)
	if err != nil {
		return nil, err
	}
	return history.CheckTogether(ctx, peers, files...)
}
