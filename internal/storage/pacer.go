package storage

import (
	"runtime"
	"sync/atomic"
	"time"
)

// The pause after a round is pausePerRate for each operation per second, within these bounds. Below
// minPause there is none. One below busyPause is also at most shortPausePerLatency times the latency of a
// round, so that a few dozen callers that wait for their results do not spend most of their time in it.
// journal/cpu-per-transaction.md has the measurements.
const (
	pausePerRate         = 125 * time.Nanosecond
	minPause             = 500 * time.Microsecond
	busyPause            = 2 * time.Millisecond
	maxPause             = 3 * time.Millisecond
	shortPausePerLatency = 2
	// initialRoundLatency applies until reads have measured the latency.
	initialRoundLatency = 600 * time.Microsecond
)

// On a machine of at most maxSmallCores, packets and syncs take most of the processor time, and a longer
// pause lowers the latency of a busy node. It is pausePerLatency times the latency of a round, but at most
// longPausePerRate for each operation per second. journal/small-machines.md has the measurements.
const (
	maxSmallCores    = 4
	pausePerLatency  = 3
	longPausePerRate = 2 * time.Microsecond
	maxLongPause     = 8 * time.Millisecond
	// At maxLongPause, two syncs of the log start at least longSyncInterval apart.
	longSyncInterval = 6 * time.Millisecond
	// latencySmoothing is the number of rounds over which their latency is averaged.
	latencySmoothing = 64
)

const (
	// maxCountedOperations is the most that one request counts toward the rate.
	maxCountedOperations = 8
	// minPendingRequests is the concurrency below which there is no pause. A client that waits for each
	// result adds nothing to a round during a pause, however high its rate.
	minPendingRequests = 8
)

// pacer makes the leaders of a busy node start their proposals and read rounds together, with a pause
// in between. A round costs frames, syncs and wake-ups whatever it carries, so without a pause a node
// at a tenth of its peak rate uses most of the CPU of the peak.
type pacer struct {
	// isPaused and shouldSpaceSyncs are safe for concurrent use.
	isPaused, shouldSpaceSyncs atomic.Bool
	isSmallMachine             bool
	pause                      time.Duration
	timer                      *time.Timer

	// hasStartedRound is set by a leader that starts a proposal or a read round.
	hasStartedRound bool
	// operationCount covers the time since sampleTime. operationRate is a moving average, per second.
	operationCount int
	sampleTime     time.Time
	operationRate  float64
	// roundLatency is a moving average of the time that a quorum takes to confirm a read round.
	roundLatency time.Duration
}

func (p *pacer) initializeState() {
	p.timer, p.isSmallMachine = time.NewTimer(0), runtime.GOMAXPROCS(0) <= maxSmallCores
	p.roundLatency = initialRoundLatency
}

// waitForNextSync runs on the log writer, after a sync that began at startTime.
func (p *pacer) waitForNextSync(startTime time.Time) {
	if p.shouldSpaceSyncs.Load() {
		time.Sleep(longSyncInterval - time.Since(startTime))
	}
}

// isLongPause reports whether the node is a busy small machine.
func (p *pacer) isLongPause() bool { return p.isSmallMachine && p.pause > busyPause }

func (p *pacer) countRequest(r *request) {
	p.operationCount += min(len(r.operations), maxCountedOperations)
}

func (p *pacer) addRoundLatency(latency time.Duration) {
	p.roundLatency += (min(latency, maxLongPause) - p.roundLatency) / latencySmoothing
}

// updatePause runs on each tick.
func (p *pacer) updatePause(now time.Time) {
	if elapsed := now.Sub(p.sampleTime); elapsed >= maxPause {
		p.operationRate = (p.operationRate + float64(p.operationCount)/elapsed.Seconds()) / 2
		p.operationCount, p.sampleTime = 0, now
	}
	if p.pause = min(time.Duration(p.operationRate)*pausePerRate, maxPause); p.pause < busyPause {
		p.pause = min(p.pause, shortPausePerLatency*p.roundLatency)
	}
	longPause := min(pausePerLatency*p.roundLatency, time.Duration(p.operationRate)*longPausePerRate, maxLongPause)
	if p.isSmallMachine && longPause > busyPause {
		p.pause = max(p.pause, longPause)
	} else if p.pause < minPause {
		p.pause = 0
	}
	p.shouldSpaceSyncs.Store(p.pause == maxLongPause)
}

// startPause pauses if the loop iteration has started a round on a busy node.
func (inc *incarnation) startPause() {
	p, pendingCount := &inc.pacer, 0
	if p.hasStartedRound && p.pause > 0 {
		for _, r := range inc.checkpointOrder {
			pendingCount += r.hosted.requests.getPendingCount()
		}
	}
	if p.hasStartedRound = false; pendingCount >= minPendingRequests {
		p.isPaused.Store(true)
		p.timer.Reset(p.pause)
	}
}

// endPause must precede taking the events, which submitRequest pushes without a wake-up during a pause.
func (inc *incarnation) endPause() {
	inc.pacer.isPaused.Store(false)
	for _, r := range inc.replicas {
		if l := r.leadership; l != nil && len(l.waitingWrites)+len(l.waitingReads) > 0 {
			r.markDirty()
		}
	}
}
