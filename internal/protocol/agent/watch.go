package agent

import (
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

// observeCommit implements W2 for a committed version that its key's state does not include yet.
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
