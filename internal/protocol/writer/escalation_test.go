package writer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunModeOfAReferencedReadAfterALateShard(t *testing.T) {
	for name, c := range map[string]struct {
		previous, expected runMode
		roundCount         int
		isRateLimited      bool
	}{
		"ordinary phase":           {previous: runOrdinary, roundCount: maxOrdinaryPhaseRounds - 1, expected: runRefreshed},
		"end of that phase":        {previous: runRefreshed, roundCount: maxOrdinaryPhaseRounds, expected: runSynchronized},
		"after a synchronized run": {previous: runSynchronized, roundCount: 31, expected: runLocked},
		"beyond the rate limit":    {previous: runOrdinary, roundCount: 9, isRateLimited: true, expected: runLocked},
	} {
		h := newHarness(t)
		read := h.startRead(0)
		if h.writer.hasLateShardsUntil = Never; c.isRateLimited {
			h.writer.nextRefreshAt = h.now + 2*maxRefreshBacklog
		}
		read.ownEscalation, read.Result.RoundCount = escalation{conflictCount: h.writer.config.MaxOrdinaryRounds, mode: c.previous}, c.roundCount
		read.selectRunMode()
		require.Equal(t, c.expected, read.ownEscalation.mode, name)
	}
}

func TestOrdinaryRunEndsWithTheOrdinaryPhase(t *testing.T) {
	read := newHarness(t).startRead(0)
	read.hasFollowedReferences, read.earlierRoundCount, read.Result.RoundCount = true, maxOrdinaryPhaseRounds-2, maxOrdinaryPhaseRounds-1
	require.False(t, read.hasExhaustedRun())
	read.Result.RoundCount++
	require.True(t, read.hasExhaustedRun())
}
