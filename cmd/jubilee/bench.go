package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/faults"
	"jubilee.example/jubilee/internal/verify/workload"
)

func init() {
	registerCommand[benchCommand]("bench", "Run a workload, measure it and check every answer.")
}

// benchCommand's flags stay valid across releases, so that releases can be compared.
type benchCommand struct {
	Workload           string  `required:"" group:"Workload" placeholder:"NAME" help:"One of boards, boards-low-skew, commits, contractor, reads, hot-list, hot-put, hot-update, churn, peer-mix, peer-write, peer-uniform."`
	Seed               uint64  `group:"Workload" placeholder:"N" help:"Seed of the data, the traffic and the faults (default: random)."`
	Keys               int     `group:"Workload" placeholder:"N" help:"Number of keys (default: 200,000 per storage node, 50,000 above 100 nodes, 500,000 in all for peer workloads)."`
	Members            int     `group:"Workload" default:"1500" help:"Size of the hot list."`
	KeysPerTransaction int     `group:"Workload" placeholder:"N" help:"Fixed number of keys in a transaction (default: the workload's distribution)."`
	ValueBytes         int     `group:"Workload" placeholder:"N" help:"Fixed size of values (default: the workload's distribution)."`
	HotKeyFactor       float64 `group:"Workload" default:"1" help:"Give the hot list and the hottest cards of boards and commits their rates of a load this many times as high."`
	HotCards           int     `group:"Workload" default:"3" help:"Number of cards to which --hot-key-factor applies."`
	ReadBackFraction   float64 `group:"Workload" default:"1" help:"Part of the keys that the final read-back samples. Every answer of the run is checked in any case."`

	Via            string        `group:"Load" default:"library" enum:"library,grpc,grpc-unary,json" help:"Interface: library, grpc (one stream per client and coordinator), grpc-unary or json."`
	IDs            string        `group:"Load" name:"ids" placeholder:"home|random" help:"Shard of status keys (default: home with the library, random otherwise)."`
	Rate           float64       `group:"Load" placeholder:"R" help:"Transactions offered per second (default: search for the highest rate within the limits)."`
	LoadFactor     float64       `group:"Load" default:"1" help:"Factor on the given or searched rate in the timed run."`
	SearchDuration time.Duration `group:"Load" default:"3m" help:"Longest time for the search; its probes scale with it."`
	Duration       time.Duration `group:"Load" default:"60s" help:"Length of the timed run."`
	Warmup         time.Duration `group:"Load" default:"5s" help:"Length of the untimed load before it."`
	CommitP99Limit time.Duration `group:"Load" name:"commit-p99-limit" env:"JUBILEE_COMMIT_P99_LIMIT" default:"50ms" help:"Commit latency limit of the search."`
	ReadP99Limit   time.Duration `group:"Load" name:"read-p99-limit" env:"JUBILEE_READ_P99_LIMIT" default:"25ms" help:"Read latency limit of the search."`
	Timeout        time.Duration `group:"Load" default:"5s" help:"Deadline of a transaction, from its scheduled start."`
	MaxOutstanding *int          `group:"Load" placeholder:"N" help:"Transactions in progress beyond which new ones are shed (default: 8192, or 65536 with --scenario)."`
	ClosedLoop     []int         `group:"Load" placeholder:"N" help:"After the timed run, keep N transactions in progress for --duration; repeatable."`
	Clients        int           `group:"Load" default:"2" help:"Number of library clients, or of connection pools per coordinator."`
	FeedConsumers  int           `group:"Load" placeholder:"N" help:"Create a change feed of all keys, divide it among N consumers, and measure their lag."`

	// Config ignores JUBILEE_CONFIG, which usually names a production cluster, because a run leaves its keys there.
	Config       string        `group:"Cluster" env:"-" placeholder:"FILE" help:"cluster.yaml of a running cluster, in which the keys of the run remain (default: start a temporary cluster)."`
	StorageNodes int           `group:"Cluster" default:"6" help:"Storage nodes of the temporary cluster."`
	ReplicaCount int           `group:"Cluster" default:"3" enum:"3,5" help:"Replicas of each shard of the temporary cluster."`
	Coordinators int           `group:"Cluster" default:"2" help:"Coordinators of the temporary cluster."`
	Shards       int           `group:"Cluster" placeholder:"N" help:"Shards of the temporary cluster (default: 5 per storage node)."`
	IDRetention  time.Duration `group:"Cluster" default:"10m" help:"ID retention of the temporary cluster."`
	Tuning       tuningFlag    `group:"Cluster" placeholder:"YAML" help:"Tuning values of the temporary cluster, such as 'max_cycle_interval: 2ms, slack_percent: 30'."`
	StorageFlag  []string      `group:"Cluster" sep:"none" placeholder:"FLAG" help:"Extra argument for each storage node of the temporary cluster; repeatable."`
	Store        storeFlags    `embed:"" group:"Cluster"`
	DataDir      string        `group:"Cluster" placeholder:"DIR" help:"Existing directory under which temporary files are created and deleted (default: the system's)."`

	AbandonRate     *float64      `group:"Faults" placeholder:"R" help:"Commits abandoned per second (default: one transaction in 1,000, none in peer workloads)."`
	SlowWriterDelay time.Duration `group:"Faults" placeholder:"DURATION" help:"Turn half of the abandoned commits into live writers that stall for up to this long."`
	Scenario        string        `group:"Faults" placeholder:"NAME" help:"One of overload, orphans, client-crash, cut-shard, kill, pause, wipe: apply it to the middle third of the timed run, and compare the thirds."`
	Faults          []string      `group:"Faults" placeholder:"KIND" help:"all, or any of kill, kill-all, kill-coordinator, pause, wipe, old-disk, cut-shard, partition, one-way-partition, drop, delay, duplicate, reorder."`
	FaultInterval   time.Duration `group:"Faults" default:"2s" help:"Mean duration of a fault."`
	RecoveryTimeout time.Duration `group:"Faults" default:"2m" help:"Longest wait for the cluster before and after the load, and after a fault."`

	peerFlags
	HistoryDir string   `group:"Processes" placeholder:"DIR" help:"Directory for this process's histories, and for the results of process 0. A later run with the same directories continues on the same data."`
	Phase      []string `group:"Processes" sep:"none" placeholder:"SETTINGS" help:"One timed run; repeatable. Comma-separated, all optional: name=TEXT, workload=NAME, rate=R, duration=D, search, trial, capped, write-ahead, restart-clients=D, nodes=ID+ID, shards=N+N."`
	Finish     string   `group:"Processes" default:"check" enum:"settle,read-back,check" help:"Last step: settle, read-back or check."`

	Progress   bool   `group:"Output" help:"Report throughput and latency for each second, not each tenth (implied by --faults and --peers)."`
	Report     string `group:"Output" placeholder:"FILE" help:"Write an HTML report with plots over time to this new file. With --peers, process 0 does."`
	History    string `group:"Output" placeholder:"FILE" help:"Keep the history in this new file."`
	CPUProfile string `group:"Output" placeholder:"FILE" help:"Write a CPU profile of this process during the timed run."`
	LogDir     string `group:"Output" placeholder:"DIR" help:"Copy the node logs of the temporary cluster to this new directory."`

	TimeAccounting string `group:"Output" placeholder:"PATH" help:"Print where the time went, and keep it in PATH.md and PATH.json. With --peers, process 0 does."`
	NullSystem     string `group:"Output" placeholder:"TEXT" help:"Figures of a system without a protocol on the same machines, which --time-accounting quotes."`
}

