package agent

import (
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const maxDelegatedStatusTimeout = time.Minute

// delegatedBarrier is a barrier that the agent runs for a distant consumer (F14), and its feed.Environment.
// It outlasts its request, so that a retransmission causes no second pause.
type delegatedBarrier struct {
	agent *Agent
	// delegationID is the consumer's. The shards get another ID, since a new owner may repeat the delegation.
	delegationID uint64
	// result is nil while the barrier runs.
	result  *message.FeedBarrierResult
	waiters []*task
	// callIDs has the keys of Agent.feedCalls that it has added.
	callIDs []uint64
}

// feedCall is a request of a delegatedBarrier that awaits its reply.
type feedCall struct {
	request    *message.Message
	done       func(*message.Message)
	retryCount int
	// isAcknowledged reports an IN_PROGRESS since the last transmission.
	isAcknowledged bool
}

func validateDelegation(delegation *message.FeedBarrierDelegation, shardCount int) error {
	if delegation != nil && (delegation.PartitionCount == 0 || delegation.PartitionCount > uint32(shardCount)) {
		return fmt.Errorf("partition count %d is not from 1 to the %d shards", delegation.PartitionCount, shardCount)
	}
	return validateTimestamp(delegation.GetSnapshotTs())
}

// delegateBarrier returns the existing barrier for a retransmission.
func (a *Agent) delegateBarrier(body *message.FeedRequest) *delegatedBarrier {
	t, delegation := &a.feedBarriers, body.Barrier.Delegation
	//mutation:F14.retransmission false
	if index := slices.IndexFunc(t.delegatedBarriers, func(d *delegatedBarrier) bool { return d.delegationID == body.Barrier.Id }); index >= 0 {
		return t.delegatedBarriers[index]
	}
	if len(t.delegatedBarriers) >= maxFeedBarriers {
		t.delegatedBarriers[0].abandonBarrier()
		t.delegatedBarriers = t.delegatedBarriers[1:]
	}
	d := &delegatedBarrier{agent: a, delegationID: body.Barrier.Id}
	t.delegatedBarriers = append(t.delegatedBarriers, d)
	statusTimeout := min(time.Duration(delegation.StatusTimeoutMs)*time.Millisecond, maxDelegatedStatusTimeout)
	//mutation:F14.timeout skip
	a.scheduleAfter(statusTimeout+2*feed.MaxPauseTimeout, d.abandonBarrier)
	feed.RunBarrier(d, feed.BarrierParameters{
		ShardCount: a.config.ShardCount, KeyPrefix: body.KeyPrefix, ClockTs: body.ClockTs, SnapshotTs: delegation.SnapshotTs,
		Partition:    feed.Partition{Index: uint16(a.config.Shard % int(delegation.PartitionCount)), Count: uint16(delegation.PartitionCount)},
		PauseTimeout: time.Duration(body.Barrier.PauseTimeoutMs) * time.Millisecond, StatusTimeout: statusTimeout, IsStatusPending: map[int]bool{},
	}, d.finishBarrier)
	return d
}

func (d *delegatedBarrier) abandonBarrier() {
	d.finishBarrier(&message.FeedBarrierResult{IsAbandoned: true, HasTimedOut: true})
}

func (d *delegatedBarrier) finishBarrier(result *message.FeedBarrierResult) {
	if d.result != nil {
		return
	}
	for _, id := range d.callIDs {
		delete(d.agent.feedBarriers.feedCalls, id)
	}
	d.agent.wakeTasks(&d.waiters)
	d.result, d.callIDs = result, nil
}

func (d *delegatedBarrier) CallShard(request *message.Message, done func(*message.Message)) {
	a, t := d.agent, &d.agent.feedBarriers
	if t.feedCalls == nil {
		t.feedCalls = map[uint64]*feedCall{}
	}
	a.lastQueryID++
	request.RequestId, request.Clock = a.lastQueryID, a.clock.Read()
	t.feedCalls[request.RequestId], d.callIDs = &feedCall{request: request, done: done}, append(d.callIDs, request.RequestId)
	a.transmitFeedCall(request.RequestId)
}

func (d *delegatedBarrier) ScheduleAfter(delay time.Duration, callback func()) {
	d.agent.scheduleAfter(delay, func() {
		if d.result == nil {
			callback()
		}
	})
}

// GetRandom continues from the random ID of the agent.
func (d *delegatedBarrier) GetRandom() uint64 {
	d.agent.lastQueryID++
	//mutation:F14.newID replace d.agent.lastQueryID => d.delegationID
	return d.agent.lastQueryID
}

func (d *delegatedBarrier) GetElapsed() time.Duration { return d.agent.now }

func (a *Agent) transmitFeedCall(id uint64) {
	if call := a.feedBarriers.feedCalls[id]; call != nil {
		a.environment.SendRequest(call.request, call.retryCount > 0 && !call.isAcknowledged)
		a.scheduleAfter(a.getRetransmissionTimeout(0, call.retryCount), func() { a.transmitFeedCall(id) })
		call.retryCount, call.isAcknowledged = call.retryCount+1, false
	}
}

// handleFeedReply leaves a failure to the retransmission. If that lasts, the consumer's own barrier reports it.
func (a *Agent) handleFeedReply(reply *message.Message) {
	switch call := a.feedBarriers.feedCalls[reply.RequestId]; {
	case call == nil:
	case reply.GetFeedReply() == nil:
		call.isAcknowledged = call.isAcknowledged || reply.GetFailure().GetReason() == message.Failure_IN_PROGRESS
	case reply.GetFeedReply().ClockTs <= hlc.MaxValid:
		delete(a.feedBarriers.feedCalls, reply.RequestId)
		call.done(reply)
	}
}
