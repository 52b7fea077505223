package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/faults"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The values of Options.Via and Options.IDs.
const (
	ViaLibrary   = "library"
	ViaGRPC      = "grpc" // The streaming method Execute.
	ViaUnaryGRPC = "grpc-unary"
	ViaJSON      = "json"
	IDsHome      = "home"
	IDsRandom    = "random"
)

const (
	maxRate        = 10_000_000
	maxClientCount = 1024
)

// ErrInvalidOptions is matched by the errors of Run that a wrong option causes.
var ErrInvalidOptions = errors.New("invalid benchmark options")

// Options configures Run. A zero field selects its default.
type Options struct {
	// Workload.Name is required. Seed defaults to a random one, KeyCount to that of the cluster's
	// size, and KeyPrefix to one that is unique to the run, whatever its seed.
	Workload workload.Config
	// ConfigPath names the cluster.yaml of a running cluster. If empty, Run starts Cluster.
	ConfigPath string
	// Cluster describes the temporary cluster. Its Directory is the parent of the run's own directory.
	Cluster localcluster.Options
	// NodeLogDirectory, if set, names a new directory for the logs of the temporary cluster.
	NodeLogDirectory string

	// Distribution, if set, makes this run one of several processes. It needs ConfigPath.
	Distribution *Distribution

	// System, if set, is measured instead of a Jubilee cluster. It needs Workload.KeyCount and GetServerCPUTime.
	System System
	// GetServerCPUTime, if set, returns the total of all servers, and replaces the figures of the nodes.
	GetServerCPUTime func() (time.Duration, error)

	// Via selects the interface. Default: ViaLibrary.
	Via string
	// IDs selects the shard of status keys. The default is what needs no extra call: IDsHome with
	// the library, and IDsRandom through a coordinator.
	IDs string
	// ClientCount is the number of library clients, or of connection pools per coordinator. Default: 2.
	ClientCount int
	// FeedConsumerCount, unless it is 0, adds a change feed of all keys, divided among that many consumers.
	FeedConsumerCount int

	// Rate is the number of transactions offered per second. Default: the result of a search.
	Rate float64
	// LoadFactor multiplies that rate in the timed run. Default: 1.
	LoadFactor float64
	// SearchDuration bounds the search, whose probes scale with it. Default: 3 minutes.
	SearchDuration time.Duration
	// Duration is the length of the timed run. Default: 60 s.
	Duration time.Duration
	// Warmup is the length of the untimed load before it. Default: none.
	Warmup time.Duration
	// CommitLimit and ReadLimit bound the p99 latencies in the search. Defaults: 50 ms and 25 ms.
	CommitLimit, ReadLimit time.Duration
	// Timeout bounds a transaction, from its scheduled start. Default: 5 s.
	Timeout time.Duration
	// MaxOutstanding bounds the transactions in progress; further ones are shed. Default: 8,192, or
	// 65,536 with a Scenario.
	MaxOutstanding int
	// RecoveryTimeout bounds each wait for the cluster outside the load. Default: 2 minutes.
	RecoveryTimeout time.Duration

	// ClosedLoopConcurrencies adds one closed-loop run per element after the timed run. With them, a
	// search that finds no rate is not an error: the timed run offers the first rate of the search.
	ClosedLoopConcurrencies []int
	// ClosedLoopDuration is the length of each. Default: 10 s.
	ClosedLoopDuration time.Duration

	// AbandonRate, if not nil, replaces the workload's share of abandoned commits by this many per second.
	AbandonRate *float64
	// SlowWriterDelay, if positive, turns half of the abandoned commits into live writers that hold
	// back their commit message for a random time up to it.
	SlowWriterDelay time.Duration
	// Scenario, if set, is one of the Scenario constants. It needs a temporary cluster.
	Scenario string
	// Faults are injected during the timed run. They need a temporary cluster.
	Faults []faults.Kind
	// FaultInterval is the mean duration of a fault. Default: 2 s.
	FaultInterval time.Duration

	// HistoryPath, if set, names a new file that keeps the history.
	HistoryPath string
	// ReadBackFraction is the part of the keys that is read at the end of the run. Zero selects all.
	ReadBackFraction float64
	// CPUProfilePath, if set, names the file for a CPU profile of this process during the timed run.
	CPUProfilePath string
	// TimeAccountingPath, if set, fills Result.TimeAccounting, and saves it after each step to this path with the endings .md and .json.
	TimeAccountingPath string
	// NullSystem is the text of accounting.Report.NullSystem.
	NullSystem string
	// Log receives progress lines. Default: none.
	Log io.Writer
	// ShowProgress logs every second of the timed run instead of every tenth. Faults and Distribution imply it.
	ShowProgress bool
	// KeepTimeline fills Result.Timeline. ShowProgress implies it.
	KeepTimeline bool
	// OnTimedRunStart, if set, is called when the warm-up ends. It must not block.
	OnTimedRunStart func()
}

