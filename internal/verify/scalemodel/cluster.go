package main

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

const (
	shardsPerNode, nodesPerCell = 5, 10
	cutShard                    = 1
	// startTimeMs is the cluster time at simulated time 0.
	startTimeMs = 1_800_000_000_000
)

// cluster runs its machines in parallel, in windows that are no longer than the least latency between two of them.
type cluster struct {
	options
	now      time.Duration
	machines []*machine
	shards   []*shardHost
	clients  []*clientHost
	listKey  string
	// The load starts at loadTime, and is measured in [startTime, endTime).
	loadTime, startTime, endTime time.Duration
}

func newCluster(settings options, hotKeys map[string]bool) *cluster {
	c := &cluster{options: settings, loadTime: 200*time.Millisecond + 20*settings.Hop}
	c.startTime = c.loadTime + c.WarmUp
	c.endTime = c.startTime + c.Duration
	var link *sequencer.Link
	ticketConfig := sequencer.NewConfig(c.Shards)
	ticketConfig.DemandPerTicket = c.DemandPerTicket
	for shard := range c.Shards {
		if shard%shardsPerNode == 0 {
			node := c.addMachine()
			node.isSlow, node.messageCost = node.random.Float64() < c.SlowNodeFraction, c.MessageCost
			link = sequencer.NewLink(ticketConfig, node.random.Uint64())
		}
		c.shards = append(c.shards, newShardHost(c, c.machines[shard/shardsPerNode], link, shard))
	}
	c.addQueueing()
	for key := range hotKeys {
		host := c.shards[record.GetKeyShard(key, c.Shards)]
		if host.isSlow = host.isSlow || c.HotNodesAreSlow; isListKey(key) {
			c.listKey = key
		}
	}
	c.runUntil(c.loadTime)
	for index := range c.Clients {
		c.clients = append(c.clients, newClientHost(c, c.addMachine(), index))
	}
	return c
}

// addQueueing applies the options for queueing and stalls to the nodes.
func (c *cluster) addQueueing() {
	const logDeviation = 0.85 // The 95th percentile is four times the median.
	random := rand.New(rand.NewPCG(c.Seed, math.MaxUint64-1))
	for _, node := range c.machines {
		node.queueing = time.Duration(float64(c.Queueing) * math.Exp(logDeviation*random.NormFloat64()))
		if node.queueingAt = c.loadTime + c.SlowdownAt; c.Stall > 0 {
			node.scheduleStalls(rand.New(rand.NewPCG(^c.Seed, uint64(node.index))), c.Stall, c.StallInterval)
		}
	}
	c.shards[sequencer.RootShard].queueing += c.SequencerQueueing
	if aggregators := sequencer.NewConfig(c.Shards).AggregatorShards; len(aggregators) > 0 {
		c.shards[aggregators[0]].queueing += c.AggregatorQueueing
	}
}

func (c *cluster) addMachine() *machine {
	index := len(c.machines)
	m := &machine{index: index, now: c.now, random: rand.New(rand.NewPCG(c.Seed, uint64(index)))}
	m.measurements = newMeasurements()
	c.machines = append(c.machines, m)
	return m
}

func (c *cluster) runUntil(endTime time.Duration) {
	for c.now < endTime {
		c.now = min(c.now+c.Hop/2, endTime)
		var workers sync.WaitGroup
		var startedCount atomic.Int64
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() {
				for count := startedCount.Add(1); count <= int64(len(c.machines)); count = startedCount.Add(1) {
					c.machines[count-1].runWindow(c.now)
				}
			})
		}
		workers.Wait()
	}
}

func (c *cluster) isSequencerCutOff(now time.Duration) bool {
	return now >= c.loadTime+c.OutageAt && now < c.loadTime+c.OutageAt+c.Outage
}

func (c *cluster) isCutOff(p *process, now time.Duration) bool {
	return p.address == cutShard && c.CutAt > 0 && now >= c.loadTime+c.CutAt
}

func (c *cluster) countOldClients() int {
	return int(math.Ceil(c.OldClientFraction * float64(c.Clients)))
}

// countHops returns 0 within a node, 1 within a cell, and 2 through a relay.
func (c *cluster) countHops(from, to *machine) int {
	switch {
	case from == to:
		return 0
	case max(from.index, to.index)*shardsPerNode < c.Shards && from.index/nodesPerCell == to.index/nodesPerCell:
		return 1
	}
	return 2
}

// drawHopLatency returns the latency of hopCount hops between two machines. It uses the random source of from.
func (c *cluster) drawHopLatency(from, to *machine, hopCount int) (latency time.Duration) {
	for range hopCount {
		latency += from.drawLatency(c.Hop)
	}
	if (from.isSlow || to.isSlow) && from.now >= c.loadTime+c.SlowdownAt {
		return time.Duration(float64(latency) * c.Slowdown)
	}
	return latency
}
