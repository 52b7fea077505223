package writerhost

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const (
	modelShardsPerNode = 5
	modelNetworkDelay  = time.Millisecond
	modelStoreDelay    = 6 * time.Millisecond
	modelCallTimeout   = 5 * time.Second
	modelStallTime     = 300 * time.Millisecond
	modelKeysPerCall   = 4
	hotKeyPeriod       = 8
)

// model is a cluster of production clients, routing tables and agents in virtual time. Only the
// network, the processors and the store are modelled. Leaders never change.
type model struct {
	t         *testing.T
	origin    time.Time
	placement *topology.Placement
	nodes     []*process // By node ID minus 1.
	clients   []*process
	group     sync.WaitGroup
	// activeClients make the calls of offerLoad.
	activeClients []*process
	// hasUniqueKeys makes offerLoad free of conflicts.
	hasUniqueKeys bool
	// Each of hotKeys is in one of hotKeyPeriod calls.
	hotKeys []string
	// reportsSyncTime models the bundled store. Without it, a node must infer the normal latencies.
	reportsSyncTime atomic.Bool
	// serverDelays is added to each request, by the server of the store that has its shard.
	serverDelays []atomic.Int64
	// replyTimeoutMs is the TimeoutMs of the latest reply to a Read.
	replyTimeoutMs atomic.Uint32
	// isDropped, if set, selects the messages that are lost.
	isDropped atomic.Pointer[func(*message.Message) bool]
}

// process is a node or a client. It handles its input in arrival order.
type process struct {
	*model
	address agent.Address // The ID of a node. The clients follow.
	table   *router.Table
	loop    *eventloop.Loop
	agents  *agenthost.Host
	host    *Host
	store   kv.Store

	// messageCost is the time to handle one message. The process stalls for stallTime of each second.
	messageCost, stallTime atomic.Int64
	// stalledUntil is the time.Duration since origin at which a single stall ends.
	stalledUntil atomic.Int64
	// meanJitter is the mean of an exponentially distributed delay of each message that the process sends.
	meanJitter atomic.Int64
	// diskDelay is added to each store request.
	diskDelay atomic.Int64
	// syncDuration is the time of one sync. The writes that arrive during one share the next.
	syncDuration atomic.Int64

	mutex         sync.Mutex
	lastSyncAt    time.Time
	inbox         []func()
	messageCounts map[string]int
	requestIDs    map[uint64]bool
}

func newModel(t *testing.T, nodeCount, clientCount int) *model {
	return newModelWithServers(t, nodeCount, clientCount, 1)
}

func newModelWithServers(t *testing.T, nodeCount, clientCount, serverCount int) *model {
	config := &topology.Config{ShardCount: nodeCount * modelShardsPerNode}
	for index := range nodeCount {
		config.StorageNodes = append(config.StorageNodes, topology.Node{ID: topology.NodeID(index + 1), Zone: fmt.Sprint(index % 3)})
	}
	m := &model{t: t, origin: time.Now(), placement: topology.NewPlacement(config), serverDelays: make([]atomic.Int64, serverCount)}
	store := memory.NewStore(config.ShardCount)
	for range nodeCount {
		node := m.newProcess()
		node.loop, node.store, m.nodes = eventloop.New(tuning.Values{}), store, append(m.nodes, node)
		node.agents = agenthost.New(agenthost.Config{
			NodeID: uint32(node.address), StoreServerCount: serverCount, Store: node, ShardCount: config.ShardCount, IDRetention: time.Hour, Loop: node.loop, ExpectedAgentCount: modelShardsPerNode,
			Outbox: nodeOutbox{node}, GetLeaderHint: m.getLeader, GetServiceTimes: node.getServiceTimes,
		})
	}
	for shard := range config.ShardCount {
		m.nodes[m.getLeader(shard)-1].agents.StartAgent(shard)
	}
	time.Sleep(time.Second)
	for range clientCount {
		client := m.newProcess()
		m.clients = append(m.clients, client)
	}
	for _, client := range m.clients {
		_, err := New(Cluster{ShardCount: config.ShardCount, StoreServerCount: serverCount, Connect: func(receiver router.Receiver) (router.Router, error) {
			client.host = receiver.(*Host)
			return clientRouter{client.table}, nil
		}}, Options{DefaultTimeout: modelCallTimeout})
		require.NoError(t, err)
	}
	m.activeClients = m.clients
	t.Cleanup(m.closeHosts)
	return m
}

