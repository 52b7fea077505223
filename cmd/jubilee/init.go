package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/config/topology"
)

func init() {
	registerCommand[initCommand]("init", "Write the configuration and credentials of a cluster on several hosts.")
}

const (
	defaultCoordinatorPort = "7400"
	defaultStoragePort     = "7500"
)

type initCommand struct {
	OutputDir        string        `required:"" placeholder:"DIR" help:"Directory that receives cluster.yaml and credentials/."`
	StorageHosts     []string      `required:"" placeholder:"HOST[:PORT][@ZONE]" aliases:"agent-hosts" help:"Storage nodes, or with --store agent nodes (--agent-hosts): at least 3, numbered from 1. The default port is 7500."`
	CoordinatorHosts []string      `placeholder:"HOST[:PORT]" help:"Coordinators, numbered from 1. The default port is 7400."`
	ListenHost       string        `placeholder:"HOST" help:"Host that every node binds, such as 0.0.0.0. By default a node binds its own host."`
	Shards           *int          `placeholder:"N" help:"Number of shards, which cannot change later. The default is 5 per storage node."`
	ReplicaCount     int           `default:"3" enum:"3,5" help:"Replicas of each shard. 5 tolerate two failures instead of one, and need 5 storage nodes."`
	IDRetention      time.Duration `name:"id-retention" default:"10m" help:"How long the outcome of a transaction ID stays available, at least 5s."`
	ClusterID        string        `name:"cluster-id" placeholder:"UUID" help:"Recreate the lost files of this existing cluster, with new credentials. Repeat its --shards, initial --replica-count, zones and number of nodes."`
	storeFlags
}

func (c *initCommand) Run(ctx context.Context, env *environment) error {
	config := topology.NewConfig(getFlagValue(c.Shards, 5*len(c.StorageHosts)), c.IDRetention, c.StorageHosts, c.CoordinatorHosts)
	config.ClusterID, config.ReplicaCount = cmp.Or(c.ClusterID, config.ClusterID), topology.EncodeReplicaCount(c.ReplicaCount)
	expandHosts(config.StorageNodes, defaultStoragePort, c.ListenHost)
	expandHosts(config.Coordinators, defaultCoordinatorPort, c.ListenHost)
	if err := config.Validate(); err != nil {
		return withExitCode(exitUsage, err)
	}
	if len(c.Store) == 0 { // Agent nodes need no majority.
		config.SelectPlacementVersion()
	}
	configPath, err := filepath.Join(c.OutputDir, topology.FileName), c.writeCluster(ctx, c.OutputDir, config, c.ClusterID != "")
	if errors.Is(err, fs.ErrExist) {
		return withExitCode(exitUsage, fmt.Errorf("init does not overwrite a cluster's files: %w", err))
	} else if err != nil {
		return err
	}
	credentialsDirectory := filepath.Join(c.OutputDir, config.CredentialsDirectory)
	needsBootstrap := c.ClusterID == "" && config.Store == nil
	if needsBootstrap {
		if err := bootstrap.CreatePermit(credentialsDirectory); err != nil {
			return err
		}
	}
	result := map[string]string{"config": configPath, "cluster_id": config.ClusterID, "credentials_directory": credentialsDirectory}

	var text strings.Builder
	fmt.Fprintf(&text, "Wrote %s and %s. Copy cluster.yaml to each host, and the listed files into credentials/ beside it. Then run:\n", configPath, credentialsDirectory)
	for _, node := range config.StorageNodes {
		if config.Store != nil {
			fmt.Fprintf(&text, "\n%s: ca.crt storage-%[2]d.crt storage-%[2]d.key store-*.password\n  jubilee agent --config cluster.yaml --node-id %[2]d", node.Address, node.ID)
			continue
		}
		text.WriteString(formatStorageInstructions(node))
	}
	for _, node := range config.Coordinators {
		fmt.Fprintf(&text, "\n%s: ca.crt client.crt client.key coordinator.crt coordinator.key api-token session-token.key\n", node.Address)
		fmt.Fprintf(&text, "  jubilee coordinator --config cluster.yaml --node-id %d", node.ID)
	}
	if needsBootstrap {
		fmt.Fprintf(&text, "\nWhen all storage nodes run, create the shards. Run this only once, and in no start script:\n  jubilee node bootstrap --config %s", configPath)
	}
	return env.printResult(result, text.String())
}

func formatStorageInstructions(node topology.Node) string {
	return fmt.Sprintf("\n%s: ca.crt storage-%[2]d.crt storage-%[2]d.key\n  jubilee storage --config cluster.yaml --node-id %[2]d --data-dir DIR", node.Address, node.ID)
}

// expandHosts replaces each Address of the form HOST[:PORT][@ZONE] by the fields that it stands for.
func expandHosts(nodes []topology.Node, defaultPort, listenHost string) {
	for index := range nodes {
		node := &nodes[index]
		node.Address, node.Zone, _ = strings.Cut(node.Address, "@")
		host, port, err := net.SplitHostPort(node.Address)
		if err != nil {
			host = strings.Trim(node.Address, "[]")
		}
		port = cmp.Or(port, defaultPort)
		node.Address = net.JoinHostPort(host, port)
		if listenHost != "" {
			node.ListenAddress = net.JoinHostPort(listenHost, port)
		}
	}
}
