package writerhost

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

var (
	modelNodeCount   = flag.Int("nodes", 18, "number of storage nodes in the model")
	modelClientCount = flag.Int("clients", 9, "number of clients in the model")
	modelRate        = flag.Int("rate", 600, "calls per second in the model")
)

const (
	baselineDuration = 2 * time.Second
	// A saturation needs this long to reach its steady state.
	saturationTransient = 10 * time.Second
	steadyDuration      = 6 * time.Second
)

// steadyState describes the load after the transient of a fault.
type steadyState struct {
	affected, others *callGroup
	// targetCounts and nodeCounts hold the messages that the target and all nodes received.
	targetCounts, nodeCounts map[string]int
}

// runFault injects a fault into a loaded model. inject receives the mean time between the messages that each
// process received before, and returns the target.
func runFault(t *testing.T, transientDuration time.Duration, inject func(m *model, messageGaps map[*process]time.Duration) *process) (result steadyState) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, *modelNodeCount, *modelClientCount)
		m.offerLoad(*modelRate, baselineDuration, nil)
		messageGaps := map[*process]time.Duration{}
		for _, p := range slices.Concat(m.nodes, m.clients) {
			messageGaps[p] = baselineDuration / time.Duration(sumCounts(p.takeMessageCounts()))
		}
		target := inject(m, messageGaps)
		affected, others := m.offerLoad(*modelRate, transientDuration, target)
		for p := range messageGaps {
			p.takeMessageCounts()
		}
		result.affected, result.others = m.offerLoad(*modelRate, steadyDuration, target)
		result.nodeCounts = map[string]int{}
		for p := range messageGaps {
			counts := p.takeMessageCounts()
			if p == target {
				result.targetCounts = counts
			}
			for kind, count := range counts {
				if p.agents != nil {
					result.nodeCounts[kind] += count
				}
			}
		}
		m.group.Wait()
		t.Logf("transient, affected: %v\ntransient, others: %v\naffected: %v\nothers: %v\ntarget: %v\nall nodes: %v",
			affected, others, result.affected, result.others, result.targetCounts, result.nodeCounts)
	})
	return result
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func (g *callGroup) getDoneShare() float64 {
	return float64(len(g.latencies)) / float64(len(g.latencies)+len(g.refusalLatencies)+g.failureCount)
}

// requireNoCollapse checks calls that were offered at twice the capacity.
func (g *callGroup) requireNoCollapse(t *testing.T) {
	t.Helper()
	assert.Greater(t, g.getDoneShare(), 0.3)
	assert.Less(t, g.failureCount, len(g.refusalLatencies)/20, "the excess is refused")
	assert.Less(t, getPercentile(g.refusalLatencies, 50), 50*time.Millisecond)
}

func (g *callGroup) requireUnaffected(t *testing.T) {
	t.Helper()
	assert.Equal(t, 1.0, g.getDoneShare())
	assert.Less(t, getPercentile(g.latencies, 90), 10*modelStoreDelay)
}

func TestSaturatedNodeGetsOnlyWhatItCanServe(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	result := runFault(t, saturationTransient, func(m *model, messageGaps map[*process]time.Duration) *process {
		m.nodes[0].messageCost.Store(int64(2 * messageGaps[m.nodes[0]]))
		return m.nodes[0]
	})
	result.affected.requireNoCollapse(t)
	result.others.requireUnaffected(t)
	assert.Less(t, result.targetCounts["Copy"], sumCounts(result.targetCounts)/20)
}

func TestSlowStoreServerDoesNotDelayTheShardsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var groups [2]callGroup // By server.
		m := newModelWithServers(t, 3, 1, len(groups))
		m.offerLoad(*modelRate, baselineDuration, nil)
		m.group.Wait()
		m.serverDelays[0].Store(int64(time.Second))
		for index := range 10_000 {
			time.Sleep(time.Millisecond)
			m.group.Go(func() {
				key, startTime := fmt.Sprint("card/", index), time.Now()
				err := m.clients[0].runCall(map[string]bool{key: true}, index%2 == 0)
				groups[record.GetKeyShard(key, m.placement.GetShardCount())%len(groups)].addResult(time.Since(startTime), err)
			})
		}
		m.group.Wait()
		t.Logf("slow server: %v\nother server: %v", &groups[0], &groups[1])
		groups[1].requireUnaffected(t)
	})
}

func TestSaturatedClientDoesNotCollapse(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	result := runFault(t, saturationTransient, func(m *model, messageGaps map[*process]time.Duration) *process {
		m.clients[0].messageCost.Store(int64(2 * messageGaps[m.clients[0]]))
		return m.clients[0]
	})
	result.affected.requireNoCollapse(t)
	result.others.requireUnaffected(t)
}

func TestSaturatedClusterDoesNotCollapse(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	result := runFault(t, saturationTransient, func(m *model, messageGaps map[*process]time.Duration) *process {
		var gapSum time.Duration
		for _, node := range m.nodes {
			gapSum += messageGaps[node]
		}
		for _, node := range m.nodes {
			node.messageCost.Store(int64(2*gapSum) / int64(len(m.nodes)))
		}
		return nil
	})
	result.others.requireNoCollapse(t)
	assert.Less(t, result.nodeCounts["Copy"], sumCounts(result.nodeCounts)/20)
}

