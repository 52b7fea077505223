package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
)

// journal/latency-bound-callers.md has the measurements behind these values.
const (
	// latencyPreferenceDuration is how long PreferLatency applies.
	latencyPreferenceDuration = 200 * time.Millisecond
	// Above maxLatencyModeUtilization, two threads are saturated. A small machine runs one, so half of that applies.
	maxLatencyModeUtilization = 1.8
	// maxPollDuration is the time after a cycle for which the driver polls. It covers a round trip with a sync.
	maxPollDuration = 600 * time.Microsecond
	// A client's driver polls only from minClientPollUtilization. A caller that is alone polls by itself.
	minClientPollUtilization = 0.25
	// Above secondDriverUtilization, a second thread of a storage node polls too.
	secondDriverUtilization = 0.5
	maxSecondDriverIdleTime = 2 * time.Millisecond
	// A poll that takes longer than maxPollGap has lost its core to another thread. From maxLostShare of the time
	// in such polls, the driver stops polling, because a thread that sleeps gets its core back sooner.
	maxPollGap         = 200 * time.Microsecond
	maxLostShare       = 0.1
	lostShareSmoothing = time.Second
)

// latencyMode spends idle cores on latency, while that bounds the throughput of the callers. The loop then
// has no interval, and polls before it sleeps. A saturated loop has no idle time to spend, and batches as usual.
type latencyMode struct {
	// preferredUntil is a time.Duration since the origin of the Loop.
	preferredUntil            atomic.Int64
	isActive, hasSecondDriver bool
	// lostShare is a moving average of the share of the time for which polling has lost its core.
	lostShare float64
}

// PreferLatency reports that most recent requests are of callers who wait for each result before their next call.
func (l *Loop) PreferLatency() {
	l.latency.preferredUntil.Store(int64(l.getElapsed() + latencyPreferenceDuration))
}

// PrefersLatency reports whether a call of PreferLatency applies.
func (l *Loop) PrefersLatency() bool { return int64(l.getElapsed()) < l.latency.preferredUntil.Load() }

// updateLatencyMode runs at the start of each cycle.
func (l *Loop) updateLatencyMode(now time.Duration) {
	m, maxUtilization := &l.latency, maxLatencyModeUtilization
	if l.pacing.packets.isSmallMachine {
		maxUtilization /= 2
	}
	m.lostShare *= float64(lostShareSmoothing) / float64(lostShareSmoothing+now-l.pacing.cycleStartedAt)
	m.isActive = int64(now) < m.preferredUntil.Load() && l.pacing.utilization <= maxUtilization
	l.admission.isSuspended = m.isActive
}

func (m *latencyMode) mayPoll() bool { return m.isActive && m.lostShare <= maxLostShare }

// getPollDuration returns how much longer the driver polls for work.
func (l *Loop) getPollDuration(now time.Duration) time.Duration {
	hasCore := l.mayBlockThread && l.hasSecondCore || l.spareCoreCount > 0 && l.pacing.utilization >= minClientPollUtilization
	if !l.latency.mayPoll() || !hasCore || l.poller == nil {
		return 0
	}
	return l.pacing.cycleEndedAt + maxPollDuration - now
}

// pollForEvent releases the mutex until there is input or a call of wakeThread, and for at most timeout. yieldedAt belongs to the caller.
func (l *Loop) pollForEvent(now, timeout time.Duration, yieldedAt *time.Duration) {
	p, isClient, lostTime := l.poller, !l.mayBlockThread, time.Duration(0)
	l.mutex.Unlock()
	if isClient { // The callers that the cycle has woken are queued on this thread.
		runtime.Gosched()
	} else {
		yieldGoroutine(now, yieldedAt)
	}
	for deadline := now + timeout; now < deadline && !p.hasInput(); {
		yieldThread()
		previous := now
		if now = l.getElapsed(); now-previous > maxPollGap {
			lostTime += now - previous
		}
	}
	l.mutex.Lock()
	l.latency.lostShare += float64(min(lostTime, stallTimeout)) / float64(lostShareSmoothing)
}

// needsSecondDriver reports whether input would often wait for the cycle in progress, although a core is idle.
func (l *Loop) needsSecondDriver() bool {
	return l.latency.mayPoll() && l.mayBlockThread && l.poller != nil && l.spareCoreCount > 0 && l.pacing.utilization > secondDriverUtilization
}

// runSecondDriver polls and runs cycles beside the driver. Unlike a worker that gets overlapping cycles, it needs no wake-up.
func (l *Loop) runSecondDriver() {
	now := l.getElapsed()
	for idleAt, yieldedAt := now, now; !l.isClosed && l.needsSecondDriver() && now-idleAt < maxSecondDriverIdleTime; now = l.getElapsed() {
		if l.collectTasks(now) {
			l.startCycle(now)
			l.runStages(l.getStages(), 0)
			idleAt = l.getElapsed()
		}
		if !l.hasQueuedTask() {
			l.pollForEvent(l.getElapsed(), maxPollDuration, &yieldedAt)
		}
	}
	// Its polls may have taken the driver's wake-up, and its cycles may have started an admission interval.
	l.latency.hasSecondDriver = false
	l.poller.wakeThread()
	l.wakeBefore(0)
}