func (m *model) newProcess() *process {
	p := &process{model: m, address: agent.Address(len(m.nodes) + len(m.clients) + 1)}
	p.table = router.NewTable(m.placement, p)
	p.takeMessageCounts()
	return p
}

func (m *model) closeHosts() {
	for _, client := range m.clients {
		assert.NoError(m.t, client.host.Close())
	}
	for _, node := range m.nodes {
		node.loop.Close()
	}
	time.Sleep(time.Hour) // Empties the inboxes.
}

func (m *model) getLeader(shard int) uint32 { return m.placement.GetReplicas(shard)[0] }

// postWork runs work on the process after latency, and after all earlier work.
func (p *process) postWork(latency time.Duration, work func()) {
	time.AfterFunc(latency, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.inbox = append(p.inbox, work); len(p.inbox) > 1 {
			return
		}
		for ; len(p.inbox) > 0; p.inbox = p.inbox[1:] {
			next := p.inbox[0]
			p.mutex.Unlock()
			time.Sleep(p.getRemainingStall())
			next()
			p.mutex.Lock()
		}
	})
}

func (p *process) getRemainingStall() time.Duration {
	now := time.Since(p.origin)
	return max(0, time.Duration(p.stallTime.Load())-now%time.Second, time.Duration(p.stalledUntil.Load())-now)
}

func (p *process) sendMessage(address agent.Address, m *message.Message) {
	if isDropped := p.isDropped.Load(); isDropped != nil && (*isDropped)(m) {
		return
	}
	var receiver *process
	if index := int(address) - 1; index < len(p.nodes) {
		receiver = p.nodes[index]
	} else {
		receiver = p.clients[index-len(p.nodes)]
	}
	if receiver.countMessage(p, m); m.GetReadReply() != nil {
		p.replyTimeoutMs.Store(m.TimeoutMs)
	}
	jitter := time.Duration(rand.ExpFloat64() * float64(p.meanJitter.Load()))
	receiver.postWork(p.getRemainingStall()+modelNetworkDelay+jitter, func() {
		if m.GetThrottleReport() == 0 { // Their rate is fixed, and a real node handles 20 to 100 times as many messages.
			time.Sleep(time.Duration(receiver.messageCost.Load()))
		}
		messages := []*message.Message{m}
		if receiver.table.Observe(topology.NodeID(p.address), messages); receiver.host != nil {
			receiver.host.ReceiveReplies(messages)
			return
		}
		for _, refusal := range receiver.agents.Deliver(p.address, messages) {
			receiver.sendMessage(p.address, refusal)
		}
	})
}

// countMessage counts m by its type, as a "Query" of an agent, or as a "Copy" of a client's request.
func (p *process) countMessage(sender *process, m *message.Message) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kind := strings.TrimPrefix(fmt.Sprintf("%T", m.Body), "*message.Message_")
	switch {
	case m.GetThrottleReport() != 0:
		return
	case message.IsReply(m) || !message.ExpectsReply(m):
	case sender.host == nil:
		kind = "Query"
	case p.requestIDs[m.RequestId] || p.getLeader(int(m.Shard)) != uint32(p.address):
		kind = "Copy"
	default:
		p.requestIDs[m.RequestId] = true
	}
	p.messageCounts[kind]++
}

func (p *process) takeMessageCounts() map[string]int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := p.messageCounts
	p.messageCounts, p.requestIDs = map[string]int{}, map[uint64]bool{}
	return counts
}

func (p *process) Send(node topology.NodeID, _ transport.Channel, payload transport.Payload, _ time.Duration) bool {
	p.sendMessage(agent.Address(node), payload.(*message.Message))
	return true
}

func (*process) CheckPath(topology.NodeID) {}

func (p *process) GetFailure(topology.NodeID) error { return nil }

func (p *process) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	latency := modelStoreDelay + time.Duration(p.diskDelay.Load()+p.serverDelays[shard%len(p.serverDelays)].Load())
	if slices.ContainsFunc(batch.Operations, func(operation kv.Operation) bool { return operation.Kind >= kv.CompareAndSwap }) {
		latency += p.scheduleSync()
	}
	p.postWork(latency, func() { p.store.Submit(shard, batch, done) })
}

func (p *process) getServiceTimes(int) delay.ServiceTimes {
	if !p.reportsSyncTime.Load() {
		return delay.ServiceTimes{}
	}
	diskDelay := time.Duration(p.diskDelay.Load())
	return delay.ServiceTimes{Load: diskDelay, Check: diskDelay, Write: diskDelay + time.Duration(p.syncDuration.Load())*3/2, IsComplete: true}
}

