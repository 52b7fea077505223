package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The durations in this file are simulated, so they do not depend on the machine.

// TestContendedFieldDoesNotSaturate offers the traffic of one contractor's field in boards.
func TestContendedFieldDoesNotSaturate(t *testing.T) {
	t.Parallel()
	for _, boardsRate := range []float64{70_000, 150_000, 300_000} {
		const writeShare, conditionShare = 0.007 / 3 / 4, 0.001 / 4
		m := newLatencyModel(30, 8)
		load := m.offerLoad(boardsRate*(writeShare+conditionShare), 10*time.Second, func() *workload.Transaction {
			commit := &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{{Operation: workload.Put, Key: fmt.Sprint("card", m.random.Uint64())}}}
			if m.drawChance(conditionShare / (writeShare + conditionShare)) {
				commit.Conditions = []workload.Condition{{Key: "access", Field: "contractor"}}
				return commit
			}
			operation := choose(m.scheduler, workload.SetField, workload.DeleteField)
			commit.Writes = append(commit.Writes, workload.Write{Operation: operation, Key: "access", Field: "contractor"})
			return commit
		})
		p99 := getPercentile(load.commitLatencies, 99)
		t.Logf("boards at %.0f/s: %d commits, p50 %v, p99 %v, %d failures, %d requests timed out, %d blockers aborted",
			boardsRate, len(load.commitLatencies), getPercentile(load.commitLatencies, 50), p99, load.failureCount,
			m.countAgentPath("progress: request timed out"), m.countAgentPath("G1 blocker timed out"))
		require.Zero(t, load.failureCount, "boards at %.0f/s", boardsRate)
		require.Less(t, p99, 250*time.Millisecond, "boards at %.0f/s", boardsRate)
	}
}

// TestStatusQueriesDoNotGrowWithBacklog has the status keys of all commits on one slow shard.
func TestStatusQueriesDoNotGrowWithBacklog(t *testing.T) {
	t.Parallel()
	const shardCount, duration, extraLatency = 8, 10 * time.Second, 300 * time.Millisecond
	for _, rate := range []float64{100, 1000} {
		m := newLatencyModel(shardCount, 4)
		slowShard, queryCount := record.GetKeyShard("home", shardCount), 0
		m.agents[slowShard].extraLatency = extraLatency
		m.countRequest = func(sender *modelProcess, request *message.Message) {
			if sender.agent != nil && int(request.Shard) == slowShard {
				queryCount++
			}
		}
		load := m.offerLoad(rate, duration, func() *workload.Transaction {
			card := fmt.Sprint("card", m.random.IntN(1000))
			if m.drawChance(0.5) {
				return &workload.Transaction{Kind: workload.Read, Reads: []workload.Selector{{Key: card}}}
			}
			home := workload.Write{Operation: workload.SetField, Key: "home", Field: card}
			return &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{home, {Operation: workload.Put, Key: card}}}
		})
		t.Logf("%.0f/s: %d queries, commit p50 %v, read p99 %v, %d failures",
			rate, queryCount, getPercentile(load.commitLatencies, 50), getPercentile(load.readLatencies, 99), load.failureCount)
		assert.Less(t, queryCount, 3*shardCount*int(duration/extraLatency)/2, "%.0f/s", rate)
	}
}

func TestReadsDoNotStarveWrite(t *testing.T) {
	t.Parallel()
	m := newLatencyModel(1, 2)
	load := m.offerLoad(2000, 2*time.Second, func() *workload.Transaction {
		if m.drawChance(0.01) {
			return &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{{Operation: workload.Put, Key: "card"}}}
		}
		return &workload.Transaction{Kind: workload.Read, Reads: []workload.Selector{{Key: "card"}}}
	})
	assert.Less(t, getPercentile(load.commitLatencies, 100), 100*time.Millisecond)
	assert.Equal(t, len(load.readLatencies), load.oneRoundReadCount)
}

// TestFullRecordAdmitsWritesInOrder offers a key twice the writes that its versions have capacity for.
func TestFullRecordAdmitsWritesInOrder(t *testing.T) {
	t.Parallel()
	m := newLatencyModel(4, 4, func(config *agent.Config) { config.MaxKeyVersions = 32 })
	load := m.offerLoad(1800, time.Second, func() *workload.Transaction {
		return &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{{Operation: workload.Put, Key: "card"}}}
	})
	waitCount := m.countAgentPath("C4 Prepare waited for version capacity")
	t.Logf("%d commits, p50 %v, most %v, %d failures, %d waits for capacity", len(load.commitLatencies),
		getPercentile(load.commitLatencies, 50), getPercentile(load.commitLatencies, 100), load.failureCount, waitCount)
	assert.Zero(t, load.failureCount)
	assert.Less(t, getPercentile(load.commitLatencies, 100), 3*getPercentile(load.commitLatencies, 50))
	assert.Less(t, waitCount, uint64(10*len(load.commitLatencies)))
}