// Validate refuses the zeros that bench.Options would replace by defaults. kong calls it.
func (c *benchCommand) Validate() error {
	return errors.Join(
		requirePositive("duration", c.Duration), requirePositive("timeout", c.Timeout),
		requirePositive("commit-p99-limit", c.CommitP99Limit), requirePositive("read-p99-limit", c.ReadP99Limit),
		requirePositive("fault-interval", c.FaultInterval), requirePositive("recovery-timeout", c.RecoveryTimeout),
		requirePositive("id-retention", c.IDRetention), requirePositive("members", c.Members),
		requirePositive("max-outstanding", *cmp.Or(c.MaxOutstanding, new(1))), requirePositive("clients", c.Clients),
		requirePositive("storage-nodes", c.StorageNodes), requirePositive("load-factor", c.LoadFactor),
		requirePositive("search-duration", c.SearchDuration), requirePositive("read-back-fraction", c.ReadBackFraction),
		requirePositive("hot-key-factor", c.HotKeyFactor), c.validatePeers(),
	)
}

// parseFaultKinds leaves out the faults of disks for agent nodes, which have none.
func (c *benchCommand) parseFaultKinds() ([]faults.Kind, error) {
	kinds, err := faults.ParseKinds(c.Faults)
	if err != nil || len(c.Store.Store) == 0 {
		return kinds, err
	}
	if c.Config != "" {
		return nil, errors.New("--store describes a temporary cluster, and cannot be combined with --config")
	}
	for _, diskFault := range []faults.Kind{faults.Wipe, faults.OldDisk} {
		if slices.Contains(c.Faults, string(diskFault)) {
			return nil, fmt.Errorf("fault %s cannot be combined with --store: agent nodes have no disk", diskFault)
		}
		kinds = slices.DeleteFunc(kinds, func(kind faults.Kind) bool { return kind == diskFault })
	}
	return kinds, nil
}

