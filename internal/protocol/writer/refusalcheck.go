package writer

import "errors"

// This file keeps a commit from reporting a refusal that is true only for outdated reads (C15). The first failure of round 1
// ends the attempt, so the replies that would report a false condition may never arrive.

// hasReads reports whether c has a condition other than a counter bound.
func (c *Commit) hasReads() bool {
	if c.transaction != nil {
		return c.transaction.snapshot.hasExposedLookup()
	}
	return len(c.conditions) > 0 && c.conditions[0].derived == nil
}

// needsRefusalCheck reports whether c.failure is a limit or a counter bound that may follow from an outdated read.
func (c *Commit) needsRefusalCheck() bool {
	//mutation:C15.check true
	if !c.hasReads() {
		return false
	}
	if failed, isCondition := errors.AsType[*ConditionError](c.failure); isCondition {
		return failed.IsCounterBound && c.transaction == nil // C10 covers a closure.
	}
	// An agent evaluates its conditions before its limits.
	return errors.Is(c.failure, ErrInvalidArgument) && len(c.plan.shards) > 1
}

// startRefusalCheck reads the conditions of a one-shot commit in one snapshot, or repeats the reads of a closure.
func (c *Commit) startRefusalCheck() {
	refusal, shouldAbortID := c.failure, c.shouldAbortID
	c.writer.countPath("C15 refusal checked")
	c.enterPhase(phaseCheckingRefusal)
	read := &Read{task: task{session: c.session}, conditions: c.conditions}
	if t := c.transaction; t != nil {
		read.snapshot, read.transaction, read.repeatsReads = &t.snapshot, t, true
	} else {
		read.snapshot = &read.ownSnapshot
		read.addConditionLookups(c.writer.config.ShardCount)
	}
	c.failure, c.shouldAbortID, c.refusalCheck = nil, false, read
	c.writer.startTask(read, Call{
		Deadline: c.call.Deadline, CredentialID: c.call.CredentialID, Observations: c.call.Observations, OnLaterHistory: c.call.OnLaterHistory,
		Done: func() { c.finishRefusalCheck(read.Err, refusal, shouldAbortID) },
	})
}

// finishRefusalCheck takes the error of the read, and the state of c before it.
func (c *Commit) finishRefusalCheck(err, refusal error, shouldAbortID bool) {
	c.refusalCheck = nil
	failed, isCondition := errors.AsType[*ConditionError](err)
	switch {
	case isCondition:
		if bound := c.conditions[failed.Index].derived; bound != nil {
			failed.Index, failed.IsCounterBound = bound.writeIndex, true
		}
		c.abortWithFailure(failed)
	case errors.Is(err, ErrRestart):
		c.finishOperation(ErrRestart)
	case err == nil && errors.Is(refusal, ErrConditionFailed): // The bound holds again.
		c.retryAttempt()
	case err == nil || matchesAny(err, ErrInvalidArgument, ErrPermissionDenied):
		c.failure, c.shouldAbortID = refusal, shouldAbortID
		c.confirmFailure()
	case errors.Is(err, ErrOverloaded):
		c.finishRefused(err)
	default:
		c.cancelOperation(err)
	}
}

// sendRepeatedReads reads every lookup again. A change of one that the closure has seen ends r with ErrRestart (R5).
func (r *Read) sendRepeatedReads() {
	for index := range r.snapshot.views {
		r.snapshot.views[index].isRetained = false
	}
	r.sendValidation()
}
