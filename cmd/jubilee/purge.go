package main

import (
	"context"
	"fmt"

	"jubilee.example/jubilee/internal/cluster/admin"
)

type nodePurgeCommand struct{ waitFlags }

func (c *nodePurgeCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		nodeCount, err := client.Purge(ctx, func() error {
			cluster, _, err := (&transferFlags{configFlag: c.configFlag}).connectAsAdmin()
			if err != nil {
				return err
			}
			defer cluster.Close()
			return cluster.PurgeRecords(ctx, c.Timeout, env.Logger)
		})
		if err != nil {
			return fmt.Errorf("purge deleted data: %w", err)
		}
		return env.printResult(map[string]any{"node_count": nodeCount}, fmt.Sprintf("purged the deleted and overwritten data of %d nodes", nodeCount))
	})
}
