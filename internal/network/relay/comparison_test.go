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
	for range duration / time.Millisecond {
		c.now = c.now.Add(time.Millisecond)
		for index, meter := range c.meters {
			work := otherWork
			if index < len(firstWork) {
				work = firstWork[index]
			}
			batch := requestBatch{ownCount: work.rate, period: work.period}
			if relayIndex := int(c.now.UnixMilli()) % len(c.meters); relayIndex != index && !c.meters[relayIndex].getLoad().isSlow() {
				batch.relay, batch.relayReport = topology.NodeID(relayIndex+1), c.meters[relayIndex].getReport()
			}
			meter.addRequests(c.now, batch)
		}
	}
	for index, meter := range c.meters {
		if meter.getLoad().isSlow() {
			slowIndexes = append(slowIndexes, index)
		}
	}
	return slowIndexes
}

func TestOnlyHotNodesLoseTheirRelayDuty(t *testing.T) {
	const period = 2500 * time.Microsecond
	c, normal, hot := newTestMeters(10), nodeWork{5, period}, nodeWork{15, period}
	require.Empty(t, c.runLoad(time.Second, normal, nodeWork{9, period}, nodeWork{5, 10 * period}), "more shards, and long cycles")
	require.Equal(t, []int{0, 1}, c.runLoad(hotSampleCount*loadSamplePeriod, normal, hot, hot), "two hot keys")
	for range 20 {
		require.Equal(t, []int{0}, c.runLoad(loadSamplePeriod, normal, nodeWork{8, period}), "hysteresis")
	}
	require.Empty(t, c.runLoad(time.Second, nodeWork{15, 10 * period}), "an overload of all")
	require.Empty(t, c.runLoad(time.Second, normal, hot, hot, hot, hot), "too many for the others to take their clients")
	require.Empty(t, c.runLoad(5*time.Second, nodeWork{5, 0}, nodeWork{15, 0}), "a loop with slack")
}

// The reports are older than a node's own sample.
func TestSuddenLoadOnAllNodesMakesNoneHot(t *testing.T) {
	c := newTestMeters(10)
	for index, meter := range c.meters {
		meter.sampleTime = meter.sampleTime.Add(-time.Duration(index) * loadSamplePeriod / 10)
	}
	c.runLoad(time.Second, nodeWork{1, time.Millisecond})
	for range 200 {
		require.Empty(t, c.runLoad(10*time.Millisecond, nodeWork{20, time.Millisecond}))
	}
}

func TestRelaysOfThePreviousReleaseMakeNoNodeHot(t *testing.T) {
	var comparison cellComparison
	for range 2 * hotSampleCount {
		for relay := range topology.NodeID(9) {
			comparison.addReport(relay+1, workReport{})
		}
		isHot, penalty := comparison.updateState(workReport{30, 90}, true)
		require.False(t, isHot)
		require.Zero(t, penalty)
	}
}

func TestPenaltyFollowsTheExcessOverTheMedianUtilization(t *testing.T) {
	for _, test := range []struct {
		own, median uint8
		expected    load
	}{{40, 60, 0}, {65, 60, 0}, {75, 60, 10}, {100, 30, maxUtilizationPenalty}, {100, 98, 0}} {
		var comparison cellComparison
		for relay, utilization := range []uint8{10, test.median, 100} {
			comparison.addReport(topology.NodeID(relay+1), workReport{30, utilization})
		}
		_, penalty := comparison.updateState(workReport{30, test.own}, true)
		require.Equal(t, test.expected, penalty, "utilization %d, median %d", test.own, test.median)
	}
}
