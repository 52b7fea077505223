package agenthost

import (
	"cmp"
	"log/slog"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Outbox carries messages out of the Host. Its methods are called concurrently, and do not block.
type Outbox interface {
	// SendRequest sends request to a shard that has no agent in this Host.
	SendRequest(request *message.Message, isRetry bool)
	// SendReply sends reply to an address that was passed to Host.Deliver.
	SendReply(to agent.Address, reply *message.Message)
}

// StateMachine is the part of agent.Agent that a Host uses.
type StateMachine interface {
	PrefetchLookups(from agent.Address, m *message.Message)
	Receive(from agent.Address, m *message.Message)
	Flush() time.Duration
	IsReady() bool
	ExpectHandover()
	StopServing()
	Err() error
	GetResolvedState() *record.ResolvedState
	GetBacklog() agent.Backlog
	GetTaskWait(now time.Duration) time.Duration
	GetStatistics() agent.Statistics
}

// Config configures a Host. The first five fields are required.
type Config struct {
	Store       kv.Store
	ShardCount  int
	IDRetention time.Duration
	Outbox      Outbox
	// Loop runs the agents until it is closed.
	Loop *eventloop.Loop

	// ExpectedAgentCount is the usual number of running agents. The default is ShardCount.
	ExpectedAgentCount int
	// CacheBytes bounds the key caches of ExpectedAgentCount agents together. The default is 384 MiB.
	CacheBytes int
	// BudgetBytes bounds each size class of the messages that all agents have queued or in progress. The default is 256 MiB,
	// or less under a small memory limit. At the bound, requests that start new work fail as OVERLOADED. Messages that finish
	// work are accepted up to twice the bound. Store completions are always accepted.
	BudgetBytes int
	// MaxBulkBytes bounds the large Prepares that wait for admission. The default is 256 MiB, or less under a small memory limit.
	MaxBulkBytes int
	// HoldTimeout bounds the effect of Host.HoldRequests. The default is 250 ms.
	HoldTimeout time.Duration

	// GetClusterTimeMs implements that method of agent.Environment. The default is the system clock.
	GetClusterTimeMs func() int64
	// GetLeaderHint returns the node to name in a NOT_OWNER reply. The default returns 0.
	GetLeaderHint func(shard int) uint32
	// GetSyncTime returns the service time of the sync that a write to shard waits for. The default returns 0, for unknown.
	GetSyncTime func(shard int) time.Duration
	// IsShardCutOff is a fault hook: every message to or from the agent of such a shard is dropped.
	IsShardCutOff func(shard int) bool
	// NewAgent creates an agent, and may adjust config first. The default is agent.New.
	NewAgent func(config agent.Config, environment agent.Environment) StateMachine
	// Logger defaults to discarding all records.
	Logger *slog.Logger
}

const defaultCacheBytes = 384 << 20

func (c *Config) applyDefaults() {
	c.ExpectedAgentCount = cmp.Or(c.ExpectedAgentCount, c.ShardCount)
	c.CacheBytes = cmp.Or(c.CacheBytes, defaultCacheBytes)
	c.BudgetBytes = cmp.Or(c.BudgetBytes, min(256<<20, getMemoryShareBytes()))
	c.MaxBulkBytes = cmp.Or(c.MaxBulkBytes, min(256<<20, 2*getMemoryShareBytes()))
	c.HoldTimeout = cmp.Or(c.HoldTimeout, 250*time.Millisecond)
	if c.GetClusterTimeMs == nil {
		c.GetClusterTimeMs = func() int64 { return time.Now().UnixMilli() }
	}
	if c.GetLeaderHint == nil {
		c.GetLeaderHint = func(int) uint32 { return 0 }
	}
	if c.GetSyncTime == nil {
		c.GetSyncTime = func(int) time.Duration { return 0 }
	}
	if c.IsShardCutOff == nil {
		c.IsShardCutOff = func(int) bool { return false }
	}
	if c.NewAgent == nil {
		c.NewAgent = func(config agent.Config, environment agent.Environment) StateMachine {
			return agent.New(config, environment)
		}
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
}
