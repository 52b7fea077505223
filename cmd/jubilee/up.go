package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

func init() {
	registerCommand[upCommand]("up", "Run a cluster on this machine, with every node as its own process.")
}

// upCommand has pointer flags, so that reopening a cluster can tell an explicit value from a default.
type upCommand struct {
	DataDir          string         `required:"" placeholder:"DIR" help:"Directory of the configuration, credentials, logs and data. An existing cluster in it is reopened."`
	StorageNodes     *int           `placeholder:"3" help:"Number of storage nodes, at least the replica count, which is also the default."`
	ReplicaCount     *int           `placeholder:"3" enum:"3,5" help:"Replicas of each shard: 3 or 5."`
	Coordinators     *int           `placeholder:"2" help:"Number of coordinators."`
	Shards           *int           `placeholder:"15" help:"Number of shards."`
	BasePort         *int           `placeholder:"7400" help:"First of consecutive ports: coordinators, then storage nodes. 0 selects free ports."`
	IDRetention      *time.Duration `name:"id-retention" placeholder:"10m" help:"How long the outcome of a transaction ID stays available, at least 5s."`
	EnableFaultHooks bool           `help:"Let administrators inject network faults into the storage nodes."`
	MetricsBasePort  uint16         `placeholder:"PORT" help:"Serve the metrics of storage node N on PORT+N, and of coordinator N on PORT-N."`
	StartTimeout     time.Duration  `default:"2m" help:"How long to wait until every shard serves requests."`
	storeFlags
}

type upResult struct {
	Config       string   `json:"config"`
	APIToken     string   `json:"api_token"`
	Coordinators []upNode `json:"coordinators"`
	StorageNodes []upNode `json:"storage_nodes"`
}

type upNode struct {
	ID      topology.NodeID `json:"id"`
	URL     string          `json:"url,omitempty"`
	PID     int             `json:"pid"`
	DataDir string          `json:"data_dir,omitempty"`
	Log     string          `json:"log"`
	Command []string        `json:"command"`
}

func (c *upCommand) Run(ctx context.Context, env *environment) error {
	if err := c.checkFlags(); err != nil {
		return withExitCode(exitUsage, err)
	}
	startContext, cancel := context.WithTimeout(ctx, c.StartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, localcluster.Options{
		Directory:        c.DataDir,
		StorageNodeCount: getFlagValue(c.StorageNodes, 0),
		ReplicaCount:     getFlagValue(c.ReplicaCount, 0),
		CoordinatorCount: getFlagValue(c.Coordinators, 2),
		ShardCount:       getFlagValue(c.Shards, 15),
		BasePort:         getFlagValue(c.BasePort, 7400),
		IDRetention:      getFlagValue(c.IDRetention, 10*time.Minute),
		Initialize:       c.createCluster,
		EnableFaultHooks: c.EnableFaultHooks,
		MetricsBasePort:  int(c.MetricsBasePort),
		Logger:           env.Logger,
	})
	switch {
	case errors.Is(err, localcluster.ErrInvalidOptions):
		return withExitCode(exitUsage, err)
	case err != nil && ctx.Err() != nil: // A signal during the start is an orderly shutdown too.
		return nil
	case err != nil:
		return err
	}
	result := upResult{
		Config:       cluster.ConfigPath,
		APIToken:     cluster.APIToken,
		Coordinators: describeUpNodes(cluster.Coordinators),
		StorageNodes: describeUpNodes(cluster.StorageNodes),
	}
	if err := env.printResult(result, formatRunningCluster(cluster)); err != nil {
		env.Logger.Warn("cluster description not printed", "error", err)
	}
	<-ctx.Done()
	return cluster.Close()
}

// checkFlags refuses the zero values that localcluster would replace by defaults, and explicit flags
// that differ from the cluster in DataDir.
func (c *upCommand) checkFlags() error {
	if c.DataDir == "" {
		return errors.New("--data-dir is empty")
	}
	config, err := localcluster.LoadConfig(c.DataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(
			checkFlagMinimum("storage-nodes", c.StorageNodes, getFlagValue(c.ReplicaCount, topology.DefaultReplicaCount)),
			checkFlagMinimum("coordinators", c.Coordinators, 0),
			checkFlagMinimum("shards", c.Shards, 1),
			checkFlagMinimum("id-retention", c.IDRetention, topology.MinIDRetention))
	} else if err != nil {
		return err
	}
	err = errors.Join(
		c.checkStoreUnchanged(config),
		checkFlagUnchanged("storage-nodes", c.StorageNodes, len(config.StorageNodes)),
		checkFlagUnchanged("replica-count", c.ReplicaCount, config.GetInitialReplicaCount()),
		checkFlagUnchanged("coordinators", c.Coordinators, len(config.Coordinators)),
		checkFlagUnchanged("shards", c.Shards, config.ShardCount),
		checkFlagUnchanged("id-retention", c.IDRetention, config.IDRetention))
	if nodes := slices.Concat(config.Coordinators, config.StorageNodes); len(nodes) > 0 && getFlagValue(c.BasePort, 0) != 0 {
		if firstAddress, parseErr := netip.ParseAddrPort(nodes[0].Address); parseErr == nil {
			err = errors.Join(err, checkFlagUnchanged("base-port", c.BasePort, int(firstAddress.Port())))
		}
	}
	if err != nil {
		return fmt.Errorf("reopen the cluster in %s: %w", c.DataDir, err)
	}
	return nil
}

func checkFlagUnchanged[T comparable](name string, flag *T, stored T) error {
	if flag != nil && *flag != stored {
		return fmt.Errorf("--%s %v differs from the value %v in %s; omit the flag or use another --data-dir", name, *flag, stored, topology.FileName)
	}
	return nil
}

func describeUpNodes(nodes []*localcluster.Node) []upNode {
	results := make([]upNode, len(nodes))
	for index, node := range nodes {
		results[index] = upNode{
			ID: node.ID, URL: node.URL, PID: node.GetPID(), DataDir: node.DataDirectory, Log: node.LogPath, Command: node.Command,
		}
	}
	return results
}

func formatRunningCluster(cluster *localcluster.Cluster) string {
	var text strings.Builder
	fmt.Fprintf(&text, "All %d shards serve requests.\n\n", cluster.Config.ShardCount)
	for _, node := range cluster.GetNodes() {
		address := node.Address
		if node.URL != "" {
			address = node.URL
		}
		fmt.Fprintf(&text, "  %-16s %-24s pid %d\n", node.Name, address, node.GetPID())
	}
	fmt.Fprintf(&text, `
  API token:  %s
  Logs:       %s

In another terminal:

  export JUBILEE_CONFIG=%q
  jubilee put card/1 hello
  jubilee get card/1

Press Ctrl-C to stop the cluster.`, filepath.Join(cluster.Config.CredentialsDirectory, "api-token"),
		filepath.Dir(cluster.StorageNodes[0].LogPath), cluster.ConfigPath)
	return text.String()
}
