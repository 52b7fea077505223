package agenthost

import (
	"cmp"
	"log/slog"
	"runtime"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Outbox carries the messages of one event loop out of the Host. Its methods do not block.
type Outbox interface {
	// SendRequest sends request to a shard that has no agent in this Host.
	SendRequest(request *message.Message, isRetry bool)
	// SendReply sends reply to an address that was passed to Host.Deliver.
	SendReply(to agent.Address, reply *message.Message)
	// Defer passes the buffered messages to the next Flush of any Outbox of the Host.
	Defer()
	// Flush transmits the buffered messages, and all deferred ones.
	Flush()
}

// Input is the source of the messages of a Host, as transport.Transport implements it.
type Input interface {
	// SuspendReading may hold arriving messages until resume is called. Each call of read delivers those held.
	SuspendReading() (read, resume func())
}

// StateMachine is the part of agent.Agent that a Host uses.
type StateMachine interface {
	Receive(from agent.Address, m *message.Message)
	Flush() time.Duration
	IsReady() bool
	Err() error
	GetSettled() *record.Settled
	GetStatistics() agent.Statistics
}

// Config configures a Host. Store, ShardCount, IDRetention and NewOutbox are required.
type Config struct {
	Store       kv.Store
	ShardCount  int
	IDRetention time.Duration
	// NewOutbox is called once per goroutine of the Host.
	NewOutbox func() Outbox

	// ExpectedAgentCount is the usual number of running agents. The default is ShardCount.
	ExpectedAgentCount int
	// CacheBytes bounds the key caches of ExpectedAgentCount agents together. The default is 384 MiB.
	CacheBytes int
	// LoopCount is the number of event loops, at most 64. The default is one plus one per 4 of GOMAXPROCS,
	// and at most ExpectedAgentCount.
	LoopCount int
	// MinPacedRate is the number of messages per second from which the loops run in rounds. With 0 they never do.
	MinPacedRate int
	// Input is read at the start of each round. MinPacedRate requires it.
	Input Input
	// MaxInboxMessages and MaxInboxBytes bound the queue of one loop; the defaults are 16384 and
	// 128 MiB, or less under a small memory limit. At the bound, requests that start new work fail as OVERLOADED. Messages that finish
	// work are accepted up to twice the bound. Store completions are always accepted.
	MaxInboxMessages, MaxInboxBytes int

	// GetClusterTimeMs implements that method of agent.Environment. The default is the system clock.
	GetClusterTimeMs func() int64
	// GetLeaderHint returns the node to name in a NOT_OWNER reply. The default returns 0.
	GetLeaderHint func(shard int) uint32
	// IsShardCutOff is a fault hook: every message to or from the agent of such a shard is dropped.
	IsShardCutOff func(shard int) bool
	// NewAgent creates an agent, and may adjust config first. The default is agent.New.
	NewAgent func(config agent.Config, environment agent.Environment) StateMachine
	// Logger defaults to discarding all records.
	Logger *slog.Logger
}

const (
	maxLoopCount      = 64 // The width of loopSet.
	processorsPerLoop = 4
	defaultCacheBytes = 384 << 20
)

func (c *Config) applyDefaults() {
	c.ExpectedAgentCount = cmp.Or(c.ExpectedAgentCount, c.ShardCount)
	c.CacheBytes = cmp.Or(c.CacheBytes, defaultCacheBytes)
	defaultLoopCount := min(1+runtime.GOMAXPROCS(0)/processorsPerLoop, c.ExpectedAgentCount)
	c.LoopCount = min(cmp.Or(c.LoopCount, defaultLoopCount), maxLoopCount)
	c.MaxInboxMessages = cmp.Or(c.MaxInboxMessages, 16384)
	c.MaxInboxBytes = cmp.Or(c.MaxInboxBytes, min(128<<20, getBacklogLimitBytes(c.LoopCount)))
	if c.GetClusterTimeMs == nil {
		c.GetClusterTimeMs = func() int64 { return time.Now().UnixMilli() }
	}
	if c.GetLeaderHint == nil {
		c.GetLeaderHint = func(int) uint32 { return 0 }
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
