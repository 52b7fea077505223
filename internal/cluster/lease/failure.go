package lease

import (
	"time"

	"jubilee.example/jubilee/kv"
)

// maxFailureGap ends a series of failures. An agent repeats a failed batch much sooner.
const maxFailureGap = time.Second

// failureSeries describes consecutive failures of the batches of one shard. Others may have succeeded between them.
type failureSeries struct {
	firstTime, lastTime time.Time
	lastErr             error
}

func (g *GuardedStore) recordFailure(shard int, err error) {
	next := &failureSeries{firstTime: time.Now(), lastTime: time.Now(), lastErr: err}
	if previous := g.failures[shard].Load(); previous != nil && time.Since(previous.lastTime) < maxFailureGap {
		next.firstTime = previous.firstTime
	}
	g.failures[shard].Store(next)
}

// GetFailure returns why the agent of shard cannot work although its lease may be renewed, as on a full disk, or nil.
func (g *GuardedStore) GetFailure(shard int) error {
	if series := g.failures[shard].Load(); series != nil && time.Since(series.lastTime) < maxFailureGap && series.lastTime.Sub(series.firstTime) >= requestTimeout {
		return series.lastErr
	}
	if reporter, isReporter := g.store.(kv.SpaceReporter); isReporter {
		return reporter.GetWriteRefusal(shard)
	}
	return nil
}
