// Package agent implements the shard agent of docs/protocol.md as a deterministic state machine.
// It has no goroutines, I/O, clock or random source: an Environment supplies them.
//
// The host calls Receive and the store callbacks for any number of events, then Flush once. It
// calls Flush again no later than the time that Flush returned. Calls must be serialized.
package agent

import (
	"time"

	"jubilee.example/jubilee/internal/message"
	"jubilee.example/jubilee/internal/record"
)

// Agent serves one shard for one epoch.
type Agent struct{}

// New returns an agent that takes the shard (O1) at its first Flush.
func New(config Config, environment Environment) *Agent { panic("being written") }

// Receive handles a request, a notification, or the reply to one of the agent's own requests.
// The agent retains m and does not modify it. Until it is ready it answers NOT_OWNER.
func (a *Agent) Receive(from Address, m *message.Message) { panic("being written") }

// Flush runs due timers and runnable requests, and submits store batches and queries. It returns
// the elapsed time at which it must be called again.
func (a *Agent) Flush() time.Duration { panic("being written") }

// IsReady reports whether the agent has taken the shard and has not stopped.
func (a *Agent) IsReady() bool { panic("being written") }

// Err returns nil, or the reason why the agent has stopped for good: ErrDeposed, or a record that
// it cannot decode. The host discards it, and may create another after a backoff.
func (a *Agent) Err() error { panic("being written") }

// GetSettled returns the stored settledTs and exceptions of the shard (G5), or nil. The caller
// must not modify the result.
func (a *Agent) GetSettled() *record.Settled { panic("being written") }

// GetStatistics returns a copy of the agent's gauges and counters.
func (a *Agent) GetStatistics() Statistics { panic("being written") }

// Statistics describes the state of an Agent.
type Statistics struct {
	Epoch uint64
	// IsScanned reports that the first scan has ended. Before that, the counts are lower bounds.
	IsScanned bool
	// TentativeVersions counts the versions that are not durably folded or removed.
	TentativeVersions, Tombstones, UndecidedAttempts, PendingRequests, CachedKeys, CachedStatuses int
	// BlockedKeys counts the keys with a version whose status shard does not answer.
	BlockedKeys int
	// OldestUndecided is set if UndecidedAttempts is not 0.
	OldestUndecided    record.Attempt
	OldestUndecidedAge time.Duration
	HotKeys            []HotKey
	// PathCounts counts, by a name such as "G2 late duplicate dropped", how often each rule's path
	// ran. Paths that never ran are present with the count 0.
	PathCounts map[string]uint64
}

// HotKey is a key that is written often.
type HotKey struct {
	Key             string
	WritesPerSecond int
}
