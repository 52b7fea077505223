package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestProgressTrialFailsIfEveryRepetitionIsRefused(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.True(t, runUntilAdmitted(ctx, func(context.Context) progressTrial { return progressTrial{err: jubilee.ErrOverloaded} }).isStarved())
}

func TestProgressTrialPermitsOnlyAnOverload(t *testing.T) {
	for _, test := range []struct {
		trial     progressTrial
		isStarved bool
	}{
		{progressTrial{count: 6, maxCount: 6}, false},
		{progressTrial{count: 7, maxCount: 6}, true},
		{progressTrial{count: 7, maxCount: 6, err: jubilee.ErrOverloaded}, true},
		{progressTrial{err: jubilee.ErrOverloaded}, false},
		{progressTrial{err: context.DeadlineExceeded}, true},
		{progressTrial{err: errors.Join(jubilee.ErrOverloaded, jubilee.ErrShardUnavailable)}, true},
	} {
		next := test.trial
		result := runUntilAdmitted(t.Context(), func(context.Context) (trial progressTrial) {
			trial, next = next, progressTrial{} // A repetition succeeds.
			return trial
		})
		require.Equal(t, test.isStarved, result.isStarved(), "%+v", test.trial)
	}
	recorded := &history{}
	recorded.addCall(&call{Start: recorded.getNextSequence(), Method: "Progress", Result: resultStarved})
	require.Equal(t, []string{"read-progress"}, convertSlice(checkHistory(recorded, time.Minute), func(v violation) string { return v.Kind }))
}
