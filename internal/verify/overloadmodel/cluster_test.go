package overloadmodel

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const (
	// shardCount is the least for which tickets have aggregators.
	shardCount, nodeCount, clientCount = 200, 12, 60
	syncDuration                       = 4 * time.Millisecond
	callTimeout                        = 5 * time.Second
)

// cluster models the network, the processors and the store. Leaders and relays never change.
type cluster struct {
	scheduler
	placement *topology.Placement
	store     kv.Store
	// processes has the nodes by ID minus 1, and then the clients.
	processes []*process
	// messageCount omits tickets and throttle reports.
	messageCount atomic.Int64
}

// process is a node or a client. The processor of a client has no cost.
type process struct {
	cluster *cluster
	index   int
	processor
	table  *router.Table
	agents *agenthost.Host
	client *writerhost.Host
}

// newCluster must run in a bubble of synctest.
func newCluster(t *testing.T, seed uint64) *cluster {
	config := &topology.Config{ShardCount: shardCount}
	for index := range nodeCount {
		config.StorageNodes = append(config.StorageNodes, topology.Node{ID: topology.NodeID(index + 1), Zone: fmt.Sprint(index % 3)})
	}
	c := &cluster{placement: topology.NewPlacement(config), store: memory.NewStore(shardCount)}
	c.origin, c.random, c.events = time.Now(), rand.New(rand.NewPCG(seed, 1)), map[int64][]func(){}
	for index := range nodeCount + clientCount {
		p := &process{cluster: c, index: index}
		p.table, c.processes = router.NewTable(c.placement, p), append(c.processes, p)
	}
	for _, node := range c.processes[:nodeCount] {
		node.startAgentHost(t)
	}
	for shard := range shardCount {
		c.processes[c.getLeader(shard)-1].agents.StartAgent(shard)
	}
	for c.getElapsed() < time.Second {
		c.runTick()
	}
	for _, p := range c.processes[nodeCount:] {
		_, err := writerhost.New(writerhost.Cluster{ShardCount: shardCount, Connect: func(receiver router.Receiver) (router.Router, error) {
			p.client = receiver.(*writerhost.Host)
			return clientRouter{p.table}, nil
		}}, writerhost.Options{DefaultTimeout: callTimeout})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, p.client.Close()) })
	}
	return c
}

func (c *cluster) getLeader(shard int) uint32 { return c.placement.GetReplicas(shard)[0] }

func (p *process) startAgentHost(t *testing.T) {
	loop := eventloop.New(tuning.Values{})
	t.Cleanup(loop.Close)
	ticketConfig := sequencer.NewConfig(shardCount)
	ticketConfig.DemandPerTicket /= loadScale
	link := sequencer.NewLink(ticketConfig, p.cluster.random.Uint64())
	p.agents = agenthost.New(agenthost.Config{
		NodeID: uint32(p.index + 1), Store: p, ShardCount: shardCount, IDRetention: time.Hour, Loop: loop,
		ExpectedAgentCount: shardCount / nodeCount, Outbox: p, GetLeaderHint: p.cluster.getLeader,
		GetServiceTimes: func(int) delay.ServiceTimes {
			return delay.ServiceTimes{Check: 2 * meanHop, Write: 2*meanHop + syncDuration, IsComplete: true}
		},
		NewAgent: func(config agent.Config, environment agent.Environment) agenthost.StateMachine {
			config.TicketLink = link
			return agent.New(config, environment)
		},
	})
}

func (p *process) receiveMessage(sender *process, m *message.Message) {
	messages := []*message.Message{m}
	if p.table.Observe(topology.NodeID(sender.index+1), messages); p.client != nil {
		p.client.ReceiveReplies(messages)
		return
	}
	for _, refusal := range p.agents.Deliver(agent.Address(sender.index), messages) {
		p.sendMessage(sender, refusal)
	}
}

func (p *process) Send(node topology.NodeID, _ transport.Channel, payload transport.Payload, _ time.Duration) bool {
	p.sendMessage(p.cluster.processes[node-1], payload.(*message.Message))
	return true
}

func (*process) CheckPath(topology.NodeID)        {}
func (*process) GetFailure(topology.NodeID) error { return nil }

func (p *process) SendRequest(m *message.Message, isRetry bool) { p.table.Send(m, isRetry, 0) }

func (p *process) SendReply(to agent.Address, m *message.Message) {
	p.sendMessage(p.cluster.processes[to], m)
}

// Submit takes no time for a load. Another batch takes a round trip to a follower, whose answer waits for the processor.
func (p *process) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	c := p.cluster
	execute := func() { c.store.Submit(shard, batch, done) }
	isWrite := batch.Operations[0].Kind >= kv.CompareAndSwap
	switch {
	case isWrite:
		c.scheduleAfterHops(syncDuration, 2, func() { c.queueWork(&p.processor, 0, execute) })
	case batch.HasFinalGet:
		c.scheduleAfterHops(0, 2, func() { c.queueWork(&p.processor, 0, execute) })
	default:
		execute()
	}
}

func (p *process) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	p.cluster.store.Scan(shard, request, done)
}

type clientRouter struct{ *router.Table }

func (r clientRouter) Send(m *message.Message, isRetry bool) bool { return r.Table.Send(m, isRetry, 0) }
func (clientRouter) Close() error                                 { return nil }

// calibrateProcessors gives each node the cost at which its work of the last duration would have had utilization.
// The nodes are then equally busy, as the balancing of leaders and relays makes them.
func (c *cluster) calibrateProcessors(duration time.Duration, utilization float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.processes[:nodeCount] {
		node.unitCost = time.Duration(utilization * float64(duration) / node.unitCount)
	}
}

func (c *cluster) resetUnitCounts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, p := range c.processes {
		p.unitCount = 0
	}
}

// countPaths sums the path counts of all agents.
func (c *cluster) countPaths(t *testing.T) map[string]int {
	counts := map[string]int{}
	for _, node := range c.processes[:nodeCount] {
		statuses, err := node.agents.GetStatuses(t.Context())
		require.NoError(t, err)
		for _, status := range statuses {
			for name, count := range status.Statistics.PathCounts {
				counts[name] += int(count)
			}
		}
	}
	return counts
}
