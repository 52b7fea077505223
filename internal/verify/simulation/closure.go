package simulation

import (
	"errors"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// closureStep is one step of a closure: a read, followed by writes.
type closureStep struct {
	keys           []*message.KeyRead
	needsExistence bool
	// getWrites, if set, receives the states that the step read.
	getWrites func(states []*message.KeyState) []writer.Write
}

// closure is a read-only or read-write transaction that the client runs again after ErrRestart.
type closure struct {
	options writer.TransactionOptions
	steps   []closureStep
	// shouldFail ends the closure with a rollback.
	shouldFail bool
	// checkEnd, if set, receives the runs and the error of a read-only closure.
	checkEnd func(runCount int, err error)
}

// closureRun is the state of a running closure.
type closureRun struct {
	*client
	closure
	transaction  *writer.Transaction
	restartCount int
	// fetchingCalls has the read of this run that has fetched each key, if that read followed an index. It may not have
	// returned the key, if only an earlier state of the index referred to it (R8).
	fetchingCalls map[string]callContext
	// snapshotFloorTs is that of the first read of the current run, or of the latest read if no message clock is lost.
	snapshotFloorTs uint64
	// snapshotTs is that of the latest read.
	snapshotTs   uint64
	observations []observation
	writes       []writer.Write
	// done receives the last operation of a read-write closure, and nil for a read-only one.
	done func(*writer.Commit)
}

// maxClosureRestarts stands for the deadline of the whole closure.
const maxClosureRestarts = 6

var errClosureFailed = errors.New("the closure returned an error")

func (c *client) runClosure(body closure, done func(*writer.Commit)) {
	transaction, err := writer.NewTransaction(c.shardCount, c.session, body.options)
	if c.requireValid(err) {
		run := &closureRun{client: c, closure: body, transaction: transaction, done: done, fetchingCalls: map[string]callContext{}}
		run.startClosure()
	}
}

// startClosure settles the predecessors of a read-write closure. Its first read must then cover their commits (T2).
func (r *closureRun) startClosure() {
	settlement := r.transaction.NewSettlement()
	if r.options.IsReadOnly || settlement == nil {
		r.runStep(0)
		return
	}
	submitted := r.newSubmission(&writer.CommitRequest{AfterIDs: r.options.AfterIDs})
	r.runCommit(settlement, r.options.ID, submitted, func() {
		if !settlement.ShouldRestart() {
			r.checkCommitError(submitted.callContext, settlement.Err)
			r.done(settlement)
			return
		}
		for _, earlier := range append(submitted.afterTransactions, submitted.unknownTransactions...) {
			if earlier.id != r.options.ID && (earlier.committed == nil || earlier.commitTs > r.session.GetToken()) {
				r.reportViolation("session-order", "a closure of %s starts before a commit of its predecessor %v", r.name, earlier)
			}
		}
		r.runStep(0)
	})
}

func (r *closureRun) runStep(index int) {
	if index == len(r.steps) {
		if r.shouldFail {
			r.finishClosure(errClosureFailed)
		} else {
			r.finishClosure(nil)
		}
		return
	}
	step := r.steps[index]
	read, err := r.transaction.NewRead(step.keys, step.needsExistence)
	if err != nil {
		r.checkRefusal(err)
		r.finishClosure(err)
		return
	}
	call, indexes := r.startCall(), r.drawReferences(read, step.keys)
	// A later read carries the session token as its message clock (T1), so only a lost clock lowers its floor.
	if index == 0 || r.clockLossRate == 0 {
		r.snapshotFloorTs = call.snapshotFloorTs
	}
	call.snapshotFloorTs = r.snapshotFloorTs
	if r.isTracing() {
		r.logEvent("%s CLOSURE READ %d on %s: %s", r.name, index, r.host.name, formatMessage(&message.ReadRequest{Keys: step.keys}))
	}
	r.host.runOperation(read, r.timeout, func() {
		observations := append(r.collectObservations(call, step.keys, read), r.collectReferences(call, indexes, read)...)
		r.recordStep(step, observations, read.Result.SnapshotTs)
		if len(indexes) > 0 {
			r.recordFetchedKeys(call)
		}
		switch {
		case errors.Is(read.Err, writer.ErrRestart):
			r.countPath("client: closure restarted by a read")
			r.restartClosure()
		case read.Err != nil:
			r.finishClosure(read.Err)
		default:
			r.addWrites(step, read.Result.States)
			pause := r.drawLatency()
			if r.drawFault(r.delayRate) {
				pause = r.drawLongDelay(r.maxDelay)
			}
			r.host.schedule(pause, func() { r.host.runStep(func() { r.runStep(index + 1) }) })
		}
	})
}

// recordStep states that the earlier reads of this run also hold in the snapshot of the new ones (R5).
func (r *closureRun) recordStep(step closureStep, observations []observation, snapshotTs uint64) {
	for _, read := range observations {
		read.bufferedOperations = convertWrites(r.writes, read.key)
		read.ignoresExistence = !step.needsExistence && read.read.Selection == message.KeyRead_NAMES
		read.isUpdatedPage = !r.options.IsReadOnly && read.read.Selection == message.KeyRead_RANGE
		if call, isFetched := r.fetchingCalls[read.key]; isFetched {
			read.callContext = call
		}
		for _, earlier := range r.observations {
			if earlier.key == read.key || r.restartCount > 0 {
				// The snapshot answers a repeated read, and the first read after a restart fetches all known keys.
				read.callContext = earlier.callContext
				break
			}
		}
		r.observations = append(r.observations, read)
	}
	if len(observations) > 0 {
		r.snapshotTs = snapshotTs
		r.recordSnapshot(r.observations, snapshotTs)
	}
}

func (r *closureRun) recordFetchedKeys(call callContext) {
	for _, key := range r.transaction.ListSnapshotKeys() {
		if _, isFetched := r.fetchingCalls[key]; !isFetched {
			r.fetchingCalls[key] = call
		}
	}
}

func (r *closureRun) addWrites(step closureStep, states []*message.KeyState) {
	if step.getWrites == nil {
		return
	}
	for _, write := range step.getWrites(states) {
		r.transaction.AddWrite(write)
		r.writes = append(r.writes, write)
	}
}

func (r *closureRun) restartClosure() {
	r.transaction.Restart()
	r.observations, r.writes = nil, nil
	clear(r.fetchingCalls)
	if r.restartCount++; r.restartCount > maxClosureRestarts {
		r.finishClosure(errClosureFailed)
	} else {
		r.runStep(0)
	}
}

func (r *closureRun) finishClosure(cause error) {
	if r.options.IsReadOnly {
		if r.checkEnd != nil {
			r.checkEnd(r.restartCount+1, cause)
		}
		if release := r.transaction.NewLockRelease(); release != nil {
			r.host.runOperation(release, r.timeout, func() {})
		}
		r.done(nil)
		return
	}
	submitted := r.newSubmission(&writer.CommitRequest{AfterIDs: r.options.AfterIDs, Writes: r.writes})
	submitted.reads = r.observations
	var commit *writer.Commit
	if cause == nil {
		commit = r.transaction.NewCommit()
	} else {
		commit = r.transaction.NewRollback(cause)
		r.oracle.recordRefused(submitted)
	}
	r.runCommit(commit, r.options.ID, submitted, func() {
		if errors.Is(commit.Err, writer.ErrRestart) {
			r.countPath("client: closure restarted by its commit")
			r.restartClosure()
		} else {
			r.checkCommitError(submitted.callContext, commit.Err)
			r.done(commit)
		}
	})
}

// checkCommitError requires a bound to fail in the snapshot from which the closure may have computed it. That snapshot
// must be as recent as the run's first read.
func (r *closureRun) checkCommitError(call callContext, err error) {
	if len(r.observations) > 0 {
		call = r.observations[0].callContext
	}
	r.checkConditionError(call, nil, r.writes, err)
	failure, isFailure := errors.AsType[*writer.ConditionError](err)
	if !isFailure || !failure.IsCounterBound || len(r.observations) == 0 {
		return
	}
	bound := newBoundPredicate(r.writes, failure.Index)
	if state, _ := r.oracle.replayKey(bound.key, wholeItem, r.snapshotTs); bound.holds(state) {
		r.reportViolation("false-conflict", "%s is reported false on %s, but holds in the closure's snapshot", bound.description, bound.key)
	}
}
