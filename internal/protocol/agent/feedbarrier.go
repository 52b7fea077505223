package agent

import (
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// maxFeedBarriers bounds the open barriers of an agent, and the closed and the delegated ones that it remembers.
const maxFeedBarriers = 256

// feedBarrier detects, and until pauseEndsAt delays, the replies to the Prepares that execute after openedTs (F11).
type feedBarrier struct {
	id          uint64
	keyPrefix   string
	openedTs    hlc.Timestamp
	pauseEndsAt time.Duration
	// delayedPrepares have waited since firstDelayAt.
	delayedPrepares []*task
	firstDelayAt    time.Duration
	// These are set once the barrier is closed.
	isIntact bool
	pausedUs uint32
}

// feedBarrierTable has only intact barriers in openBarriers, so a missing one is broken.
type feedBarrierTable struct {
	openBarriers, closedBarriers []*feedBarrier
	// spentBudget is the paused time until chargedAt that the elapsed time has not yet offset.
	spentBudget, chargedAt time.Duration
	delegatedBarriers      []*delegatedBarrier
	feedCalls              map[uint64]*feedCall
}

// chargePauses must precede each change of openBarriers. Concurrent pauses count once.
func (t *feedBarrierTable) chargePauses(now time.Duration) {
	pausedUntil := t.chargedAt
	for _, b := range t.openBarriers {
		pausedUntil = max(pausedUntil, min(b.pauseEndsAt, now))
	}
	t.spentBudget = max(t.spentBudget+pausedUntil-t.chargedAt-(now-t.chargedAt)/feed.PauseBudgetDivisor, 0)
	t.chargedAt = now
}

func (t *feedBarrierTable) getSpentBudgetMs(now time.Duration) uint32 {
	t.chargePauses(now)
	return uint32(t.spentBudget.Milliseconds())
}

func findFeedBarrier(barriers []*feedBarrier, id uint64) *feedBarrier {
	if index := slices.IndexFunc(barriers, func(b *feedBarrier) bool { return b.id == id }); index >= 0 {
		return barriers[index]
	}
	return nil
}

// openFeedBarrier returns the existing barrier for a retransmission.
func (a *Agent) openFeedBarrier(body *message.FeedRequest) *feedBarrier {
	t := &a.feedBarriers
	for _, barriers := range [...][]*feedBarrier{t.openBarriers, t.closedBarriers} {
		if existing := findFeedBarrier(barriers, body.Barrier.Id); existing != nil {
			return existing
		}
	}
	if len(t.openBarriers) >= maxFeedBarriers {
		a.closeFeedBarrier(t.openBarriers[0])
	}
	t.chargePauses(a.now)
	//mutation:F11.budget replace feed.MaxPauseTimeout-t.spentBudget => feed.MaxPauseTimeout
	timeout := min(time.Duration(body.Barrier.PauseTimeoutMs)*time.Millisecond, feed.MaxPauseTimeout-t.spentBudget)
	opened := &feedBarrier{id: body.Barrier.Id, keyPrefix: body.KeyPrefix, openedTs: a.clock.Tick(), pauseEndsAt: a.now + timeout}
	t.openBarriers = append(t.openBarriers, opened)
	return opened
}

func (a *Agent) closeFeedBarrier(b *feedBarrier) {
	t := &a.feedBarriers
	t.chargePauses(a.now)
	t.openBarriers = removeElement(t.openBarriers, b)
	t.closedBarriers = append(t.closedBarriers[max(len(t.closedBarriers)+1-maxFeedBarriers, 0):], b)
	if len(b.delayedPrepares) > 0 {
		b.pausedUs = uint32(max((min(a.now, b.pauseEndsAt) - b.firstDelayAt).Microseconds(), 1))
		a.wakeTasks(&b.delayedPrepares)
		b.delayedPrepares = nil
	}
}

func (b *feedBarrier) coversPrepare(r *prepareRequest) bool {
	//mutation:F11.prefix true 2 of 2
	isCovered := func(key *message.KeyPrepare) bool {
		return len(key.Operations) > 0 && strings.HasPrefix(key.Key, b.keyPrefix)
	}
	return b.openedTs <= r.executedTs && slices.ContainsFunc(r.body.Keys, isCovered)
}

// waitForFeedBarriers reports whether r may reply, which it must then do at once. That breaks the barriers whose pause has ended.
func (r *prepareRequest) waitForFeedBarriers() bool {
	a, t := r.agent, &r.agent.feedBarriers
	for _, b := range t.openBarriers {
		//mutation:F11.pause false 1 of 2
		if a.now < b.pauseEndsAt && b.coversPrepare(r) {
			if len(b.delayedPrepares) == 0 {
				b.firstDelayAt = a.now
			}
			r.hasWaited, b.delayedPrepares = true, append(b.delayedPrepares, &r.task)
			a.wakeTaskAt(&r.task, b.pauseEndsAt)
			return false
		}
	}
	for index := len(t.openBarriers) - 1; index >= 0; index-- {
		//mutation:F11.broken false
		if b := t.openBarriers[index]; b.coversPrepare(r) {
			a.closeFeedBarrier(b)
		}
	}
	return true
}

// feedBarrierRequest implements the shard's side of the three rounds of F11.
type feedBarrierRequest struct {
	request
	body      *message.FeedRequest
	reply     *message.FeedBarrierReply
	delegated *delegatedBarrier
}

func newFeedBarrierRequest(body *message.FeedRequest) *request {
	r := &feedBarrierRequest{body: body, reply: &message.FeedBarrierReply{}}
	r.handler = r
	return &r.request
}

func (r *feedBarrierRequest) prefetchState() {}

func (r *feedBarrierRequest) releaseResources() {}

func (r *feedBarrierRequest) makeProgress() {
	a, barrier := r.agent, r.body.Barrier
	r.hasWaited = true // Its latency is no sign of overload.
	//mutation:F11.advance skip
	a.clock.Observe(r.body.ClockTs)
	var isDone bool
	switch {
	case barrier.Delegation != nil:
		isDone = r.waitForDelegation()
	case barrier.Id == 0:
		//mutation:F11.statusCheck replace a.waitForOwnershipCheck(&r.task) => true
		isDone = a.waitForOwnershipCheck(&r.task)
	case barrier.OpenedTs == 0:
		isDone = r.openBarrier()
	default:
		isDone = r.closeBarrier()
	}
	if isDone {
		r.finishWithReply(&message.Message{Body: &message.Message_FeedReply{FeedReply: &message.FeedReply{
			Barrier: r.reply, ClockTs: a.clock.Read(), SpentBudgetMs: a.feedBarriers.getSpentBudgetMs(a.now),
		}}})
	}
}

// waitForDelegation needs no ownership check, since the agent only passes on what the owners have answered.
func (r *feedBarrierRequest) waitForDelegation() bool {
	if r.delegated == nil {
		r.delegated = r.agent.delegateBarrier(r.body)
	}
	if r.reply.Result = r.delegated.result; r.reply.Result == nil {
		r.delegated.waiters = append(r.delegated.waiters, &r.task)
		return false
	}
	r.agent.clock.Observe(r.reply.Result.PointTs)
	return true
}

// openBarrier needs no ownership check, since the consumer requires that this agent also closes the barrier.
func (r *feedBarrierRequest) openBarrier() bool {
	a := r.agent
	if !a.feeds.ObserveEarlierCommits() {
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval/4)
		return false
	}
	r.reply.OpenedTs = a.openFeedBarrier(r.body).openedTs
	r.reply.StatusShards = a.feeds.ListUndecidedStatusShards(r.body.KeyPrefix, a.config.ShardCount)
	return true
}

func (r *feedBarrierRequest) closeBarrier() bool {
	a, body := r.agent, r.body.Barrier
	if b := findFeedBarrier(a.feedBarriers.openBarriers, body.Id); b != nil {
		b.isIntact = true
		a.closeFeedBarrier(b)
	}
	if b := findFeedBarrier(a.feedBarriers.closedBarriers, body.Id); b != nil && b.openedTs == body.OpenedTs {
		r.reply.IsIntact, r.reply.PausedUs = b.isIntact, b.pausedUs
	}
	//mutation:F11.ceiling true 1 of 2
	//mutation:F11.closeCheck true 2 of 2
	return a.waitForCeiling(&r.task, r.body.ClockTs) && a.waitForOwnershipCheck(&r.task)
}
