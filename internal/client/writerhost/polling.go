package writerhost

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
)

// journal/callers-run-cycles.md has the measurements behind these values.
const (
	// An operation that starts within maxCallerPause of the end of the previous one belongs to a sequence.
	maxCallerPause = 500 * time.Microsecond
	// These limits are a little above the latencies of an idle cluster. In a busy one, polling would cost more and gain less.
	maxReadPoll, maxCommitPoll = 1250 * time.Microsecond, 3 * time.Millisecond
)

// pollingPolicy decides whether a caller polls for its replies instead of sleeping. That saves two thread wake-ups, and occupies
// a core. So only the operations of a sequence do, if they are the client's only ones, and usually end within the limit of their kind.
// It is safe for concurrent use. An update that is lost to a concurrent one only costs a sample.
type pollingPolicy struct {
	// These are time.Durations.
	endedAt, meanReadDuration, meanCommitDuration atomic.Int64
}

func (p *pollingPolicy) selectKind(isCommit bool) (meanDuration *atomic.Int64, limit time.Duration) {
	if isCommit {
		return &p.meanCommitDuration, maxCommitPoll
	}
	return &p.meanReadDuration, maxReadPoll
}

// getTimeout returns how long an operation polls, which may be 0. callCount includes its own call.
func (p *pollingPolicy) getTimeout(isCommit bool, callCount int64, startedAt time.Duration) time.Duration {
	isInSequence := callCount == 1 && startedAt-time.Duration(p.endedAt.Load()) < maxCallerPause
	if mean, limit := p.selectKind(isCommit); isInSequence && time.Duration(mean.Load()) < limit {
		return limit
	}
	return 0
}

func (p *pollingPolicy) recordOperation(isCommit bool, startedAt, endedAt time.Duration) {
	mean, limit := p.selectKind(isCommit)
	mean.Store(int64(eventloop.SmoothDuration(time.Duration(mean.Load()), endedAt-startedAt, limit)))
	p.endedAt.Store(int64(endedAt))
}
