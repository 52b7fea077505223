package main

import (
	"errors"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/modelload"
	"jubilee.example/jubilee/internal/verify/workload"
)

const callTimeout = 5 * time.Second

// clientHost is the environment of one writer.
type clientHost struct {
	process
	writer *writer.Writer
	// runningCount counts the measured calls that have not ended.
	runningCount int
}

func newClientHost(c *cluster, m *machine, index int) *clientHost {
	h := &clientHost{process: newProcess(c, m, c.Shards+index)}
	config := writer.NewConfig(c.Shards, h.random.Uint64(), writer.NewIDClock(startTimeMs, 0))
	config.MinTimeout = c.MinTimeout
	peers := make([]writer.Peer, c.Shards/shardsPerNode+1)
	config.FindPeer = func(shard int) (*writer.Peer, time.Duration) { return &peers[shard/shardsPerNode], 0 }
	// A client that has run for long knows a watermark of every shard. No clock is below the simulated time.
	for shard, host := range c.shards {
		config.ShardClocks.RecordWatermark(shard, host.owner, hlc.ConvertDuration(c.now))
	}
	if index < c.countOldClients() {
		config.VersionGate = &version.Gate{}
	}
	h.writer = writer.New(config, h)
	h.runTimers = func() time.Duration {
		h.writer.RunTimers()
		return h.writer.GetNextTimer()
	}
	h.receiveMessage = func(_ agent.Address, m *message.Message) {
		h.writer.Receive(m)
		h.flushStateMachine()
	}
	return h
}

func (h *clientHost) startTransaction(session *writer.Session, transaction *workload.Transaction) {
	if transaction.Kind == workload.Read {
		read := modelload.NewRead(h.cluster.Shards, session, transaction)
		h.runOperation(read, func(latency time.Duration, isMeasured bool) {
			if isMeasured {
				h.recordRead(read, latency)
			}
		})
		return
	}
	commit := modelload.NewCommit(h.cluster.Shards, session, transaction)
	h.runOperation(commit, func(latency time.Duration, isMeasured bool) {
		if isMeasured {
			h.recordCommit(commit, isListKey(transaction.Writes[0].Key), latency)
		}
		if commit.Err == nil && h.isMeasuring() {
			h.counts[countCompletedCommits]++
		}
		if commit.Err == nil && transaction.Next != nil {
			h.startTransaction(session, transaction.Next)
		}
	})
}

func (h *clientHost) recordRead(read *writer.Read, latency time.Duration) {
	if read.Err != nil {
		h.counts[countFailures]++
		return
	}
	h.latencies["read"] = append(h.latencies["read"], latency)
	h.counts[countOneRoundReads+counter(min(read.Result.RoundCount, 3)-1)]++
}

func (h *clientHost) recordCommit(commit *writer.Commit, isOnList bool, latency time.Duration) {
	if commit.Err != nil {
		if !errors.Is(commit.Err, writer.ErrConditionFailed) {
			h.counts[countFailures]++
		}
		return
	}
	h.latencies["commit"] = append(h.latencies["commit"], latency)
	if isOnList {
		h.latencies["list_commit"] = append(h.latencies["list_commit"], latency)
	}
}

func (h *clientHost) runOperation(operation writer.Operation, done func(latency time.Duration, isMeasured bool)) {
	startTime, isMeasured := h.now, h.isMeasuring()
	if isMeasured {
		h.runningCount++
		h.counts[countTransactions]++
	}
	h.writer.Start(operation, writer.Call{Deadline: h.now + callTimeout, Done: func() {
		if isMeasured {
			h.runningCount--
		}
		h.scheduleAfter(0, func() { done(h.now-startTime, isMeasured) })
	}})
	h.flushStateMachine()
}
