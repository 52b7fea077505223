package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/ticketuse"
)

// loadDuration is the least time for which the load runs on each mix of releases, and under each partition.
const loadDuration = 2 * time.Second

func TestRollingUpgrade(t *testing.T) {
	runVariants(t, getPreviousReleaseDirectory(t), (*operator).runUpgrade)
}

func TestRollingUpgradeWithinTheClusterVersion(t *testing.T) {
	runVariants(t, getReleaseDirectory(t, "SAME_VERSION_RELEASE_DIRECTORY"), (*operator).runUpgradeWithinVersion)
}

// runVariants runs each variant without faults alone: it permits no failed call, and clients refuse calls if the
// variant gets less than about 2 cores. The parallel variants start after the last of them.
func runVariants(t *testing.T, releaseDirectory string, runUpgrade func(*operator)) {
	for storeName, startServer := range map[string]func(*testing.T, ...string) *storeserver.Server{
		"bundled": nil, "postgres": storeserver.StartPostgres, "etcd": startEtcdInMemory,
	} {
		for _, hasFaults := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/faults=%t", storeName, hasFaults), func(t *testing.T) {
				if hasFaults {
					t.Parallel()
				}
				storeURL := ""
				if startServer != nil {
					storeURL = formatStoreURL(t, startServer(t))
				}
				runUpgrade(&operator{cluster: startClusterOfRelease(t, releaseDirectory, storeURL), hasFaults: hasFaults})
			})
		}
	}
}

func TestNewClusterIsFinalized(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	local, err := localcluster.Start(t.Context(), localcluster.Options{BinaryPath: testbinary.GetPath(t)})
	require.NoError(t, err)
	defer local.Close()
	output := (&cluster{t: t}).requireCommand(testbinary.GetPath(t), "status", "--config", local.ConfigPath)
	require.Regexp(t, `cluster version +5\n`, output)
}

// startEtcdInMemory keeps the disk's sync time from limiting etcd to less than the offered rate.
func startEtcdInMemory(t *testing.T, flags ...string) *storeserver.Server {
	directory := filepath.Join("/dev/shm", "jubilee-etcd-"+rand.Text())
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return storeserver.StartEtcd(t, append(flags, "--data-dir", directory)...)
}

func formatStoreURL(t *testing.T, server *storeserver.Server) string {
	parsed, err := url.Parse(server.URL)
	require.NoError(t, err)
	if server.Password != "" {
		parsed.User = url.UserPassword(parsed.User.Username(), server.Password)
	}
	return parsed.String()
}

// operator follows docs/upgrades.md. With hasFaults, it kills the processes instead of stopping them, and
// each step overlaps a partition and the crash of a further node.
type operator struct {
	*cluster
	hasFaults bool
	stepCount int
}

func (o *operator) runUpgrade() {
	stopLoad, zones := o.startLoad(o.hasFaults), slices.Collect(slices.Chunk(o.nodes, nodeCount/zoneCount))
	o.requireOldControllerStoresNoSetting()
	o.replaceCoordinator(o.coordinators[0], o.newExecutable) // The other one stays old.
	for _, executable := range []string{o.newExecutable, o.oldExecutable} {
		o.replaceNodes(zones[0], executable)
		o.replaceNodes(zones[1][:1], executable)
		require.ErrorContains(o.t, o.finalizeUpgrade(), "4 5 6] run release 0.4.0")
		o.requireState(version.Unfinalized)
	}
	for _, zone := range zones {
		o.replaceNodes(zone, o.newExecutable)
	}
	o.requireState(version.Unfinalized)
	for _, err := range o.runGatedCommands() {
		require.ErrorContains(o.t, err, "jubilee upgrade finalize")
	}
	ticketCounts, _ := ticketuse.GetCounts(o.t.Context(), o.admin)
	require.Zero(o.t, ticketCounts)
	o.requireFiveReplicasRefused()
	o.runStep(func() { require.NoError(o.t, o.finalizeUpgrade()) })
	o.requireState(version.Finalized)
	o.waitForSuccess(func(ctx context.Context) error { return ticketuse.WaitForUse(ctx, o.admin) })
	o.replaceNodes(zones[0], o.newExecutable) // The old clients must also connect to a finalized node.
	o.requireState(version.Finalized)
	require.NoError(o.t, errors.Join(o.runGatedCommands()...))
	status := o.requireCommand(o.newExecutable, "status", "--config", o.configPath)
	require.Regexp(o.t, `old clients +\d+ connections from release 0.4.0`, status)
	o.t.Log(status)
	o.requireFiveReplicasRefused()
	stopLoad()
	require.Contains(o.t, o.requireCommand(o.newExecutable, "feed", "read", "all", "--config", o.configPath), " transaction ")
	o.checkOldNodeIsRefused()
}

// runUpgradeWithinVersion has a feed throughout, which both executables read in each mix of releases.
func (o *operator) runUpgradeWithinVersion() {
	o.requireCommand(o.oldExecutable, "feed", "create", "all", "--config", o.configPath)
	stopLoad, zones := o.startLoad(o.hasFaults), slices.Collect(slices.Chunk(o.nodes, nodeCount/zoneCount))
	replaceZone := func(index int, executable string) {
		o.replaceNodes(zones[index], executable)
		for _, reader := range []string{o.oldExecutable, o.newExecutable} {
			require.Contains(o.t, o.requireCommand(reader, "feed", "read", "all", "--config", o.configPath), " transaction ")
		}
	}
	o.replaceCoordinator(o.coordinators[0], o.newExecutable)
	replaceZone(0, o.newExecutable)
	replaceZone(0, o.oldExecutable)
	for index := range zones {
		replaceZone(index, o.newExecutable)
	}
	for _, node := range o.waitUntilHealthy().Nodes {
		require.Equal(o.t, version.Release, node.Status.Version.Release)
	}
	o.requireState(version.Finalized)
	stopLoad()
}

