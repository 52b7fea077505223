package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
)

// watchNotifier connects a watch.Table to the agent's keys, and is its watch.Environment.
type watchNotifier struct {
	*executionContext
	watch.Table
	// sentCount counts the registration IDs in all Invalidation messages.
	sentCount uint64
}

func (n *watchNotifier) GetElapsed() time.Duration { return n.now }

func (n *watchNotifier) ScheduleAfter(delay time.Duration, callback func()) {
	n.scheduleAfter(delay, callback)
}

// SendInvalidation sends no clock, owner or watermark, since no ownership check precedes the message.
func (n *watchNotifier) SendInvalidation(to watch.ReturnAddress, invalidation *message.Invalidation) {
	n.sentCount += uint64(len(invalidation.RegistrationIds))
	body := &message.Message_Invalidation{Invalidation: invalidation}
	sent := &message.Message{Shard: uint32(n.config.Shard), RequestId: to.RequestID, Body: body}
	n.environment.SendReply(Address(to.Sender), sent)
}

// observeCommit implements W2 for a version that may have committed, and that its key's state does not include yet.
func (n *watchNotifier) observeCommit(v *version) {
	if !n.IsWatched(v.key.key) {
		return
	}
	written := &v.Footprint
	//mutation:W2.creation false
	if v.key.getStateAt(hlc.Infinity, &emptyFootprint).Item == nil { // Every selection has the item's existence.
		written = &wholeFootprint
	}
	n.invalidateKey(v.key, written)
}

// reviewWatchedAttempt asks for the outcome of an attempt that writes a watched key, since its Resolve may be lost. If its status
// shard is unreachable, it may have committed, so the watches must read (W2). Those reads fail until that shard answers again.
func (a *Agent) reviewWatchedAttempt(attempt *attemptState) {
	if !slices.ContainsFunc(attempt.versions, func(v *version) bool { return a.watches.IsWatched(v.key.key) }) {
		return
	}
	if a.isStatusUnreachable(attempt) && attempt.invalidatedAboveTs <= attempt.undecidedAtTs {
		attempt.invalidatedAboveTs = attempt.undecidedAtTs + 1
		for _, v := range attempt.versions {
			//mutation:W2.unreachableStatus skip
			a.watches.observeCommit(v)
		}
	}
	a.requestRefresh(attempt, a.clock.Read())
}

func (n *watchNotifier) invalidateKey(k *keyState, written *item.Footprint) {
	folded := k.base.GetItem()
	n.InvalidateKey(k.key, written, watch.ItemSize{
		ValueBytes: folded.GetValueBytes(), EntryBytes: folded.SumEntryBytes(), EntryCount: folded.CountEntries(),
	})
}

// watchRequest implements W1 and W4.
type watchRequest struct {
	request
	body  *message.WatchRequest
	reply *message.WatchReply
}

func newWatchRequest(body *message.WatchRequest) *request {
	r := &watchRequest{body: body}
	r.handler = r
	return &r.request
}

func (r *watchRequest) makeProgress() {
	if r.reply == nil {
		r.reply = r.agent.watches.HandleRequest(watch.ReturnAddress{Sender: uint64(r.from), RequestID: r.id}, r.body)
	}
	//mutation:W4.ownershipCheck true
	if r.agent.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(&message.Message{Body: &message.Message_WatchReply{WatchReply: r.reply}})
	}
}

func (r *watchRequest) prefetchState() {}

func (r *watchRequest) releaseResources() {}
