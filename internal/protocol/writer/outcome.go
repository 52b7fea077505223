package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// OutcomeQuery is Settle or GetOutcome.
type OutcomeQuery struct {
	task
	Result OutcomeResult
	Err    error

	id          record.ID
	shouldAbort bool
}

// OutcomeResult is the outcome of a whole ID: ABORTED means that no attempt ever commits.
type OutcomeResult struct {
	State    message.Outcome_State
	CommitTs uint64
}

// NewOutcomeQuery returns Settle of id if shouldAbort is set, and otherwise GetOutcome.
func NewOutcomeQuery(session *Session, id record.ID, shouldAbort bool) (*OutcomeQuery, error) {
	if err := validateID("transaction ID", id); err != nil {
		return nil, err
	}
	return &OutcomeQuery{task: task{session: session}, id: id, shouldAbort: shouldAbort}, nil
}

func (q *OutcomeQuery) startOperation() {
	q.sendStatusQuery(record.GetFinalAttempt(q.id), q.shouldAbort, 0)
}

func (q *OutcomeQuery) handleReply(_ *request, reply *message.Message) {
	if q.Result = q.learnOutcome(q.id, getOutcome(reply)); q.Result.State == message.Outcome_ABORTED {
		q.session.reportAbort(q.id)
	} else if q.Result.State == message.Outcome_EXPIRED {
		q.session.reportExpiry(q.id)
		q.Result.CommitTs = getOutcome(reply).ExpiredCommitTs
	}
	q.finishTask()
}

func (q *OutcomeQuery) handleFailure(r *request, failure *message.Failure) {
	switch failure.Reason {
	case message.Failure_ID_FROM_FUTURE:
		q.cancelOperation(newIDRangeError(q.id, failure.ClusterTimeMs, true))
	case message.Failure_INVALID, message.Failure_RESTORING:
		q.cancelOperation(r.convertRefusal(failure))
	}
}

func (q *OutcomeQuery) cancelOperation(cause error) {
	q.Err = cause
	q.finishTask()
}

// learnOutcome returns what the outcome of any attempt of id says about the whole ID, and records
// it in the session (T2). The token rises before the ID leaves the unknown commits. An aborted ID stays
// there until a result reports the abort.
func (t *task) learnOutcome(id record.ID, outcome *message.Outcome) OutcomeResult {
	t.writer.observeClusterTime(outcome.ClusterTimeMs)
	switch {
	case outcome.CommitTs != 0:
		//mutation:T2.commit replace t.raiseToken(outcome.CommitTs) => if outcome.State != message.Outcome_COMMITTED { t.raiseToken(outcome.CommitTs) }
		//mutation:T2.foundCommitted replace t.raiseToken(outcome.CommitTs) => if outcome.State == message.Outcome_COMMITTED { t.raiseToken(outcome.CommitTs) }
		t.raiseToken(outcome.CommitTs)
		var elements []planElement
		if commit, isCommit := t.operation.(*Commit); isCommit && commit.id == id && outcome.State == message.Outcome_COMMITTED {
			elements = commit.plan.elements // Another attempt may have had other writes.
		}
		t.recordCommit(elements, outcome.CommitTs)
		if t.call.Observations != nil && slices.Contains(t.session.GetUnknownIDs(), id) { // Other calls can reveal this outcome first.
			t.session.PublishObservations(Observation{Timestamp: outcome.CommitTs})
		}
		t.session.RemoveUnknownID(id)
		return OutcomeResult{State: message.Outcome_COMMITTED, CommitTs: outcome.CommitTs}
	case isAbortFinal(outcome):
		return OutcomeResult{State: message.Outcome_ABORTED}
	case outcome.State == message.Outcome_EXPIRED:
		return OutcomeResult{State: message.Outcome_EXPIRED}
	}
	return OutcomeResult{State: message.Outcome_UNDECIDED}
}
