package simulation

import (
	"fmt"
	"math"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/kv"
)

// The mean latencies of the model. They give the commit latency of a cluster of small machines, about 40 ms.
const (
	modelMessageLatency = 2 * time.Millisecond
	modelCheckLatency   = 4 * time.Millisecond
	modelWriteLatency   = 12 * time.Millisecond
)

// latencyModel runs any number of agents and writers with their default configuration. It has no
// faults but lost and late messages, no processor costs and no oracle: it measures waits and counts messages.
type latencyModel struct {
	*scheduler
	agents, writers []*modelProcess
	// idleWriterCount is the number of writers, from the first on, that offerLoad does not use.
	idleWriterCount int
	// speedup divides every latency.
	speedup time.Duration
	// dropProbability applies to each message.
	dropProbability float64
	// lateProbability selects the messages that later ones may pass for up to maxLateDelay.
	lateProbability float64
	maxLateDelay    time.Duration
	// storeRetryDelay is added to a store batch with dropProbability, for a lost message between its replicas.
	storeRetryDelay time.Duration
	// countRequest sees every request that is sent.
	countRequest func(sender *modelProcess, request *message.Message)
	// isDropped, unless it is nil, selects further messages that are lost.
	isDropped func(from, to agent.Address, m *message.Message) bool
}

// modelProcess is the environment of one agent with its shard of the store, or of one writer.
type modelProcess struct {
	*latencyModel
	address agent.Address
	agent   *agent.Agent
	writer  *writer.Writer
	flushAt time.Duration
	// extraLatency delays every message to the process.
	extraLatency time.Duration
	// timePerEntry is the transfer time of an entry in a read reply. Only the first reply to a request takes it.
	timePerEntry time.Duration
	isAnswered   map[uint64]bool
	lastArrivals map[agent.Address]time.Duration
	records      map[string]kv.Result
	lastVersion  kv.Version
}

func newLatencyModel(shardCount, writerCount int, adjustments ...func(*agent.Config)) *latencyModel {
	return newSeededLatencyModel(1, shardCount, writerCount, adjustments...)
}

func newSeededLatencyModel(seed uint64, shardCount, writerCount int, adjustments ...func(*agent.Config)) *latencyModel {
	m := &latencyModel{scheduler: newScheduler(seed, nil), speedup: 1, countRequest: func(*modelProcess, *message.Message) {}}
	for shard := range shardCount {
		p, config := m.createProcess(), agent.NewConfig(shard, shardCount, m.random.Uint64()|1, time.Hour)
		for _, adjust := range adjustments {
			adjust(&config)
		}
		p.agent, p.records = agent.New(config, p), map[string]kv.Result{}
		m.agents = append(m.agents, p)
		p.flushMachine()
	}
	for range writerCount {
		m.addWriter()
	}
	m.runUntil(200 * time.Millisecond)
	return m
}

func (m *latencyModel) createProcess() *modelProcess {
	address := agent.Address(len(m.agents) + len(m.writers))
	return &modelProcess{latencyModel: m, address: address, flushAt: never, lastArrivals: map[agent.Address]time.Duration{}}
}

func (m *latencyModel) addWriter() *modelProcess {
	p := m.createProcess()
	p.writer = writer.New(writer.NewConfig(len(m.agents), m.random.Uint64(), writer.NewIDClock(startTimeMs, 0)), p)
	m.writers = append(m.writers, p)
	p.flushMachine()
	return p
}

func (m *latencyModel) runUntil(end time.Duration) {
	for len(m.events) > 0 && m.events[0].time <= end {
		m.runNextEvent()
	}
	m.now = end
}

// drawExponential returns an exponentially distributed duration.
func (m *latencyModel) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(math.Ceil(m.random.ExpFloat64() * float64(mean)))
}

// drawModelLatency returns a latency, half of whose mean is constant.
func (m *latencyModel) drawModelLatency(mean time.Duration) time.Duration {
	return (mean/2 + m.drawExponential(mean/2)) / m.speedup
}

// scheduleStep runs step and a Flush after delay.
func (p *modelProcess) scheduleStep(delay time.Duration, step func()) {
	p.schedule(delay, func() {
		step()
		p.flushMachine()
	})
}

