package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
)

func TestTransactionIsSafeForConcurrentUse(t *testing.T) {
	t.Parallel()
	const goroutineCount, writeCount = 8, 2000
	session := startCluster(t).Client.NewSession()
	runConcurrently := func(task func(key string) error) error {
		var group errgroup.Group
		for index := range goroutineCount {
			group.Go(func() error { return task(fmt.Sprint("key/", index)) })
		}
		return group.Wait()
	}
	checkCount := func(ctx context.Context, snapshot *jubilee.Snapshot, key string) error {
		item, err := snapshot.GetItem(ctx, key)
		if actual := item.Counters["count"]; err == nil && actual != writeCount {
			err = fmt.Errorf("counter of %q is %d, expected %d", key, actual, writeCount)
		}
		return err
	}
	require.NoError(t, runTransaction(t.Context(), session, func(ctx context.Context, tx *jubilee.Transaction) error {
		return runConcurrently(func(key string) error {
			for range writeCount {
				tx.AddWrites(jubilee.AddCounter(key, "count", 1))
			}
			return checkCount(ctx, &tx.Snapshot, key)
		})
	}))
	_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		return runConcurrently(func(key string) error { return checkCount(ctx, snapshot, key) })
	})
	require.NoError(t, err)
}

func TestWriteThatRacesWithClosureReturnIsCommittedOrRefused(t *testing.T) {
	t.Parallel()
	session, acceptedCounts := startCluster(t).Client.NewSession(), make(chan int)
	require.NoError(t, runTransaction(t.Context(), session, func(_ context.Context, tx *jubilee.Transaction) error {
		started := make(chan struct{})
		go func() {
			count := 0
			for close(started); count < 10_000 && tx.AddWrites(jubilee.AddCounter("key", "count", 1)) == nil; {
				count++
			}
			acceptedCounts <- count
		}()
		<-started
		return nil
	}))
	require.EqualValues(t, <-acceptedCounts, readItem(t, session, "key").Counters["count"])
}

func TestClosureContextHasDefaultTimeout(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	checkDeadline := func(ctx context.Context) error {
		if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || time.Until(deadline) > time.Minute {
			return errors.New("the context lacks the deadline of DefaultTimeout")
		}
		return nil
	}
	require.NoError(t, runTransaction(t.Context(), session, func(ctx context.Context, _ *jubilee.Transaction) error { return checkDeadline(ctx) }))
	_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, _ *jubilee.Snapshot) error { return checkDeadline(ctx) })
	require.NoError(t, err)
}
