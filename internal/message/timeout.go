// Package message holds the protocol messages, and the scale of their timeouts.
package message

import "time"

const (
	shardsPerTimeoutScale = 400
	maxTimeoutScale       = 5
)

// ScaleTimeout returns the counterpart of timeout in a cluster of shardCount shards. In a large cluster a
// connection carries few messages, so a short silence says nothing about the peer, and the retransmissions
// and probes of hundreds of peers overload a node that is only slow. journal/scaling.md has the measurements.
func ScaleTimeout(timeout time.Duration, shardCount int) time.Duration {
	return timeout * time.Duration(min(max(shardCount/shardsPerTimeoutScale, 1), maxTimeoutScale))
}
