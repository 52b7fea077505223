package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/backupcheck"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/workload"
)

func TestMain(m *testing.M) {
	// The first use creates channels, which must not belong to the bubble of one synctest.
	_, _ = getDecompressor().DecodeAll(getCompressor().EncodeAll([]byte("content"), nil), nil)
	testbinary.RunTests(m)
}

func startProcessCluster(t *testing.T) *localcluster.Cluster {
	local, err := localcluster.Start(t.Context(), localcluster.Options{BinaryPath: testbinary.GetPath(t), ShardCount: 6})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.Close()) })
	return local
}

// TestBackupUnderLoadIsOneSnapshot runs storage nodes as processes. It is not parallel, to leave them the processors.
func TestBackupUnderLoadIsOneSnapshot(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	local, historyPath := startProcessCluster(t), filepath.Join(t.TempDir(), "history")
	connectAs := func(newRouter func(router.Receiver) (router.Router, error)) *testCluster {
		cluster, err := Connect(local.Config.ClusterID, local.Config.ShardCount, newRouter)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Close()) })
		return &testCluster{Cluster: cluster, t: t}
	}
	client := connectAs(func(receiver router.Receiver) (router.Router, error) {
		return router.NewClient(local.Config, receiver, nil)
	})
	_, err := client.ExportToStream(t.Context(), io.Discard, newOptions())
	require.ErrorContains(t, err, "needs the admin role")
	cluster := connectAs(func(receiver router.Receiver) (router.Router, error) {
		return router.NewAdminClient(local.Config, receiver, nil)
	})

	administrator, err := admin.NewClient(local.Config)
	require.NoError(t, err)
	defer administrator.Close()

	loadCtx, endLoad := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	var loadErr error
	group.Go(func() {
		defer endLoad()
		_, loadErr = bench.Run(t.Context(), bench.Options{
			Workload: workload.Config{Name: "boards", KeyCount: 2000, MemberCount: 300}, ConfigPath: local.ConfigPath, HistoryPath: historyPath,
			Rate: 300, Duration: 12 * time.Second, AbandonRate: new(20.0), SlowWriterDelay: time.Second, Log: io.Discard,
		})
	})
	paths := []string{cluster.writeBackup()}
	for index := 0; loadCtx.Err() == nil || index < len(local.StorageNodes); index++ {
		paths = append(paths, cluster.requireBackupAcrossKill(administrator, local.StorageNodes[index%len(local.StorageNodes)]))
	}
	t.Logf("%d backups outlasted a kill", len(paths)-1)
	paths = append(paths, cluster.writeBackup())
	require.NoError(t, loadErr)

	files, err := history.ReadFiles(historyPath)
	require.NoError(t, err)
	checkBackup := func(path string) *history.Report {
		directory, err := OpenDirectory(t.Context(), path, nil)
		require.NoError(t, err)
		report, err := backupcheck.CheckHistory(t.Context(), directory.VisitShard, directory.ShardCount, directory.Time, files...)
		require.NoError(t, err)
		return report
	}
	for _, path := range paths {
		report := checkBackup(path)
		require.Zero(t, report.ViolationCount, "%s", report)
	}
	during, last := paths[1], paths[len(paths)-1]
	require.Equal(t, 1, checkBackup(mixBackups(t, during, last, 3)).ViolationCount, "half of the shards are from a later snapshot")
	require.Equal(t, 1, checkBackup(mixBackups(t, last, during, 0)).ViolationCount, "all shards are older than the manifest states")
}

// requireBackupAcrossKill copies one shard, and the others while node is killed. S6 releases a pin if a
// failover takes yieldTimeout, as it can on a busy machine. Only such a loss is accepted, and only once.
func (c *testCluster) requireBackupAcrossKill(administrator *admin.Client, node *localcluster.Node) string {
	const yieldTimeout = 4 * time.Second
	for isRepeated := false; ; isRepeated = true {
		require.NoError(c.t, administrator.WaitUntilStoppable(c.t.Context(), []topology.NodeID{node.ID}))
		path, options := c.t.TempDir(), newOptions()
		options.BatchSize = 100
		_, err := c.WriteBackup(c.t.Context(), path, ShardRange{0, 0}, options)
		require.NoError(c.t, err)
		killTime := time.Now()
		require.NoError(c.t, node.Kill())
		options.Resume = true
		_, err = c.WriteBackup(c.t.Context(), path, c.getAllShards(), options)
		elapsed := time.Since(killTime)
		require.NoError(c.t, node.Start())
		if !errors.Is(err, ErrSnapshotLost) || elapsed < yieldTimeout || isRepeated {
			require.NoError(c.t, err, "%s after the kill of node %d", elapsed, node.ID)
			return path
		}
		c.t.Logf("the snapshot was lost %s after the kill of node %d", elapsed, node.ID)
	}
}

// mixBackups returns a backup with valid checksums. It has the manifest of the backup at path and its
// shards below boundary, and the other shards of the one at otherPath.
func mixBackups(t *testing.T, path, otherPath string, boundary int) string {
	mixedPath := t.TempDir()
	source, err := OpenDirectory(t.Context(), path, nil)
	require.NoError(t, err)
	snapshot := source.Snapshot
	require.NoError(t, writeJSONFile(filepath.Join(mixedPath, manifestName), snapshot))
	for shard := range snapshot.ShardCount {
		if shard == boundary {
			source, err = OpenDirectory(t.Context(), otherPath, nil)
			require.NoError(t, err)
		}
		file, err := os.Create(getShardPath(mixedPath, shard))
		require.NoError(t, err)
		chain := shardFiles{snapshot: snapshot}.startChain(shard)
		require.NoError(t, source.VisitShard(t.Context(), shard, func(item *record.Item) error {
			return chain.writeMessage(file, &record.ItemBlock{Items: []*record.Item{item}})
		}))
		require.NoError(t, chain.writeBlock(file, nil))
		require.NoError(t, file.Close())
	}
	return mixedPath
}