func (o *operator) finalizeUpgrade() error {
	_, err := o.runCommand(o.newExecutable, "upgrade", "finalize", "--config", o.configPath, "--timeout", stepTimeout.String())
	return err
}

// runGatedCommands returns the result of each command that adds a new field to the placement table or a shard record.
func (o *operator) runGatedCommands() (results []error) {
	commands := []string{"feed create all", "feed read all --start present"}
	if o.config.Store == nil {
		commands = append(commands, "node move-leaders --from-zone zone2", "node configure --assume-no-disk-rollback")
	}
	for _, command := range commands {
		_, err := o.runCommand(o.newExecutable, append(strings.Fields(command), "--config", o.configPath)...)
		results = append(results, err)
	}
	return results
}

// requireOldControllerStoresNoSetting requires that all nodes are old.
func (o *operator) requireOldControllerStoresNoSetting() {
	if o.config.Store == nil {
		_, err := o.runCommand(o.newExecutable, "node", "configure", "--assume-no-disk-rollback", "--max-moves=7", "--config", o.configPath)
		require.ErrorContains(o.t, err, "runs release 0.4.0")
		require.NotContains(o.t, o.requireCommand(o.newExecutable, "node", "configure", "--config", o.configPath), "max moves 7")
	}
}

// requireFiveReplicasRefused requires that an old client is connected.
func (o *operator) requireFiveReplicasRefused() {
	if o.config.Store == nil {
		_, err := o.runCommand(o.newExecutable, "node", "configure", "--replica-count=5", "--config", o.configPath)
		require.ErrorContains(o.t, err, "clients of release 0.4.0, which cannot use five replicas")
	}
}

func (o *operator) requireState(expected version.State) {
	for _, node := range o.waitUntilHealthy().Nodes {
		require.EqualValues(o.t, expected.MinNodeVersion, node.Status.Version.MinNodeVersion, "node %d", node.ID)
		require.EqualValues(o.t, expected.ClusterVersion, node.Status.Version.ClusterVersion, "node %d", node.ID)
	}
}

func (o *operator) getStopSignal() syscall.Signal {
	if o.hasFaults {
		return syscall.SIGKILL
	}
	return syscall.SIGTERM
}

func (o *operator) runStep(step func()) {
	restoreLinks := func() {}
	o.stepCount++
	if o.hasFaults {
		restoreLinks = o.isolateNode(o.nodes[(o.stepCount+3)%nodeCount])
		crashed := o.nodes[(o.stepCount+2)%nodeCount]
		crashed.stopProcess(o.t, syscall.SIGKILL)
		crashed.startProcess(o.t, crashed.command.Path)
	}
	step()
	time.Sleep(loadDuration)
	restoreLinks()
	o.waitUntilHealthy()
}

func (o *operator) replaceCoordinator(coordinator *process, executable string) {
	o.runStep(func() {
		coordinator.stopProcess(o.t, o.getStopSignal())
		coordinator.startProcess(o.t, executable)
	})
}

func (o *operator) replaceNodes(nodes []*process, executable string) {
	arguments := []string{"node", "wait-stoppable", "--config", o.configPath}
	for _, node := range nodes {
		arguments = append(arguments, fmt.Sprint(node.id))
	}
	o.requireCommand(o.newExecutable, arguments...)
	o.runStep(func() {
		for _, node := range nodes {
			node.stopProcess(o.t, o.getStopSignal())
		}
		for _, node := range nodes {
			node.startProcess(o.t, executable)
		}
	})
}

// checkOldNodeIsRefused reverts node 1 after the finalization, with its data and then with an empty disk.
func (o *operator) checkOldNodeIsRefused() {
	node := o.nodes[0]
	node.stopProcess(o.t, syscall.SIGTERM)
	_, err := o.runCommand(o.oldExecutable, node.arguments...)
	require.ErrorContains(o.t, err, "exit status")
	require.ErrorContains(o.t, err, "format version")
	if o.config.Store == nil {
		require.NoError(o.t, os.RemoveAll(filepath.Join(o.directory, "data-1")))
		node.startProcess(o.t, o.oldExecutable)
		o.waitForSuccess(func(context.Context) error {
			const expected = "peer storage-1 runs release 0.4.0"
			if log, _ := os.ReadFile(o.nodes[2].logPath); !strings.Contains(string(log), expected) {
				return fmt.Errorf("the log of node 3 lacks %q", expected)
			}
			return nil
		})
		node.stopProcess(o.t, syscall.SIGKILL)
	}
	node.startProcess(o.t, o.newExecutable)
	if o.config.Store != nil { // An agent node saves no state. It must have adopted one when it serves a shard (U3).
		o.waitForSuccess(func(ctx context.Context) error {
			isServedByNode := func(shard admin.ShardReport) bool { return shard.IsServing && shard.Leader == 1 }
			if !slices.ContainsFunc(o.admin.GetClusterStatus(ctx, nil).Shards, isServedByNode) {
				return errors.New("node 1 serves no shard")
			}
			return nil
		})
	}
	o.requireState(version.Finalized)
}
