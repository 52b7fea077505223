package classic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/commitfault"
	"jubilee.example/jubilee/internal/verify/workload"
	"jubilee.example/jubilee/kv"
)

const minBackoff = time.Millisecond

// attempt is one try of a commit. Each has a new ID, so its status decides only its own tentative versions.
type attempt struct {
	*caller
	transaction *workload.Transaction
	fault       commitfault.Fault
	// keys has every key that the transaction writes, reads or has a condition on.
	keys []*keyState
	id   uuid.UUID
	// conflict is the key of the latest conflict. queue is the one whose permit the commit holds.
	conflict *keyState
	queue    *retryQueue
}

func (c *caller) commitTransaction(ctx context.Context, transaction *workload.Transaction) (bench.SystemResult, error) {
	a := &attempt{caller: c, transaction: transaction}
	a.fault, _ = commitfault.GetFault(ctx)
	for index := range transaction.Writes {
		k := a.getKey(transaction.Writes[index].Key)
		k.writes = append(k.writes, encodeWrite(&transaction.Writes[index]))
	}
	for _, selector := range transaction.Reads {
		a.getKey(selector.Key)
	}
	for _, condition := range transaction.Conditions {
		a.getKey(condition.Key)
	}
	a.conflict = c.retries.findContendedKey(a.keys)
	defer func() { c.retries.releasePermit(a.queue) }()
	for backoff := minBackoff; ; backoff *= 2 {
		if err := a.waitInQueue(ctx); err != nil {
			return bench.SystemResult{}, fmt.Errorf("%w: %w on key %q: %w", jubilee.ErrNotCommitted, jubilee.ErrConflict, a.conflict.key, err)
		}
		a.id = uuid.New()
		result, err := a.runAttempt(ctx)
		if !errors.Is(err, jubilee.ErrConflict) {
			return result, err
		}
		if backoff = min(backoff, c.options.MaxBackoff); wait.ForDuration(ctx, rand.N(backoff)) != nil {
			return result, err
		}
	}
}

// waitInQueue takes the permit of the key of the first conflict, and keeps it until the commit ends.
func (a *attempt) waitInQueue(ctx context.Context) (err error) {
	if a.conflict != nil && a.queue == nil && !a.options.DisableQueues {
		a.queue, err = a.retries.acquirePermit(ctx, a.conflict.key)
	}
	return err
}

// getKey returns the element of a.keys for key, which it adds if there is none.
func (a *attempt) getKey(key string) *keyState {
	index := slices.IndexFunc(a.keys, func(k *keyState) bool { return k.key == key })
	if index < 0 {
		index, a.keys = len(a.keys), append(a.keys, newKeyState(key))
	}
	return a.keys[index]
}

func (a *attempt) runAttempt(ctx context.Context) (result bench.SystemResult, err error) {
	result.ID = a.id
	err = a.lockKeys(ctx)
	if errors.Is(err, commitfault.ErrAbandoned) {
		return result, err
	}
	if err == nil {
		err = a.checkConditions()
	}
	if err != nil {
		return result, a.rollBackKeys(ctx, err)
	}
	for index := range a.transaction.Reads {
		selector := &a.transaction.Reads[index]
		result.Items = append(result.Items, selectItem(a.getKey(selector.Key).committed, selector))
	}
	switch a.fault.AbandonAt {
	case commitfault.AfterAllPrepares:
		return result, commitfault.ErrAbandoned
	case commitfault.AfterSendingCommit:
		a.store.sendOperations(newStatusOperation(kv.CompareAndSwap, a.id, statusCommitted))
		return result, commitfault.ErrAbandoned
	}
	time.Sleep(a.fault.CommitDelay)
	a.fault.CommitDelay = 0
	decided, err := a.decideStatus(ctx, a.id, statusCommitted)
	if err != nil {
		return result, err
	}
	if decided == statusAborted {
		return result, a.rollBackKeys(ctx, jubilee.ErrConflict)
	}
	result.Version = a.witness.observeCommit(a.id)
	if a.fault.AbandonAt != commitfault.BeforeResolve {
		a.finalizeKeys()
	}
	return result, nil
}

// finalizeKeys does not wait for the result. It omits a key whose next writer is already queued.
func (a *attempt) finalizeKeys() {
	operations := make([]*classicpb.Operation, 0, len(a.keys))
	for _, k := range a.keys {
		if a.queue == nil || a.queue.key != k.key || !a.retries.hasSuccessor(a.queue) {
			operations = append(operations, k.newSwap(applyTentative(k.stored)))
		}
	}
	a.store.sendOperations(operations...)
}

// lockKeys writes a tentative version to every key, in parallel. It writes nothing while it knows
// of another lock, and never waits while it holds one. Its CAS also finalizes a decided predecessor.
func (a *attempt) lockKeys(ctx context.Context) error {
	for pending, isRetry := slices.Clone(a.keys), false; len(pending) > 0; isRetry = true {
		// The CAS validates this read, so it needs no quorum.
		if err := a.collectKeys(ctx, pending, kv.GetRelaxed); err != nil {
			return err
		}
		if index := slices.IndexFunc(pending, func(k *keyState) bool { return k.isLocked }); index >= 0 {
			a.conflict = pending[index]
			return jubilee.ErrConflict
		}
		prepareTime := time.Now().UnixMicro()
		records, operations := make([]*classicpb.Record, len(pending)), make([]*classicpb.Operation, len(pending))
		for index, k := range pending {
			records[index] = replaceTentative(k.committed, &classicpb.Tentative{TransactionId: a.id[:], PrepareTimeUs: prepareTime, Writes: k.writes})
			operations[index] = k.newSwap(records[index])
		}
		if a.fault.AbandonAt == commitfault.AfterSomePrepares {
			a.store.sendOperations(operations[:min(a.fault.PrepareCount, len(operations))]...)
			return commitfault.ErrAbandoned
		}
		results, err := a.executeRound(ctx, operations...)
		if err != nil {
			return err
		}
		for index, k := range pending {
			if !results[index].Mismatch {
				k.stored, k.version, k.isLocked = records[index], results[index].Version, true
			}
		}
		// A mismatch is often the predecessor's own finalization, so those keys get one more try. The
		// writes of an update depend on what it read, so it starts again.
		pending = slices.DeleteFunc(pending, func(k *keyState) bool { return k.isLocked })
		if len(pending) > 0 && (isRetry || a.transaction.Kind == workload.Update) {
			a.conflict = pending[0]
			return jubilee.ErrConflict
		}
	}
	return nil
}

func (a *attempt) checkConditions() error {
	for index, condition := range a.transaction.Conditions {
		if !isConditionTrue(a.getKey(condition.Key).committed, condition) {
			return &jubilee.ConditionError{Index: index, Key: condition.Key, Name: condition.Field}
		}
	}
	return nil
}

// rollBackKeys removes the tentative versions of an attempt that never commits, which needs no
// status record. Lazy recovery removes those that it misses. It returns the error of the attempt.
func (a *attempt) rollBackKeys(ctx context.Context, cause error) error {
	if operations := newFinalizations(a.keys, func(k *keyState) bool { return k.isLockedBy(a.id) }); len(operations) > 0 {
		_, _ = a.executeRound(ctx, operations...)
	}
	return fmt.Errorf("%w: %w", jubilee.ErrNotCommitted, cause)
}
