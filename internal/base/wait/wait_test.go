package wait

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var errTemporary, errFinal = errors.New("temporary"), errors.New("final")

func TestForSuccessStopsAtSuccessOrAFinalError(t *testing.T) {
	for _, expected := range []error{nil, fmt.Errorf("wrapped: %w", errFinal)} {
		results := []error{errTemporary, errTemporary, expected}
		actual := ForSuccess(t.Context(), 0, func() (err error) {
			err, results = results[0], results[1:]
			return err
		}, errFinal)
		require.Equal(t, expected, actual)
	}
}

func TestForSuccessReportsTheLastUninterruptedAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		err := ForSuccess(ctx, time.Second, func() error {
			if err := ForDuration(ctx, 3*time.Second); err != nil {
				return err
			}
			return errTemporary
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, errTemporary)
	})
}

func TestForCallbackAcceptsALateCall(t *testing.T) {
	actual, err := ForCallback(t.Context(), func(done func(int, error)) { done(7, nil) })
	require.NoError(t, err)
	require.Equal(t, 7, actual)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var lateDone func(int, error)
	_, err = ForCallback(ctx, func(done func(int, error)) { lateDone = done })
	require.ErrorIs(t, err, context.Canceled)
	lateDone(7, nil)
}
