package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Address identifies the sender of a request. Only the Environment interprets it.
type Address uint64

// Environment is everything outside an Agent. No method may block or call back into the Agent
// before it returns.
type Environment interface {
	// GetElapsed returns monotonic time since an arbitrary origin. It never decreases.
	GetElapsed() time.Duration
	// GetClusterTimeMs returns the cluster's estimate of wall time in Unix milliseconds, or 0 if it
	// has none yet. It decides only when IDs expire.
	GetClusterTimeMs() int64
	// GetResolvedState returns one copy, however stale, of the value that Agent.GetResolvedState returned for
	// shard, or nil (G7). The keys of the unresolved versions may be omitted.
	GetResolvedState(shard int) *record.ResolvedState
	// SendRequest sends request to the agent of request.Shard, which may be the caller. isRetry
	// reports that an earlier request to that shard timed out. The reply goes to Agent.Receive.
	SendRequest(request *message.Message, isRetry bool)
	// SendReply sends reply to the sender of a request.
	SendReply(to Address, reply *message.Message)
	// Submit and Scan are those of kv.Store for the agent's shard. done must be called exactly once,
	// serialized with the Agent's methods, unless the Agent has been discarded.
	Submit(batch kv.Batch, done func([]kv.Result, error))
	Scan(request kv.ScanRequest, done func(kv.ScanResult, error))
}
