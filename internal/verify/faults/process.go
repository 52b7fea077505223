package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
)

func (in *injector) drawProcessFault(kind Kind, random *rand.Rand) fault {
	candidates := in.cluster.StorageNodes
	if kind == KillCoordinator {
		candidates = in.cluster.Coordinators
	}
	node := candidates[random.IntN(len(candidates))]
	description := node.Name
	if kind == KillAll {
		description = "all storage nodes"
	}
	return fault{description: description, inject: func(ctx context.Context, hold func()) (err error) {
		holdKilled := func() error { hold(); return nil }
		switch kind {
		case KillAll:
			err = runWhileKilled(holdKilled, candidates...)
		case Pause:
			if err = node.Pause(); err == nil {
				hold()
				err = node.Resume()
			}
		case Wipe:
			err = runWhileKilled(func() error { hold(); return os.RemoveAll(node.DataDirectory) }, node)
		case OldDisk:
			err = in.restoreOldDisk(ctx, node, hold)
		default:
			err = runWhileKilled(holdKilled, node)
		}
		if err != nil {
			return err
		}
		return in.waitUntilHealthy(ctx)
	}}
}

// waitUntilHealthy waits until every replica votes and every shard serves requests.
func (in *injector) waitUntilHealthy(ctx context.Context) error {
	var lastErr error
	_ = retryCall(ctx, func(callContext context.Context) error {
		status := in.cluster.GetClusterStatus(callContext, nil)
		for _, shard := range status.Shards {
			if shard.IsServing && shard.VotingReplicaCount == len(shard.Replicas) {
				continue
			}
			// The status of a call that ctx ended shows only unreachable nodes.
			if lastErr == nil || ctx.Err() == nil {
				lastErr = fmt.Errorf("the cluster did not recover within %s:\n%s", in.options.RecoveryTimeout, status.Format(false))
			}
			return lastErr
		}
		lastErr = nil
		return nil
	})
	return lastErr
}

// runWhileKilled kills nodes, calls action, and restarts them.
func runWhileKilled(action func() error, nodes ...Node) error {
	for _, node := range nodes {
		if err := node.Kill(); err != nil {
			return err
		}
	}
	err := action()
	for _, node := range nodes {
		err = errors.Join(err, node.Start())
	}
	return err
}

// restoreOldDisk copies the disk of node, lets the node vote and acknowledge writes, and then
// restarts it with the copy.
func (in *injector) restoreOldDisk(ctx context.Context, node Node, hold func()) error {
	defer func() { _ = DeleteDiskCopy(node.DataDirectory) }() // It remains only after an error.
	if err := runWhileKilled(func() error { return SaveDiskCopy(node.DataDirectory) }, node); err != nil {
		return err
	}
	if err := in.waitUntilHealthy(ctx); err != nil {
		return err
	}
	hold()
	return runWhileKilled(func() error { return RestoreDiskCopy(node.DataDirectory) }, node)
}
