// Package jubileetest runs a Jubilee cluster in memory, for tests.
package jubileetest

import (
	"time"

	"jubilee.example/jubilee"
)

// Options configures a Cluster. The zero value selects the defaults.
type Options struct {
	// ShardCount defaults to 4.
	ShardCount int
	// IDRetention defaults to 10 minutes.
	IDRetention time.Duration
	// Client configures Cluster.Client.
	Client jubilee.Options
}

// Cluster runs the production shard agents over an in-memory store.
type Cluster struct {
	// Client is connected to the cluster, and is closed with it.
	Client *jubilee.Client
}

// StartCluster returns a cluster that serves requests.
func StartCluster(options Options) (*Cluster, error) { panic("being written") }

// Close stops the cluster and discards its data.
func (c *Cluster) Close() error { panic("being written") }

// InjectUnknownOutcome makes the next transaction that reaches its commit point end with
// jubilee.ErrOutcomeUnknown at its deadline. It is committed only if shouldCommit is set.
func (c *Cluster) InjectUnknownOutcome(shouldCommit bool) { panic("being written") }

// GetKeyShard returns the shard of key.
func (c *Cluster) GetKeyShard(key string) int { panic("being written") }

// SetShardReachable cuts off a shard from clients and other shards, or reconnects it.
func (c *Cluster) SetShardReachable(shard int, isReachable bool) { panic("being written") }
