package directorylock

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockExcludesASecondCallerUntilItIsClosed(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		first, err := Acquire(t.Context(), directory)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = Acquire(ctx, directory)
		require.ErrorContains(t, err, "another command is still changing "+directory)

		time.AfterFunc(time.Second, func() { first.Close() })
		second, err := Acquire(t.Context(), directory)
		require.NoError(t, err)
		require.NoError(t, second.Close())
	})
}
