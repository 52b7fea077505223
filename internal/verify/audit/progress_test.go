package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestProgressTrialPermitsOnlyAnOverload(t *testing.T) {
	for _, test := range []struct {
		trial     progressTrial
		isStarved bool
	}{
		{progressTrial{count: 6, maxCount: 6}, false},
		{progressTrial{count: 7, maxCount: 6}, true},
		{progressTrial{err: jubilee.ErrOverloaded}, false},
		{progressTrial{err: context.DeadlineExceeded}, true},
		{progressTrial{err: errors.Join(jubilee.ErrOverloaded, jubilee.ErrShardUnavailable)}, true},
	} {
		require.Equal(t, test.isStarved, test.trial.isStarved(), "%+v", test.trial)
	}
	recorded := &history{}
	recorded.addCall(&call{Start: recorded.getNextSequence(), Method: "Progress", Result: resultStarved})
	require.Equal(t, []string{"read-progress"}, convertSlice(checkHistory(recorded, time.Minute), func(v violation) string { return v.Kind }))
}
