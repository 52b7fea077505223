package bench

import (
	"iter"
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee/internal/verify/workload"
)

// clientsPerSource is the number of clients whose transactions one goroutine schedules. On saturated CPUs a goroutine gets one
// time slice per turn of the run queue. A single one would then start calls seconds late, in a queue that no client can see.
const clientsPerSource = 16

// source produces an equal part of the transactions of a process. It is not safe for concurrent use.
type source struct {
	generator *workload.Generator
	random    *rand.Rand
}

// newSources divides the workload of options among the sources that its clients need.
func newSources(options *Options) (sources []*source, err error) {
	maxCount := min(1+(options.ClientCount-1)/clientsPerSource, options.MaxOutstanding)
	if options.Distribution != nil {
		maxCount = 1 // Its processes already divide the workload, and take over each other's parts.
	}
	for _, config := range options.Workload.Split(maxCount) {
		generator, err := workload.NewGenerator(config)
		if err != nil {
			return nil, err
		}
		sources = append(sources, &source{generator, rand.New(rand.NewPCG(config.Seed, ^uint64(config.ProcessIndex)))})
	}
	return sources, nil
}

// concatenateSources yields the results of generate for each source.
func (r *runner) concatenateSources(generate func(*workload.Generator) iter.Seq[*workload.Transaction]) iter.Seq[*workload.Transaction] {
	return func(yield func(*workload.Transaction) bool) {
		for _, s := range r.sources {
			for transaction := range generate(s.generator) {
				if !yield(transaction) {
					return
				}
			}
		}
	}
}

func (s *source) generateJob(options *Options, scheduledTime time.Time) job {
	transaction := s.generator.GenerateTransaction()
	scheduled := job{transaction: transaction, scheduledTime: scheduledTime, shouldHandOff: s.random.IntN(handOffPeriod) == 0}
	switch {
	case transaction.IsAbandoned:
		scheduled.fault = drawCommitFault(s.random, len(transaction.Writes), options.SlowWriterDelay)
	case transaction.Kind == workload.Commit && s.random.IntN(resubmissionPeriod) == 0 && options.System == nil:
		scheduled.isResubmitted = true
		if s.random.IntN(2) == 0 { // The other half races with the first submission.
			scheduled.resubmissionDelay = time.Duration(s.random.Int64N(int64(maxResubmissionDelay)))
		}
	}
	return scheduled
}
