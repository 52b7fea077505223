package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// profileTransferTimeout is the time that `profile` waits in addition to --duration.
const profileTransferTimeout = 30 * time.Second

func init() {
	registerCommand[statusCommand]("status", "Show nodes, shards, hot keys, undecided transactions and metadata counts.")
	registerCommand[profileCommand]("profile", "Save a pprof profile of one storage node.")
}

type statusCommand struct {
	configFlag
	StatusRecords bool          `default:"true" negatable:"" help:"Count the status records, which scans all of them."`
	Key           *string       `help:"Show the shard of this key, and the transactions that block it."`
	Check         bool          `help:"After printing the status, exit with code 1 unless every shard serves, none depends on one zone, and every node applies --assume-no-disk-rollback if that is set."`
	Verbose       bool          `help:"List every shard, not only the degraded ones. With --json, add how often each protocol path ran."`
	Timeout       time.Duration `default:"30s" help:"Longest time to wait for the nodes."`
}

func (c *statusCommand) Run(ctx context.Context, env *environment) error {
	if c.Key != nil {
		if err := writer.ValidateKey(*c.Key); err != nil {
			return withExitCode(exitUsage, fmt.Errorf("--key: %w", err))
		}
	}
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		status := client.GetClusterStatus(ctx, &adminpb.StatusOptions{CountStatusRecords: c.StatusRecords, IncludePathCounts: c.Verbose, Key: getFlagValue(c.Key, "")})
		if status.ReachableNodeCount == 0 {
			return fmt.Errorf("none of the %d storage nodes answered: %s", len(status.Nodes), status.Nodes[0].Error)
		}
		if err := env.printResult(status, status.Format(c.Verbose)); err != nil || !c.Check {
			return err
		}
		if err := status.CheckNoAgentHalted(); err != nil || len(status.UnavailableShards)+status.ClosedShardCount == 0 {
			return cmp.Or(err, status.CheckNoIDExpiryPending(), status.Zones.CheckTolerance(), status.CheckRollbackSetting())
		}
		if len(status.UnavailableShards) == 0 {
			return fmt.Errorf("%d of %d shards are closed until `jubilee restore` completes", status.ClosedShardCount, len(status.Shards))
		}
		return fmt.Errorf("%d of %d shards are serving", status.ServingShardCount, len(status.Shards))
	})
}

type profileCommand struct {
	configFlag
	NodeID   topology.NodeID `name:"node-id" required:"" placeholder:"ID" help:"ID of the storage node."`
	Kind     string          `default:"cpu" enum:"cpu,heap,allocs,goroutine" help:"Kind of profile: cpu, heap, allocs or goroutine."`
	Duration time.Duration   `default:"10s" help:"Duration of a CPU profile."`
	Output   string          `required:"" placeholder:"FILE" help:"File to write, for go tool pprof."`
}

func (c *profileCommand) Run(ctx context.Context, env *environment) error {
	if err := checkFlagMinimum("duration", &c.Duration, time.Millisecond); err != nil {
		return withExitCode(exitUsage, err)
	}
	return c.runAdministration(ctx, c.Duration+profileTransferTimeout, func(ctx context.Context, client *admin.Client) error {
		profile, err := client.GetProfile(ctx, c.NodeID, c.Kind, c.Duration)
		if err != nil {
			return err
		}
		if err := os.WriteFile(c.Output, profile, 0o600); err != nil {
			return err
		}
		return env.printResult(map[string]any{"output": c.Output, "byte_count": len(profile)}, "wrote "+c.Output)
	})
}
