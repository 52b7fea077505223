package feed

import (
	"math/bits"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// unpausedBarrierCount barriers in a row must be broken before one may delay Prepares.
	unpausedBarrierCount = 3
	// pauseTimeoutFactor and pauseIntervalFactor are in units of the time for which a barrier is open.
	pauseTimeoutFactor, pauseIntervalFactor = 4, 12
	// maxPendingPoints stops the barriers of a consumer that is behind.
	maxPendingPoints    = 8
	maxTimeoutDoublings = 5
	// unalignedBudget is the part of the shards' budget that is open to the pauses which coincide with no others.
	unalignedBudget = MaxPauseTimeout / 4
)

// barrierHistory is what a Reader has measured. It affects only progress, and survives a restart.
type barrierHistory struct {
	// openDurations are those of the latest barriers, oldest first.
	openDurations [3]time.Duration
	// budgetRestoredAt is when the shards will have their whole budget for pauses, by their reports.
	budgetRestoredAt time.Duration
	// hasPromptReply reports that some call since the start of the last barrier took less than DelegationRoundTrip.
	hasPromptReply bool
	timeoutCount   int
	// lastResult is nil until a barrier has ended.
	lastResult *message.FeedBarrierResult
}

// estimateOpenDuration returns the median, so that one outlier has no effect.
func (h *barrierHistory) estimateOpenDuration() time.Duration {
	sorted := h.openDurations
	slices.Sort(sorted[:])
	return sorted[1]
}

func (r *Reader) recordSpentBudget(spentMs uint32) {
	restoredAt := r.environment.GetElapsed() + PauseBudgetDivisor*min(time.Duration(spentMs)*time.Millisecond, MaxPauseTimeout)
	r.history.budgetRestoredAt = max(r.history.budgetRestoredAt, restoredAt)
}

// getBudgetDelay returns the time until no shard has spent more than maxSpent of its budget.
func (r *Reader) getBudgetDelay(maxSpent time.Duration) time.Duration {
	return max(r.history.budgetRestoredAt-r.environment.GetElapsed()-PauseBudgetDivisor*max(maxSpent, 0), 0)
}

// readerEnvironment is the Environment of the probes and barriers that a Reader runs itself.
type readerEnvironment struct {
	Environment
	reader *Reader
}

func (e readerEnvironment) CallShard(request *message.Message, done func(*message.Message)) {
	e.reader.callShard(request, done)
}

func (e readerEnvironment) ScheduleAfter(delay time.Duration, callback func()) {
	e.Environment.ScheduleAfter(delay, e.reader.bindCallback(callback))
}

// StartCopies implements CopySender. It waits until PromptProbeTime after the call, because the reply to an earlier
// copy of a lost probe would count as prompt, and the present would omit the commits between the two (F12).
func (e readerEnvironment) StartCopies(requests []*message.Message) {
	if copySender, canSendCopies := e.Environment.(CopySender); canSendCopies {
		delay := e.reader.calledAt + e.reader.config.PromptProbeTime - e.GetElapsed()
		e.ScheduleAfter(max(delay, 0), func() { copySender.StartCopies(requests) })
	}
}

// startBarrier lets an agent run the barrier if all shards are distant (F14). snapshotTs is 0 to let it choose the timestamp.
func (r *Reader) startBarrier(pauseTimeout time.Duration, snapshotTs hlc.Timestamp, done func(*message.FeedBarrierResult)) {
	h, partition := &r.history, r.request.Partition
	parameters := BarrierParameters{
		ShardCount: r.config.ShardCount, Partition: partition, KeyPrefix: r.keyPrefix, ClockTs: r.clockTs, SnapshotTs: snapshotTs,
		PauseTimeout: pauseTimeout, StatusTimeout: r.config.StatusTimeout << h.timeoutCount, IsStatusPending: r.points.isStatusPending,
	}
	finishBarrier := func(result *message.FeedBarrierResult) {
		r.recordResult(result)
		done(result)
	}
	runDirectly := func() { RunBarrier(readerEnvironment{r.environment, r}, parameters, finishBarrier) }
	// The consumer's own barrier waits for a silent shard without another pause, and needs no path between two agents.
	//mutation:F14.distance true 1 of 2
	//mutation:F14.abandoned false 2 of 2
	isDirect := h.hasPromptReply || h.lastResult.GetIsAbandoned()
	if h.hasPromptReply = false; isDirect {
		runDirectly()
		return
	}
	shards := partition.listShards(r.config.ShardCount)
	body := &message.FeedRequest{KeyPrefix: r.keyPrefix, ClockTs: r.clockTs, Barrier: &message.FeedBarrierRequest{
		Id: max(r.environment.GetRandom(), 1), PauseTimeoutMs: roundUpMilliseconds(pauseTimeout), Delegation: &message.FeedBarrierDelegation{
			PartitionCount: uint32(partition.getCount()), SnapshotTs: snapshotTs, StatusTimeoutMs: roundUpMilliseconds(parameters.StatusTimeout),
		},
	}}
	r.callShard(newFeedMessage(shards[r.environment.GetRandom()%uint64(len(shards))], body), func(reply *message.Message) {
		if result := reply.GetFeedReply().GetBarrier().GetResult(); result != nil {
			finishBarrier(result)
		} else { // The agent runs release 0.5.0.
			runDirectly()
		}
	})
}

