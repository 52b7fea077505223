package jubileetest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
)

// outcomeFaults loses Commit messages, or the replies that report success, of all clients.
type outcomeFaults struct{ lostRequest, lostReply messageLoss }

// messageLoss loses, for each call of scheduleLoss, every copy of one message.
type messageLoss struct {
	scheduledCount atomic.Int64
	requestIDs     sync.Map
}

func (l *messageLoss) scheduleLoss() { l.scheduledCount.Add(1) }

func (l *messageLoss) shouldDrop(m *message.Message) bool {
	if _, isLost := l.requestIDs.Load(m.RequestId); isLost {
		return true
	}
	for count := l.scheduledCount.Load(); count > 0; count = l.scheduledCount.Load() {
		if l.scheduledCount.CompareAndSwap(count, count-1) {
			l.requestIDs.Store(m.RequestId, true)
			return true
		}
	}
	return false
}

// expireCall ends the call that waits for a lost message, so that a test need not wait for its deadline.
// It uses a goroutine because Send runs under a lock of host.
func expireCall(host *writerhost.Host, lost *message.Message) {
	go host.CancelRequest(lost.RequestId, context.DeadlineExceeded)
}

type faultyRouter struct {
	router.Router
	host   *writerhost.Host
	faults *outcomeFaults
}

func (r faultyRouter) Send(request *message.Message, isRetry bool) bool {
	if request.GetCommit() != nil && r.faults.lostRequest.shouldDrop(request) {
		expireCall(r.host, request)
		return true
	}
	return r.Router.Send(request, isRetry)
}

type faultyReceiver struct {
	*writerhost.Host
	faults *outcomeFaults
}

func (r faultyReceiver) ReceiveReplies(replies []*message.Message) {
	for _, reply := range replies {
		if reply.GetOutcome().GetState() == message.Outcome_COMMITTED && r.faults.lostReply.shouldDrop(reply) {
			expireCall(r.Host, reply)
			continue
		}
		received := copyMessage(reply)
		if result := received.GetReadReply(); result != nil {
			result.SuggestsDelegation = false // A delegated attempt would commit although its Commit is lost.
		}
		r.Host.ReceiveReplies([]*message.Message{received})
	}
}

// copyMessage does what a network does. The original refers to an agent's memory, whereas callers
// may modify what they read.
func copyMessage(original *message.Message) *message.Message {
	duplicate := &message.Message{}
	encoded, err := original.MarshalVT()
	if err == nil {
		err = duplicate.UnmarshalVT(encoded)
	}
	if err != nil {
		panic(fmt.Sprintf("copy reply of shard %d: %v", original.Shard, err))
	}
	return duplicate
}
