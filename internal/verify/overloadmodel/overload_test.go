package overloadmodel

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/verify/testtier"
)

// capacity is the rate at which every node would be fully busy, if a call cost what it does without queueing.
const capacity = 1000

var seed = flag.Uint64("seed", 1, "Seed of the traffic and the latencies. The order of goroutines still varies.")

func TestClusterKeepsGoodputInOverloadAndRecovers(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const normalRate, excessiveRate = 0.7 * capacity, 1.4 * capacity
		l := newLoad(t, *seed)
		l.runPhase(normalRate, time.Second)
		l.cluster.resetUnitCounts()
		calibration := l.runPhase(normalRate, time.Second)
		l.cluster.calibrateProcessors(calibration.duration, normalRate/capacity)
		before := l.runPhase(normalRate, 2*time.Second)
		overload := l.runPhase(excessiveRate, 8*time.Second)
		recovery := l.runPhase(normalRate, 3*time.Second)
		after := l.runPhase(normalRate, time.Second)
		l.waitForCalls()
		t.Logf("\nbefore: %v\noverload: %v\nrecovery: %v\nafter: %v", before, overload, recovery, after)

		assert.Zero(t, before.refusalCount+before.failureCount+after.refusalCount+after.failureCount)
		assert.Greater(t, overload.getGoodput(), 0.78*capacity)
		assert.Less(t, overload.failureCount+recovery.failureCount, len(overload.latencies)/100, "the excess is refused")
		assert.Less(t, overload.divideByDoneCount(overload.messageCount), 1.3*before.divideByDoneCount(before.messageCount))
		assert.Less(t, after.getPercentile(50), before.getPercentile(50)*2)
		for name, later := range map[string]*phase{"overload": overload, "recovery": recovery, "after": after} {
			assert.Greater(t, later.divideByDoneCount(later.orderedCount), 0.7*before.divideByDoneCount(before.orderedCount), "required orders in phase %s", name)
		}
	})
}
