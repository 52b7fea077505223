package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

// nodeWork is the steady state of a node. Its rate is in requests per millisecond.
type nodeWork struct {
	rate   int
	period time.Duration
}

// testMeters are the nodes of one cell. Those that are not slow forward to the others.
type testMeters struct {
	meters []*loadMeter
	now    time.Time
}

func newTestMeters(nodeCount int) *testMeters {
	c := &testMeters{now: time.Unix(1, 0)}
	for range nodeCount {
		c.meters = append(c.meters, &loadMeter{isSlow: func() bool { return false }, sampleTime: c.now, clients: map[uint64]struct{}{}})
	}
	return c
}

// runLoad gives the first nodes firstWork, and the others otherWork. It returns the indexes of the nodes that are slow after duration.
func (c *testMeters) runLoad(duration time.Duration, otherWork nodeWork, firstWork ...nodeWork) (slowIndexes []int) {
	for step := range int(duration / time.Millisecond) {
		c.now = c.now.Add(time.Millisecond)
		for index, meter := range c.meters {
			work := otherWork
			if index < len(firstWork) {
				work = firstWork[index]
			}
			batch := requestBatch{ownCount: work.rate}
			if relayIndex := step % len(c.meters); relayIndex != index && !c.meters[relayIndex].getLoad().isSlow() {
				batch.relay, batch.relayWork = topology.NodeID(relayIndex+1), c.meters[relayIndex].getWork()
			}
			meter.addRequests(c.now, work.period, batch)
		}
	}
	for index, meter := range c.meters {
		if meter.getLoad().isSlow() {
			slowIndexes = append(slowIndexes, index)
		}
	}
	return slowIndexes
}

func TestOnlyOutliersOfACellLoseTheirRelayDuty(t *testing.T) {
	const period = 2500 * time.Microsecond
	c, normal, hot := newTestMeters(10), nodeWork{5, period}, nodeWork{15, period}
	require.Empty(t, c.runLoad(time.Second, normal, nodeWork{7, 2 * period}))
	require.Equal(t, []int{0, 1}, c.runLoad(loadSamplePeriod, normal, hot, hot), "two hot keys")
	for range 20 {
		require.Equal(t, []int{0}, c.runLoad(loadSamplePeriod, normal, nodeWork{7, period}), "hysteresis")
	}
	require.Equal(t, []int{0}, c.runLoad(time.Second, normal, nodeWork{5, 4 * period}), "a slow machine")
	require.Empty(t, c.runLoad(2*time.Second, nodeWork{15, 10 * period}), "an overload of all")
	require.Empty(t, c.runLoad(5*time.Second, nodeWork{5, 0}, nodeWork{15, 0}), "a loop with slack")
}

func TestRelaysOfThePreviousReleaseMakeNoOutlier(t *testing.T) {
	var detector outlierDetector
	for relay := range topology.NodeID(9) {
		detector.addReport(relay+1, ownWork{})
	}
	require.False(t, detector.updateState(ownWork{requestRate: 30, period: 20}))
}
