package jubilee

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"jubilee.example/jubilee/internal/client/runbarrier"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Snapshot serves the reads of one run of a closure, all from one consistent state. It is safe for
// concurrent use, but its calls run one at a time: to save rounds, read several keys with one GetItems.
// Once a read has failed, every later one fails, and the closure should return the error; the library
// decides whether to run it again.
type Snapshot struct {
	session *Session
	// mutex guards the other fields, and is held during a read.
	mutex sync.Mutex
	call  *writerhost.Call
	// state is nil once the closure has returned.
	state      *writer.Transaction
	roundCount int
	isReadOnly bool
	// gaps is nil in a Transaction, whose locks keep its keys from changing. barrier may be nil.
	gaps    *runbarrier.ReadGaps
	barrier *runbarrier.Barrier
}

// Transaction is a Snapshot that also buffers writes. Its reads see those writes, with Version 0.
type Transaction struct{ Snapshot }

// ReadOnlyResult describes a finished [Session.RunReadOnly].
type ReadOnlyResult struct {
	// RoundCount is the number of sequential rounds of messages, over all runs of the closure.
	RoundCount int
}

// TransactionOptions configures [Session.RunTransaction]. The fields are those of [CommitRequest].
type TransactionOptions struct {
	ID                  TransactionID
	AfterTransactionIDs []TransactionID
}

// RunReadOnly runs closure with all its reads in one snapshot, and returns the closure's error. If
// an item that the closure has read changes before a later read, it may run again, so it must have
// no external side effects. If the session's other calls have seen such a change, those that see
// further changes of its keys return only when the next run has ended.
func (s *Session) RunReadOnly(ctx context.Context, closure func(context.Context, *Snapshot) error) (result ReadOnlyResult, err error) {
	s = s.getReader()
	ctx, span := s.startSpan(ctx, "RunReadOnly")
	if span != nil {
		defer func() { endSpan(span, err, roundCountKey.Int(result.RoundCount)) }()
	}
	ctx, cancel := s.newClosureContext(ctx)
	defer cancel()
	call, state, err := s.beginTransaction(ctx, writer.TransactionOptions{IsReadOnly: true})
	if err != nil {
		return result, s.wrapError("run read-only transaction", err)
	}
	defer s.endCall(ctx, &call)
	defer state.RecordReads()
	defer func() {
		if release := state.NewLockRelease(); release != nil {
			call.Run(ctx, release)
		}
	}()
	ctx = s.attachTransaction(ctx, state)
	var gaps runbarrier.ReadGaps
	needsBarrier := false
	for runCount := 1; ; runCount++ {
		recordClosureRun(span, runCount)
		snapshot := &Snapshot{session: s, call: &call, state: state, isReadOnly: true, gaps: &gaps}
		runContext := ctx
		if needsBarrier {
			runContext, snapshot.barrier = s.barriers.AddBarrier(ctx)
		}
		err := snapshot.runClosure(ctx, func() error { return closure(runContext, snapshot) })
		result.RoundCount += snapshot.roundCount
		switch readError := state.Err(); {
		case errors.Is(readError, writer.ErrRestart):
			needsBarrier = needsBarrier || state.IsBehindSession()
			state.Restart()
		case readError == nil || errors.Is(err, readError):
			return result, err
		default:
			return result, s.wrapError("read", readError)
		}
	}
}

// RunTransaction runs closure and commits its writes, provided that nothing it read has changed.
// Otherwise it runs the closure again, until the deadline; so the closure must have no external
// side effects. It is never run again after a commit with an unknown outcome. The session's unknown
// commits and options.AfterTransactionIDs are settled before the first run.
//
// If the closure returns an error, nothing is written, and the returned error matches both that
// error and [ErrNotCommitted]; options.ID is then permanently aborted. A call whose options.ID is
// already committed succeeds, whatever the closure does.
func (s *Session) RunTransaction(ctx context.Context, options TransactionOptions, closure func(context.Context, *Transaction) error) (result CommitResult, err error) {
	ctx, span := s.startSpan(ctx, "RunTransaction")
	if span != nil {
		defer func() { endCommitSpan(span, result, err) }()
	}
	id := record.ConvertUUID(options.ID)
	ctx, cancel := s.newClosureContext(ctx)
	defer cancel()
	call, state, err := s.beginTransaction(ctx, writer.TransactionOptions{ID: id, AfterIDs: convertIDs(options.AfterTransactionIDs)})
	if err != nil {
		return CommitResult{ID: options.ID}, s.wrapError("run transaction", err)
	}
	defer s.endCall(ctx, &call)
	defer state.RecordReads()
	ctx = s.attachTransaction(ctx, state)
	if settlement := state.NewSettlement(); settlement != nil {
		if call.Run(ctx, settlement); !settlement.ShouldRestart() {
			return convertCommitResult(settlement, options.ID), s.wrapError("run transaction", settlement.Err)
		}
	}
	for runCount := 1; ; runCount++ {
		recordClosureRun(span, runCount)
		transaction := &Transaction{Snapshot{session: s, call: &call, state: state}}
		var commit *writer.Commit
		if err := transaction.runClosure(ctx, func() error { return closure(ctx, transaction) }); err != nil {
			commit = state.NewRollback(err)
		} else {
			commit = state.NewCommit()
		}
		if call.Run(ctx, commit); !commit.ShouldRestart() {
			return convertCommitResult(commit, options.ID), s.wrapError("run transaction", commit.Err)
		}
		state.Restart()
	}
}

