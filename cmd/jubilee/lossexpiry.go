package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/tools/backup"
)

// expiryTimeout bounds the wait for a shard, which may itself need another operator command.
const expiryTimeout = time.Minute

// expireIDsCommand only runs expireEarlierIDs.
const expireIDsCommand = "`jubilee node accept-loss --discard-writes` without node IDs"

// expireEarlierIDs ends a command that may have discarded writes: no shard answers with an outcome from before it (S14).
func (f configFlag) expireEarlierIDs(ctx context.Context, env *environment, client *admin.Client) error {
	if slices.ContainsFunc(client.GetClusterStatus(ctx, nil).Nodes, func(node admin.NodeReport) bool { return node.Status.GetHasExternalAgents() }) {
		env.Logger.Warn("the nodes have --external-agents, so earlier transaction IDs expire only with `jubilee node accept-loss --store` and the cluster.yaml of the agents")
		return nil
	}
	// A shard that is closed for a restore accepts only this traffic class.
	cluster, _, err := (&transferFlags{configFlag: f, traffic: backup.Traffic{IsRestore: true}}).connectAsAdmin()
	if err == nil {
		defer cluster.Close()
		err = cluster.ExpireOutcomes(ctx, expiryTimeout)
	}
	if err != nil {
		return fmt.Errorf("expire the earlier transaction IDs: %w; a lost commit can settle as committed until you run %s, "+
			"once all shards serve on release 0.5.1 or later", err, expireIDsCommand)
	}
	return nil
}
