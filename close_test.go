package jubilee_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestCloseEndsAClosureThatWaitsOnItsContext(t *testing.T) {
	t.Parallel()
	waitForContext := func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		if _, err := snapshot.GetItem(ctx, "card"); err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	}
	for _, isReadOnly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			client, startedAt := startCluster(t).Client, time.Now()
			time.AfterFunc(time.Second, func() { _ = client.Close() })
			var err error
			if isReadOnly {
				_, err = client.NewSession().RunReadOnly(t.Context(), waitForContext)
			} else {
				_, err = client.NewSession().RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
					return waitForContext(ctx, &tx.Snapshot)
				})
				require.ErrorIs(t, err, jubilee.ErrNotCommitted)
			}
			require.ErrorIs(t, err, jubilee.ErrClosed)
			require.Equal(t, time.Second, time.Since(startedAt))
		})
	}
}
