package agenthost

import (
	"cmp"
	"log/slog"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/base/version"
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
	ExpectHandover() time.Duration
	StopServing()
	Err() error
	GetResolvedState() *record.ResolvedState
	GetBacklog() agent.Backlog
	GetActiveRequestCount() int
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

	// NodeID identifies the Host in its throttle reports. With 0, it sends none.
	NodeID uint32
	// StoreServerCount is the number of servers of an outside store. The shards of each have their own throttle and bulkQueue.
	StoreServerCount int
	// VersionGate permits the forwarding of throttle reports.
	VersionGate *version.Gate
	// ExpectedAgentCount is the usual number of running agents. The default is ShardCount.
	ExpectedAgentCount int
	// CacheBytes bounds the key caches of ExpectedAgentCount agents together. The default is 384 MiB.
	CacheBytes int
	// MemoryPool bounds the requests and loads of all agents. At the bound, requests that start new work fail as OVERLOADED.
	// Store completions are always accepted. The default is a Pool for the whole process.
	MemoryPool *memory.Pool
	// HoldTimeout bounds the effect of Host.HoldRequests. The default is 250 ms.
	HoldTimeout time.Duration

	// GetClusterTimeMs implements that method of agent.Environment. The default is the system clock.
	GetClusterTimeMs func() int64
	// GetLeaderHint returns the node to name in a NOT_OWNER reply. The default returns 0.
	GetLeaderHint func(shard int) uint32
	// IsQuorumSilent reports whether another node may lead shard by now. Requests then get NOT_OWNER without a hint, so that
	// their senders try the other replicas. The agent keeps running. The default returns false.
	IsQuorumSilent func(shard int) bool
	// GetHistoryID returns the history of a shard that has an agent, and AddPosition completes a reply with its position. Both or neither are nil.
	GetHistoryID func(shard int) uint64
	AddPosition  func(reply *message.Message)
	// GetServiceTimes returns what the store has measured for shard. The default knows nothing.
	GetServiceTimes func(shard int) delay.ServiceTimes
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
	if c.MemoryPool == nil {
		c.MemoryPool = memory.NewPool(memlimit.GetBudgetBytes())
	}
	c.HoldTimeout = cmp.Or(c.HoldTimeout, 250*time.Millisecond)
	if c.GetClusterTimeMs == nil {
		c.GetClusterTimeMs = func() int64 { return time.Now().UnixMilli() }
	}
	if c.GetLeaderHint == nil {
		c.GetLeaderHint = func(int) uint32 { return 0 }
	}
	if c.IsQuorumSilent == nil {
		c.IsQuorumSilent = func(int) bool { return false }
	}
	if c.GetServiceTimes == nil {
		c.GetServiceTimes = func(int) delay.ServiceTimes { return delay.ServiceTimes{} }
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
