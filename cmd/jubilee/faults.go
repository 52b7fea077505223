package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func init() {
	registerCommand[setFaultsCommand]("set-faults", "Replace the injected faults of storage nodes that run with --enable-fault-hooks.")
}

type setFaultsCommand struct {
	configFlag
	NodeIDs []topology.NodeID `name:"node-ids" required:"" placeholder:"ID" help:"IDs of the storage nodes."`
	Timeout time.Duration     `default:"30s" help:"Longest time to wait for the nodes."`
	Faults  string            `arg:"" help:"A Faults message of admin.proto in JSON, such as '{\"cut_off_shards\": [7]}'. '{}' removes all faults."`
}

// Run continues after a node fails, so that one stopped node does not leave faults on the others.
func (c *setFaultsCommand) Run(ctx context.Context, env *environment) error {
	faults := &adminpb.Faults{}
	if err := protojson.Unmarshal([]byte(c.Faults), faults); err != nil {
		return withExitCode(exitUsage, fmt.Errorf("parse faults: %w", err))
	}
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		var err error
		for _, nodeID := range c.NodeIDs {
			err = errors.Join(err, client.SetFaults(ctx, nodeID, faults))
		}
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"node_ids": c.NodeIDs}, fmt.Sprintf("set the faults of storage nodes %v", c.NodeIDs))
	})
}
