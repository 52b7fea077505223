package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testNodeID, testShard = 1 << 31, 8191

// controllerRun updates a Controller once per Period.
type controllerRun struct {
	Controller
	now time.Duration
}

func (c *controllerRun) holdQueueing(queueing, duration time.Duration) (report Report) {
	for range duration / Period {
		c.now += Period
		report, _ = c.Update(testNodeID, testShard, queueing, c.now)
	}
	return report
}

func TestLevelFollowsTheQueueingAfterATrigger(t *testing.T) {
	var c controllerRun
	for range 3 {
		require.Zero(t, c.holdQueueing(TriggerQueueing, time.Minute))
		require.Zero(t, c.holdQueueing(time.Hour, (triggerCount-1)*Period), "a stall")
	}
	require.InDelta(t, triggerLevel+maxRise, c.holdQueueing(time.Hour, Period).GetLevel(), 0)
	report := c.holdQueueing(targetQueueing+2*halvingDelay, time.Second)
	require.InDelta(t, 2, report.GetLevel(), 0)
	require.EqualValues(t, []int{testNodeID, testShard}, []int{int(report.GetNodeID()), report.GetShard()})
	require.InDelta(t, maxLevel, c.holdQueueing(time.Hour, time.Second).GetLevel(), 0)
	require.InDelta(t, maxLevel-2, c.holdQueueing(0, 2*doublingInterval).GetLevel(), 0)
	require.Zero(t, c.holdQueueing(0, holdDuration).GetLevel())
	require.True(t, c.isActive)
	c.holdQueueing(0, (maxLevel-2)*doublingInterval-Period)
	require.False(t, c.isActive)
}

func TestOnlyASustainedBacklogStartsShedding(t *testing.T) {
	var c controllerRun
	require.False(t, c.holdQueueing(time.Second, 3500*time.Millisecond).IsShedding(), "a brief saturation")
	require.False(t, c.holdQueueing(0, 2*time.Second).IsShedding(), "its end")
	for range 20 {
		c.holdQueueing(0, 800*time.Millisecond)
		require.False(t, c.holdQueueing(time.Second, 200*time.Millisecond).IsShedding(), "repeated stalls")
	}
	require.False(t, c.holdQueueing(targetQueueing+halvingDelay, time.Minute).IsShedding(), "a short backlog")
	require.True(t, c.holdQueueing(time.Second, 3*time.Second).IsShedding())
	require.True(t, c.holdQueueing(targetQueueing+halvingDelay, time.Minute).IsShedding(), "the refusals have removed the backlog")
	require.False(t, c.holdQueueing(targetQueueing+time.Millisecond, 10*time.Second).IsShedding(), "the excess has ended")
}

func TestFollowerKeepsTheNewestReportUntilItDecays(t *testing.T) {
	var f Follower
	requireShare := func(now time.Duration, expectedShare float64, isExpectedShedding bool) {
		t.Helper()
		share, isShedding := f.GetShare(now)
		require.InDelta(t, expectedShare, share, 0)
		require.Equal(t, isExpectedShedding, isShedding)
	}
	requireShare(0, 1, false)
	f.ObserveReport(newReport(1, 0, 255, 1, false), 0)
	requireShare(0, 0.5, false)
	f.ObserveReport(newReport(1, 0, 0, 2, true), 0)
	f.ObserveReport(newReport(1, 0, 254, 5, true), 0)
	requireShare(reportLifetime, 0.25, true)
	requireShare(2*reportLifetime, 0.5, true)
	requireShare(3*reportLifetime, 1, false)
	f.ObserveReport(newReport(1, 0, 200, 3, false), 3*reportLifetime) // The node has restarted.
	requireShare(3*reportLifetime, 0.125, false)
	f.ObserveReport(newReport(1, 0, 201, 3, true), 3*reportLifetime)
	requireShare(6*reportLifetime, 0.5, false)
}

func TestTableHoldsTheNewestReportOfEachController(t *testing.T) {
	const ownID, serverCount = 100, 2
	table := NewTable(ownID, serverCount)
	newest, otherServer := newReport(1, 2, 2, 1, false), newReport(1, 1, 1, 1, false)
	for _, report := range []Report{newReport(1, 0, 1, 1, false), newest, newReport(1, 4, 1, 1, false), otherServer} {
		table.AddReport(report, 0)
	}
	require.Equal(t, []uint64{uint64(newest), uint64(otherServer)}, table.GetReports(0))
	require.Empty(t, table.GetReports(forwardDuration))

	for nodeID := range uint32(ownID) {
		table.AddReport(newReport(nodeID+1, 0, 0, 1, false), forwardDuration)
	}
	reports := table.GetReports(forwardDuration)
	require.Len(t, reports, maxForwardedCount+1)
	require.EqualValues(t, ownID, Report(reports[maxForwardedCount]).GetNodeID())
}
