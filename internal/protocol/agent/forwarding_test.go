package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

const forwardedEvent = "T1 resolved on shard 1"

// listUnresolvedAttempt gives shard 1 a resolvedTs that no outcome exceeds, and a version of t1 in its unresolved list.
func (h *harness) listUnresolvedAttempt(prepareTs hlc.Timestamp) {
	h.resolvedState = &record.ResolvedState{
		ResolvedTs: hlc.Infinity, UnresolvedVersions: []*record.UnresolvedVersion{{Attempt: t1.getAttempt(1), PrepareTs: prepareTs}},
	}
}

func TestOutcomeIsRetainedUntilEveryShardHasResolvedIt(t *testing.T) {
	for name, decide := range map[string]step{"committed": t1.sendCommit(), "retracted": t1.sendRetraction()} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(nil)
			prepareTs := h.agent.clock.Read()
			h.resolvedState = &record.ResolvedState{ResolvedTs: prepareTs - 1}
			t1.sendPrepare(setField("a")).run(h)
			decide.run(h)
			h.advanceTime(10 * h.agent.config.OutcomeRetention)
			h.listUnresolvedAttempt(prepareTs)
			for range 2 { // The first Resolve is lost.
				h.events = nil
				h.advanceTime(2 * h.agent.config.CollectInterval)
				require.Contains(t, h.events, forwardedEvent)
			}
			h.resolvedState = &record.ResolvedState{ResolvedTs: h.agent.clock.Read()}
			h.advanceTime(2 * h.agent.config.CollectInterval)
			require.Empty(t, h.agent.forwarder.recentOutcomes)
			require.Empty(t, h.agent.forwarder.oldOutcomes)
		})
	}
}

func TestLaterOutcomesDoNotEvictOutcomeThatAShardNeeds(t *testing.T) {
	h := newHarness(nil)
	prepareTs := h.agent.clock.Read()
	t1.requireCommit(t, h, setField("a"))
	for range 3 * maxRecentOutcomes {
		h.agent.forwarder.retainOutcome(&attemptState{Attempt: t2.getAttempt(1).Decode()}, 0)
	}
	require.Len(t, h.agent.forwarder.recentOutcomes, maxRecentOutcomes)
	require.Len(t, h.agent.forwarder.oldOutcomes, maxOldOutcomes)
	h.listUnresolvedAttempt(prepareTs)
	h.advanceTime(time.Minute)
	require.Contains(t, h.events, forwardedEvent)
}
