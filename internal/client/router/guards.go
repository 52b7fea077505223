package router

import (
	"slices"
	"sync/atomic"

	"jubilee.example/jubilee/internal/protocol/message"
)

// guardTable remembers the recent Prepares that placed a guard (C3). It is lossy: a collision only
// delays a Resolve.
type guardTable [4096]atomic.Uint64

// isDeferrable reports whether request is a Resolve for which other transactions are unlikely to wait:
// its attempt has committed, wrote no watched key, and holds no guard on the shard. It must see every request.
func (g *guardTable) isDeferrable(request *message.Message) bool {
	switch body := request.Body.(type) {
	case *message.Message_Prepare:
		if slices.ContainsFunc(body.Prepare.Keys, func(key *message.KeyPrepare) bool { return len(key.Conditions) > 0 }) {
			tag := body.Prepare.Attempt.GetNonce() + uint64(request.Shard)
			g[tag%uint64(len(g))].Store(tag)
		}
	case *message.Message_Resolve:
		tag := body.Resolve.Attempt.GetNonce() + uint64(request.Shard)
		return body.Resolve.CommitTs != 0 && !body.Resolve.IsWatched && g[tag%uint64(len(g))].Load() != tag
	}
	return false
}
