package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/tools/backup"
)

// expiryTimeout bounds the wait for a shard, which may itself need another operator command.
const expiryTimeout = time.Minute

// expireEarlierIDs ends a command that may have discarded writes: no shard answers with an outcome from before it (S14).
// ctx must not have the command's --timeout, since the resumed shards stay closed until this returns.
func (f configFlag) expireEarlierIDs(ctx context.Context, env *environment, client *admin.Client, trustsLocalClock bool) error {
	if slices.ContainsFunc(client.GetClusterStatus(ctx, nil).Nodes, func(node admin.NodeReport) bool { return node.Status.GetHasExternalAgents() }) {
		env.Logger.Warn("the nodes have --external-agents, so earlier transaction IDs expire only with `jubilee node accept-loss --store` and the cluster.yaml of the agents")
		return nil
	}
	// A shard that is closed for a restore accepts only this traffic class.
	cluster, _, err := (&transferFlags{configFlag: f, traffic: backup.Traffic{IsRestore: true}}).connectAsAdmin()
	if err == nil {
		defer cluster.Close()
		err = cluster.ExpireOutcomes(ctx, expiryTimeout, trustsLocalClock, env.Logger)
	}
	if err != nil {
		return fmt.Errorf("expire the earlier transaction IDs: %w; a resumed shard can stay closed, and a lost commit can settle as committed, until you run %s, "+
			"once all shards serve on release 0.5.1 or later", err, admin.ExpireIDsCommand)
	}
	return nil
}

// completeAcceptance also opens the shards that a command has resumed before it failed with acceptanceErr.
func (f configFlag) completeAcceptance(ctx context.Context, env *environment, client *admin.Client, trustsLocalClock bool, resumedShards []int, acceptanceErr error) error {
	if acceptanceErr != nil && len(resumedShards) == 0 {
		return acceptanceErr
	}
	if err := f.expireEarlierIDs(ctx, env, client, trustsLocalClock); err != nil {
		return errors.Join(acceptanceErr, fmt.Errorf("shards %v were resumed; %w", resumedShards, err))
	}
	return acceptanceErr
}
