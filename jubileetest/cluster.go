// Package jubileetest runs a Jubilee cluster in memory, for tests. It uses the production client and
// shard agents, with no sockets or files.
package jubileetest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv/memory"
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

// Cluster runs the shard agents over an in-memory store. It is safe for concurrent use.
type Cluster struct {
	// Client is connected to the cluster, and is closed with it.
	Client *jubilee.Client

	agents   *agenthost.InProcess
	tokens   *token.Codec
	isCutOff []atomic.Bool
	faults   outcomeFaults
}

// StartCluster returns a cluster that serves requests.
func StartCluster(options Options) (*Cluster, error) {
	shardCount := cmp.Or(options.ShardCount, 4)
	if shardCount < 1 || shardCount > hlc.MaxShardCount {
		return nil, fmt.Errorf("%w: ShardCount %d is outside 1 to %d", jubilee.ErrInvalidArgument, shardCount, hlc.MaxShardCount)
	}
	if options.IDRetention < 0 {
		return nil, fmt.Errorf("%w: IDRetention %s is negative", jubilee.ErrInvalidArgument, options.IDRetention)
	}
	c := &Cluster{tokens: token.NewCodec([]byte(rand.Text()), "jubileetest"), isCutOff: make([]atomic.Bool, shardCount)}
	c.faults.injectedRequests = map[uint64]bool{}
	c.agents = agenthost.NewInProcess(agenthost.Config{
		Store:         memory.NewStore(shardCount),
		ShardCount:    shardCount,
		IDRetention:   cmp.Or(options.IDRetention, 10*time.Minute),
		IsShardCutOff: func(shard int) bool { return c.isCutOff[shard].Load() },
	})
	err := c.waitUntilReady()
	if err == nil {
		c.Client, err = c.NewClient(options.Client)
	}
	if err != nil {
		c.agents.Close()
		return nil, err
	}
	return c, nil
}

// NewCluster is StartCluster for a test: it fails t on an error, and closes the cluster when t ends.
func NewCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster, err := StartCluster(options)
	if err != nil {
		t.Fatalf("start the Jubilee test cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("close the Jubilee test cluster: %v", err)
		}
	})
	return cluster
}

func (c *Cluster) waitUntilReady() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for ; ; time.Sleep(time.Millisecond) {
		statuses, err := c.agents.GetStatuses(ctx)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("start the shard agents: %w", err)
		}
		readyCount := 0
		for _, status := range statuses {
			if status.IsReady {
				readyCount++
			}
		}
		if readyCount == len(c.isCutOff) {
			return nil
		}
	}
}

// NewClient returns a further client, as another application server would have. The caller closes it.
func (c *Cluster) NewClient(options jubilee.Options) (*jubilee.Client, error) {
	if options.CredentialName != "" {
		return nil, fmt.Errorf("%w: CredentialName is %q, but a test cluster has no credentials", jubilee.ErrInvalidArgument, options.CredentialName)
	}
	host, err := writerhost.NewHandle(writerhost.Cluster{
		ShardCount: len(c.isCutOff),
		Tokens:     c.tokens,
		Connect: func(receiver router.Receiver) (router.Router, error) {
			host := receiver.(*writerhost.Host)
			return faultyRouter{c.agents.Connect(faultyReceiver{host, &c.faults}), host, &c.faults}, nil
		},
	}, writerhost.Options(options))
	return (*jubilee.Client)(host), err
}

// Close stops the cluster and discards its data.
func (c *Cluster) Close() error {
	defer c.agents.Close()
	return c.Client.Close()
}

// InjectUnknownOutcome makes the next transaction that reaches its commit point end with
// jubilee.ErrOutcomeUnknown, at once but as if its deadline had passed. It is committed only if
// shouldCommit is set; otherwise it stays undecided until it is retried or settled. Each call
// affects one transaction, of any client, in the order of the calls. The retry of a committed ID
// does not reach the commit point.
func (c *Cluster) InjectUnknownOutcome(shouldCommit bool) { c.faults.addInjection(shouldCommit) }

// GetKeyShard returns the shard of key.
func (c *Cluster) GetKeyShard(key string) int { return record.GetKeyShard(key, len(c.isCutOff)) }

// SetShardReachable cuts off a shard from clients and other shards, or reconnects it.
func (c *Cluster) SetShardReachable(shard int, isReachable bool) {
	c.isCutOff[shard].Store(!isReachable)
}
