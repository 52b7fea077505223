package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options selects the seeds of a run.
type Options struct {
	FirstSeed, SeedCount uint64
	// Profile is one of GetProfileNames. With AllProfiles, each seed selects its own.
	Profile string
	// Trace, if set, receives every event. The seeds then run one at a time.
	Trace io.Writer
	// MaxViolations ends the run after that many violations. 0 means no limit.
	MaxViolations int
}

// Violation is the first failed check of one seed.
type Violation struct {
	Seed    uint64 `json:"seed,string"`
	Profile string `json:"profile"`
	Kind    string `json:"kind"`
	Detail  string `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("seed %d, profile %s: %s: %s", v.Seed, v.Profile, v.Kind, v.Detail)
}

// Report is the result of a run.
type Report struct {
	// SeedCount is the number of seeds that ran.
	SeedCount uint64
	// Violations is in seed order.
	Violations []Violation
	// PathCounts counts how often each path of the agent, the writer and the simulator ran.
	PathCounts map[string]uint64
}

// Run simulates the selected seeds on GOMAXPROCS threads. If ctx ends first, the report covers the
// seeds that ran. After a violation of the kind "hang" a goroutine keeps running, so the caller
// should exit.
func Run(ctx context.Context, options Options) (Report, error) {
	selected, err := selectProfiles(options.Profile)
	if err != nil {
		return Report{}, err
	}
	if options.SeedCount == 0 {
		return Report{}, errors.New("simulate: seed count is 0, but must be at least 1")
	}
	r := &runner{options: options, profiles: selected, report: Report{PathCounts: map[string]uint64{}}}
	return r.runSeeds(ctx), nil
}

// runner distributes the seeds of one run over workers.
type runner struct {
	options      Options
	profiles     []profile
	startedCount atomic.Uint64
	cancel       context.CancelFunc
	mutex        sync.Mutex
	report       Report
}

// worker runs one seed at a time.
type worker struct {
	seed atomic.Uint64
	// eventCount increases with every event of every seed.
	eventCount atomic.Uint64
	pathCounts map[string]uint64
	ended      chan struct{}
	_          [64]byte // Keeps the counters of different workers in different cache lines.
}

func (r *runner) getProfile(seed uint64) *profile { return &r.profiles[seed%uint64(len(r.profiles))] }

func (r *runner) runSeeds(ctx context.Context) Report {
	ctx, r.cancel = context.WithCancel(ctx)
	defer r.cancel()
	workerCount := runtime.GOMAXPROCS(0)
	if r.options.Trace != nil {
		workerCount = 1
	}
	var watchers sync.WaitGroup
	for range workerCount {
		watchers.Go(func() { r.superviseWorker(ctx) })
	}
	watchers.Wait()
	r.report.SeedCount = min(r.startedCount.Load(), r.options.SeedCount)
	slices.SortFunc(r.report.Violations, func(a, b Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return r.report
}

// One event may take hangCheckCount times hangCheckInterval, or a tenth of that if the live heap has
// grown by hangHeapBytes meanwhile. Counting checks, not elapsed time, tolerates a suspended process.
const (
	hangCheckInterval = 100 * time.Millisecond
	hangCheckCount    = 50
	hangHeapBytes     = 512 << 20
)

func getLiveHeapBytes() int64 {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveHeap)
	return int64(liveHeap[0].Value.Uint64())
}

func isHanging(unchangedCount int, heapGrowthBytes int64) bool {
	return unchangedCount >= hangCheckCount || unchangedCount >= hangCheckCount/10 && heapGrowthBytes > hangHeapBytes
}

// superviseWorker runs a worker until it has ended, or is stuck in one event. An endless loop in
// the simulated code would otherwise allocate until the machine has no memory.
func (r *runner) superviseWorker(ctx context.Context) {
	w := startWorker(func(w *worker) { r.runWorker(ctx, w) })
	for !r.waitForWorker(w) {
		// A thread that gets no CPU also makes no progress. Seeds are deterministic, so only a real hang repeats.
		seed := w.seed.Load()
		replay := startWorker(func(w *worker) { w.runSeed(seed, r.getProfile(seed), nil) })
		if !r.waitForWorker(replay) {
			r.addViolation(Violation{seed, r.getProfile(seed).name, "hang", "one event does not end"})
			r.cancel()
			return
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, count := range w.pathCounts {
		r.report.PathCounts[name] += count
	}
}

func startWorker(run func(w *worker)) *worker {
	w := &worker{pathCounts: map[string]uint64{}, ended: make(chan struct{})}
	go func() {
		defer close(w.ended)
		run(w)
	}()
	return w
}

// waitForWorker returns true when w has ended, or false when it has stayed in one event for too long.
func (r *runner) waitForWorker(w *worker) (hasEnded bool) {
	ticker := time.NewTicker(hangCheckInterval)
	defer ticker.Stop()
	lastHeapBytes := getLiveHeapBytes()
	for lastCount, unchangedCount := uint64(0), 0; !isHanging(unchangedCount, getLiveHeapBytes()-lastHeapBytes); unchangedCount++ {
		select {
		case <-w.ended:
			return true
		case <-ticker.C:
		}
		// The reader of a trace may block the worker for any time.
		if count := w.eventCount.Load(); count != lastCount || r.options.Trace != nil {
			lastCount, unchangedCount, lastHeapBytes = count, 0, getLiveHeapBytes()
		}
	}
	return false
}

func (r *runner) runWorker(ctx context.Context, w *worker) {
	for ctx.Err() == nil {
		index := r.startedCount.Add(1) - 1
		if index >= r.options.SeedCount {
			return
		}
		seed := r.options.FirstSeed + index
		w.seed.Store(seed)
		if violation := w.runSeed(seed, r.getProfile(seed), r.options.Trace); violation != nil {
			r.addViolation(*violation)
		}
	}
}

func (r *runner) addViolation(violation Violation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.Violations = append(r.report.Violations, violation); len(r.report.Violations) == r.options.MaxViolations {
		r.cancel()
	}
}