// One request of each client is more than a node serves in its target delay, so windows alone cannot hold its queue.
func TestManySmallClientsDoNotOverloadTheCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, rate = 3, 1200
		m := newModel(t, nodeCount, 160)
		m.offerLoad(rate, baselineDuration, nil)
		m.halveCapacity()
		m.offerLoad(rate, saturationTransient, nil)
		_, calls := m.offerLoad(rate, steadyDuration, nil)
		m.offerLoad(rate/4, 2*time.Second, nil)
		_, laterCalls := m.offerLoad(rate/4, time.Second, nil)
		m.group.Wait()
		t.Log(calls)
		calls.requireNoCollapse(t)
		assert.Less(t, getPercentile(calls.latencies, 90), 2*time.Second)
		assert.Equal(t, 1.0, laterCalls.getDoneShare())
	})
}

func TestAdmittedCallsStayFastAtTwiceTheCapacity(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const rate = 2000
		m := newModel(t, 3, 16)
		m.offerLoad(rate, baselineDuration, nil)
		m.halveCapacity()
		_, firstCalls := m.offerLoad(rate, 4*time.Second, nil)
		_, calls := m.offerLoad(rate, 4*time.Second, nil)
		m.offerLoad(rate/3, 2*time.Second, nil)
		_, laterCalls := m.offerLoad(rate*2/5, 2*time.Second, nil)
		m.group.Wait()
		t.Log(firstCalls, calls, laterCalls)
		assert.Less(t, getPercentile(firstCalls.latencies, 90), time.Second)
		assert.Greater(t, calls.getDoneShare(), 0.85/2)
		assert.Less(t, getPercentile(calls.latencies, 90), 300*time.Millisecond)
		assert.Equal(t, 1.0, laterCalls.getDoneShare(), "the short queues do not sustain the refusals")
	})
}

// Over a third of the calls need the saturated node, so the clients refuse a large share.
func TestOneSaturatedNodeDoesNotLowerTheTargetsOfTheOthers(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const rate = 1000
		m := newModel(t, 9, 4)
		m.offerLoad(rate, baselineDuration, nil)
		m.nodes[0].messageCost.Store(int64(4*baselineDuration) / int64(sumCounts(m.nodes[0].takeMessageCounts())))
		m.offerLoad(rate, 6*time.Second, nil)
		_, calls := m.offerLoad(rate, 2*time.Second, nil)
		for _, client := range m.clients {
			assert.InDelta(t, 1, client.host.gate.severity.getFactor(), 0)
		}
		m.group.Wait()
		assert.Less(t, calls.getDoneShare(), 1-2*mildRefusedShare)
	})
}

// The nodes repeatedly assume that their queueing is normal, and withdraw that.
func TestLongOverloadDoesNotBecomeNormal(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const rate = 400
		m := newModel(t, 3, 40)
		m.offerLoad(rate, baselineDuration, nil)
		m.halveCapacity()
		m.offerLoad(rate, 30*time.Second, nil)
		_, calls := m.offerLoad(rate, time.Minute, nil)
		m.group.Wait()
		t.Log(calls)
		calls.requireNoCollapse(t)
		assert.Less(t, getPercentile(calls.latencies, 90), 2*time.Second)
	})
}

// halveCapacity lets each node handle half of the messages that it has received in baselineDuration.
func (m *model) halveCapacity() {
	for _, node := range m.nodes {
		node.messageCost.Store(int64(2*baselineDuration) / int64(sumCounts(node.takeMessageCounts())))
	}
}

func TestStallingNodeCausesNoFailure(t *testing.T) {
	result := runFault(t, 0, func(m *model, messageGaps map[*process]time.Duration) *process {
		m.nodes[0].messageCost.Store(int64(messageGaps[m.nodes[0]] / 3))
		m.nodes[0].stallTime.Store(int64(modelStallTime))
		return m.nodes[0]
	})
	assert.Equal(t, 1.0, result.affected.getDoneShare())
	result.others.requireUnaffected(t)
}

// The node has a third of the capacity that its load needs, until its leaders would have moved.
func TestBriefSaturationOfANodeDelaysItsCalls(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const rate = 2000
		m := newModel(t, 6, 30)
		m.offerLoad(rate, baselineDuration, nil)
		target := m.nodes[0]
		target.messageCost.Store(int64(3*baselineDuration) / int64(sumCounts(target.takeMessageCounts())))
		_, during := m.offerLoad(rate, 1500*time.Millisecond, nil)
		target.messageCost.Store(0)
		_, after := m.offerLoad(rate, time.Second, nil)
		m.group.Wait()
		assert.Equal(t, 1.0, during.getDoneShare(), during)
		assert.Equal(t, 1.0, after.getDoneShare(), after)
	})
}

