package writerhost

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// newCalibratedModel returns a model of the bundled store, each of whose nodes is fully busy at capacity calls per second.
// Only the first half of its clients have made calls.
func newCalibratedModel(t *testing.T, nodeCount, clientCount, capacity int) *model {
	m := newModel(t, nodeCount, 2*clientCount)
	m.hasUniqueKeys, m.activeClients = true, m.clients[:clientCount]
	m.reportsSyncTime.Store(true)
	m.offerLoad(capacity, time.Second, nil)
	for _, node := range m.nodes {
		node.messageCost.Store(int64(time.Second) / int64(sumCounts(node.takeMessageCounts())))
	}
	return m
}

func TestSuddenOverloadKeepsTheGoodputAndEndsWithItsCause(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const capacity = 1000
	for _, test := range []struct {
		clientCount, loadFactor int
		isColdStart             bool
	}{{16, 2, false}, {16, 5, true}, {200, 2, true}, {200, 5, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := newCalibratedModel(t, 6, test.clientCount, capacity)
				_, before := m.offerLoad(capacity*7/10, time.Second, nil)
				if test.isColdStart {
					m.activeClients = m.clients[test.clientCount:]
				}
				_, onset := m.offerLoad(test.loadFactor*capacity, 4*time.Second, nil)
				_, steady := m.offerLoad(test.loadFactor*capacity, 3*time.Second, nil)
				m.offerLoad(capacity*7/10, 3*time.Second, nil)
				_, after := m.offerLoad(capacity*7/10, time.Second, nil)
				m.group.Wait()
				t.Logf("before: %v\nonset: %v\nsteady: %v\nafter: %v", before, onset, steady, after)
				assert.Greater(t, len(onset.latencies), 4*capacity*85/100)
				assert.Greater(t, len(steady.latencies), 3*capacity*85/100)
				assert.Less(t, onset.failureCount+steady.failureCount, capacity/50)
				assert.Less(t, getPercentile(steady.refusalLatencies, 75), 100*time.Millisecond)
				assert.Less(t, getPercentile(steady.latencies, 90), 1500*time.Millisecond)
				assert.Equal(t, 1.0, after.getDoneShare())
				assert.Less(t, getPercentile(after.latencies, 50), getPercentile(before.latencies, 50)*3/2)
			})
		})
	}
}

// Each process stalls for 5% of the time, and a typical call takes 250 ms.
func TestBusyClusterWithStallsAndJitterRefusesNothing(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const capacity, duration, meanStallGap, maxStall = 1600, 12 * time.Second, 4 * time.Second, 400 * time.Millisecond
		m := newCalibratedModel(t, 12, 48, capacity)
		endTime := time.Now().Add(duration)
		for _, p := range slices.Concat(m.nodes, m.activeClients) {
			p.meanJitter.Store(int64(20 * time.Millisecond))
			random := rand.New(rand.NewPCG(uint64(p.address), 1))
			m.group.Go(func() {
				for time.Now().Before(endTime) {
					time.Sleep(time.Duration(random.ExpFloat64() * float64(meanStallGap)))
					p.stalledUntil.Store(int64(time.Since(m.origin)) + random.Int64N(int64(maxStall)))
				}
			})
		}
		_, calls := m.offerLoad(capacity*7/10, duration, nil)
		m.group.Wait()
		t.Log(calls)
		assert.Equal(t, 1.0, calls.getDoneShare())
	})
}

// Such callers start no further calls while they wait, so their backlog is bounded.
func TestFixedNumberOfCallersIsOnlyDelayed(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		m := newCalibratedModel(t, 6, 40, 1000)
		calls, endTime := &callGroup{}, time.Now().Add(8*time.Second)
		for caller := range 600 {
			m.group.Go(func() {
				for index := 0; time.Now().Before(endTime); index++ {
					keys, startTime := map[string]bool{}, time.Now()
					for keyIndex := range modelKeysPerCall {
						keys[fmt.Sprint(caller, "/", index, "/", keyIndex)] = true
					}
					err := m.activeClients[caller%len(m.activeClients)].runCall(keys, index%3 == caller%3)
					if calls.addResult(time.Since(startTime), err); err != nil {
						return
					}
				}
			})
		}
		m.group.Wait()
		t.Log(calls)
		assert.Equal(t, 1.0, calls.getDoneShare())
	})
}

func TestSlowNodeDoesNotFillTheWindowOfASmallClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 40)
		m.hasUniqueKeys = true
		m.offerLoad(500, time.Second, nil)
		m.group.Wait()
		m.nodes[0].diskDelay.Store(int64(time.Second))
		healthy := &callGroup{}
		for index := range 600 {
			time.Sleep(time.Millisecond)
			key, startTime := fmt.Sprint("card/", index), time.Now()
			m.group.Go(func() {
				err := m.clients[0].runCall(map[string]bool{key: true}, false)
				if m.getLeader(record.GetKeyShard(key, m.placement.GetShardCount())) != 1 {
					healthy.addResult(time.Since(startTime), err)
				}
			})
		}
		m.group.Wait()
		t.Log(healthy)
		healthy.requireUnaffected(t)
	})
}