func (p *modelProcess) flushMachine() {
	var deadline time.Duration
	if p.agent != nil {
		deadline = p.agent.Flush()
	} else {
		p.writer.RunTimers()
		deadline = p.writer.GetNextTimer()
	}
	if deadline < p.flushAt {
		p.flushAt = deadline
		p.schedule(max(deadline-p.now, 0), func() {
			if p.flushAt == deadline {
				p.flushAt = never
				p.flushMachine()
			}
		})
	}
}

// deliverMessage keeps the order of the messages from one sender, as a connection does.
func (p *modelProcess) deliverMessage(from agent.Address, m *message.Message) {
	if p.dropProbability > 0 && p.random.Float64() < p.dropProbability || p.isDropped != nil && p.isDropped(from, p.address, m) {
		return
	}
	p.lastArrivals[from] = max(p.lastArrivals[from], p.now+p.extraLatency+p.drawModelLatency(modelMessageLatency))
	if p.timePerEntry > 0 && m.GetReadReply() != nil && !p.isAnswered[m.RequestId] {
		p.isAnswered[m.RequestId] = true
		for _, state := range m.GetReadReply().States {
			p.lastArrivals[from] += p.timePerEntry * time.Duration(len(state.Entries))
		}
	}
	delay := p.lastArrivals[from] - p.now
	if p.lateProbability > 0 && p.random.Float64() < p.lateProbability {
		delay += time.Duration(p.random.Int64N(int64(p.maxLateDelay)))
	}
	p.scheduleStep(delay, func() {
		if p.agent != nil {
			p.agent.Receive(from, m)
		} else {
			p.writer.Receive(m)
		}
	})
}

func (p *modelProcess) GetElapsed() time.Duration                  { return p.now }
func (p *modelProcess) GetRandom() uint64                          { return p.random.Uint64() }
func (p *modelProcess) GetClusterTimeMs() int64                    { return startTimeMs + p.now.Milliseconds() }
func (p *modelProcess) GetResolvedState(int) *record.ResolvedState { return nil }

func (p *modelProcess) SendRequest(request *message.Message, _ bool) {
	p.countRequest(p, request)
	p.agents[request.Shard].deliverMessage(p.address, request)
}

func (p *modelProcess) SendReply(to agent.Address, reply *message.Message) {
	if index := int(to); index < len(p.agents) {
		p.agents[index].deliverMessage(p.address, reply)
	} else {
		p.writers[index-len(p.agents)].deliverMessage(p.address, reply)
	}
}

func (p *modelProcess) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	var latency time.Duration
	if isCAS(batch.Operations[0]) {
		latency = modelWriteLatency
	} else if batch.HasFinalGet {
		latency = modelCheckLatency
	}
	if latency = p.drawModelLatency(latency); p.storeRetryDelay > 0 && p.random.Float64() < p.dropProbability {
		latency += p.storeRetryDelay
	}
	p.scheduleStep(latency, func() {
		results := make([]kv.Result, len(batch.Operations))
		for index, operation := range batch.Operations {
			results[index] = p.executeOperation(operation)
		}
		done(results, nil)
	})
}

func (p *modelProcess) executeOperation(operation kv.Operation) kv.Result {
	switch stored := p.records[operation.Key]; {
	case !isCAS(operation):
		return stored
	case stored.Version != operation.ExpectedVersion:
		// A retry can find a status record that has left the agent's cache.
		if p.dropProbability > 0 || operation.ExpectedVersion == 0 && strings.HasPrefix(operation.Key, record.StatusKeyPrefix) {
			return kv.Result{Mismatch: true}
		}
		panic(fmt.Sprintf("CAS of %q expects version %d instead of %d", operation.Key, operation.ExpectedVersion, stored.Version))
	case operation.Kind == kv.CompareAndDelete:
		delete(p.records, operation.Key)
		return kv.Result{}
	}
	p.lastVersion++
	p.records[operation.Key] = kv.Result{Value: operation.Value, Version: p.lastVersion}
	return kv.Result{Version: p.lastVersion}
}

// Scan finds nothing, so no status record is collected.
func (p *modelProcess) Scan(_ kv.ScanRequest, done func(kv.ScanResult, error)) {
	p.scheduleStep(0, func() { done(kv.ScanResult{}, nil) })
}
