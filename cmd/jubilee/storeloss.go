package main

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
)

// acceptStoreLoss is `node accept-loss --store`.
func (c *nodeAcceptLossCommand) acceptStoreLoss(ctx context.Context, env *environment) error {
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	if len(c.NewAddress) > 0 {
		return withExitCode(exitUsage, errors.New("--new-address does not apply to --store: change an agent's address in cluster.yaml"))
	}
	return c.runAdministration(ctx, c.Timeout, func(waitContext context.Context, client *admin.Client) error {
		if err := c.requestStoreAcceptance(waitContext, env, client, cluster); err != nil {
			return fmt.Errorf("accept the loss of the store: %w", err)
		}
		isServing, text := cluster.Store.Kind != topology.StoreCustom, "The loss was accepted. Restart the agents, in any order, and then run "+admin.ExpireIDsCommand+".\n"
		if isServing {
			if err := client.WaitUntilReady(waitContext); err != nil {
				return fmt.Errorf("the loss was accepted; %w; once all shards serve, run %s", err, admin.ExpireIDsCommand)
			}
			if err := c.expireEarlierIDs(ctx, env, client, c.TrustLocalClock); err != nil {
				return fmt.Errorf("the loss was accepted; %w", err)
			}
			text = "The loss was accepted, and all shards serve.\n"
		}
		text += "Check the data and repeat recent changes of access lists. Then restart the coordinators and the programs that use the library."
		return env.printResult(map[string]any{"is_serving": isServing}, text)
	})
}
