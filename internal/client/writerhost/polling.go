package writerhost

import (
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
)

// journal/callers-run-cycles.md has the measurements behind these values.
const (
	// An operation that starts within maxCallerPause of the end of the previous one belongs to a sequence.
	maxCallerPause  = 500 * time.Microsecond
	maxPollDuration = time.Millisecond
)

// pollingPolicy decides whether a caller polls for its replies instead of sleeping. That saves two thread wake-ups, and occupies
// a core. So only the operations of a sequence do, if they are the client's only ones, and usually end within maxPollDuration.
// It is safe for concurrent use. An update that is lost to a concurrent one only costs a sample.
type pollingPolicy struct {
	// These are time.Durations.
	endedAt, meanReadDuration, meanCommitDuration atomic.Int64
}

func (p *pollingPolicy) selectMean(isCommit bool) *atomic.Int64 {
	if isCommit {
		return &p.meanCommitDuration
	}
	return &p.meanReadDuration
}

// getTimeout returns how long an operation polls, which may be 0. callCount includes its own call.
func (p *pollingPolicy) getTimeout(isCommit bool, callCount int64, startedAt time.Duration) time.Duration {
	isInSequence := callCount == 1 && startedAt-time.Duration(p.endedAt.Load()) < maxCallerPause
	if isInSequence && time.Duration(p.selectMean(isCommit).Load()) < maxPollDuration {
		return maxPollDuration
	}
	return 0
}

func (p *pollingPolicy) recordOperation(isCommit bool, startedAt, endedAt time.Duration) {
	mean := p.selectMean(isCommit)
	mean.Store(int64(eventloop.SmoothDuration(time.Duration(mean.Load()), endedAt-startedAt, maxPollDuration)))
	p.endedAt.Store(int64(endedAt))
}
