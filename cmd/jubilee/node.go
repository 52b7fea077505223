package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// seedCount is the number of addresses that `node print-config` chooses.
const seedCount = 5

func init() {
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.DynamicCommand("node", "Add, drain, replace, remove and restart storage nodes.", "", &nodeCommands{})
	})
}

// nodeCommands take node IDs as arguments, so that JUBILEE_NODE_ID never selects a node to remove.
type nodeCommands struct {
	Add           nodeAddCommand           `cmd:"" help:"Add storage nodes and issue their certificates."`
	Replace       nodeReplaceCommand       `cmd:"" help:"Add a node that takes all replicas of another one, which is then removed."`
	Drain         nodeDrainCommand         `cmd:"" help:"Move all replicas off nodes, which stay members."`
	Remove        nodeRemoveCommand        `cmd:"" help:"Move all replicas off nodes, and then remove them for good."`
	Activate      nodeActivateCommand      `cmd:"" help:"Undo drain, or a remove or replace that has not finished."`
	SetAddress    nodeSetAddressCommand    `cmd:"" help:"Change the address of a node."`
	Configure     nodeConfigureCommand     `cmd:"" help:"Change when dead nodes are rebuilt, and how many replicas move at a time."`
	MoveLeaders   nodeMoveLeadersCommand   `cmd:"" help:"Move only the leaders out of a zone or into one, or undo that."`
	WaitBalanced  nodeWaitBalancedCommand  `cmd:"" help:"Wait until no replica has to move and every active node is in service."`
	WaitStoppable nodeWaitStoppableCommand `cmd:"" help:"Wait until the nodes can stop together with no loss of service."`
	Bootstrap     nodeBootstrapCommand     `cmd:"" help:"Start a new cluster, or the shards of which no replica has data, as empty. Former keys are then absent."`
	Purge         nodePurgeCommand         `cmd:"" help:"Remove deleted and overwritten data from the files of all nodes now."`
	AcceptLoss    nodeAcceptLossCommand    `cmd:"" help:"Resume the shards that wait for lost nodes or disks. Writes that only those held are lost."`
	Undo          nodeUndoCommand          `cmd:"" hidden:"" passthrough:""`
	PrintConfig   nodePrintConfigCommand   `cmd:"" help:"Print a cluster.yaml with a few current seeds instead of storage_nodes."`
}

// changeFlags and waitFlags differ in their default timeout.
type changeFlags struct {
	configFlag
	Timeout time.Duration `default:"30s" help:"Longest time to wait for the cluster."`
}

type waitFlags struct {
	configFlag
	Timeout time.Duration `default:"1h" help:"Longest time to wait."`
}

type listenHostFlag struct {
	ListenHost string `placeholder:"HOST" help:"Host that the node binds, such as 0.0.0.0. By default it binds its own host."`
}

func (f listenHostFlag) parseHost(host string) topology.Node {
	nodes := []topology.Node{{Address: host}}
	expandHosts(nodes, defaultStoragePort, f.ListenHost)
	return nodes[0]
}

type nodeAddCommand struct {
	changeFlags
	listenHostFlag
	Hosts []string `arg:"" name:"host" help:"HOST[:PORT][@ZONE] of each new node. The default port is 7500."`
}

type addedNode struct {
	ID      topology.NodeID `json:"id"`
	Address string          `json:"address"`
	Zone    string          `json:"zone"`
}

func (c *nodeAddCommand) Run(ctx context.Context, env *environment) error {
	return c.addNodes(ctx, env, 0)
}

// addNodes prints the nodes that it has added, even if a later one fails.
func (c *nodeAddCommand) addNodes(ctx context.Context, env *environment, replacedID topology.NodeID) error {
	lock, err := c.lockCredentials(ctx, c.Timeout)
	if err != nil {
		return err
	}
	defer lock.Close()
	var added []addedNode
	text := "Copy cluster.yaml to each host, and the listed files into credentials/ beside it. Then run:\n"
	err = c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		for _, host := range c.Hosts {
			node, err := client.AddNode(ctx, c.parseHost(host), replacedID)
			if err != nil {
				return fmt.Errorf("add node %q: %w", host, err)
			}
			added, text = append(added, addedNode{node.ID, node.Address, node.Zone}), text+formatStorageInstructions(node)
		}
		return nil
	})
	if len(added) == 0 {
		return err
	}
	return errors.Join(err, env.printResult(map[string]any{"nodes": added}, text))
}

type nodeReplaceCommand struct {
	changeFlags
	listenHostFlag
	ID   topology.NodeID `arg:"" help:"ID of the node to replace. It may be running or dead."`
	Host string          `arg:"" help:"HOST[:PORT][@ZONE] of the new node. The default zone is that of the replaced node."`
}

