package feed

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// MaxPauseTimeout bounds how long the barriers of a shard delay one Prepare (F11).
	MaxPauseTimeout = time.Second
	// PauseBudgetDivisor bounds the share of the time in which any barrier may delay Prepares.
	PauseBudgetDivisor = 10
)

// BarrierParameters describes one attempt to establish a consistent point (F11).
type BarrierParameters struct {
	ShardCount int
	Partition  Partition
	KeyPrefix  string
	// ClockTs is a lower bound of the point. SnapshotTs, unless it is 0, is the only acceptable point.
	ClockTs, SnapshotTs         hlc.Timestamp
	PauseTimeout, StatusTimeout time.Duration
	// IsStatusPending has the shards that have not answered the second round of some barrier. The barrier updates it.
	IsStatusPending map[int]bool
}

type barrier struct {
	BarrierParameters
	environment Environment
	id          uint64
	done        func(*message.FeedBarrierResult)

	shards      []int
	openReplies []*message.Message
	startedAt   time.Duration
	// result has a PointTs once the third round has begun.
	result message.FeedBarrierResult
}

// RunBarrier runs the three rounds, for a consumer or its delegate (F14). environment must pass on only successful replies.
func RunBarrier(environment Environment, parameters BarrierParameters, done func(*message.FeedBarrierResult)) {
	b := &barrier{
		BarrierParameters: parameters, environment: environment, id: max(environment.GetRandom(), 1), done: done,
		shards: parameters.Partition.listShards(parameters.ShardCount), startedAt: environment.GetElapsed(),
	}
	open := &message.FeedBarrierRequest{Id: b.id, PauseTimeoutMs: roundUpMilliseconds(b.PauseTimeout)}
	b.callShards(b.shards, 0, func(int) *message.FeedBarrierRequest { return open }, b.readStatusClocks)
}

func roundUpMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1).Milliseconds())
}

func (b *barrier) newRequest(shard int, body *message.FeedBarrierRequest, clockTs hlc.Timestamp) *message.Message {
	return newFeedMessage(shard, &message.FeedRequest{Barrier: body, ClockTs: clockTs, KeyPrefix: b.KeyPrefix})
}

func (b *barrier) observeClock(reply *message.Message) {
	b.ClockTs = max(b.ClockTs, reply.GetFeedReply().GetClockTs())
}

func (b *barrier) callShard(shard int, body *message.FeedBarrierRequest, clockTs hlc.Timestamp, done func(*message.Message)) {
	b.environment.CallShard(b.newRequest(shard, body, clockTs), func(reply *message.Message) {
		b.observeClock(reply)
		done(reply)
	})
}

// callShards passes the replies to done in the order of shards. getBody receives an index of that list.
func (b *barrier) callShards(shards []int, clockTs hlc.Timestamp, getBody func(index int) *message.FeedBarrierRequest, done func([]*message.Message)) {
	replies := make([]*message.Message, len(shards))
	newRequest := func(index int) *message.Message { return b.newRequest(shards[index], getBody(index), clockTs) }
	runRound(b.environment, shards, newRequest, func(index int, reply *message.Message, isLast bool) {
		b.observeClock(reply)
		if replies[index] = reply; isLast {
			done(replies)
		}
	})
}

// listStatusShards returns every shard if an agent of release 0.5.0 has answered, which names none.
func (b *barrier) listStatusShards() (shards []int) {
	for _, reply := range b.openReplies {
		opened := reply.GetFeedReply().GetBarrier()
		if opened == nil {
			return Partition{}.listShards(b.ShardCount)
		}
		for _, shard := range opened.StatusShards {
			shards = append(shards, int(shard)%b.ShardCount)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// readStatusClocks is the second round. It does not wait indefinitely, because the outcomes can arrive by another path (G12).
func (b *barrier) readStatusClocks(openReplies []*message.Message) {
	b.openReplies = openReplies
	shards := b.listStatusShards()
	if slices.ContainsFunc(shards, func(shard int) bool { return b.IsStatusPending[shard] }) {
		b.closeBarrier(true)
		return
	}
	remainingCount := len(shards)
	for _, shard := range shards {
		b.IsStatusPending[shard] = true
		b.callShard(shard, &message.FeedBarrierRequest{}, 0, func(*message.Message) {
			delete(b.IsStatusPending, shard)
			if remainingCount--; remainingCount == 0 {
				b.closeBarrier(false)
			}
		})
	}
	if len(shards) == 0 {
		b.closeBarrier(false)
		return
	}
	b.environment.ScheduleAfter(b.StatusTimeout, func() {
		b.result.HasTimedOut = b.result.HasTimedOut || b.result.PointTs == 0
		b.closeBarrier(true)
	})
}

// closeBarrier is the third round.
func (b *barrier) closeBarrier(isAbandoned bool) {
	result := &b.result
	if result.PointTs != 0 {
		return
	}
	if result.PointTs = max(b.ClockTs, 1); b.SnapshotTs != 0 {
		result.PointTs = b.SnapshotTs
		b.spreadClock()
	}
	result.IsAbandoned, result.IsOvertaken = isAbandoned, b.ClockTs > result.PointTs
	result.OpenUs = uint64((b.environment.GetElapsed() - b.startedAt).Microseconds())
	//mutation:F11.abandoned true 1 of 2
	//mutation:F9.pinBelowCommit true 2 of 2
	result.IsIntact = !result.IsAbandoned && !result.IsOvertaken
	getBody := func(index int) *message.FeedBarrierRequest {
		return &message.FeedBarrierRequest{Id: b.id, OpenedTs: max(b.openReplies[index].GetFeedReply().GetBarrier().GetOpenedTs(), 1)}
	}
	b.callShards(b.shards, result.PointTs, getBody, func(replies []*message.Message) {
		for index, reply := range replies {
			// An agent of release 0.5.0 has no barriers, so the point has only the causal order of that release.
			closed := reply.GetFeedReply().GetBarrier()
			//mutation:F11.intact replace closed == nil || closed.IsIntact => true
			result.IsIntact = result.IsIntact && (closed == nil || closed.IsIntact) && reply.Owner == b.openReplies[index].Owner
			result.HasDelayedPrepare = result.HasDelayedPrepare || closed.GetPausedUs() != 0
			result.OpenUs = max(result.OpenUs, uint64(closed.GetPausedUs()))
			result.SpentBudgetMs = max(result.SpentBudgetMs, reply.GetFeedReply().GetSpentBudgetMs())
		}
		b.done(result)
	})
}

// spreadClock tells the shards outside the partition of the jump to a snapshot, as a takeover does. Nothing waits for them.
func (b *barrier) spreadClock() {
	for shard := range b.ShardCount {
		//mutation:F9.spreadClock false
		if _, isRead := slices.BinarySearch(b.shards, shard); !isRead {
			b.callShard(shard, &message.FeedBarrierRequest{}, b.SnapshotTs, func(*message.Message) {})
		}
	}
}
