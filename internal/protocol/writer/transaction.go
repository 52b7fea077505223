package writer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// TransactionOptions configures a Transaction. With a zero ID, the Writer generates one.
type TransactionOptions struct {
	IsReadOnly bool
	ID         record.ID
	AfterIDs   []record.ID
}

// Transaction is the state of a closure across its runs. Its operations run one at a time, on one
// Writer. When one ends with ErrRestart, the host calls Restart and runs the closure again. A
// read-write Transaction always ends with the operation of NewSettlement, NewCommit or NewRollback, and a read-only one with NewLockRelease.
//
// It keeps one ID and one priority across its runs, so it eventually wins every conflict.
type Transaction struct {
	identity
	shardCount int
	session    *Session
	afterIDs   []record.ID
	isReadOnly bool
	// firstAbortReport is the result of Session.getFirstAbortReport at the start of the call.
	firstAbortReport *abortReport

	// observedKeys has the keys that the session has written or read since the first read of this run.
	observedKeys observedKeySet
	// nestedTs is the highest timestamp that the session has observed in a call of the closure. A later run starts at or above it.
	nestedTs atomic.Uint64
	// Observations is for the Call of each operation.
	Observations CallObservations

	snapshot   snapshot
	hasRead    bool
	writes     []Write
	writeBytes int
	// err is the first error of this run. Every later operation reports it, so a closure that
	// ignores an error cannot commit.
	err          error
	restartCount int
	prefetchMode prefetchMode
	longestWait  shardWait
	escalation
	// readCount counts the reads of this run, and firstRunReadCount those of the first.
	readCount, firstRunReadCount int
	// hasAdvanced means that an earlier run has made more reads than the first, so the time of a whole run is unknown.
	hasAdvanced bool
	// versionConflictKeys has the key of each restart that a write of an unselected name caused (R5).
	versionConflictKeys []string

	// startTimeUs is the priority (Q1), or 0 before the first operation.
	startTimeUs uint64
	reservations
	// exclusiveKeys has the keys that an earlier run wrote, or found changed before it could write.
	exclusiveKeys map[string]bool
	// exclusiveNames has the names concerned. The empty name stands for a put or delete.
	exclusiveNames map[entryName]bool
	// runStartedAt is Never until the first read of the run has ended.
	runStartedAt time.Duration
}

// NewTransaction validates options.
func NewTransaction(shardCount int, session *Session, options TransactionOptions) (*Transaction, error) {
	if err := validateIDs(options.ID, options.AfterIDs); err != nil {
		return nil, NewRefusalError(session, options.ID, err)
	}
	return &Transaction{
		identity:     identity{id: options.ID, isGenerated: options.ID == record.ID{}},
		shardCount:   shardCount,
		session:      session,
		afterIDs:     slices.Clone(options.AfterIDs),
		isReadOnly:   options.IsReadOnly,
		runStartedAt: Never,

		firstAbortReport: session.getFirstAbortReport(options.ID),
	}, nil
}

func (t *Transaction) newTask() task {
	return task{session: t.session, waitTracker: waitTracker{longestWait: &t.longestWait}}
}

// NewSettlement returns the operation that precedes the first run of a read-write closure, or nil if none is needed. It settles the
// after IDs and the session's unknown commits, so that the closure reads their writes (T2). Unless it ends with ErrRestart, it has the call's result.
func (t *Transaction) NewSettlement() *Commit {
	if len(t.afterIDs)+len(t.session.GetUnknownIDs()) == 0 {
		return nil
	}
	c := t.NewRollback(nil)
	c.isSettlement = true
	return c
}

// Err returns the first error of a read or write in this run, which may be ErrRestart.
func (t *Transaction) Err() error { return t.err }

// RecordFailure makes err the error of this run, as that of a read would be, and returns the first such error.
func (t *Transaction) RecordFailure(err error) error {
	t.err = cmp.Or(t.err, err)
	return t.err
}

// Restart discards the states and the buffered writes. The first read of the next run also
// fetches every key that this run requested (R5).
func (t *Transaction) Restart() {
	isPaged := t.addPagedItemLookups()
	lookups := t.snapshot.lookups[:0]
	for _, previous := range t.snapshot.lookups {
		isDerived := previous.selection.Selection == message.KeyRead_RANGE && isPaged[previous.selection.Key]
		if previous.isRequested && !isDerived && t.prefetchMode != prefetchNothing || previous.isBoundedCounter {
			lookups = append(lookups, lookup{
				selection: previous.selection, shard: previous.shard, isBoundedCounter: previous.isBoundedCounter,
				isPagedItem: previous.isPagedItem && isPaged[previous.selection.Key],
			})
		}
	}
	for index := range t.writes {
		t.markExclusive(t.writes[index].Key, t.writes[index].Name)
	}
	t.snapshot, t.runStartedAt, t.isDelegationSuggested = snapshot{lookups: lookups}, Never, false
	t.firstRunReadCount = cmp.Or(t.firstRunReadCount, t.readCount)
	t.hasAdvanced, t.readCount = t.hasAdvanced || t.readCount > t.firstRunReadCount, 0
	t.hasRead, t.writes, t.writeBytes, t.err = false, nil, 0, nil
	t.restartCount++
}