func TestSlowDisksCauseNoRefusalOfALightLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 1)
		m.offerLoad(100, baselineDuration, nil)
		for _, node := range m.nodes {
			node.diskDelay.Store(int64(400 * time.Millisecond))
		}
		_, calls := m.offerLoad(2, time.Minute, nil)
		m.group.Wait()
		assert.Empty(t, calls.refusalLatencies)
		assert.Equal(t, 1.0, calls.getDoneShare(), calls)
	})
}

func TestClientOfWideCallsLearnsALongerRoundTrip(t *testing.T) {
	n := newFullGate(20)
	now := time.Duration(0)
	for _, latency := range []time.Duration{time.Millisecond, 400 * time.Millisecond} {
		for range 1000 {
			now += 20 * time.Millisecond
			n.ObserveReply(writer.LatencySample{Latency: latency}, now)
		}
	}
	assert.False(t, n.client.IsCongested(now))
}

func TestStallingClientCausesNoFailure(t *testing.T) {
	result := runFault(t, 0, func(m *model, _ map[*process]time.Duration) *process {
		m.clients[0].stallTime.Store(int64(modelStallTime))
		return m.clients[0]
	})
	assert.Equal(t, 1.0, result.affected.getDoneShare())
	result.others.requireUnaffected(t)
}

// The commits take 100 to 300 ms, and twice that on a tenth of the nodes.
func TestSlowAndVariableNodesCauseNoFailure(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	result := runFault(t, 0, func(m *model, _ map[*process]time.Duration) *process {
		for index, node := range m.nodes {
			if node.meanJitter.Store(int64(50 * time.Millisecond)); index%10 == 0 {
				node.meanJitter.Store(int64(100 * time.Millisecond))
			}
		}
		return nil
	})
	assert.Equal(t, 1.0, result.others.getDoneShare())
}

func TestJitterCausesNoFailure(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	result := runFault(t, 0, func(m *model, _ map[*process]time.Duration) *process {
		for _, p := range slices.Concat(m.nodes, m.clients) {
			p.meanJitter.Store(int64(25 * time.Millisecond))
		}
		return nil
	})
	assert.Equal(t, 1.0, result.others.getDoneShare())
}

// The least windows of these clients keep more than a few requests in progress on each node.
func TestLightLoadOfManyClientsResumesOnSlowerDisks(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const rate = 200
		m := newModel(t, 3, 16)
		m.hasUniqueKeys = true // Two such slow commits in turn would exceed modelCallTimeout.
		m.offerLoad(rate, baselineDuration, nil)
		for _, diskDelay := range []time.Duration{130 * time.Millisecond, 600 * time.Millisecond} {
			for _, node := range m.nodes {
				node.diskDelay.Store(int64(diskDelay))
			}
			m.offerLoad(rate, 30*time.Second, nil)
			_, calls := m.offerLoad(rate, 10*time.Second, nil)
			m.offerLoad(rate, modelCallTimeout, nil)
			synctest.Wait()
			t.Log(calls)
			assert.Equal(t, 1.0, calls.getDoneShare(), "disk delay %s", diskDelay)
		}
		m.group.Wait()
	})
}

// Their windows bound the queue, so these callers only wait.
func TestFewClientsOfSlowNodesAreNotRefused(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, nodeCount, 2)
			m.offerLoad(100, baselineDuration, nil)
			for _, node := range m.nodes {
				node.diskDelay.Store(int64(300 * time.Millisecond))
			}
			for caller := range 16 {
				m.group.Go(func() {
					for index := range 10 {
						keys := map[string]bool{}
						for keyIndex := range modelKeysPerCall {
							keys[fmt.Sprint(caller, "/", index, "/", keyIndex)] = true
						}
						assert.NotErrorIs(t, m.clients[caller%2].runCall(keys, true), writer.ErrOverloaded, "%d nodes", nodeCount)
					}
				})
			}
			m.group.Wait()
		})
	}
}

func TestReplyToAReadCarriesTheRemainingTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 1)
		assert.NoError(t, m.clients[0].runCall(map[string]bool{"key": true}, false))
		assert.InDelta(t, (modelCallTimeout - 2*modelStoreDelay).Milliseconds(), m.replyTimeoutMs.Load(), 6)
	})
}

// Each store operation of a request adds to its latency, and none of that is a queue in the client.
func TestSlowDisksDoNotShrinkTheWindowOfTheWholeClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 1)
		m.offerLoad(100, time.Second, nil)
		for _, node := range m.nodes {
			node.diskDelay.Store(int64(400 * time.Millisecond))
		}
		m.offerLoad(100, 3*time.Second, nil)
		assert.GreaterOrEqual(t, m.clients[0].host.gate.limit.Load(), int64(initialLimit))
		m.group.Wait()
	})
}

func TestLightLoadIsNotRefusedWhenDisksBecomeSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 200
		m := newModel(t, 3, 16)
		m.hasUniqueKeys = true
		m.offerLoad(rate, baselineDuration, nil)
		for _, node := range m.nodes {
			node.diskDelay.Store(int64(300 * time.Millisecond))
		}
		_, calls := m.offerLoad(rate, 10*time.Second, nil)
		m.group.Wait()
		assert.Equal(t, 1.0, calls.getDoneShare(), calls.String())
	})
}