func (c *nodeReplaceCommand) Run(ctx context.Context, env *environment) error {
	if c.ID == 0 {
		return withExitCode(exitUsage, errors.New("the cluster has no node with id 0"))
	}
	return (&nodeAddCommand{c.changeFlags, c.listenHostFlag, []string{c.Host}}).addNodes(ctx, env, c.ID)
}

type nodeIDArguments struct {
	IDs []topology.NodeID `arg:"" name:"id" help:"IDs of the storage nodes."`
}

func (a nodeIDArguments) setStates(ctx context.Context, env *environment, flags changeFlags, state topologypb.Node_State, waitTimeout time.Duration) error {
	err := flags.runAdministration(ctx, flags.Timeout, func(ctx context.Context, client *admin.Client) error {
		return client.SetNodeState(ctx, state, a.IDs...)
	})
	stateName := strings.ToLower(state.String())
	if err == nil && waitTimeout > 0 {
		if err = flags.runAdministration(ctx, waitTimeout, func(ctx context.Context, client *admin.Client) error { return client.WaitUntilEmpty(ctx, a.IDs) }); err != nil {
			return fmt.Errorf("nodes %v are still %s: %w", a.IDs, stateName, err)
		}
		stateName = map[topologypb.Node_State]string{topologypb.Node_DRAINING: "drained", topologypb.Node_LEAVING: "removed"}[state]
	}
	if err != nil {
		return err
	}
	return env.printResult(map[string]any{"node_ids": a.IDs, "state": stateName}, fmt.Sprintf("nodes %v are %s", a.IDs, stateName))
}

type nodeDrainCommand struct {
	changeFlags
	nodeIDArguments
	Wait time.Duration `placeholder:"DURATION" help:"Wait this long until the nodes have no replicas (default: return at once)."`
}

func (c *nodeDrainCommand) Run(ctx context.Context, env *environment) error {
	return c.setStates(ctx, env, c.changeFlags, topologypb.Node_DRAINING, c.Wait)
}

type nodeRemoveCommand nodeDrainCommand

func (c *nodeRemoveCommand) Run(ctx context.Context, env *environment) error {
	return c.setStates(ctx, env, c.changeFlags, topologypb.Node_LEAVING, c.Wait)
}

type nodeActivateCommand struct {
	changeFlags
	nodeIDArguments
}

func (c *nodeActivateCommand) Run(ctx context.Context, env *environment) error {
	return c.setStates(ctx, env, c.changeFlags, topologypb.Node_ACTIVE, 0)
}

type nodeSetAddressCommand struct {
	changeFlags
	listenHostFlag
	ID   topology.NodeID `arg:"" help:"ID of the storage node."`
	Host string          `arg:"" help:"Its new HOST[:PORT]."`
}

func (c *nodeSetAddressCommand) Run(ctx context.Context, env *environment) error {
	request, err := c.parseNewAddress(c.ID, c.Host)
	if err != nil {
		return err
	}
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		if err := setNodeAddress(ctx, client, request); err != nil {
			return err
		}
		return env.printResult(map[string]any{"id": c.ID, "address": request.Address}, fmt.Sprintf("node %d has address %s", c.ID, request.Address))
	})
}

func (f listenHostFlag) parseNewAddress(id topology.NodeID, host string) (*topologypb.Change_SetAddress, error) {
	node := f.parseHost(host)
	if node.Zone != "" {
		return nil, withExitCode(exitUsage, fmt.Errorf("host %q has a zone, but only `node replace` changes the zone", host))
	}
	return &topologypb.Change_SetAddress{Id: id, Address: node.Address, ListenAddress: node.ListenAddress}, nil
}

func setNodeAddress(ctx context.Context, client *admin.Client, request *topologypb.Change_SetAddress) error {
	return client.ChangeMembership(ctx, &topologypb.Change{Body: &topologypb.Change_SetAddress_{SetAddress: request}})
}

type nodeConfigureCommand struct {
	changeFlags
	DeadNodeTimeout *time.Duration `placeholder:"5m" help:"How long a node is out of service before its replicas are rebuilt elsewhere. 0s disables that."`
	MaxMoves        *uint32        `placeholder:"16" help:"Replicas that move at a time in the cluster. 0 pauses all moves, rebuilds included."`
	ReplicaCount    *int           `placeholder:"3" enum:"3,5" help:"Replicas of each shard: 3 or 5. The shards change in the background, until wait-balanced returns."`

	AssumeNoDiskRollback *bool `help:"Let any intact majority of a shard serve. A restored disk image can then lose saved writes. Disable it with =false."`
}

