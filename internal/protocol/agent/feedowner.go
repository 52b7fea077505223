package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxClockExchanges bounds the pairs of shards that exchange clocks when all start at once. Up to 128 shards, that is every pair.
// The traffic of a larger cluster spreads the clock.
const maxClockExchanges = 128 * 128

// clockExchangeDelays has repetitions, because other shards move at the same time, and their routes are then outdated.
var clockExchangeDelays = [...]time.Duration{0, 4 * time.Millisecond, 16 * time.Millisecond, 64 * time.Millisecond, 256 * time.Millisecond}

// recordPastOwner runs before the takeover changes shard (F13).
func recordPastOwner(shard *record.Shard) {
	if len(shard.FeedState.GetLogs()) == 0 {
		shard.PastOwners = nil
		return
	}
	droppedCount := max(len(shard.PastOwners)+1-message.MaxPastOwners, 0)
	shard.PastOwners = append(shard.PastOwners[droppedCount:], &record.PastOwner{Owner: shard.Owner, CeilingTs: shard.CeilingTs})
}

// exchangeClocks removes the skew that a takeover causes, which would reverse transactions within the atomic units of a feed (F11).
// Each request and reply has its sender's clock (T1). Nothing waits for them, and no guarantee depends on them.
func (a *Agent) exchangeClocks() {
	//mutation:F11.exchangeClocks true
	if !a.feeds.IsLogging() {
		return
	}
	for _, delay := range clockExchangeDelays {
		a.scheduleAfter(delay, func() {
			for offset := 1; offset < min(a.config.ShardCount, 1+maxClockExchanges/a.config.ShardCount); offset++ {
				a.sendEmptyQuery(offset, false)
			}
		})
	}
}

// feedProbe answers a FeedRequest that has neither a feed nor a barrier.
type feedProbe struct{ request }

func newFeedProbe() *request {
	r := &feedProbe{}
	r.handler = r
	return &r.request
}

func (r *feedProbe) prefetchState() {}

func (r *feedProbe) releaseResources() {}

func (r *feedProbe) makeProgress() {
	a := r.agent
	r.hasWaited = true // Its latency is no sign of overload.
	//mutation:F10.probeCheck false
	if !a.waitForOwnershipCheck(&r.task) {
		return
	}
	r.finishWithReply(&message.Message{Body: &message.Message_FeedReply{FeedReply: &message.FeedReply{
		State: a.storedShard.FeedState, ClockTs: a.clock.Read(), SpentBudgetMs: a.feedBarriers.getSpentBudgetMs(a.now),
		PastOwners: a.storedShard.PastOwners, JumpAgeMs: uint64(min(a.clock.GetJumpAge(), a.now-a.takeoverAt).Milliseconds()) + 1,
	}}})
}
