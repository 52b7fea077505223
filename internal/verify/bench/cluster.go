package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/faults"
)

const (
	exitPollInterval = 250 * time.Millisecond
	// readyTimeout is short, so that the configuration of a stopped cluster gets a quick error.
	readyTimeout = 10 * time.Second
)

// cluster is the cluster under test, either temporary or already running.
type cluster struct {
	configPath    string
	config        *topology.Config
	administrator *admin.Client
	// local and directory are set for a temporary cluster.
	local        *localcluster.Cluster
	directory    string
	logDirectory string

	serviceClients []*apiclient.Client
}

func getParentDirectory(options *Options) string {
	return cmp.Or(options.Cluster.Directory, os.TempDir())
}

// countNodes returns the size of the cluster that options select, without starting it.
func countNodes(options *Options) (storageNodeCount, coordinatorCount int, err error) {
	if options.ConfigPath == "" {
		return options.Cluster.StorageNodeCount, options.Cluster.CoordinatorCount, nil
	}
	config, err := topology.Load(options.ConfigPath)
	if err != nil {
		return 0, 0, err
	}
	return len(config.StorageNodes), len(config.Coordinators), nil
}

// openCluster starts or locates the cluster. Until ctx ends, it calls onNodeExit if a node of a
// temporary cluster exits by itself.
func openCluster(ctx context.Context, options *Options, onNodeExit func(error)) (*cluster, error) {
	c := &cluster{configPath: options.ConfigPath, logDirectory: options.NodeLogDirectory}
	var err error
	if c.configPath == "" {
		if err = c.startLocal(ctx, options); err == nil {
			go c.watchNodes(ctx, onNodeExit)
		}
	}
	if err == nil {
		c.config, err = topology.Load(c.configPath)
	}
	if err == nil {
		c.administrator, err = admin.NewClient(c.config)
	}
	if err == nil {
		err = c.waitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) startLocal(ctx context.Context, options *Options) (err error) {
	if c.directory, err = os.MkdirTemp(getParentDirectory(options), "jubilee-bench-"); err != nil {
		return err
	}
	localOptions := options.Cluster
	localOptions.Directory, localOptions.KillWithParent, localOptions.EnableFaultHooks = c.directory, true, len(options.Faults) > 0 || options.Scenario == ScenarioCutShard
	ctx, cancel := context.WithTimeout(ctx, options.RecoveryTimeout)
	defer cancel()
	if c.local, err = localcluster.Start(ctx, localOptions); err != nil {
		return err
	}
	c.configPath = c.local.ConfigPath
	return nil
}

func (c *cluster) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return c.administrator.WaitUntilReady(ctx)
}

func (c *cluster) watchNodes(ctx context.Context, onNodeExit func(error)) {
	for wait.ForDuration(ctx, exitPollInterval) == nil {
		if err := c.getExitError(); err != nil {
			onNodeExit(err)
		}
	}
}

func (c *cluster) getExitError() error {
	return errors.Join(convertSlice(c.local.GetNodes(), (*localcluster.Node).GetExitError)...)
}

// newServiceClients returns one client per coordinator.
func (c *cluster) newServiceClients(via string) (clients []*apiclient.Client, err error) {
	for _, node := range c.config.Coordinators {
		client, err := apiclient.Connect(c.config, node, via)
		if err != nil {
			return nil, err
		}
		clients, c.serviceClients = append(clients, client), append(c.serviceClients, client)
	}
	return clients, nil
}

// newFaultTarget describes a temporary cluster to package faults.
func (c *cluster) newFaultTarget() faults.Cluster {
	convertNode := func(node *localcluster.Node) faults.Node {
		return faults.Node{Process: node, ID: node.ID, Name: node.Name, DataDirectory: node.DataDirectory}
	}
	return faults.Cluster{
		Administrator: c.administrator,
		StorageNodes:  convertSlice(c.local.StorageNodes, convertNode),
		Coordinators:  convertSlice(c.local.Coordinators, convertNode),
		ShardCount:    c.config.ShardCount,
	}
}

// close releases the connections, and ends and deletes a temporary cluster.
func (c *cluster) close() (err error) {
	for _, client := range c.serviceClients {
		client.Close()
	}
	if c.administrator != nil {
		_ = c.administrator.Close() // No request is in progress.
	}
	if c.local != nil {
		// The data is about to be deleted, so a graceful shutdown would only cost time.
		err = errors.Join(append(convertSlice(c.local.GetNodes(), (*localcluster.Node).Kill), c.local.Close())...)
	}
	if c.directory == "" {
		return err
	}
	if c.logDirectory != "" {
		if copyErr := os.CopyFS(c.logDirectory, os.DirFS(filepath.Join(c.directory, "logs"))); copyErr != nil {
			err = errors.Join(err, fmt.Errorf("copy node logs: %w", copyErr))
		}
	}
	return errors.Join(err, os.RemoveAll(c.directory))
}
