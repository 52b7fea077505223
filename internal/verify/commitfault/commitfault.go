// Package commitfault makes one commit of a client crash or stall at a chosen step, by filtering
// the messages that the call sends. The protocol code is unaware of it.
package commitfault

import (
	"context"
	"errors"
	"time"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
)

// Step is the point at which a commit is abandoned.
type Step int

// The steps, in protocol order.
const (
	// Never lets the commit finish.
	Never Step = iota
	// AfterSomePrepares sends Begin and the first Fault.PrepareCount Prepares.
	AfterSomePrepares
	// AfterAllPrepares receives every reply of the first round, and sends no Commit.
	AfterAllPrepares
	// AfterSendingCommit sends one copy of Commit, and does not wait for its reply.
	AfterSendingCommit
	// BeforeResolve learns that the transaction is committed, and tells no agent.
	BeforeResolve
)

// ErrAbandoned is the cause in the error of an abandoned commit. That error is what a canceled call
// would return: it matches jubilee.ErrOutcomeUnknown or jubilee.ErrNotCommitted. A commit that
// ends before it reaches the step, or that is abandoned BeforeResolve, returns its usual result.
var ErrAbandoned = errors.New("commit abandoned by fault injection")

// Fault describes what happens to one call.
type Fault struct {
	AbandonAt Step
	// PrepareCount applies to AfterSomePrepares. If it is not below the number of shards of the
	// transaction, the step is AfterAllPrepares.
	PrepareCount int
	// CommitDelay holds back each copy of the first attempt's Commit message, as a slow writer would.
	CommitDelay time.Duration
}

type contextKey struct{}

// AttachFault returns a context that applies fault to each Commit or RunTransaction that receives it.
func AttachFault(ctx context.Context, fault Fault) context.Context {
	return writerhost.AttachInterceptor(context.WithValue(ctx, contextKey{}, fault), fault.interceptCommit)
}

// GetFault returns the fault that ctx carries, if any.
func GetFault(ctx context.Context) (fault Fault, hasFault bool) {
	fault, hasFault = ctx.Value(contextKey{}).(Fault)
	return fault, hasFault
}

func (f Fault) interceptCommit(commit writerhost.InterceptedCommit) func(*message.Message, bool) {
	messages := &filter{fault: f}
	return func(request *message.Message, isRetry bool) {
		action := messages.filterMessage(request)
		if action.shouldSend && action.delay > 0 {
			time.AfterFunc(action.delay, func() { commit.SendLate(request) })
		} else if action.shouldSend {
			commit.SendRequest(request, isRetry)
		}
		if action.shouldAbandon {
			commit.Cancel(ErrAbandoned)
		}
	}
}

// filter applies a Fault to the messages of one call. It is not safe for concurrent use.
type filter struct {
	fault        Fault
	prepareCount int
	firstCommit  *message.CommitRequest
	isAbandoned  bool
}

// messageAction says what to do with one message.
type messageAction struct {
	shouldSend bool
	delay      time.Duration
	// shouldAbandon means that the call must be canceled with ErrAbandoned.
	shouldAbandon bool
}

// filterMessage returns the action for the call's next outgoing message.
func (f *filter) filterMessage(m *message.Message) messageAction {
	if f.isAbandoned {
		return messageAction{}
	}
	step, action := f.fault.AbandonAt, messageAction{shouldSend: true}
	switch body := m.Body.(type) {
	case *message.Message_Prepare:
		if f.prepareCount++; step == AfterSomePrepares && f.prepareCount > f.fault.PrepareCount {
			action = messageAction{shouldAbandon: true}
		}
	case *message.Message_Commit:
		if f.firstCommit == nil {
			f.firstCommit = body.Commit
		}
		if f.firstCommit == body.Commit {
			action.delay = f.fault.CommitDelay
		}
		action.shouldSend = step != AfterSomePrepares && step != AfterAllPrepares
		action.shouldAbandon = !action.shouldSend || step == AfterSendingCommit
	case *message.Message_Resolve:
		action.shouldSend = step != BeforeResolve || body.Resolve.CommitTs == 0
	}
	f.isAbandoned = action.shouldAbandon
	return action
}
