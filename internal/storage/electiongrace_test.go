package storage

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

// startBusyCluster returns a balanced cluster whose shards report a high rate, and exchange frames on every tick.
func startBusyCluster(t *testing.T, shardCount int, adjustments ...func(*Config)) *cluster {
	c := startCluster(t, shardCount, append(adjustments, func(config *Config) {
		config.MinBalancedRate = 4000
		config.TakeRequestCount = func(int) uint64 { return 150 }
	})...)
	c.waitUntilBalanced()
	ticker, stopped := time.NewTicker(testTick/4), make(chan struct{})
	t.Cleanup(func() { ticker.Stop(); close(stopped) })
	leader := c.getNode(1)
	go func() {
		for {
			select {
			case <-ticker.C:
				leader.Submit(0, kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: "key"}}}, func([]kv.Result, error) {})
			case <-stopped:
				return
			}
		}
	}()
	advanceClock(t, quietPeriod+returnMeasurementTicks*testTick)
	return c
}

func TestSilenceOfASaturatedLeaderCausesAnElectionOnlyLater(t *testing.T) {
	for index := range 5 { // Without the leader's grace, about one run in six passes.
		t.Run(strconv.Itoa(index), requireLateElectionOfSaturatedLeader)
	}
}

func requireLateElectionOfSaturatedLeader(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startBusyCluster(t, 1, func(config *Config) { // No handover off the slow links raises the term during the first silence.
			config.OnHandoverPlanned, config.IsReadyForHandover = func(int) {}, func(int) bool { return false }
		})
		var isSaturated atomic.Bool
		c.network.setFilter(func(sent sentMessage) bool {
			if isSaturated.Load() {
				time.AfterFunc(2*testTick, func() { c.deliverMessage(sent) })
			}
			return !isSaturated.Load()
		})
		isReplacedAfter := func(silence time.Duration) bool {
			term := c.getStatus(1).Shards[0].Term
			c.isolateNode(1)
			advanceClock(t, silence)
			c.reconnectNode(1)
			advanceClock(t, 2*electionTimeout)
			return c.getStatus(1).Shards[0].Term > term
		}
		isSaturated.Store(true)
		advanceClock(t, 2*electionTimeout)
		require.False(t, isReplacedAfter(5*electionTimeout/2))
		require.True(t, isReplacedAfter((maxGraceTicks+2*electionTicks)*testTick))

		isSaturated.Store(false)
		advanceClock(t, 5*quietPeriod)
		c.waitUntilBalanced()
		require.True(t, isReplacedAfter(3*electionTimeout/2), "the links are fast again")
	})
}

func TestSingleLongDelayDoesNotExtendTheElectionTimeout(t *testing.T) {
	var grace electionGrace
	for _, delay := range []time.Duration{time.Millisecond, time.Second, time.Millisecond} {
		grace.addDelay(delay, 50*time.Millisecond)
		require.Zero(t, grace.tickCount)
	}
}
