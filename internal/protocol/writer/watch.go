package writer

import (
	"errors"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
)

// subscription sends the requests of one watch.Subscription (W1, W4). It ends when that is empty.
type subscription struct {
	task
	shard int
	state *watch.Subscription
}

// ListSelections returns the selections of the keys and conditions of a Read that is never started.
func (r *Read) ListSelections() []*message.KeyRead {
	selections := make([]*message.KeyRead, len(r.snapshot.lookups))
	for index := range selections {
		selections[index] = r.snapshot.lookups[index].selection
	}
	return selections
}

// AddRegistration keeps registration at its shard until RemoveRegistration. CancelAll ends its Watcher.
func (w *Writer) AddRegistration(registration *watch.Registration) {
	w.now = w.environment.GetElapsed()
	s := w.subscriptions[registration.Shard]
	if s == nil {
		s = &subscription{shard: registration.Shard, state: watch.NewSubscription(w.environment.GetRandom())}
		w.subscriptions[s.shard] = s
		w.startTask(s, Call{Deadline: Never})
	}
	w.updateSubscription(s.shard, func(state *watch.Subscription) { state.AddRegistration(registration) })
}

// RemoveRegistration reverts AddRegistration.
func (w *Writer) RemoveRegistration(registration *watch.Registration) {
	w.now = w.environment.GetElapsed()
	w.updateSubscription(registration.Shard, func(state *watch.Subscription) { state.RemoveRegistration(registration) })
}

// CancelStreams cancels the operations of watches and feed scans, which never end by themselves.
func (w *Writer) CancelStreams(cause error) {
	for _, t := range slices.Clone(w.tasks) {
		if IsStreamOperation(t.operation) {
			w.Cancel(t.operation, cause)
		}
	}
}

// IsStreamOperation reports whether operation belongs to a watch or a feed scan.
func IsStreamOperation(operation Operation) bool {
	switch operation.(type) {
	case *subscription, *FeedCall:
		return true
	}
	return false
}

// updateSubscription applies update to the subscription of shard, if there is one, and sends the request that it needs.
func (w *Writer) updateSubscription(shard int, update func(*watch.Subscription)) {
	if s := w.subscriptions[shard]; s != nil {
		update(s.state)
		if s.liveCount == 0 && s.state.NeedsRequest() {
			s.sendNextRequest()
		}
	}
}

func (s *subscription) startOperation() {}

func (s *subscription) sendNextRequest() {
	if s.state.IsEmpty() {
		s.cancelOperation(nil)
		return
	}
	s.retireRequests()
	s.state.RecordSendTime(s.writer.now)
	r := &request{}
	r.message.Body = &message.Message_Watch{Watch: s.state.BuildRequest()}
	s.sendRequest(r, s.shard)
	s.sleepUntil(s.writer.now + s.writer.config.Watches.RequestTimeout)
}

func (s *subscription) handleReply(r *request, reply *message.Message) {
	w := s.writer
	if reply.GetWatchReply().Invalidation == nil {
		w.countPath("W4 subscription unknown")
	}
	s.state.HandleReply(r.message.GetWatch(), reply.GetWatchReply())
	if s.state.NeedsRequest() || s.state.IsEmpty() {
		s.sendNextRequest()
		return
	}
	interval := w.config.Watches.GetRenewalInterval(len(w.subscriptions) * int(w.config.RequestIDStride))
	//mutation:W4.renewal after s.wakeAt = Never
	s.sleepUntil(w.now + interval - w.drawDuration(interval/8))
}

// wakeUp runs after the renewal interval, or after the timeout of a request.
func (s *subscription) wakeUp() {
	if s.liveCount > 0 {
		s.writer.countPath("W4 subscription timed out")
		s.state.ResetIncarnation()
	}
	s.sendNextRequest()
}

func (s *subscription) handleFailure(*request, *message.Failure) {}

func (s *subscription) handleShardDown(shard int) {
	if shard == s.shard && s.liveCount == 0 {
		s.sleepUntil(s.writer.now)
	}
}

func (s *subscription) cancelOperation(cause error) {
	if errors.Is(cause, ErrTooManyParked) { // It parks at most one request per shard, so it is exempt.
		s.isOverParkedLimit = false
		return
	}
	s.state.FailWatchers(cause)
	delete(s.writer.subscriptions, s.shard)
	s.finishTask()
}
