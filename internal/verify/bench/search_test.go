package bench

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// searchModel runs a search in simulated time, in which every probe drains for drainDuration.
func searchModel(t *testing.T, drainDuration time.Duration, isMet func(rate float64, duration time.Duration) bool) (float64, error) {
	var elapsed time.Duration
	rate, err := rateSearch{
		hasTimeFor: func(duration time.Duration) bool {
			return elapsed+probeWarmup+duration+drainDuration <= maxSearchDuration
		},
		runProbe: func(rate float64, duration time.Duration) (bool, error) {
			elapsed += probeWarmup + duration + drainDuration
			return isMet(rate, duration), nil
		},
	}.findRate()
	assert.LessOrEqual(t, elapsed, maxSearchDuration)
	return rate, err
}

func TestSearchFindsTheCapacity(t *testing.T) {
	for _, capacity := range []float64{20, 170, 1000, 7300, 300_000} {
		rate, err := searchModel(t, time.Second, func(rate float64, _ time.Duration) bool { return rate <= capacity })
		require.NoError(t, err)
		assert.LessOrEqual(t, rate, capacity)
		assert.GreaterOrEqual(t, rate, math.Floor(capacity/searchPrecision*searchMargin))
	}
}

func TestSearchToleratesOneStallWhileDoubling(t *testing.T) {
	probeCount := 0
	rate, err := searchModel(t, 0, func(rate float64, _ time.Duration) bool {
		probeCount++
		return probeCount != 2 && rate <= 20_000
	})
	require.NoError(t, err)
	assert.Greater(t, rate, 18_000.0)
}

func TestSearchRejectsARateThatOnlyAShortProbeSustains(t *testing.T) {
	rate, err := searchModel(t, 0, func(rate float64, duration time.Duration) bool {
		return rate <= 6000 || rate <= 7500 && duration <= refineProbeDuration
	})
	require.NoError(t, err)
	assert.LessOrEqual(t, rate, 6000.0)
	assert.Greater(t, rate, 6000*confirmStep*searchMargin)
}

func TestSearchReturnsAPassingRateWhenTimeEnds(t *testing.T) {
	rate, err := searchModel(t, 30*time.Second, func(rate float64, _ time.Duration) bool { return rate <= 100_000 })
	require.NoError(t, err)
	assert.Equal(t, 16_000*searchMargin, rate)
}

func TestSearchFailsWithoutAPassingRate(t *testing.T) {
	_, err := searchModel(t, 0, func(float64, time.Duration) bool { return false })
	assert.ErrorIs(t, err, errNoRate)

	_, err = rateSearch{
		hasTimeFor: func(time.Duration) bool { return true },
		runProbe:   func(float64, time.Duration) (bool, error) { return false, context.Canceled },
	}.findRate()
	assert.ErrorIs(t, err, context.Canceled)
}

func TestProbeStopsOnlyWhenItCannotPass(t *testing.T) {
	var options Options
	options.applyDefaults()
	start := time.Now()
	late, failed := newMeter(start, time.Hour), newMeter(start, time.Hour)
	for range 100 {
		require.False(t, late.hasExceededLimits(&options, 9999))
		late.addReply(&workload.Transaction{Kind: workload.Read}, &reply{outcome: history.OutcomeOK}, start, start.Add(2*options.ReadLimit))
		late.addReply(&workload.Transaction{Kind: workload.Commit}, &reply{outcome: history.OutcomeOK}, start, start.Add(options.CommitLimit/2))
	}
	require.True(t, late.hasExceededLimits(&options, 9999))
	failed.addUnstarted(failureShed, 10, start)
	require.False(t, failed.hasExceededLimits(&options, 10_000))
	require.True(t, failed.hasExceededLimits(&options, 9999))
}

func TestLimits(t *testing.T) {
	var options Options
	options.applyDefaults()
	assert.True(t, options.meetsLimits(Summary{SucceededCount: 1, CommitP99Ms: 50, ReadP99Ms: 25, FailedFraction: 0.001}))
	assert.False(t, options.meetsLimits(Summary{SucceededCount: 1, CommitP99Ms: 50.1}))
	assert.False(t, options.meetsLimits(Summary{SucceededCount: 1, ReadP99Ms: 25.1}))
	assert.False(t, options.meetsLimits(Summary{SucceededCount: 1, FailedFraction: 0.0011}))
	assert.False(t, options.meetsLimits(Summary{}))
}
