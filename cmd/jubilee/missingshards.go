package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/externalstore"
)

// servedShardsTimeout bounds the wait for the status of silent agents.
const servedShardsTimeout = 5 * time.Second

// requestStoreAcceptance creates missing shards itself if the agents are down or have not halted. They then halt on those shards.
func (c *nodeAcceptLossCommand) requestStoreAcceptance(ctx context.Context, env *environment, client *admin.Client, cluster *topology.Config) error {
	refusal := client.AcceptStoreLoss(ctx, c.IDs, admin.LossPolicy(c.DiscardWrites))
	if !errors.Is(refusal, admin.ErrRefused) || !c.DiscardWrites || cluster.Store == nil || cluster.Store.Kind == topology.StoreCustom {
		return refusal
	}
	statusContext, cancel := context.WithTimeout(ctx, servedShardsTimeout)
	defer cancel()
	status := client.GetClusterStatus(statusContext, nil)
	if status.ServingShardCount == cluster.ShardCount {
		return refusal
	}
	isServed := func(shard int) bool { return shard < len(status.Shards) && status.Shards[shard].IsServing }
	hasMissingShard, err := externalstore.RecreateUnservedShards(ctx, cluster, env.Logger, isServed)
	if err != nil {
		return fmt.Errorf("%w; this host cannot start missing shards either: %w", refusal, err)
	} else if !hasMissingShard {
		return refusal
	}
	if err := client.AcceptStoreLoss(ctx, c.IDs, admin.DiscardWrites); err != nil {
		return fmt.Errorf("the missing shards are now empty and halted; restart the agents, and repeat this command: %w", err)
	}
	return nil
}