func (r *Reader) recordResult(result *message.FeedBarrierResult) {
	h := &r.history
	r.recordSpentBudget(result.SpentBudgetMs)
	if h.lastResult = result; result.HasTimedOut {
		h.timeoutCount = min(h.timeoutCount+1, maxTimeoutDoublings)
	} else if result.IsIntact {
		h.timeoutCount = 0
	}
	if !result.IsAbandoned {
		h.openDurations = [...]time.Duration{h.openDurations[1], h.openDurations[2], time.Duration(result.OpenUs) * time.Microsecond}
	}
}

// GetBrokenBarrierDuration returns how long the latest barriers were open at most, if the next batch waits only for one that writes do not break.
func (r *Reader) GetBrokenBarrierDuration() (duration time.Duration, isWaiting bool) {
	result := r.history.lastResult
	isBroken := result != nil && !result.IsIntact && !result.IsAbandoned
	return slices.Max(r.history.openDurations[:]), isBroken && (len(r.merged) > 0 || r.streams == nil && !r.position.IsInSnapshot)
}

// pointSchedule decides when the Reader starts a barrier, and whether that may delay Prepares.
type pointSchedule struct {
	// pendingTs holds the consistent points that are not delivered, in ascending order.
	pendingTs []hlc.Timestamp
	// maxMergedTs, unless it is 0, is at or below the point of the barrier in progress.
	maxMergedTs hlc.Timestamp
	// isNeeded reports that a page with changes has arrived since the last intact barrier began.
	isNeeded bool
	// isBusy reports that a barrier is scheduled or in progress.
	isBusy      bool
	brokenCount int
	// minPauseTimeout doubles while pauses end too early.
	minPauseTimeout time.Duration
	// These are 0 until a barrier, or one with a pause, has ended.
	endedAt, pauseEndedAt time.Duration
	isStatusPending       map[int]bool
}

// requestPoint schedules a barrier if one is needed.
func (r *Reader) requestPoint() {
	p := &r.points
	if p.isBusy || !p.isNeeded || r.endTs != hlc.Infinity || len(p.pendingTs) >= maxPendingPoints {
		return
	}
	p.isBusy = true
	delay, pauseTimeout := r.planBarrier()
	r.environment.ScheduleAfter(delay, r.bindCallback(func() {
		p.isNeeded, p.maxMergedTs = false, r.clockTs
		r.startBarrier(pauseTimeout, 0, func(result *message.FeedBarrierResult) { r.finishPoint(result, pauseTimeout) })
	}))
}

// planBarrier returns a pauseTimeout of 0 unless a pause is needed, can succeed, and is due soon.
func (r *Reader) planBarrier() (delay, pauseTimeout time.Duration) {
	p, minInterval, openDuration := &r.points, 2*r.config.PollInterval, r.history.estimateOpenDuration()
	if p.endedAt == 0 {
		return 0, 0
	}
	unpausedDelay := max(p.endedAt+minInterval-r.environment.GetElapsed(), 0)
	//mutation:F11.futilePause false 2 of 2
	if p.brokenCount < unpausedBarrierCount || openDuration > MaxPauseTimeout {
		return unpausedDelay, 0
	}
	// During a long wait, further barriers correct the estimate that has caused it.
	//mutation:F11.remeasure false
	if delay = r.planPause(openDuration, minInterval); delay > unpausedDelay+2*openDuration+MaxPauseTimeout {
		return unpausedDelay, 0
	}
	return delay, min(max(pauseTimeoutFactor*openDuration, p.minPauseTimeout, r.config.MinPauseTimeout), MaxPauseTimeout)
}

// planPause returns the time until the clocks reach a multiple of a power of two, so that the pauses of all consumers coincide.
// A consumer's first pause may come earlier while the shards have spent little of their budget.
func (r *Reader) planPause(openDuration, minInterval time.Duration) time.Duration {
	p, now := &r.points, r.environment.GetElapsed()
	interval := hlc.Timestamp(1) << bits.Len64(hlc.ConvertDuration(max(pauseIntervalFactor*openDuration, minInterval)))
	nowTs := r.clockTs + hlc.ConvertDuration(now-r.clockReadAt)
	earliestTs := nowTs + hlc.ConvertDuration(r.getBudgetDelay(MaxPauseTimeout-2*openDuration))
	if p.pauseEndedAt != 0 {
		earliestTs = max(earliestTs, nowTs+interval/2-min(hlc.ConvertDuration(now-p.pauseEndedAt), interval/2))
	}
	delay := hlc.SubtractTimestamps(earliestTs|(interval-1), nowTs)
	if p.pauseEndedAt == 0 {
		//mutation:F11.firstPause replace unalignedBudget-openDuration => time.Hour
		return min(delay, r.getBudgetDelay(unalignedBudget-openDuration))
	}
	return delay
}

func (r *Reader) finishPoint(result *message.FeedBarrierResult, pauseTimeout time.Duration) {
	p := &r.points
	switch {
	case result.IsAbandoned || result.IsIntact && !result.HasDelayedPrepare: // A pause would be futile or needless.
		p.brokenCount = 0
	case pauseTimeout == 0:
		p.brokenCount++
	case result.IsIntact:
		p.minPauseTimeout /= 2
	default:
		p.minPauseTimeout = 2 * pauseTimeout
	}
	p.endedAt, p.isBusy, p.maxMergedTs = max(r.environment.GetElapsed(), 1), false, 0
	if pauseTimeout != 0 {
		p.pauseEndedAt = p.endedAt
	}
	if p.isNeeded = p.isNeeded || !result.IsIntact; result.IsIntact {
		p.pendingTs = append(p.pendingTs, result.PointTs)
		if !r.request.Follows {
			r.endTs = result.PointTs
		}
	}
	r.requestPoint()
}