func (s *Session) beginTransaction(ctx context.Context, options writer.TransactionOptions) (writerhost.Call, *writer.Transaction, error) {
	host := s.client.getHost()
	state, err := writer.NewTransaction(host.GetShardCount(), &s.state, options)
	if err != nil {
		return writerhost.Call{}, nil, err
	}
	call, err := s.admitCall(ctx, host)
	if err != nil && !options.IsReadOnly {
		err = writer.NewRefusalError(&s.state, options.ID, err)
	}
	state.Observations.Enclosing, call.Observations = s.getEnclosingTransaction(ctx), &state.Observations
	return call, state, err
}

// newClosureContext lets the deadline of the call and Client.Close also end a closure's own work.
func (s *Session) newClosureContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, release := (*writerhost.Handle)(s.client).AttachClose(ctx)
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, release
	}
	ctx, cancel := context.WithTimeout(ctx, s.client.getHost().GetDefaultTimeout())
	return ctx, func() {
		cancel()
		release()
	}
}

// runClosure also waits for a call in progress on a goroutine that outlives closure.
// If Client.Close has canceled ctx, a resulting error of closure also matches ErrClosed.
func (s *Snapshot) runClosure(ctx context.Context, closure func() error) error {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.state = nil; s.barrier != nil {
			s.barrier.Remove()
		}
	}()
	err := closure()
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), ErrClosed) && !errors.Is(err, ErrClosed) {
		return fmt.Errorf("%w: %w", ErrClosed, err)
	}
	return err
}

// GetItems reads several keys in one round, and returns one item per element of reads. A read-only closure
// may make 100,000 different reads, and a Transaction 1,000. Each referenced key counts as one.
//
// In a Transaction, a read of named Fields conflicts only with writes to those names, as long as one
// of them exists. Otherwise Item.Exists depends on every write to the key; GetField avoids that.
// A FieldRange conflicts with changes up to its last name, and with the deletion of the next entry.
// The last page conflicts with changes of all later names, and a descending page with every write to the key.
func (s *Snapshot) GetItems(ctx context.Context, reads ...KeyRead) ([]Item, error) {
	return s.readItems(ctx, reads, true)
}

// GetItem reads one whole item.
func (s *Snapshot) GetItem(ctx context.Context, key string) (Item, error) {
	items, err := s.GetItems(ctx, KeyRead{Key: key})
	if err != nil {
		return Item{}, err
	}
	return items[0], nil
}

// GetField reads one field. In a Transaction it conflicts only with writes to that name.
func (s *Snapshot) GetField(ctx context.Context, key, field string) (value []byte, exists bool, err error) {
	items, err := s.readItems(ctx, []KeyRead{{Key: key, Fields: []string{field}}}, false)
	if err != nil {
		return nil, false, err
	}
	value, exists = items[0].Fields[field]
	return value, exists, nil
}

func (s *Snapshot) readItems(ctx context.Context, reads []KeyRead, needsExistence bool) ([]Item, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state == nil {
		return nil, ErrTransactionFinished
	}
	selections := convertKeyReads(reads, !s.isReadOnly)
	read, err := s.state.NewRead(selections, needsExistence)
	if err == nil {
		err = followReferences(read, reads)
	}
	if err == nil {
		err = s.state.RecordFailure(s.session.client.getHost().RequireReadFeatures(ctx, selections))
	}
	if err == nil {
		_, span := s.session.startSpan(ctx, "GetItems")
		s.renewBarrier()
		s.call.Run(ctx, read)
		s.renewBarrier()
		s.roundCount += read.Result.RoundCount
		err = read.Err
		endReadSpan(span, len(reads), read.Result.RoundCount, err)
	}
	if err != nil {
		return nil, s.session.wrapError("read", err)
	}
	return convertResult(reads, read.Result), nil
}

func (s *Snapshot) renewBarrier() {
	if s.gaps == nil {
		return
	}
	if expiresAt := s.gaps.RecordProgress(); s.barrier != nil {
		keys, snapshotTs := s.state.GetSnapshotKeys()
		s.barrier.Renew(keys, snapshotTs, expiresAt)
	}
}

// AddWrites buffers copies of writes, for example tx.AddWrites(jubilee.PutValue(key, value)). An
// invalid write makes RunTransaction fail. The only error is [ErrTransactionFinished], after the
// closure has returned, so a call inside the closure may ignore the result.
func (t *Transaction) AddWrites(writes ...Write) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state == nil {
		return ErrTransactionFinished
	}
	for _, write := range writes {
		t.state.AddWrite(writer.Write(write))
	}
	return nil
}
