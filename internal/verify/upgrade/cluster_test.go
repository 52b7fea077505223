package upgrade

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

const (
	nodeCount, zoneCount, coordinatorCount = 6, 3, 2
	// stepTimeout only ends a test that hangs.
	stepTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

// process is a node or a coordinator, which can restart with another executable.
type process struct {
	id        topology.NodeID
	arguments []string
	logPath   string
	command   *exec.Cmd
}

func (p *process) startProcess(t *testing.T, executable string) {
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	p.command = exec.CommandContext(t.Context(), executable, p.arguments...)
	p.command.Stdout, p.command.Stderr = log, log
	require.NoError(t, p.command.Start())
}

func (p *process) stopProcess(t *testing.T, signal syscall.Signal) {
	require.NoError(t, p.command.Process.Signal(signal))
	if err := p.command.Wait(); signal == syscall.SIGKILL {
		require.ErrorContains(t, err, "killed")
	} else {
		require.NoError(t, err)
	}
}

// cluster is created and bootstrapped by the previous release.
type cluster struct {
	t                            *testing.T
	directory, configPath        string
	releaseDirectory             string
	oldExecutable, newExecutable string
	config                       *topology.Config
	admin                        *admin.Client
	nodes, coordinators          []*process
}

// getPreviousReleaseDirectory returns the checkout of the release with the previous cluster version.
func getPreviousReleaseDirectory(t *testing.T) string {
	return getReleaseDirectory(t, "PREVIOUS_RELEASE_DIRECTORY")
}

func getReleaseDirectory(t *testing.T, variable string) string {
	directory := os.Getenv(variable)
	if directory == "" {
		t.Skip(variable, " is not set: run .ci/upgrade")
	}
	return directory
}

func startCluster(t *testing.T, storeURL string) *cluster {
	return startClusterOfRelease(t, getPreviousReleaseDirectory(t), storeURL)
}

func startClusterOfRelease(t *testing.T, releaseDirectory, storeURL string) *cluster {
	c := &cluster{t: t, directory: t.TempDir(), releaseDirectory: releaseDirectory, oldExecutable: filepath.Join(releaseDirectory, "jubilee")}
	c.newExecutable, c.configPath = testbinary.GetPath(t), filepath.Join(c.directory, topology.FileName)
	c.writeConfig(storeURL)
	for _, node := range c.config.StorageNodes {
		arguments := []string{"agent"}
		if storeURL == "" {
			arguments = []string{"storage", "--data-dir", filepath.Join(c.directory, fmt.Sprint("data-", node.ID)), "--cache-mib", "64"}
		}
		c.nodes = append(c.nodes, c.addProcess(node.ID, append(arguments, "--enable-fault-hooks")...))
	}
	if storeURL == "" {
		c.requireCommand(c.oldExecutable, "node", "bootstrap", "--config", c.configPath)
	}
	for _, coordinator := range c.config.Coordinators {
		c.coordinators = append(c.coordinators, c.addProcess(coordinator.ID, "coordinator"))
	}
	c.waitUntilHealthy()
	return c
}

func (c *cluster) writeConfig(storeURL string) {
	basePort, err := freeport.Reserve(c.t.Context(), nodeCount+coordinatorCount)
	require.NoError(c.t, err)
	arguments := []string{"init", "--output-dir", c.directory, "--shards", fmt.Sprint(2 * nodeCount)}
	for index := range nodeCount {
		arguments = append(arguments, "--storage-hosts", fmt.Sprint(freeport.FormatAddress(basePort+index), "@zone", index*zoneCount/nodeCount))
	}
	for index := range coordinatorCount {
		arguments = append(arguments, "--coordinator-hosts", freeport.FormatAddress(basePort+nodeCount+index))
	}
	if storeURL != "" {
		arguments = append(arguments, "--store", storeURL)
	}
	c.requireCommand(c.oldExecutable, arguments...)
	c.config, err = topology.Load(c.configPath)
	require.NoError(c.t, err)
	c.admin, err = admin.NewClient(c.config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { c.admin.Close() })
}

func (c *cluster) addProcess(id topology.NodeID, arguments ...string) *process {
	added := &process{id: id, logPath: filepath.Join(c.directory, fmt.Sprint(arguments[0], "-", id, ".log"))}
	added.arguments = slices.Concat(arguments, []string{"--config", c.configPath, "--node-id", fmt.Sprint(id)})
	added.startProcess(c.t, c.oldExecutable)
	c.t.Cleanup(func() {
		_ = added.command.Wait() // The end of the test has killed it.
		if log, _ := os.ReadFile(added.logPath); c.t.Failed() {
			c.t.Logf("the end of %s:\n%s", added.logPath, log[max(0, len(log)-4000):])
		}
	})
	return added
}

func (c *cluster) runCommand(executable string, arguments ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
	defer cancel()
	combined, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, combined)
	}
	return string(combined), err
}

func (c *cluster) requireCommand(executable string, arguments ...string) (output string) {
	output, err := c.runCommand(executable, arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *cluster) waitForSuccess(attempt func(context.Context) error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
	defer cancel()
	require.NoError(c.t, wait.ForSuccess(ctx, pollInterval, func() error { return attempt(ctx) }))
}

// waitUntilHealthy waits until every shard serves with all its replicas, and every coordinator listens.
func (c *cluster) waitUntilHealthy() (status *admin.ClusterStatus) {
	c.waitForSuccess(func(ctx context.Context) error {
		status = c.admin.GetClusterStatus(ctx, nil)
		for _, shard := range status.Shards {
			if !shard.IsServing || shard.VotingReplicaCount < len(shard.Replicas) {
				return fmt.Errorf("shard %d is degraded:\n%s", shard.Shard, status.Format(false))
			}
		}
		for _, coordinator := range c.config.Coordinators {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", coordinator.Address)
			if err != nil {
				return err
			}
			connection.Close()
		}
		return nil
	})
	return status
}

// isolateNode cuts a node off from all other nodes, until it restarts or restoreLinks is called.
func (c *cluster) isolateNode(isolated *process) (restoreLinks func()) {
	var others []topology.NodeID
	for _, node := range c.nodes {
		if node != isolated {
			others = append(others, node.id)
		}
	}
	setFaults := func(faults *adminpb.Faults) {
		c.waitForSuccess(func(ctx context.Context) error { return c.admin.SetFaults(ctx, isolated.id, faults) })
	}
	setFaults(&adminpb.Faults{BlockedDestinations: others, BlockedSources: others})
	return func() { setFaults(nil) }
}
