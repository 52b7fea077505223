package writerhost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/throttle"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// With smallClientRate, each of smallClientCount clients sends each of 24 nodes about three requests per second.
const smallClientCount, smallClientRate = 120, 1800

// runSmallClients gives the node of key "hot" capacityShare of the capacity that it needs, and all others enough.
func runSmallClients(t *testing.T, hotKeys []string, capacityShare float64, body func(t *testing.T, m *model, target *process)) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 24, smallClientCount)
		m.hotKeys = hotKeys
		for _, node := range m.nodes {
			node.diskDelay.Store(int64(20 * time.Millisecond))
		}
		target := m.nodes[m.getLeader(record.GetKeyShard("hot", m.placement.GetShardCount()))-1]
		m.offerLoad(smallClientRate, baselineDuration, nil)
		target.messageCost.Store(int64(float64(baselineDuration) / capacityShare / float64(sumCounts(target.takeMessageCounts()))))
		body(t, m, target)
	})
}

func TestSaturatedNodeOfSmallClientsRefusesOnlyItsExcess(t *testing.T) {
	for name, hotKeys := range map[string][]string{"hot key": {"hot"}, "slow machine": nil} {
		t.Run(name, func(t *testing.T) {
			runSmallClients(t, hotKeys, 0.6, func(t *testing.T, m *model, target *process) {
				first, firstOthers := m.offerLoad(smallClientRate, 4*time.Second, target)
				affected, others := m.offerLoad(smallClientRate, 4*time.Second, target)
				target.messageCost.Store(0)
				m.offerLoad(smallClientRate, 2*time.Second, target)
				later, _ := m.offerLoad(smallClientRate, time.Second, target)
				m.group.Wait()
				t.Logf("first: %v\nthen: %v\nothers: %v", first, affected, others)
				assert.Less(t, first.failureCount, len(first.latencies)/10)
				assert.Greater(t, affected.getDoneShare(), 0.4)
				assert.Less(t, affected.failureCount, len(affected.refusalLatencies)/20, "the excess is refused")
				assert.Less(t, getPercentile(affected.latencies, 50), time.Second)
				assert.Equal(t, 1.0, later.getDoneShare(), "the refusals end with the excess")
				assert.Empty(t, append(firstOthers.refusalLatencies, others.refusalLatencies...))
				assert.Less(t, getPercentile(others.latencies, 90), 150*time.Millisecond)
			})
		})
	}
}

func TestBriefSaturationOnlyDelaysSmallClients(t *testing.T) {
	runSmallClients(t, []string{"hot"}, 0.4, func(t *testing.T, m *model, target *process) {
		during, _ := m.offerLoad(smallClientRate, time.Second, target)
		target.messageCost.Store(target.messageCost.Load() / 8)
		after, _ := m.offerLoad(smallClientRate, 3*time.Second, target)
		m.group.Wait()
		assert.Equal(t, 1.0, during.getDoneShare(), during)
		assert.Equal(t, 1.0, after.getDoneShare(), after)
	})
}

// sendReport passes h the report of node nodeID, which has had a long queue for duration.
func sendReport(h *Host, nodeID uint32, duration time.Duration) {
	var controller throttle.Controller
	var report throttle.Report
	for now := time.Duration(0); now < duration; now += throttle.Period {
		report, _ = controller.Update(nodeID, 0, time.Second, throttle.MaxDelay, now)
	}
	h.observeThrottleReports([]uint64{uint64(report)})
}

// Reports of node 1 for shard 0.
const quarterShareReport, delayReport = 1<<32 | 1<<7 | 32, 1<<32 | 32 // The delay is 300 ms.

func TestAllOperationsOfACallShareOneRank(t *testing.T) {
	runModel(t, 1000, 0, func(t *testing.T, c *modelCluster) {
		const callCount, operationCount = 4000, 3
		c.host.concurrency.isLatencyBound.Store(true) // That is no exemption.
		c.host.observeThrottleReports([]uint64{quarterShareReport})
		var admittedCounts [operationCount]int
		for range callCount {
			now := c.getElapsed()
			state := admissionState{arrivedAt: now}
			for index := range operationCount {
				reserved, err := c.host.reserveCapacity(t.Context(), &state, nil, []int{0}, now, now+defaultTimeout)
				if releaseRoom(reserved); err != nil {
					require.ErrorIs(t, err, errShed)
					break
				}
				admittedCounts[index]++
			}
			require.Equal(t, now, c.getElapsed())
		}
		require.InEpsilon(t, callCount/4, admittedCounts[0], 0.2)
		require.Equal(t, admittedCounts[0], admittedCounts[operationCount-1])
	})
}

func TestCallWaitsForADelayOnceAndOnlyIfItHasTheTime(t *testing.T) {
	runModel(t, 1000, 0, func(t *testing.T, c *modelCluster) {
		c.host.observeThrottleReports([]uint64{delayReport})
		state := admissionState{arrivedAt: c.getElapsed()}
		refusedAt, err := c.host.passThrottles(t.Context(), &state, []int{0}, state.arrivedAt+350*time.Millisecond)
		require.ErrorIs(t, err, errShed)
		require.Equal(t, state.arrivedAt, refusedAt)
		for range 2 {
			passedAt, err := c.host.passThrottles(t.Context(), &state, []int{0}, state.arrivedAt+defaultTimeout)
			require.NoError(t, err)
			require.Equal(t, 300*time.Millisecond, passedAt-state.arrivedAt)
		}
	})
}

func TestAdmittedCallPassesTheQueueOfAFullWindow(t *testing.T) {
	runModel(t, 1000, 0, func(t *testing.T, c *modelCluster) {
		c.host.gate.limit.Store(minLimit)
		c.node.limit.Store(minLimit)
		var states [5]admissionState
		now := c.getElapsed()
		for index, expectedError := range []error{nil, nil, errQueueTimeout, nil, errQueueTimeout} {
			states[index].isAdmitted = index == 3
			reserved, err := c.host.reserveCapacity(t.Context(), &states[index], nil, []int{0}, now, now+time.Millisecond)
			defer releaseRoom(reserved)
			require.ErrorIs(t, err, expectedError, index)
		}
	})
}