func (o *Options) applyDefaults() {
	o.Workload.Seed = cmp.Or(o.Workload.Seed, rand.Uint64N(1<<53))
	o.Workload.KeyPrefix = cmp.Or(o.Workload.KeyPrefix, fmt.Sprintf("bench/%012x/", rand.Uint64N(1<<48)))
	o.Cluster.StorageNodeCount = cmp.Or(o.Cluster.StorageNodeCount, 6)
	o.Via = cmp.Or(o.Via, ViaLibrary)
	if o.Via == ViaLibrary {
		o.IDs = cmp.Or(o.IDs, IDsHome)
	}
	o.IDs = cmp.Or(o.IDs, IDsRandom)
	o.ClientCount = cmp.Or(o.ClientCount, 2)
	o.Duration = cmp.Or(o.Duration, time.Minute)
	o.SearchDuration = cmp.Or(o.SearchDuration, maxSearchDuration)
	o.ClosedLoopDuration = cmp.Or(o.ClosedLoopDuration, 10*time.Second)
	o.CommitLimit = cmp.Or(o.CommitLimit, 50*time.Millisecond)
	o.ReadLimit = cmp.Or(o.ReadLimit, 25*time.Millisecond)
	o.Timeout = cmp.Or(o.Timeout, 5*time.Second)
	o.LoadFactor = cmp.Or(o.LoadFactor, 1)
	if o.Scenario != "" {
		o.MaxOutstanding = cmp.Or(o.MaxOutstanding, scenarioMaxOutstanding)
	}
	o.MaxOutstanding = cmp.Or(o.MaxOutstanding, 8192)
	o.RecoveryTimeout = cmp.Or(o.RecoveryTimeout, 2*time.Minute)
	o.FaultInterval = cmp.Or(o.FaultInterval, 2*time.Second)
	o.ShowProgress = o.ShowProgress || len(o.Faults) > 0 || o.Distribution != nil
	o.KeepTimeline = o.KeepTimeline || o.ShowProgress
	if o.Distribution != nil {
		o.Distribution.Finish = cmp.Or(o.Distribution.Finish, FinishCheck)
	}
	if o.Log == nil {
		o.Log = io.Discard
	}
}

func (o *Options) validate() error {
	for name, value := range map[string]time.Duration{
		"duration": o.Duration, "warmup": o.Warmup, "commit limit": o.CommitLimit, "read limit": o.ReadLimit,
		"timeout": o.Timeout, "recovery timeout": o.RecoveryTimeout, "slow writer delay": o.SlowWriterDelay,
		"fault interval": o.FaultInterval, "search duration": o.SearchDuration, "closed-loop duration": o.ClosedLoopDuration,
	} {
		if value < 0 {
			return fmt.Errorf("%s %s is negative", name, value)
		}
	}
	isValidRate := func(rate float64) bool { return rate >= 0 && rate <= maxRate }
	switch {
	case !slices.Contains([]string{ViaLibrary, ViaGRPC, ViaUnaryGRPC, ViaJSON}, o.Via):
		return fmt.Errorf("via %q is not %s, %s, %s or %s", o.Via, ViaLibrary, ViaGRPC, ViaUnaryGRPC, ViaJSON)
	case o.IDs != IDsHome && o.IDs != IDsRandom:
		return fmt.Errorf("ids %q is not %s or %s", o.IDs, IDsHome, IDsRandom)
	case !isValidRate(o.Rate):
		return fmt.Errorf("rate %g is outside 0 to %d", o.Rate, maxRate)
	case o.AbandonRate != nil && !isValidRate(*o.AbandonRate):
		return fmt.Errorf("abandon rate %g is outside 0 to %d", *o.AbandonRate, maxRate)
	case o.ClientCount < 1 || o.ClientCount > maxClientCount:
		return fmt.Errorf("client count %d is outside 1 to %d", o.ClientCount, maxClientCount)
	case o.LoadFactor <= 0 || !isValidRate(max(o.Rate, 1)*o.LoadFactor):
		return fmt.Errorf("load factor %g is not positive, or gives a rate above %d", o.LoadFactor, maxRate)
	case o.Scenario != "" && !slices.Contains(scenarioNames, o.Scenario):
		return fmt.Errorf("scenario %q is not one of %v", o.Scenario, scenarioNames)
	case o.Scenario != "" && (o.ConfigPath != "" || o.System != nil || len(o.Faults) > 0):
		return fmt.Errorf("scenario %s needs a temporary cluster without other faults", o.Scenario)
	case o.Scenario == ScenarioClientCrash && o.AbandonRate != nil && *o.AbandonRate > maxCrashCommitCount:
		return fmt.Errorf("abandon rate %g exceeds the limit %d of scenario %s", *o.AbandonRate, maxCrashCommitCount, o.Scenario)
	case o.FeedConsumerCount < 0 || o.FeedConsumerCount > 0 && (o.System != nil || o.Distribution != nil):
		return fmt.Errorf("feed consumer count %d is negative, or the run is distributed or of another system", o.FeedConsumerCount)
	case o.MaxOutstanding < 1:
		return fmt.Errorf("max outstanding %d is below 1", o.MaxOutstanding)
	case slices.ContainsFunc(o.ClosedLoopConcurrencies, func(count int) bool { return count < 1 || count > o.MaxOutstanding }):
		return fmt.Errorf("closed-loop concurrencies %v are outside 1 to %d", o.ClosedLoopConcurrencies, o.MaxOutstanding)
	case !(o.ReadBackFraction >= 0 && o.ReadBackFraction <= 1):
		return fmt.Errorf("read-back fraction %v is outside 0 to 1", o.ReadBackFraction)
	case o.System != nil && (o.GetServerCPUTime == nil || len(o.Faults) > 0):
		return errors.New("option System needs GetServerCPUTime, and supports no faults")
	case o.TimeAccountingPath != "" && o.GetServerCPUTime != nil:
		return errors.New("time accounting cannot be combined with option GetServerCPUTime")
	case len(o.Faults) > 0 && o.ConfigPath != "":
		return fmt.Errorf("faults are injected only into a temporary cluster, not into that of config %q", o.ConfigPath)
	case slices.Contains(o.Faults, faults.KillCoordinator) && len(o.Faults) == 1 && o.Cluster.CoordinatorCount == 0:
		return fmt.Errorf("fault %s needs a coordinator, but the coordinator count is 0", faults.KillCoordinator)
	case o.Distribution != nil:
		return o.Distribution.validateOptions(o)
	}
	return nil
}
