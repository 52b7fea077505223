package writer

import "slices"

// RefuseConflicting ends operation with cause if it waits for a lock or has been repeated after a conflict, and has certainly committed
// nothing. Its effect on the shards is that of Cancel. An operation with the caller's own ID is never refused: that ID could not be used again.
func (w *Writer) RefuseConflicting(operation Operation, cause error) {
	w.now = w.environment.GetElapsed()
	t := operation.getTask()
	if t.isDone || t.admission != admissionHeld {
		return
	}
	waitsForLock := slices.ContainsFunc(t.requests, func(r *request) bool { return r.isLive && r.lockedKey != "" })
	switch o := operation.(type) {
	case *Read:
		if run := o.transaction; run != nil && run.isGenerated && (waitsForLock || run.restartCount > 0) {
			w.countPath("conflicting call refused")
			o.refuseOperation(cause)
		}
	case *Commit:
		isUndecided := (o.phase == phasePreparing || o.phase == phaseBackingOff) && o.failure == nil
		if isUndecided && o.isGenerated && !o.mayCommit() && (waitsForLock || o.retryCount > o.stallCount) {
			w.countPath("conflicting call refused")
			o.resolveAttempt(0)
			o.refuseOperation(cause)
		}
	}
}
