// Package commitfault makes one commit of a client crash or stall at a chosen step, by filtering
// the messages that the call sends. The protocol code is unaware of it.
package commitfault

import (
	"context"
	"errors"
	"time"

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
	return context.WithValue(ctx, contextKey{}, fault)
}

// GetFault returns the fault that ctx carries, if any.
func GetFault(ctx context.Context) (fault Fault, hasFault bool) {
	fault, hasFault = ctx.Value(contextKey{}).(Fault)
	return fault, hasFault
}

// NewFilter returns the filter for one call, or nil if ctx has no fault.
func NewFilter(ctx context.Context) *Filter {
	fault, hasFault := GetFault(ctx)
	if !hasFault {
		return nil
	}
	return &Filter{fault: fault}
}

// Filter applies a Fault to the messages of one call. It is not safe for concurrent use.
type Filter struct {
	fault        Fault
	prepareCount int
	firstCommit  *message.CommitRequest
	isAbandoned  bool
}

// Action says what to do with one message.
type Action struct {
	ShouldSend bool
	Delay      time.Duration
	// ShouldAbandon means that the call must be canceled with ErrAbandoned.
	ShouldAbandon bool
}

// FilterMessage returns the action for the call's next outgoing message.
func (f *Filter) FilterMessage(m *message.Message) Action {
	if f.isAbandoned {
		return Action{}
	}
	step, action := f.fault.AbandonAt, Action{ShouldSend: true}
	switch body := m.Body.(type) {
	case *message.Message_Prepare:
		if f.prepareCount++; step == AfterSomePrepares && f.prepareCount > f.fault.PrepareCount {
			action = Action{ShouldAbandon: true}
		}
	case *message.Message_Commit:
		if f.firstCommit == nil {
			f.firstCommit = body.Commit
		}
		if f.firstCommit == body.Commit {
			action.Delay = f.fault.CommitDelay
		}
		action.ShouldSend = step != AfterSomePrepares && step != AfterAllPrepares
		action.ShouldAbandon = !action.ShouldSend || step == AfterSendingCommit
	case *message.Message_Resolve:
		action.ShouldSend = step != BeforeResolve || body.Resolve.CommitTs == 0
	}
	f.isAbandoned = action.ShouldAbandon
	return action
}
