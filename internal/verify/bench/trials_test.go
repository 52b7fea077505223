package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTrialsSkipAndCapLaterPhases(t *testing.T) {
	trials := rateTrials{}
	for _, step := range []struct {
		phase                        string
		expectedRate, failedFraction float64
	}{
		{"rate=100,trial", 100, 0},
		{"rate=200,trial", 200, maxFailedFraction},
		{"rate=150,trial", 0, 0},
		{"rate=150,capped,trial", 150, 0},
		{"rate=250,capped", 250, 1},
		{"rate=300,trial", 300, 0.002},
		{"rate=400,trial", 0, 0},
		{"rate=400", 400, 0},
		{"rate=400,trial,workload=commits", 400, 0},
		{"rate=300,capped,trial", 200, 0.5},
		{"rate=300,capped", 150, 0},
		{"rate=50,capped,trial", 50, 0.5},
		{"rate=300,capped", 0, 0},
	} {
		phase, err := ParsePhase(step.phase)
		require.NoError(t, err)
		phase.Rate = trials.selectRate(phase)
		if assert.InDelta(t, step.expectedRate, phase.Rate, 0, step.phase); phase.Rate > 0 {
			trials.addResult(phase, Summary{FailedFraction: step.failedFraction})
		}
	}
}
