package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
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

// Run simulates the selected seeds on GOMAXPROCS threads. If ctx ends first, the report covers the seeds that ran.
func Run(ctx context.Context, options Options) (Report, error) {
	selected, err := selectProfiles(options.Profile)
	if err != nil {
		return Report{}, err
	}
	if options.SeedCount == 0 {
		return Report{}, errors.New("simulate: seed count is 0, but must be at least 1")
	}
	workerCount := runtime.GOMAXPROCS(0)
	if options.Trace != nil {
		workerCount = 1
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	report := Report{PathCounts: map[string]uint64{}}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			pathCounts := map[string]uint64{}
			for ctx.Err() == nil {
				index := startedCount.Add(1) - 1
				if index >= options.SeedCount {
					break
				}
				seed := options.FirstSeed + index
				if violation := runSeed(seed, &selected[seed%uint64(len(selected))], options.Trace, pathCounts); violation != nil {
					mutex.Lock()
					if report.Violations = append(report.Violations, *violation); len(report.Violations) == options.MaxViolations {
						cancel()
					}
					mutex.Unlock()
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range pathCounts {
				report.PathCounts[name] += count
			}
		})
	}
	workers.Wait()
	report.SeedCount = min(startedCount.Load(), options.SeedCount)
	slices.SortFunc(report.Violations, func(a, b Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return report, nil
}
