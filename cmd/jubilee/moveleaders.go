package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

type nodeMoveLeadersCommand struct {
	changeFlags
	FromZone string        `xor:"policy" required:"" placeholder:"ZONE" help:"Keep the leaders out of this zone."`
	ToZone   string        `xor:"policy" required:"" placeholder:"ZONE" help:"Keep the leaders in this zone."`
	Reset    bool          `xor:"policy" required:"" help:"Spread the leaders over all zones again."`
	Wait     time.Duration `placeholder:"DURATION" help:"Wait this long until the leaders have moved (default: return at once)."`
}

func (c *nodeMoveLeadersCommand) Run(ctx context.Context, env *environment) error {
	policy := &topologypb.LeaderPolicy{Zone: cmp.Or(c.FromZone, c.ToZone), IsPreferred: c.ToZone != ""}
	progress, direction := "are moving", fmt.Sprintf("out of zone %q", policy.Zone)
	if c.Reset {
		policy, direction = nil, "to all zones"
	} else if policy.IsPreferred {
		direction = fmt.Sprintf("to zone %q", policy.Zone)
	}
	err := c.runAdministration(ctx, c.Timeout+max(c.Wait, 0), func(ctx context.Context, client *admin.Client) error {
		return c.moveLeaders(ctx, client, policy)
	})
	if err != nil {
		return err
	}
	if c.Wait > 0 {
		progress = "have moved"
	}
	result := map[string]any{"zone": policy.GetZone(), "is_preferred": policy.GetIsPreferred(), "has_waited": c.Wait > 0}
	return env.printResult(result, fmt.Sprintf("the leaders %s %s", progress, direction))
}

func (c *nodeMoveLeadersCommand) moveLeaders(ctx context.Context, client *admin.Client, policy *topologypb.LeaderPolicy) error {
	changeContext, cancelChange := context.WithTimeout(ctx, c.Timeout)
	defer cancelChange()
	if err := client.SetLeaderPolicy(changeContext, policy); err != nil || c.Wait <= 0 {
		return err
	}
	waitContext, cancelWait := context.WithTimeout(ctx, c.Wait)
	defer cancelWait()
	if err := client.WaitUntilLeadersMoved(waitContext, policy); err != nil {
		return fmt.Errorf("wait for the leaders, after storing the change: %w", err)
	}
	return nil
}
