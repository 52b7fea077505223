package bench

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	// batchConcurrency bounds the transactions of the preload and of the read-back that are in progress.
	batchConcurrency   = 64
	batchCallTimeout   = 10 * time.Second
	batchRetryInterval = 100 * time.Millisecond
	batchLogInterval   = 10 * time.Second
)

// preloadKeys commits the initial data. Each commit keeps its ID across retries, so it applies once.
func (r *runner) preloadKeys(ctx context.Context, commits iter.Seq[*workload.Transaction]) error {
	return r.runBatches(ctx, "preload", commits, func(commit *workload.Transaction) func(context.Context) error {
		var id uuid.UUID
		return func(ctx context.Context) (err error) {
			if id == uuid.Nil {
				if id, err = r.newLocalID(ctx, commit.Writes[0].Key); err != nil {
					return err
				}
			}
			// The settler would abort an ID that is still being retried, so this bypasses caller.commit.
			current := r.newLibraryCaller()
			current.startEvent(history.KindPreload)
			result := current.session.commit(ctx, id, commit)
			current.recordEvent(commit, &result)
			if result.outcome == history.OutcomeAborted {
				id = uuid.Nil
			}
			return result.err
		}
	})
}

// readBack reads every key with no session token, which shows that no acknowledged write was lost
// and that every shard serves.
func (r *runner) readBack(ctx context.Context, reads iter.Seq[*workload.Transaction]) error {
	reads = sampleSequence(reads, cmp.Or(r.options.ReadBackFraction, 1), r.options.Workload.Seed)
	return r.runBatches(ctx, "read-back", reads, func(read *workload.Transaction) func(context.Context) error {
		return func(ctx context.Context) error { return r.newLibraryCaller().read(ctx, read).err }
	})
}

// runBatches executes transactions in a closed loop. It repeats the call that newCall returns for
// each, until the call succeeds or RecoveryTimeout has passed.
func (r *runner) runBatches(ctx context.Context, name string, transactions iter.Seq[*workload.Transaction],
	newCall func(*workload.Transaction) func(context.Context) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(batchConcurrency)
	startTime, logTime, keyCount := time.Now(), time.Now(), 0
	for transaction := range transactions {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return r.retryCall(groupContext, newCall(transaction)) })
		keyCount += len(transaction.Reads) + len(transaction.Writes)
		if time.Since(logTime) > batchLogInterval {
			r.logf("%s: %d keys so far", name, keyCount)
			logTime = time.Now()
		}
	}
	if err := group.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("%s did not succeed within the recovery timeout %s: %w", name, r.options.RecoveryTimeout, err)
	}
	r.logf("%s: %d keys in %.1f s", name, keyCount, time.Since(startTime).Seconds())
	return nil
}

func (r *runner) retryCall(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	for {
		callContext, cancelCall := context.WithTimeout(ctx, batchCallTimeout)
		err := call(callContext)
		cancelCall()
		if err == nil || wait.ForDuration(ctx, batchRetryInterval) != nil {
			return err
		}
	}
}

// waitUntilSettled waits until every failed deletion is repeated and every unknown outcome is settled.
func (r *runner) waitUntilSettled(ctx context.Context) error {
	settled := make(chan struct{})
	go func() {
		r.repeater.group.Wait()
		r.settler.group.Wait()
		close(settled)
	}()
	select {
	case <-settled:
		return context.Cause(ctx)
	case <-time.After(settleDelay + r.options.RecoveryTimeout):
		return fmt.Errorf("%d unknown outcomes were not settled within the recovery timeout %s",
			r.settler.pendingCount.Load(), r.options.RecoveryTimeout)
	}
}