// NewRead returns a read that extends the snapshot (R5) and sees the buffered writes. It takes
// ownership of keys. Unless needsExistence is set, the caller must ignore Exists in the states of
// NAMES selections.
func (t *Transaction) NewRead(keys []*message.KeyRead, needsExistence bool) (*Read, error) {
	if t.err == nil {
		_, t.err = validateSelections(keys, t.getMaxReadCount())
	}
	if t.err != nil {
		return nil, t.err
	}
	r := &Read{task: t.newTask(), snapshot: &t.snapshot, transaction: t, keyLookups: make([]int, len(keys))}
	if !t.isReadOnly {
		r.reservations = &t.reservations
	}
	for index, key := range keys {
		if key.Selection == message.KeyRead_NAMES {
			key.IgnoresVersion = !t.isReadOnly || !needsExistence // The closure does not see the version then.
		}
		r.keyLookups[index] = t.snapshot.findOrAddLookup(key, t.shardCount)
		if t.snapshot.derivePage(r.keyLookups[index]); needsExistence {
			t.snapshot.lookups[r.keyLookups[index]].needsExistence = true
		}
	}
	if t.err = t.checkReadLimits(); t.err != nil {
		return nil, t.err
	}
	return r, nil
}

// getMaxReadCount is lower for a transaction that writes, because its reads become the conditions of one commit (R6).
func (t *Transaction) getMaxReadCount() int {
	if t.isReadOnly {
		return record.MaxSnapshotKeys
	}
	return record.MaxRequestKeys
}

func (t *Transaction) checkReadLimits() error {
	keyCount, byteCount := t.snapshot.measureRequestedLookups()
	return cmp.Or(checkLimit("count of different reads", keyCount, t.getMaxReadCount()), checkRequestLimits(0, byteCount))
}

// startRead returns the backoff before a read. It gives a generated ID a provisional home shard,
// because the written keys are not known yet.
func (t *Transaction) startRead(w *Writer) time.Duration {
	if !t.isReadOnly && t.id == (record.ID{}) {
		keys := make([]string, len(t.snapshot.lookups))
		for index := range keys {
			keys[index] = t.snapshot.lookups[index].selection.Key
		}
		t.id = w.NewID(keys...)
	}
	isFirstRead := !t.hasRead
	t.readCount++
	t.hasRead, t.startTimeUs = true, cmp.Or(t.startTimeUs, w.getTimeUs())
	if !isFirstRead || t.hasReservations() {
		return 0
	}
	return w.drawBackoff(t.restartCount)
}

// AddWrite buffers a copy of write. An invalid write fails the commit.
func (t *Transaction) AddWrite(write Write) {
	if t.err != nil {
		return
	}
	byteCount, err := ValidateWrite(&write)
	if t.writeBytes += byteCount; err == nil {
		err = checkRequestLimits(0, t.writeBytes)
	}
	if err != nil {
		t.err = fmt.Errorf("writes[%d]: %w", len(t.writes), err)
		return
	}
	t.writes = append(t.writes, write.cloneWrite())
}

// NewCommit returns the commit of the buffered writes, with the reads as conditions (R6).
func (t *Transaction) NewCommit() *Commit {
	c := t.NewRollback(nil)
	if t.err != nil {
		return c
	}
	request := CommitRequest{Writes: t.writes, SharesValues: true}
	for index := range t.snapshot.lookups {
		if s := &t.snapshot.lookups[index]; s.isExposed {
			request.Conditions = s.appendConditions(request.Conditions)
		}
	}
	if c.plan, c.failure = newPlan(t.shardCount, &request, false); c.failure == nil {
		c.failure = t.snapshot.checkBounds(t.writes)
		c.shouldAbortID = c.failure != nil
	}
	return c
}

// NewRollback ends a transaction whose closure failed with cause. Unless a read or write failed
// first, it settles a caller-supplied ID, and succeeds if that turns out to be committed: the
// closure may have failed because it saw its own earlier commit.
func (t *Transaction) NewRollback(cause error) *Commit {
	c := &Commit{task: t.newTask(), identity: t.identity, transaction: t, afterIDs: t.afterIDs, firstAbortReport: t.firstAbortReport, failure: t.err}
	if t.err == nil && cause != nil {
		c.failure, c.shouldAbortID = cause, true
	} else if errors.Is(cause, t.err) {
		c.failure = cause
	}
	return c
}

// ShouldRestart reports whether Err is ErrRestart itself, as opposed to a closure's error that wraps
// the ErrRestart of an enclosing transaction.
func (c *Commit) ShouldRestart() bool {
	return c.Err == ErrRestart //nolint:errorlint // See above.
}

// startClosureCommit handles the endings of a closure that need no attempt, and reports whether
// this is one.
func (c *Commit) startClosureCommit() bool {
	t := c.transaction
	t.measureRun(c.writer.now)
	t.startTimeUs = cmp.Or(t.startTimeUs, c.startTimeUs)
	c.startTimeUs = t.startTimeUs
	switch {
	case c.shouldAbortID:
		c.confirmFailure()
	case errors.Is(c.failure, ErrRestart):
		c.finishOperation(ErrRestart)
	case errors.Is(c.failure, ErrInvalidArgument):
		c.confirmFailure() // The closure may have exceeded a limit because it saw its own earlier commit.
	case matchesAny(c.failure, ErrOverloaded, ErrPermissionDenied):
		c.finishRefused(c.failure)
	case c.failure != nil:
		c.cancelOperation(c.failure)
	case c.isGenerated && len(c.plan.writtenShards) == 0 && len(c.afterIDs) == 0:
		c.id = record.ID{} // The snapshot is serializable as it is.
		c.finishOperation(nil)
	default:
		return false
	}
	return true
}
