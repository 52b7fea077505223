package writerhost

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestResumedCallYieldsOnlyWhileItsNodeIsBusy(t *testing.T) {
	runModel(t, 1000, time.Millisecond, func(t *testing.T, c *modelCluster) {
		measureYield := func(parkedDuration, remainingTime time.Duration) time.Duration {
			now := c.host.getElapsed()
			c.host.recordNewCall(now + remainingTime)
			c.host.yieldToNewCalls(t.Context(), &waiter{shards: []int{0}}, now-parkedDuration, now+remainingTime)
			return c.host.getElapsed() - now
		}
		require.Zero(t, measureYield(time.Second, time.Minute))

		windowCost := c.node.limit.Load()
		c.node.usedCost.Add(windowCost)
		require.Equal(t, yieldFactor*time.Second, measureYield(time.Second, time.Minute))
		require.Equal(t, 2*time.Second, measureYield(time.Minute, 2*time.Second))

		time.AfterFunc(time.Second, func() { c.node.removeCost(windowCost) })
		require.InDelta(t, time.Second+maxYieldInterval/2, measureYield(time.Minute, time.Minute), float64(maxYieldInterval/2))
	})
}

func TestBacklogOfAFailoverResumesEvenlyAndInTimeOnBusyNodes(t *testing.T) {
	runModel(t, 1000, time.Millisecond, func(t *testing.T, c *modelCluster) {
		const parkedDuration, remainingTime = 1200 * time.Millisecond, 3800 * time.Millisecond
		time.Sleep(parkedDuration)
		windowCost := c.node.limit.Load()
		c.node.usedCost.Add(windowCost)
		defer c.node.removeCost(windowCost)
		var yields []time.Duration
		for range 100 {
			now := c.host.getElapsed()
			c.host.recordNewCall(now + remainingTime)
			c.host.admitResumedCall(t.Context(), &waiter{shards: []int{0}}, now-parkedDuration, now+remainingTime)()
			yields = append(yields, c.host.getElapsed()-now)
		}
		require.LessOrEqual(t, slices.Max(yields), remainingTime/2)
		require.Greater(t, slices.Max(yields), remainingTime/3)
		require.Less(t, slices.Min(yields), remainingTime/6)
	})
}

func TestOnlyACallOfASilentShardJoinsTheBacklogOfALongOutage(t *testing.T) {
	runModel(t, 1000, time.Millisecond, func(t *testing.T, c *modelCluster) {
		now := c.getElapsed()
		c.host.recordOutage(now-2*longOutage, now)
		for shardSilence, expected := range map[time.Duration]bool{0: true, longOutage / 2: false, 2 * longOutage: true} {
			w := newWaiter()
			w.RequestAdmission(shardSilence)
			require.Equal(t, expected, c.host.isInLongBacklog(w, now-time.Second), shardSilence)
		}
	})
}

const parkedCommitCount = 400

// parkCommits starts parkedCommitCount commits of one client with timeout, and returns after outageDuration. All messages are still dropped then.
func parkCommits(t *testing.T, timeout, outageDuration time.Duration) (*model, *callGroup) {
	m := newModel(t, 3, 1)
	return m, m.startCommitsInOutage(timeout, outageDuration)
}

// startCommitsInOutage is parkCommits for an existing model.
func (m *model) startCommitsInOutage(timeout, outageDuration time.Duration) *callGroup {
	calls := &callGroup{}
	m.clients[0].host.options.DefaultTimeout = timeout
	m.isDropped.Store(new(func(*message.Message) bool { return true }))
	for index := range parkedCommitCount {
		m.group.Go(func() {
			calls.addResult(0, m.clients[0].runCall(map[string]bool{fmt.Sprint("key/", index): true}, true))
		})
	}
	time.Sleep(outageDuration)
	return calls
}

// Two commits resume at first. Each that ends makes room for at most two more, however idle the nodes appear.
func TestBacklogDoesNotResumeBeforeReportsIncludeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 1)
		// The window of a new client would admit some commits only at the end of the outage. Those resume as after a failover.
		m.clients[0].host.gate.limit.Store(initialLimit)
		m.startCommitsInOutage(10*time.Second, 8*time.Second)
		require.EqualValues(t, parkedCommitCount, m.clients[0].host.inFlightCount.Load())
		for _, node := range m.nodes {
			node.diskDelay.Store(int64(maxSpareQueueing))
		}
		var beginCount, commitCount, earlyCount atomic.Int64
		var requestIDs sync.Map
		m.isDropped.Store(new(func(m *message.Message) bool {
			if m.GetCommit() != nil {
				commitCount.Add(1)
			} else if m.GetBegin() != nil {
				if _, isCopy := requestIDs.LoadOrStore(m.RequestId, true); !isCopy && beginCount.Add(1) > 2+2*commitCount.Load() {
					earlyCount.Add(1)
				}
			}
			return false
		}))
		m.group.Wait()
		require.Positive(t, commitCount.Load())
		require.Zero(t, earlyCount.Load())
	})
}

func TestWholeBacklogResumesOnIdleNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, calls := parkCommits(t, 20*time.Second, 10*time.Second)
		m.isDropped.Store(nil)
		m.group.Wait()
		require.Len(t, calls.latencies, parkedCommitCount)
	})
}

// The nodes have learned their normal latency before the syncs became slow, so they report a queue.
func TestWholeBacklogResumesOnIdleNodesWithSlowSyncs(t *testing.T) {
	for _, syncDuration := range []time.Duration{120 * time.Millisecond, 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			m, calls := parkCommits(t, 10*time.Second, 4*time.Second)
			for _, node := range m.nodes {
				node.syncDuration.Store(int64(syncDuration))
			}
			m.isDropped.Store(nil)
			m.group.Wait()
			require.Equal(t, 1.0, calls.getDoneShare(), "sync of %s: %s", syncDuration, calls)
		})
	}
}

func TestResumedCallYieldsToNewCallsAndConfirmedQueues(t *testing.T) {
	const queueing = 3 * sparseTarget / 2
	for name, test := range map[string]struct {
		sample                         writer.LatencySample
		hasNewCalls, isExpectedToYield bool
	}{
		"slow disk":            {writer.LatencySample{Queueing: queueing, Latency: queueing, ServiceTime: queueing}, false, false},
		"slow disk, new calls": {writer.LatencySample{Queueing: queueing, Latency: queueing, ServiceTime: queueing}, true, true},
		"queue in transit":     {writer.LatencySample{Queueing: queueing, Latency: queueing}, false, true},
		"distant node":         {writer.LatencySample{Latency: queueing}, true, false},
		"throttled node":       {writer.LatencySample{Queueing: time.Second}, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newModel(t, 3, 1).clients[0]
			require.NoError(t, client.runCall(map[string]bool{"key": true}, false))
			if !test.hasNewCalls {
				time.Sleep(newCallLifetime)
			}
			found, _ := client.host.findNode(0)
			for range delayGroupSize {
				found.ObserveReply(test.sample, client.host.getElapsed())
			}
			if test.sample.Queueing == time.Second {
				sendReport(client.host, found.id, time.Second)
			}
			require.Equal(t, !test.isExpectedToYield, client.host.hasSpareCapacity([]int{0}, client.host.getElapsed()), name)
		})
	}
}

func TestHealthyCallsSucceedWhenShardsReturnAtHighLoad(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const baselineRate = 800
		const rate = baselineRate / 2 * 8 / 10 // 80% of the halved capacity.
		m := newModel(t, 6, 32)
		m.hasUniqueKeys = true
		m.offerLoad(baselineRate, baselineDuration, nil)
		m.halveCapacity()
		m.offerLoad(rate, 3*time.Second, nil)
		m.isDropped.Store(new(func(sent *message.Message) bool { return m.getLeader(int(sent.Shard)) == 1 }))
		m.offerLoad(rate, 8*time.Second, nil)
		m.isDropped.Store(nil)
		_, healthyCalls := m.offerLoad(rate, 8*time.Second, m.nodes[0])
		m.group.Wait()
		require.NotEmpty(t, healthyCalls.latencies)
		require.GreaterOrEqual(t, healthyCalls.getDoneShare(), 0.999, healthyCalls.String())
	})
}

func TestLoadIsNotRefusedWhenSyncsBecomeSlower(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const rate = 400
		m := newModel(t, 6, 16)
		m.hasUniqueKeys = true
		m.reportsSyncTime.Store(true)
		m.offerLoad(rate, baselineDuration, nil)
		for _, node := range m.nodes {
			node.syncDuration.Store(int64(150 * time.Millisecond))
		}
		_, calls := m.offerLoad(rate, 10*time.Second, nil)
		m.group.Wait()
		t.Log(calls)
		require.Equal(t, 1.0, calls.getDoneShare())
	})
}

func TestOverloadIsRefusedAlthoughSyncsAreSlow(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	result := runFault(t, saturationTransient, func(m *model, messageGaps map[*process]time.Duration) *process {
		m.reportsSyncTime.Store(true)
		for _, node := range m.nodes {
			node.syncDuration.Store(int64(50 * time.Millisecond))
			node.messageCost.Store(int64(2 * messageGaps[node]))
		}
		return nil
	})
	result.others.requireNoCollapse(t)
}
