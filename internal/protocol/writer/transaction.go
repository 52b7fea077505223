package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// reserveAllRestartCount is the number of restarts after which a transaction reserves every key that it
// reads. A restart reveals only one contended key, and among many keys another one changes in each run.
const reserveAllRestartCount = 3

// A transaction that reads at least minWideSlotCount keys does so after its first restart, because each
// failed run costs it as many writes.
const minWideSlotCount = 256

// TransactionOptions configures a Transaction. With a zero ID, the Writer generates one.
type TransactionOptions struct {
	IsReadOnly bool
	ID         record.ID
	AfterIDs   []record.ID
}

// Transaction is the state of a closure across its runs. Its operations run one at a time, on one
// Writer. When one ends with ErrRestart, the host calls Restart and runs the closure again. A
// read-write Transaction always ends with the operation of NewCommit or NewRollback.
//
// It keeps one ID across its runs, so that its age eventually wins every conflict.
type Transaction struct {
	identity
	shardCount int
	session    *Session
	afterIDs   []record.ID
	isReadOnly bool

	snapshot   snapshot
	hasRead    bool
	writes     []Write
	writeBytes int
	// err is the first error of this run. Every later operation reports it, so a closure that
	// ignores an error cannot commit.
	err          error
	restartCount int
	longestWait  shardWait
	// failedValidationCount counts the restarts of a read-only transaction that a validation caused, and
	// roundDuration is that of the last one (V5).
	failedValidationCount int
	roundDuration         time.Duration

	// reserver is the ID under which reservedShards may hold a turn for this transaction, with the number of its
	// next attempt. The end of an earlier attempt does not end that turn.
	reserver       *record.AttemptRef
	reservedShards []int
	contendedKeys  []string
}

// NewTransaction validates options.
func NewTransaction(shardCount int, session *Session, options TransactionOptions) (*Transaction, error) {
	if err := validateIDs(options.ID, options.AfterIDs); err != nil {
		return nil, NewRefusalError(session, options.ID, err)
	}
	return &Transaction{
		identity:   identity{id: options.ID, isGenerated: options.ID == record.ID{}},
		shardCount: shardCount,
		session:    session,
		afterIDs:   slices.Clone(options.AfterIDs),
		isReadOnly: options.IsReadOnly,
	}, nil
}

func (t *Transaction) newTask() task {
	return task{session: t.session, waitTracker: waitTracker{longestWait: &t.longestWait}}
}

// Err returns the first error of a read or write in this run, which may be ErrRestart.
func (t *Transaction) Err() error { return t.err }

// Restart discards the states and the buffered writes. The first read of the next run also
// fetches every key that this run requested (R5).
func (t *Transaction) Restart() {
	slots := t.snapshot.slots[:0]
	for _, previous := range t.snapshot.slots {
		if previous.isRequested {
			slots = append(slots, slot{selection: previous.selection, shard: previous.shard})
		}
	}
	t.snapshot = snapshot{slots: slots}
	t.hasRead, t.writes, t.writeBytes, t.err = false, nil, 0, nil
	t.restartCount++
}

// NewRead returns a read that extends the snapshot (R5) and sees the buffered writes. It takes
// ownership of keys. Unless needsExistence is set, the caller must ignore Exists in the states of
// NAMES selections.
func (t *Transaction) NewRead(keys []*message.KeyRead, needsExistence bool) (*Read, error) {
	if t.err == nil {
		_, t.err = validateSelections(keys)
	}
	if t.err != nil {
		return nil, t.err
	}
	r := &Read{task: t.newTask(), snapshot: &t.snapshot, transaction: t, keySlots: make([]int, len(keys))}
	r.validationCount, r.roundDuration = t.failedValidationCount, t.roundDuration
	for index, key := range keys {
		r.keySlots[index] = t.snapshot.findOrAddSlot(key, t.shardCount)
		if needsExistence {
			t.snapshot.slots[r.keySlots[index]].needsExistence = true
		}
	}
	keyCount, byteCount := 0, 0
	for index := range t.snapshot.slots {
		if s := &t.snapshot.slots[index]; s.isRequested {
			keyCount++
			byteCount += getSelectionBytes(s.selection)
		}
	}
	if t.err = checkRequestLimits(keyCount, byteCount); t.err != nil {
		return nil, t.err
	}
	return r, nil
}