func (c *nodeConfigureCommand) Run(ctx context.Context, env *environment) error {
	request := &topologypb.Change_SetSettings{MaxMoves: c.MaxMoves, AssumesNoDiskRollback: c.AssumeNoDiskRollback}
	if c.ReplicaCount != nil {
		request.ReplicaCount = new(uint32(*c.ReplicaCount))
	}
	if timeout := c.DeadNodeTimeout; timeout != nil {
		if err := checkFlagMinimum("dead-node-timeout", timeout, topology.MinDeadNodeTimeout); err != nil && *timeout != 0 {
			return withExitCode(exitUsage, err)
		}
		request.DeadNodeTimeoutMs = new(uint64(timeout.Milliseconds()))
	}
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		if err := client.ChangeSettings(ctx, request); err != nil {
			return err
		}
		if expected := c.AssumeNoDiskRollback; expected != nil {
			if err := client.WaitForRollbackSetting(ctx, *expected); err != nil {
				return fmt.Errorf("--assume-no-disk-rollback=%t is not in effect yet, so restore no disk: %w", *expected, err)
			}
		}
		table := client.GetPlacement().GetTable()
		settings, replicaCount := table.Settings, topology.GetReplicaCount(table)
		timeout := time.Duration(settings.GetDeadNodeTimeoutMs()) * time.Millisecond
		return env.printResult(map[string]any{
			"dead_node_timeout_seconds": timeout.Seconds(), "max_moves": settings.GetMaxMoves(),
			"assume_no_disk_rollback": settings.GetAssumesNoDiskRollback(), "replica_count": replicaCount,
		}, admin.FormatSettings(timeout, settings.GetMaxMoves(), replicaCount, settings.GetAssumesNoDiskRollback()))
	})
}

type nodeWaitBalancedCommand struct{ waitFlags }

func (c *nodeWaitBalancedCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		if err := client.WaitUntilBalanced(ctx); err != nil {
			return fmt.Errorf("wait until the placement is balanced: %w", err)
		}
		current, deadNodes := client.GetPlacement(), []topology.NodeID{}
		text := fmt.Sprintf("placement version %d is balanced", current.GetVersion())
		for _, node := range admin.ListDeadNodes(current) {
			deadNodes = append(deadNodes, node.ID)
		}
		if len(deadNodes) > 0 {
			text += fmt.Sprintf(" without the dead nodes %v", deadNodes)
		}
		return env.printResult(map[string]any{"version": current.GetVersion(), "dead_nodes": deadNodes}, text)
	})
}

type nodeWaitStoppableCommand struct {
	waitFlags
	nodeIDArguments
}

func (c *nodeWaitStoppableCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		if err := client.WaitUntilStoppable(ctx, c.IDs); err != nil {
			return fmt.Errorf("wait until nodes %v can stop: %w", c.IDs, err)
		}
		return env.printResult(map[string]any{"node_ids": c.IDs}, fmt.Sprintf("nodes %v can stop", c.IDs))
	})
}

// discardWritesFlag has no environment variable, which would also apply to later commands.
type discardWritesFlag struct {
	DiscardWrites bool `env:"-" help:"Continue even if saved writes are lost. First stop the hosts that you give up."`
}

type nodeBootstrapCommand struct {
	changeFlags
	discardWritesFlag
}

func (c *nodeBootstrapCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(waitContext context.Context, client *admin.Client) error {
		shards, err := client.Bootstrap(waitContext, admin.LossPolicy(c.DiscardWrites))
		if err != nil {
			err = fmt.Errorf("bootstrap, after permitting %d shards to start empty: %w", len(shards), err)
		}
		if c.DiscardWrites {
			err = c.completeAcceptance(ctx, env, client, false, shards, err)
		}
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"shards": shards}, fmt.Sprintf("%d shards were started empty, and all shards serve", len(shards))+formatChangedShards(shards))
	})
}

type nodeAcceptLossCommand struct {
	discardWritesFlag
	waitFlags
	listenHostFlag
	NewAddress map[topology.NodeID]string `placeholder:"ID=HOST[:PORT]" help:"Address at which a node now runs. It is stored as by set-address once the shards serve. Repeatable."`
	IDs        []topology.NodeID          `arg:"" optional:"" name:"id" help:"IDs of the storage nodes whose data is lost, as 'status' lists them. With --store, IDs of the agent nodes whose processes have ended. With none and --discard-writes, only the earlier transaction IDs expire."`
	Store      bool                       `env:"-" help:"Let halted agent nodes serve what their outside store holds now."`

	TrustLocalClock bool `env:"-" help:"State that you have checked this host's clock. It is required if the nodes have had no cluster time since their hosts started."`
}

