package storage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

// stallNode delays all frames of node for longer than an election timeout, and then lets it run for
// healthyDuration. It reports whether the node leads afterwards.
func (s *simulation) stallNode(node *simulatedNode, healthyDuration time.Duration) (isLeader bool) {
	const stallDuration = 2 * electionTicks * simulatedTick
	node.resumeTime = time.Now().Add(stallDuration)
	s.runForDuration(stallDuration + healthyDuration)
	return node.getStatus().IsReadyLeader
}

func TestLeadershipReturnsOnlyAfterRepeatedStallsEnd(t *testing.T) {
	for seed := range uint64(2) {
		runSimulation(t, seed, func(s *simulation) {
			preferred := s.nodes[0]
			s.waitUntilConverged()
			s.runForDuration(3 * time.Second)
			require.True(s.t, s.stallNode(preferred, 3*time.Second), "the preferred replica leads after a single stall")
			for stallIndex := range 5 {
				require.False(s.t, s.stallNode(preferred, 3*time.Second), "the preferred replica leads after repeated stall %d", stallIndex)
			}
			s.runUntil("the preferred replica leads", 10*time.Second, func() bool { return preferred.getStatus().IsReadyLeader })
		})
	}
}

// stallPattern repeats a stall of duration. The period of frequentStalls is no multiple of the heartbeat interval.
type stallPattern struct{ duration, period time.Duration }

var rareStalls, frequentStalls = stallPattern{4 * testTick, 30 * testTick}, stallPattern{3 * testTick, 87 * testTick / 10}

// stallLinks delays the frames of the selected links periodically, as a retransmission by TCP does.
func (c *cluster) stallLinks(stalls stallPattern, isSelected func(link) bool) {
	var mutex sync.Mutex
	queues, startTime := map[link][]sentMessage{}, time.Now()
	c.network.setFilter(func(sent sentMessage) bool {
		remaining := stalls.duration - time.Since(startTime)%stalls.period
		if remaining <= 0 || !isSelected(sent.link) {
			return true
		}
		mutex.Lock()
		defer mutex.Unlock()
		if queues[sent.link] = append(queues[sent.link], sent); len(queues[sent.link]) == 1 {
			time.AfterFunc(remaining, func() {
				mutex.Lock()
				queue := queues[sent.link]
				delete(queues, sent.link)
				mutex.Unlock()
				for _, queued := range queue {
					c.deliverMessage(queued)
				}
			})
		}
		return false
	})
}

const lossyNode, observationTicks = 3, 800

// lossScenario begins its first stall leadTime before the heartbeats of the idle nodes.
type lossScenario struct {
	stalls                     stallPattern
	leadTime, detectionTimeout time.Duration
}

// startClusterWithLossyNode returns loss.detectionTimeout after the first stall begins. isUniform extends the stalls to all links.
func startClusterWithLossyNode(t *testing.T, loss lossScenario, isUniform *atomic.Bool) *cluster {
	const shardCount, heartbeatInterval = 6, heartbeatTicks * testTick
	c := startCluster(t, shardCount, func(config *Config) {
		config.MinBalancedRate = 4000
		config.TakeRequestCount = func(int) uint64 { return 0 }
	})
	c.waitUntilBalanced()
	advanceClock(t, observationTicks*testTick)
	advanceClock(t, time.Until(time.Now().Truncate(heartbeatInterval).Add(2*heartbeatInterval-loss.leadTime)))
	c.stallLinks(loss.stalls, func(l link) bool { return l.from == lossyNode || l.to == lossyNode || isUniform.Load() })
	advanceClock(t, loss.detectionTimeout)
	return c
}

func TestLeadersLeaveANodeWithLossyLinksOnlyIfOthersAreBetter(t *testing.T) {
	for _, loss := range []lossScenario{
		{rareStalls, testTick / 2, 100 * testTick}, {rareStalls, 3 * testTick / 2, 100 * testTick}, {frequentStalls, testTick / 2, 200 * testTick},
	} {
		t.Run(fmt.Sprintf("period=%s,leadTime=%s", loss.stalls.period, loss.leadTime), func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				var isUniform atomic.Bool
				c := startClusterWithLossyNode(t, loss, &isUniform)
				listTerms := func() (terms []uint64) {
					for _, status := range c.getStatus(1).Shards {
						terms = append(terms, status.Term)
					}
					return terms
				}
				require.Equal(t, []int{3, 3, 0}, []int{c.countLeaders(1), c.countLeaders(2), c.countLeaders(lossyNode)})
				require.True(t, c.getNode(lossyNode).IsSlow())
				terms := listTerms()
				advanceClock(t, observationTicks*testTick)
				require.Equal(t, terms, listTerms(), "terms during the loss of one node")

				isUniform.Store(true)
				c.waitUntilBalanced()
				advanceClock(t, electionTimeout) // Node 1 learns the terms.
				terms = listTerms()
				advanceClock(t, observationTicks*testTick)
				require.Equal(t, terms, listTerms(), "terms during the loss of all nodes")
			})
		})
	}
}

// Each stall of 4 ticks delays the heartbeats by only 1.5.
func TestLeadersLeaveAnIdleNodeWhoseStallsBeginAfterAHeartbeat(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		leaderCount := startClusterWithLossyNode(t, lossScenario{rareStalls, 5 * testTick / 2, 100 * testTick}, &atomic.Bool{}).countLeaders(lossyNode)
		knownbug.ExpectFailure(t, "stalls-between-heartbeats-undetected", func(t require.TestingT) { require.Zero(t, leaderCount) })
	})
}

// Node 2 no longer hears the leader and lags, so only node 3 can be elected, which still hears it.
func TestFollowerAbandonsALeaderOnlyIfItsOwnLinkIsUnstableToo(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1, func(config *Config) { config.DemotionTimeout = time.Hour })
		c.waitUntilBalanced()
		term := c.getStatus(3).Shards[0].Term
		c.network.blockLinks([]NodeID{1}, []NodeID{2})
		c.createKeys(0, "key", 1)
		advanceClock(t, quietPeriod)
		require.Equal(t, term, c.getStatus(3).Shards[0].Term)

		c.stallLinks(frequentStalls, func(l link) bool { return l == link{from: 1, to: 3} })
		advanceClock(t, 200*testTick)
		require.True(t, c.getStatus(3).Shards[0].IsReadyLeader)
		c.requireKeys(0, "key", 1)
	})
}
