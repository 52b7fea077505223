package main

import (
	"strings"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/internal/verify/workload"
	"jubilee.example/jubilee/kv"
)

const preloadedVersion = kv.Version(1 << 60)

var (
	preloadedCard = record.Encode(&record.Data{Epoch: 1, BaseTs: 1, Exists: true, Value: make([]byte, workload.MinValueBytes)})
	preloadedList = record.Encode(&record.Data{Epoch: 1, BaseTs: 1, Exists: true})
)

// shardHost is the environment of one agent, with its shard of the store.
type shardHost struct {
	process
	agent       *agent.Agent
	owner       uint64
	records     map[string]kv.Result
	lastVersion kv.Version
	hasCycle    bool
	clockLead   time.Duration
}

func newShardHost(c *cluster, node *machine, link *sequencer.Link, shard int) *shardHost {
	h := &shardHost{process: newProcess(c, node, shard), records: map[string]kv.Result{}}
	config := agent.NewConfig(shard, c.Shards, h.random.Uint64()|1, time.Hour)
	// Both only save memory: a load takes no time, and no Resolve is lost.
	config.CacheBytes, config.OutcomeRetention = 8<<20, 0
	config.TicketLink = link
	h.agent = agent.New(config, h)
	h.runTimers = h.agent.Flush
	h.receiveMessage = func(from agent.Address, m *message.Message) {
		h.agent.Receive(from, m)
		h.scheduleCycle()
	}
	h.owner = config.Owner
	h.scheduleCycle()
	return h
}

func (h *shardHost) scheduleCycle() {
	if !h.hasCycle {
		h.hasCycle = true
		h.scheduleAfter(h.cluster.Cycle-h.now%h.cluster.Cycle, func() {
			h.hasCycle = false
			h.flushStateMachine()
		})
	}
}

func (h *shardHost) GetClusterTimeMs() int64                    { return startTimeMs + h.now.Milliseconds() }
func (h *shardHost) GetResolvedState(int) *record.ResolvedState { return nil }

func (h *shardHost) SendReply(to agent.Address, reply *message.Message) {
	h.clockLead = hlc.SubtractTimestamps(reply.Clock, hlc.ConvertDuration(h.now))
	reply.QueueingMs = uint32(h.getQueueing().Milliseconds())
	if index := int(to); index < h.cluster.Shards {
		h.sendMessage(&h.cluster.shards[index].process, reply)
	} else {
		h.sendMessage(&h.cluster.clients[index-h.cluster.Shards].process, reply)
	}
}

// Submit takes no time for relaxed Gets, a round trip to a follower for an ownership check, and also an fsync for a CAS.
func (h *shardHost) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	var latency time.Duration
	if isCAS(batch.Operations[0]) {
		latency = h.drawLatency(h.cluster.Fsync)
	}
	if isCAS(batch.Operations[0]) || batch.HasFinalGet {
		latency += h.cluster.drawHopLatency(h.machine, h.machine, 2)
		if h.isMeasuring() {
			h.counts[countBatches]++
		}
	}
	complete := func() {
		results := make([]kv.Result, len(batch.Operations))
		for index, operation := range batch.Operations {
			results[index] = h.executeOperation(operation)
		}
		done(results, nil)
		h.scheduleCycle()
	}
	if latency == 0 {
		h.scheduleAfter(0, complete)
	} else {
		h.scheduleAfter(latency, func() { h.queueWork(0, complete) })
	}
}

func isCAS(operation kv.Operation) bool {
	return operation.Kind == kv.CompareAndSwap || operation.Kind == kv.CompareAndDelete
}

func (h *shardHost) executeOperation(operation kv.Operation) kv.Result {
	stored, isStored := h.records[operation.Key]
	if !isStored {
		stored = getPreloadedRecord(operation.Key)
	}
	if !isCAS(operation) {
		return stored
	}
	if stored.Version != operation.ExpectedVersion {
		return kv.Result{Mismatch: true}
	}
	if h.isMeasuring() {
		h.counts[countCASes]++
	}
	if operation.Kind == kv.CompareAndDelete {
		delete(h.records, operation.Key)
		return kv.Result{}
	}
	h.lastVersion++
	h.records[operation.Key] = kv.Result{Value: operation.Value, Version: h.lastVersion}
	return kv.Result{Version: h.lastVersion}
}

// getPreloadedRecord makes every card and list exist. A blank key would report resolvedTs as its originTs (V1).
func getPreloadedRecord(storeKey string) kv.Result {
	switch {
	case strings.HasPrefix(storeKey, "dcard/") || strings.HasPrefix(storeKey, "dacl/"):
		return kv.Result{Value: preloadedCard, Version: preloadedVersion}
	case strings.HasPrefix(storeKey, "dmembers/"):
		return kv.Result{Value: preloadedList, Version: preloadedVersion}
	}
	return kv.Result{}
}

// Scan finds nothing, so no status record is collected.
func (h *shardHost) Scan(_ kv.ScanRequest, done func(kv.ScanResult, error)) {
	h.scheduleAfter(0, func() {
		done(kv.ScanResult{}, nil)
		h.scheduleCycle()
	})
}
