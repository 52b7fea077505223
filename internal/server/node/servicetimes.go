package node

import (
	"time"

	"jubilee.example/jubilee/internal/base/delay"
)

// callTimer is implemented by the stores that package adapter builds.
type callTimer interface {
	GetCallDurations(shard int) (read, write time.Duration)
}

// getServiceTimes is incomplete for an outside store: a write also waits for the state file or the other agent nodes.
func (n *Node) getServiceTimes(shard int) delay.ServiceTimes {
	if timer, isTimer := n.config.External.Store.(callTimer); isTimer {
		read, write := timer.GetCallDurations(shard)
		// A write may wait for a free worker, and may be followed by the increment of its batch counter.
		return delay.ServiceTimes{RemoteLoad: read, RemoteCheck: read, RemoteWrite: max(read, write) * 3 / 2}
	}
	if store := n.store.Load(); store != nil {
		return store.GetServiceTimes(shard)
	}
	return delay.ServiceTimes{}
}
