package main

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/cluster/admin"
)

func init() {
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.DynamicCommand("upgrade", "Complete a rolling upgrade.", "", &upgradeCommands{})
	})
}

type upgradeCommands struct {
	Finalize upgradeFinalizeCommand `cmd:"" help:"Enable the features of this release once every node runs it. No node can go back afterwards."`
}

type upgradeFinalizeCommand struct{ changeFlags }

func (c *upgradeFinalizeCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		if err := client.FinalizeUpgrade(ctx); err != nil {
			return fmt.Errorf("finalize the upgrade: %w", err)
		}
		return env.printResult(map[string]any{"cluster_version": version.Current}, fmt.Sprintf("the cluster has version %d", version.Current))
	})
}
