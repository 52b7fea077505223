package feed

import (
	"math/bits"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// MaxPauseTimeout bounds how long the barriers of a shard delay one Prepare (F11).
const MaxPauseTimeout = time.Second

const (
	// unpausedBarrierCount barriers in a row must be broken before one may delay Prepares.
	unpausedBarrierCount = 3
	// pauseTimeoutFactor and pauseIntervalFactor are in units of the time for which a barrier is open.
	pauseTimeoutFactor, pauseIntervalFactor = 4, 12
	// maxPendingPoints stops the barriers of a consumer that is behind.
	maxPendingPoints = 8
)

// barrier is one attempt to establish a consistent point (F11).
type barrier struct {
	*Reader
	id           uint64
	pauseTimeout time.Duration
	// pointTs is 0 until the second round has ended, unless it is that of a snapshot.
	pointTs hlc.Timestamp
	done    func(*barrier)

	shards      []int
	openReplies []*message.Message
	isClosing   bool
	// openDuration is the time from startedAt to the third round, or the longest pause that a shard reports.
	startedAt, openDuration time.Duration
	// isIntact means that pointTs is a consistent point. isAbandoned means that a status shard has not answered.
	isIntact, isAbandoned, hasDelayedPrepare bool
	// isOvertaken means that a clock had passed the timestamp of the snapshot before the third round.
	isOvertaken bool
}

// startBarrier passes the finished barrier to done. pointTs is 0 to let it choose the timestamp.
func (r *Reader) startBarrier(pauseTimeout time.Duration, pointTs hlc.Timestamp, done func(*barrier)) {
	b := &barrier{
		Reader: r, id: max(r.environment.GetRandom(), 1), pauseTimeout: pauseTimeout, pointTs: pointTs, done: done,
		shards: r.request.Partition.listShards(r.config.ShardCount), startedAt: r.environment.GetElapsed(),
	}
	open := &message.FeedBarrierRequest{Id: b.id, PauseTimeoutMs: uint32((pauseTimeout + time.Millisecond - 1).Milliseconds())}
	r.callBarrierShards(b.shards, 0, func(int) *message.FeedBarrierRequest { return open }, b.readStatusClocks)
}

// callBarrierShards passes the replies to done in the order of shards. getBody receives an index of that list.
func (r *Reader) callBarrierShards(shards []int, clockTs hlc.Timestamp, getBody func(index int) *message.FeedBarrierRequest, done func([]*message.Message)) {
	replies, remainingCount := make([]*message.Message, len(shards)), len(shards)
	for index, shard := range shards {
		r.callShard(newFeedMessage(shard, &message.FeedRequest{Barrier: getBody(index), ClockTs: clockTs, KeyPrefix: r.keyPrefix}), func(reply *message.Message) {
			replies[index] = reply
			if remainingCount--; remainingCount == 0 {
				done(replies)
			}
		})
	}
	if len(shards) == 0 {
		done(nil)
	}
}

// listStatusShards returns every shard if an agent of release 0.5.0 has answered, which names none.
func (b *barrier) listStatusShards() (shards []int) {
	for _, reply := range b.openReplies {
		opened := reply.GetFeedReply().GetBarrier()
		if opened == nil {
			return Partition{}.listShards(b.config.ShardCount)
		}
		for _, shard := range opened.StatusShards {
			shards = append(shards, int(shard)%b.config.ShardCount)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// readStatusClocks is the second round. It does not wait indefinitely, because the outcomes can arrive by another path (G12).
func (b *barrier) readStatusClocks(openReplies []*message.Message) {
	b.openReplies = openReplies
	shards, p := b.listStatusShards(), &b.points
	if slices.ContainsFunc(shards, func(shard int) bool { return p.isStatusPending[shard] }) {
		b.isAbandoned = true
		b.closeBarrier()
		return
	}
	remainingCount := len(shards)
	for _, shard := range shards {
		p.isStatusPending[shard] = true
		b.callShard(newFeedMessage(shard, &message.FeedRequest{Barrier: &message.FeedBarrierRequest{}, KeyPrefix: b.keyPrefix}), func(*message.Message) {
			delete(p.isStatusPending, shard)
			if remainingCount--; remainingCount == 0 {
				b.closeBarrier()
			}
		})
	}
	if len(shards) == 0 {
		b.closeBarrier()
		return
	}
	b.environment.ScheduleAfter(b.config.StatusTimeout<<p.timeoutCount, b.bindCallback(func() {
		if !b.isClosing {
			b.isAbandoned, p.timeoutCount = true, min(p.timeoutCount+1, maxTimeoutDoublings)
			b.closeBarrier()
		}
	}))
}

const maxTimeoutDoublings = 5

// closeBarrier is the third round.
func (b *barrier) closeBarrier() {
	if b.isClosing {
		return
	}
	if b.pointTs == 0 {
		b.pointTs = b.clockTs
	} else {
		b.spreadClock()
	}
	b.isOvertaken, b.openDuration = b.clockTs > b.pointTs, b.environment.GetElapsed()-b.startedAt
	//mutation:F11.abandoned true 1 of 2
	//mutation:F9.pinBelowCommit true 2 of 2
	b.isClosing, b.isIntact = true, !b.isAbandoned && !b.isOvertaken
	getBody := func(index int) *message.FeedBarrierRequest {
		return &message.FeedBarrierRequest{Id: b.id, OpenedTs: max(b.openReplies[index].GetFeedReply().GetBarrier().GetOpenedTs(), 1)}
	}
	b.callBarrierShards(b.shards, b.pointTs, getBody, func(replies []*message.Message) {
		for index, reply := range replies {
			// An agent of release 0.5.0 has no barriers, so the point has only the causal order of that release.
			closed := reply.GetFeedReply().GetBarrier()
			//mutation:F11.intact replace closed == nil || closed.IsIntact => true
			b.isIntact = b.isIntact && (closed == nil || closed.IsIntact) && reply.Owner == b.openReplies[index].Owner
			b.hasDelayedPrepare = b.hasDelayedPrepare || closed.GetPausedUs() != 0
			b.openDuration = max(b.openDuration, time.Duration(closed.GetPausedUs())*time.Microsecond)
		}
		b.done(b)
	})
}

// spreadClock tells the shards outside the partition of the jump to a snapshot, as a takeover does. Nothing waits for them.
func (b *barrier) spreadClock() {
	for shard := range b.config.ShardCount {
		//mutation:F9.spreadClock false
		if _, isRead := slices.BinarySearch(b.shards, shard); !isRead {
			body := &message.FeedRequest{Barrier: &message.FeedBarrierRequest{}, ClockTs: b.pointTs, KeyPrefix: b.keyPrefix}
			b.environment.CallShard(newFeedMessage(shard, body), func(*message.Message) {})
		}
	}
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
	isBusy                    bool
	brokenCount, timeoutCount int
	// openDuration is the expected one of a barrier.
	openDuration time.Duration
	// These are 0 until a barrier, or one with a pause, has ended.
	endedAt, pauseEndedAt time.Duration
	// isStatusPending has the shards that have not answered the second round of some barrier.
	isStatusPending map[int]bool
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
		r.startBarrier(pauseTimeout, 0, r.finishPoint)
	}))
}

// planBarrier repeats a pause when the clocks reach a multiple of a power of two, so that the pauses of all consumers coincide.
func (r *Reader) planBarrier() (delay, pauseTimeout time.Duration) {
	p, now, minInterval := &r.points, r.environment.GetElapsed(), 2*r.config.PollInterval
	pauseTimeout = min(max(pauseTimeoutFactor*p.openDuration, r.config.MinPauseTimeout), MaxPauseTimeout)
	switch {
	case p.endedAt == 0:
		return 0, 0
	case p.brokenCount < unpausedBarrierCount:
		return max(p.endedAt+minInterval-now, 0), 0
	case p.pauseEndedAt == 0:
		return 0, pauseTimeout
	}
	interval := hlc.Timestamp(1) << bits.Len64(hlc.ConvertDuration(max(pauseIntervalFactor*p.openDuration, minInterval)))
	nowTs := r.clockTs + hlc.ConvertDuration(now-r.clockReadAt)
	earliestTs := nowTs + interval/2 - min(hlc.ConvertDuration(now-p.pauseEndedAt), interval/2)
	return hlc.SubtractTimestamps(earliestTs|(interval-1), nowTs), pauseTimeout
}

func (r *Reader) finishPoint(b *barrier) {
	p, duration := &r.points, b.openDuration
	switch {
	case b.isAbandoned || duration > MaxPauseTimeout || b.isIntact && !b.hasDelayedPrepare: // A pause would be futile or needless.
		p.brokenCount = 0
	case b.pauseTimeout == 0:
		p.brokenCount++
	case !b.isIntact:
		duration = max(duration, 2*p.openDuration, b.pauseTimeout/2)
	}
	p.openDuration, p.endedAt, p.isBusy, p.maxMergedTs = min(duration, MaxPauseTimeout), max(r.environment.GetElapsed(), 1), false, 0
	if b.pauseTimeout != 0 {
		p.pauseEndedAt = p.endedAt
	}
	if p.isNeeded = p.isNeeded || !b.isIntact; b.isIntact {
		p.pendingTs, p.timeoutCount = append(p.pendingTs, b.pointTs), 0
		if !r.request.Follows {
			r.endTs = b.pointTs
		}
	}
	r.requestPoint()
}
