package jubileetest

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
)

// outcomeFaults loses every copy of a Commit message, or of its reply, for each injection. It serves all clients.
type outcomeFaults struct {
	mutex sync.Mutex
	// injections holds the shouldCommit of each unused injection, oldest first.
	injections []bool
	// injectedRequests holds the shouldCommit of each Commit message that has used one, by request ID.
	injectedRequests map[uint64]bool
}

func (f *outcomeFaults) addInjection(shouldCommit bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.injections = append(f.injections, shouldCommit)
}

// shouldDropCommit gives a Commit message the oldest injection.
func (f *outcomeFaults) shouldDropCommit(request *message.Message) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isInjected := f.injectedRequests[request.RequestId]; !isInjected && len(f.injections) > 0 {
		f.injectedRequests[request.RequestId], f.injections = f.injections[0], f.injections[1:]
	}
	shouldCommit, isInjected := f.injectedRequests[request.RequestId]
	return isInjected && !shouldCommit
}

// shouldDropOutcome returns the injection of an attempt that did not commit to the queue.
func (f *outcomeFaults) shouldDropOutcome(reply *message.Message) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.injectedRequests[reply.RequestId] && reply.GetOutcome().GetState() != message.Outcome_COMMITTED {
		delete(f.injectedRequests, reply.RequestId)
		f.injections = slices.Insert(f.injections, 0, true)
	}
	return f.injectedRequests[reply.RequestId]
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
	if request.GetCommit() != nil && r.faults.shouldDropCommit(request) {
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
		if reply.GetOutcome() != nil && r.faults.shouldDropOutcome(reply) {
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
