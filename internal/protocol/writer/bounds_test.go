package writer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func newAddition(delta int64, bounds *CounterBounds) Write {
	return Write{Key: "k", Kind: record.Operation_ADD_COUNTER, Name: "n", Delta: delta, Bounds: bounds}
}

func TestBoundsBecomeARangeOfStoredValues(t *testing.T) {
	const lowest, highest = math.MinInt64, math.MaxInt64
	always, never, quota := CounterBounds{lowest, highest}, CounterBounds{1, 0}, &CounterBounds{0, 10}
	put := Write{Key: "k", Kind: record.Operation_PUT, Counters: map[string]int64{"n": 9}}
	for name, c := range map[string]struct {
		writes   []Write
		expected CounterBounds
	}{
		"one addition":       {[]Write{newAddition(3, quota)}, CounterBounds{-3, 7}},
		"earlier addition":   {[]Write{newAddition(-5, nil), newAddition(3, quota)}, CounterBounds{2, 12}},
		"other key":          {[]Write{{Key: "other", Kind: record.Operation_DELETE}, newAddition(3, quota)}, CounterBounds{-3, 7}},
		"within after a put": {[]Write{put, newAddition(1, quota)}, always},
		"above after a put":  {[]Write{put, newAddition(2, quota)}, never},
		"below after a put":  {[]Write{put, newAddition(-10, quota)}, never},
		"no lower bound":     {[]Write{newAddition(1, &CounterBounds{lowest, 0})}, CounterBounds{lowest, -1}},
		"no upper bound":     {[]Write{newAddition(-1, &CounterBounds{0, highest})}, CounterBounds{1, highest}},
		"unreachable":        {[]Write{newAddition(lowest, quota)}, never},
	} {
		conditions := appendBoundConditions(nil, c.writes)
		require.Len(t, conditions, 1, name)
		require.Equal(t, c.expected, CounterBounds{conditions[0].Counter, conditions[0].derived.maxCounter}, name)
	}
}

func TestBoundsAreValidatedAndPartOfTheDigest(t *testing.T) {
	digests := map[string]bool{}
	for _, bounds := range []*CounterBounds{nil, {0, 1}, {0, 2}, {1, 2}} {
		commit, err := NewCommit(testShardCount, &Session{}, CommitRequest{Writes: []Write{newAddition(1, bounds)}})
		require.NoError(t, err)
		digests[string(commit.plan.digest)] = true
	}
	require.Len(t, digests, 4)
	_, err := NewCommit(testShardCount, &Session{}, CommitRequest{Writes: []Write{newAddition(1, &CounterBounds{2, 1})}})
	require.ErrorIs(t, err, ErrInvalidArgument)
	require.ErrorContains(t, err, `minimum 2 of counter "n" exceeds its maximum 1`)
}
