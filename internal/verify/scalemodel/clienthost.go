package main

import (
	"errors"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/modelload"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	callTimeout = 5 * time.Second
	// The bits of a request ID from writerIndexShift on are the index of its writer.
	writerIndexShift = 48
)

// clientHost is the environment of the writers of one client.
type clientHost struct {
	process
	// The last of writers starts the calls. The others only finish theirs.
	writers []*writer.Writer
	isOld   bool
	// runningCount counts the measured calls that have not ended.
	runningCount int
}

func newClientHost(c *cluster, m *machine, index int) *clientHost {
	h := &clientHost{process: newProcess(c, m, c.Shards+index), isOld: index < c.countOldClients()}
	// A client that has run for long knows a watermark of every shard. No clock is below the simulated time.
	clocks := h.addWriter().ShardClocks
	for shard, host := range c.shards {
		clocks.RecordWatermark(shard, host.owner, hlc.ConvertDuration(c.now))
	}
	h.runTimers = func() time.Duration {
		nextTime := writer.Never
		for _, w := range h.writers {
			w.RunTimers()
			nextTime = min(nextTime, w.GetNextTimer())
		}
		return nextTime
	}
	h.receiveMessage = func(_ agent.Address, m *message.Message) {
		h.writers[m.RequestId>>writerIndexShift].Receive(m)
		h.flushStateMachine()
	}
	if c.RestartPeriod > 0 {
		h.scheduleRestart(time.Duration(h.random.Int64N(int64(c.RestartPeriod))))
	}
	return h
}

func (h *clientHost) addWriter() writer.Config {
	c := h.cluster
	config := writer.NewConfig(c.Shards, uint64(len(h.writers))<<writerIndexShift+1+h.random.Uint64N(1<<(writerIndexShift-1)), writer.NewIDClock(startTimeMs, 0))
	config.MinTimeout = c.MinTimeout
	peers := make([]writer.Peer, c.Shards/shardsPerNode+1)
	config.FindPeer = func(shard int) (*writer.Peer, time.Duration) { return &peers[shard/shardsPerNode], 0 }
	if h.isOld {
		config.VersionGate = &version.Gate{}
	}
	h.writers = append(h.writers, writer.New(config, h))
	return config
}

func (h *clientHost) scheduleRestart(delay time.Duration) {
	h.scheduleAfter(delay, func() {
		h.addWriter()
		h.scheduleRestart(h.cluster.RestartPeriod)
	})
}

// isMeasurable reports whether transaction has no key on a shard that is or will be cut off.
func (h *clientHost) isMeasurable(transaction *workload.Transaction) bool {
	isCutKey := func(key string) bool {
		return h.cluster.CutAt > 0 && record.GetKeyShard(key, h.cluster.Shards) == cutShard
	}
	return !slices.ContainsFunc(slices.Collect(iterateKeys(transaction)), isCutKey) &&
		!slices.ContainsFunc(transaction.Conditions, func(condition workload.Condition) bool { return isCutKey(condition.Key) })
}

func (h *clientHost) startTransaction(session *writer.Session, transaction *workload.Transaction) {
	if transaction.Kind == workload.Read {
		read := modelload.NewRead(h.cluster.Shards, session, transaction)
		h.runOperation(read, transaction, func(latency time.Duration, isMeasured bool) {
			if isMeasured {
				h.recordRead(read, latency)
			}
		})
		return
	}
	commit := modelload.NewCommit(h.cluster.Shards, session, transaction)
	h.runOperation(commit, transaction, func(latency time.Duration, isMeasured bool) {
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

func (h *clientHost) runOperation(operation writer.Operation, transaction *workload.Transaction, done func(latency time.Duration, isMeasured bool)) {
	startTime, isMeasured := h.now, h.isMeasuring() && h.isMeasurable(transaction)
	if isMeasured {
		h.runningCount++
		h.counts[countTransactions]++
	}
	h.writers[len(h.writers)-1].Start(operation, writer.Call{Deadline: h.now + callTimeout, Done: func() {
		if isMeasured {
			h.runningCount--
		}
		h.scheduleAfter(0, func() { done(h.now-startTime, isMeasured) })
	}})
	h.flushStateMachine()
}