// buildDistribution returns nil for a run of one process.
func (c *benchCommand) buildDistribution() (*bench.Distribution, error) {
	if len(c.Peers) == 0 {
		if len(c.Phase) > 0 || c.HistoryDir != "" || c.Finish != bench.FinishCheck {
			return nil, errors.New("--phase, --history-dir and --finish need --peers")
		}
		return nil, nil
	}
	distribution := &bench.Distribution{Addresses: c.Peers, ListenAddress: c.PeerListen, Directory: c.HistoryDir, Finish: c.Finish}
	for _, text := range c.Phase {
		phase, err := bench.ParsePhase(text)
		if err != nil {
			return nil, err
		}
		distribution.Phases = append(distribution.Phases, phase)
	}
	return distribution, nil
}

func (c *benchCommand) Run(ctx context.Context, env *environment) error {
	faultKinds, err := c.parseFaultKinds()
	distribution, distributionErr := c.buildDistribution()
	if err = errors.Join(err, distributionErr); err != nil {
		return withExitCode(exitUsage, err)
	}
	var report *os.File
	if c.Report != "" && c.ProcessIndex == 0 {
		if report, err = os.OpenFile(c.Report, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err != nil {
			return withExitCode(exitUsage, fmt.Errorf("create report: %w", err))
		}
	}
	result, err := c.runBenchmark(ctx, env, faultKinds, distribution)
	if result == nil && report != nil {
		return errors.Join(err, report.Close(), os.Remove(c.Report))
	} else if result == nil {
		return err
	}
	if report != nil {
		err = errors.Join(result.WriteReport(report), report.Close())
	}
	return errors.Join(env.printResult(result, result.String()), err)
}

// runBenchmark returns neither a result nor an error in a process other than the first.
func (c *benchCommand) runBenchmark(ctx context.Context, env *environment, faultKinds []faults.Kind, distribution *bench.Distribution) (*bench.Result, error) {
	memlimit.Configure()
	result, err := bench.Run(ctx, bench.Options{
		Workload: workload.Config{
			Name: c.Workload, Seed: c.Seed, KeyCount: c.Keys, MemberCount: c.Members,
			KeysPerTransaction: c.KeysPerTransaction, ValueBytes: c.ValueBytes, HotKeyFactor: c.HotKeyFactor, HotCardCount: c.HotCards,
			ProcessIndex: c.ProcessIndex, ProcessCount: c.ProcessCount,
		},
		ConfigPath: c.Config, Distribution: distribution,
		Cluster: localcluster.Options{
			Directory: c.DataDir, StorageNodeCount: c.StorageNodes, CoordinatorCount: c.Coordinators,
			ReplicaCount: c.ReplicaCount, ShardCount: c.Shards, IDRetention: c.IDRetention, Tuning: c.Tuning.values,
			StorageArguments: c.StorageFlag, Initialize: c.Store.createCluster,
		},
		Via: c.Via, IDs: c.IDs, ClientCount: c.Clients, FeedConsumerCount: c.FeedConsumers,
		Rate: c.Rate, Duration: c.Duration, Warmup: c.Warmup, CommitLimit: c.CommitP99Limit, ReadLimit: c.ReadP99Limit,
		Timeout: c.Timeout, MaxOutstanding: *cmp.Or(c.MaxOutstanding, new(0)), RecoveryTimeout: c.RecoveryTimeout,
		AbandonRate: c.AbandonRate, SlowWriterDelay: c.SlowWriterDelay, Faults: faultKinds, FaultInterval: c.FaultInterval,
		ClosedLoopConcurrencies: c.ClosedLoop, ClosedLoopDuration: c.Duration,
		Scenario: c.Scenario, LoadFactor: c.LoadFactor, SearchDuration: c.SearchDuration,
		HistoryPath: c.History, CPUProfilePath: c.CPUProfile, NodeLogDirectory: c.LogDir, ReadBackFraction: c.ReadBackFraction,
		Log: env.Stderr, ShowProgress: c.Progress, KeepTimeline: c.Report != "", TimeAccountingPath: c.TimeAccounting, NullSystem: c.NullSystem,
	})
	switch {
	case errors.Is(err, bench.ErrViolation):
		return nil, withExitCode(exitViolation, err)
	case errors.Is(err, bench.ErrInvalidOptions), errors.Is(err, localcluster.ErrInvalidOptions):
		return nil, withExitCode(exitUsage, err)
	}
	return result, err
}