// startRead returns the backoff before a read. It gives a generated ID a provisional home shard,
// because the written keys are not known yet.
func (t *Transaction) startRead(w *Writer) time.Duration {
	if !t.isReadOnly && t.reserver == nil {
		if t.id == (record.ID{}) {
			keys := make([]string, len(t.snapshot.slots))
			for index := range keys {
				keys[index] = t.snapshot.slots[index].selection.Key
			}
			t.id = w.NewID(keys...)
		}
		t.reserver = record.Attempt{ID: t.id, Number: t.attemptNumber + 1}.Encode()
	}
	if t.hasRead {
		return 0
	}
	t.hasRead = true
	return w.drawBackoff(t.restartCount)
}

// reserveKeys makes a Read of a read-write transaction wait for its turn on contended keys.
func (t *Transaction) reserveKeys(read *message.ReadRequest, shard int) {
	for index, key := range read.Keys {
		if !t.isReadOnly && t.isReserving(key.Key) {
			reserveKey(read, index, t.reserver)
		}
	}
	if read.Reserver != nil && !slices.Contains(t.reservedShards, shard) {
		t.reservedShards = append(t.reservedShards, shard)
	}
}

func (t *Transaction) isReserving(key string) bool {
	return t.restartCount >= reserveAllRestartCount || t.restartCount > 0 && len(t.snapshot.slots) >= minWideSlotCount ||
		slices.Contains(t.contendedKeys, key)
}

// shouldReserve reports whether a contended key should be read again with a reservation. t is nil for a one-shot read.
func (t *Transaction) shouldReserve(key string) bool {
	return t != nil && !t.isReadOnly && !t.isReserving(key)
}

func (t *Transaction) markContended(key string) {
	if t.restartCount < reserveAllRestartCount {
		t.contendedKeys = append(t.contendedKeys, key)
	}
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
	request := CommitRequest{Writes: t.writes}
	for index := range t.snapshot.slots {
		if s := &t.snapshot.slots[index]; s.isExposed {
			request.Conditions = s.appendConditions(request.Conditions)
		}
	}
	c.plan, c.failure = newPlan(t.shardCount, &request, false)
	return c
}

// NewRollback ends a transaction whose closure failed with cause. Unless a read or write failed
// first, it settles a caller-supplied ID, and succeeds if that turns out to be committed: the
// closure may have failed because it saw its own earlier commit.
func (t *Transaction) NewRollback(cause error) *Commit {
	c := &Commit{task: t.newTask(), identity: t.identity, transaction: t, afterIDs: t.afterIDs, failure: t.err}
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
	switch {
	case c.shouldAbortID:
		c.confirmFailure()
	case errors.Is(c.failure, ErrRestart):
		c.Err = ErrRestart // The transaction keeps its reservations for the next run.
		c.finishTask()
	case errors.Is(c.failure, ErrInvalidArgument) || errors.Is(c.failure, ErrOverloaded):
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

// releaseReservations ends the transaction's turns at the shards that its last attempt does not
// reach, by retracting an attempt that is never made.
func (c *Commit) releaseReservations() {
	t := c.transaction
	if t.reserver == nil {
		return
	}
	unused := t.reserver.Decode()
	shards := t.reservedShards
	if c.attempt != nil && c.attempt.Decode().ID == unused.ID {
		shards = slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(c.plan.shards, shard) })
	}
	if len(shards) > 0 {
		unused.Nonce = c.writer.environment.GetRandom()
		c.sendResolve(shards, unused.Encode(), 0)
	}
	t.reserver, t.reservedShards = nil, nil
}