func (c *nodeAcceptLossCommand) Run(ctx context.Context, env *environment) error {
	if c.Store {
		return c.acceptStoreLoss(ctx, env)
	}
	if len(c.IDs) == 0 && len(c.NewAddress) == 0 && c.DiscardWrites {
		return c.runAdministration(ctx, c.Timeout, func(_ context.Context, client *admin.Client) error {
			if err := c.expireEarlierIDs(ctx, env, client, c.TrustLocalClock); err != nil {
				return err
			}
			return env.printResult(map[string]any{"shards": []int{}}, "no shard was resumed, and all earlier transaction IDs have expired")
		})
	}
	if len(c.IDs) == 0 {
		return withExitCode(exitUsage, errors.New("expected the IDs of storage nodes, or --store"))
	}
	addresses := map[topology.NodeID]string{}
	var requests []*topologypb.Change_SetAddress
	for id, host := range c.NewAddress {
		request, err := c.parseNewAddress(id, host)
		if err != nil {
			return err
		}
		requests, addresses[id] = append(requests, request), request.Address
	}
	return c.runAdministrationAt(ctx, c.Timeout, addresses, func(waitContext context.Context, client *admin.Client) error {
		if err := client.WaitUntilReachable(waitContext, slices.Collect(maps.Keys(c.NewAddress))); err != nil {
			return fmt.Errorf("check --new-address: %w", err)
		}
		shards, err := c.resumeShards(waitContext, client, requests)
		if c.DiscardWrites {
			err = c.completeAcceptance(ctx, env, client, c.TrustLocalClock, shards, err)
		}
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"shards": shards}, fmt.Sprintf("%d shards were resumed without the data of nodes %v", len(shards), c.IDs)+formatChangedShards(shards))
	})
}

// resumeShards returns the resumed shards even if it fails.
func (c *nodeAcceptLossCommand) resumeShards(ctx context.Context, client *admin.Client, requests []*topologypb.Change_SetAddress) ([]int, error) {
	shards, err := client.AcceptLoss(ctx, c.IDs, admin.LossPolicy(c.DiscardWrites))
	if err != nil {
		return shards, fmt.Errorf("accept the loss of nodes %v, after resuming %d shards: %w", c.IDs, len(shards), err)
	}
	for _, request := range requests {
		if err := setNodeAddress(ctx, client, request); err != nil {
			return shards, fmt.Errorf("set the address of node %d, after resuming %d shards: %w", request.Id, len(shards), err)
		}
	}
	return shards, nil
}

// formatChangedShards returns a line with the comma-separated shards.
func formatChangedShards(shards []int) string {
	if len(shards) == 0 {
		return ""
	}
	return "\nchanged shards: " + strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ",")
}

// nodeUndoCommand accepts any arguments, so that every use of the removed command gets the same error.
type nodeUndoCommand struct {
	Arguments []string `arg:"" optional:""`
}

func (*nodeUndoCommand) Run() error {
	return withExitCode(exitUsage, errors.New("`node undo` was removed: run `jubilee export FILE --from-data-dir DIR` "+
		`on the abandoned data directories, and import FILE; see "Exporting abandoned data" in docs/recovery.md`))
}

type nodePrintConfigCommand struct{ changeFlags }

func (c *nodePrintConfigCommand) Run(ctx context.Context, env *environment) error {
	return c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error {
		config, err := c.loadConfig()
		if err != nil {
			return err
		}
		if err := client.Configure(ctx, &topologypb.Change_SetSettings{}); err != nil {
			return err
		}
		config.StorageNodes, config.PlacementVersion, config.ReplicaCount = nil, 0, 0
		config.Seeds = chooseSeeds(client.GetPlacement().GetTable())
		// The result is meant for the directory of the original file.
		if relative, err := filepath.Rel(filepath.Dir(c.Config), config.CredentialsDirectory); err == nil && filepath.IsLocal(relative) {
			config.CredentialsDirectory = relative
		}
		content, err := config.Encode()
		if err != nil {
			return err
		}
		return env.printResult(map[string]any{"config": string(content), "seeds": config.Seeds}, strings.TrimSuffix(string(content), "\n"))
	})
}

// chooseSeeds takes live active nodes from each zone in turn.
func chooseSeeds(table *topologypb.Table) (seeds []string) {
	nodes := slices.DeleteFunc(slices.Clone(table.Nodes), func(node *topologypb.Node) bool { return node.State != topologypb.Node_ACTIVE || node.IsDead })
	ranks, zoneSizes := map[topology.NodeID]int{}, map[string]int{}
	for _, node := range nodes {
		ranks[node.Id] = zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
	}
	slices.SortStableFunc(nodes, func(a, b *topologypb.Node) int { return ranks[a.Id] - ranks[b.Id] })
	for _, node := range nodes[:min(len(nodes), seedCount)] {
		seeds = append(seeds, node.Address)
	}
	return seeds
}