// scheduleSync returns the time until the end of the first sync that starts from now on.
func (p *process) scheduleSync() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, syncDuration := time.Now(), time.Duration(p.syncDuration.Load())
	if p.lastSyncAt.Before(now) {
		p.lastSyncAt = now.Add(max(syncDuration-now.Sub(p.lastSyncAt), 0))
	}
	return p.lastSyncAt.Sub(now) + syncDuration
}

func (p *process) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	p.store.Scan(shard, request, done)
}

type nodeOutbox struct{ node *process }

func (o nodeOutbox) SendRequest(m *message.Message, isRetry bool)   { o.node.table.Send(m, isRetry, 0) }
func (o nodeOutbox) SendReply(to agent.Address, m *message.Message) { o.node.sendMessage(to, m) }

type clientRouter struct{ *router.Table }

func (r clientRouter) Send(m *message.Message, isRetry bool) bool {
	return r.Table.Send(m, isRetry, 0)
}
func (clientRouter) Close() error { return nil }

// callGroup holds the results of some calls.
type callGroup struct {
	mutex                       sync.Mutex
	latencies, refusalLatencies []time.Duration
	// failureCount excludes the refusals.
	failureCount int
}

func (g *callGroup) addResult(latency time.Duration, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case err == nil:
		g.latencies = append(g.latencies, latency)
	case errors.Is(err, writer.ErrOverloaded):
		g.refusalLatencies = append(g.refusalLatencies, latency)
	default:
		g.failureCount++
	}
}

func getPercentile(latencies []time.Duration, percent int) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(latencies))[len(latencies)*percent/100].Round(time.Millisecond)
}

func (g *callGroup) String() string {
	return fmt.Sprintf("%d done (p50 %s, p99 %s), %d refused (p50 %s, p99 %s), %d failed",
		len(g.latencies), getPercentile(g.latencies, 50), getPercentile(g.latencies, 99),
		len(g.refusalLatencies), getPercentile(g.refusalLatencies, 50), getPercentile(g.refusalLatencies, 99), g.failureCount)
}

// offerLoad starts rate calls per second for duration, a third of them commits, on skewed keys. A call's
// result goes to affected if it involves the process target, and otherwise to others.
func (m *model) offerLoad(rate int, duration time.Duration, target *process) (affected, others *callGroup) {
	affected, others = &callGroup{}, &callGroup{}
	random := rand.New(rand.NewPCG(uint64(time.Since(m.origin)), 1))
	ranks := rand.NewZipf(random, 1.01, 20, uint64(len(m.nodes))*50_000)
	for range rate * int(duration/time.Millisecond) / 1000 {
		time.Sleep(time.Second / time.Duration(rate))
		client, group, keys := m.activeClients[random.IntN(len(m.activeClients))], others, map[string]bool{}
		for len(keys) < modelKeysPerCall {
			key := fmt.Sprint("key/", ranks.Uint64())
			if m.hasUniqueKeys {
				key = fmt.Sprint("key/", random.Uint64())
			}
			if len(keys) == 0 && len(m.hotKeys) > 0 {
				if index := random.IntN(hotKeyPeriod); index < len(m.hotKeys) {
					key = m.hotKeys[index]
				}
			}
			keys[key] = true
			if client == target || m.nodes[m.getLeader(record.GetKeyShard(key, m.placement.GetShardCount()))-1] == target {
				group = affected
			}
		}
		isCommit := random.IntN(3) == 0
		m.group.Go(func() {
			startTime := time.Now()
			time.Sleep(client.getRemainingStall())
			err := client.runCall(keys, isCommit)
			group.addResult(time.Since(startTime), err)
		})
	}
	return affected, others
}

func (p *process) runCall(keys map[string]bool, isCommit bool) error {
	call, err := p.host.BeginCall(context.Background())
	if err != nil {
		return err
	}
	defer call.End()
	var reads []*message.KeyRead
	var writes []writer.Write
	for key := range keys {
		reads, writes = append(reads, &message.KeyRead{Key: key}), append(writes, writer.Write{Key: key, Kind: record.Operation_PUT})
	}
	if isCommit {
		commit, err := writer.NewCommit(p.host.GetShardCount(), &writer.Session{}, writer.CommitRequest{Writes: writes})
		assert.NoError(p.t, err)
		call.Run(context.Background(), commit)
		return commit.Err
	}
	read, err := writer.NewRead(p.host.GetShardCount(), &writer.Session{}, reads, nil)
	assert.NoError(p.t, err)
	call.Run(context.Background(), read)
	return read.Err
}
