package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// Closures use 70% of the capacity of one key. A fifth of them also need a shard that is cut off for a time. They hold the
// lock of the key until their writers find that shard down, and their backlog has the highest priority when it returns.
func TestCutOffShardCausesNoRefusalOnAHealthyKey(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, speedup := range []time.Duration{10, 22} {
		l := newClosureLoad(t)
		l.speedup = speedup
		findAgent := func(key string) *modelProcess { return l.agents[record.GetKeyShard(key, len(l.agents))] }
		cutOffAgent := findAgent("card0")
		require.NotSame(t, cutOffAgent, findAgent("card1"))
		require.NotSame(t, cutOffAgent, findAgent("board"))
		rate := 0.7 * l.runWorkers(8, time.Second/2, func() modelClosure { return newUpdate("board", "card1") })
		affected := &closureLoad{latencyModel: l.latencyModel, t: t, timeout: l.timeout}
		offerLoad := func(duration time.Duration) {
			l.offerClosures(int(0.8*rate), duration, func() modelClosure {
				if l.drawChance(0.25) {
					affected.startClosure(newUpdate("board", "card0"), func() {})
				}
				return newUpdate("board", "card1")
			})
		}
		cutOffAgent.extraLatency = time.Hour
		offerLoad(l.timeout)
		assert.Empty(t, l.refusalLatencies, "during the cut, at %.0f closures per second", rate)
		l.resetResults()
		cutOffAgent.extraLatency = 0
		clear(cutOffAgent.lastArrivals)
		offerLoad(l.timeout / 2)
		l.waitForClosures()
		assert.Empty(t, l.refusalLatencies, "after the cut, at %.0f closures per second", rate)
		assert.Empty(t, l.otherErrors)
		assert.NotEmpty(t, affected.commitLatencies)
	}
}
