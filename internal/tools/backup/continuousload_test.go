package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/backupcheck"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/workload"
)

// runCommand kills the process when ctx ends.
func runCommand(ctx context.Context, t *testing.T, arguments ...string) (stdout, stderr string, err error) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command := exec.CommandContext(ctx, testbinary.GetPath(t), arguments...)
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	err = command.Run()
	return stdoutBuffer.String(), stderrBuffer.String(), err
}

func requireCommand(t *testing.T, arguments ...string) (stdout string) {
	stdout, stderr, err := runCommand(t.Context(), t, arguments...)
	require.NoError(t, err, "%s: %s", arguments, stderr)
	return stdout
}

// runExport returns the items in key order.
func runExport(t *testing.T, flags ...string) string {
	return sortLines(requireCommand(t, append([]string{"export", "-"}, flags...)...))
}

// runWithKills starts the command again after each kill, until ctx ends. The kills end with killCtx.
func runWithKills(ctx, killCtx context.Context, t *testing.T, random *rand.Rand, arguments ...string) {
	for ctx.Err() == nil {
		runCtx, kill := context.WithCancel(ctx)
		timer := time.AfterFunc(2*time.Second+time.Duration(random.Int64N(int64(4*time.Second))), func() {
			if killCtx.Err() == nil {
				kill()
			}
		})
		_, stderr, err := runCommand(runCtx, t, arguments...)
		isKilled := runCtx.Err() != nil
		timer.Stop()
		if kill(); !assert.True(t, isKilled, "%s ended by itself with %v: %s", arguments, err, stderr) {
			return
		}
	}
}

// These tests are not parallel, to leave the processors to their processes.
func TestRestorePointsUnderLoadAreSnapshots(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	checkRestorePointsUnderLoad(t, filepath.Join(t.TempDir(), "backup"))
}

func TestRestorePointsUnderLoadInS3AreSnapshots(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	server := storeserver.StartS3(t)
	server.SetPeriodicFaults(40)
	checkRestorePointsUnderLoad(t, server.URL+"/continuous")
}

// checkRestorePointsUnderLoad kills storage nodes and both processes of a backup while it copies the load of boards.
func checkRestorePointsUnderLoad(t *testing.T, location string) {
	local, historyPath := startProcessCluster(t), filepath.Join(t.TempDir(), "history")
	administrator, err := admin.NewClient(local.Config)
	require.NoError(t, err)
	defer administrator.Close()
	var group sync.WaitGroup
	defer group.Wait()
	backupCtx, stopBackup := context.WithCancel(t.Context())
	defer stopBackup()
	loadCtx, endLoad := context.WithCancel(t.Context())
	for index, shardRange := range []string{"0-2", "3-5"} {
		group.Go(func() {
			runWithKills(backupCtx, loadCtx, t, rand.New(rand.NewPCG(uint64(index), 0)), "backup", location, "--config", local.ConfigPath,
				"--continuous", "--shard-range", shardRange, "--point-interval=1s", "--base-interval=6s")
		})
	}
	waitForPoint := func() *Directory {
		startTime, directory := time.Now(), (*Directory)(nil)
		require.Eventually(t, func() bool {
			directory, _ = OpenDirectory(t.Context(), location, nil)
			return directory != nil && directory.Time.After(startTime)
		}, 2*testTimeout, 500*time.Millisecond)
		return directory
	}
	waitForPoint()
	var loadErr error
	group.Go(func() {
		defer endLoad()
		_, loadErr = bench.Run(backupCtx, bench.Options{
			Workload:   workload.Config{Name: "boards", KeyCount: 2000, MemberCount: 300},
			ConfigPath: local.ConfigPath, HistoryPath: historyPath,
			Rate: 300, Duration: 15 * time.Second, AbandonRate: new(20.0), SlowWriterDelay: time.Second, Log: io.Discard,
		})
	})
	for index := 0; wait.ForDuration(loadCtx, 2*time.Second) == nil; index++ {
		node := local.StorageNodes[index%len(local.StorageNodes)]
		require.NoError(t, administrator.WaitUntilStoppable(t.Context(), []topology.NodeID{node.ID}))
		require.NoError(t, node.Kill())
		time.Sleep(time.Second)
		require.NoError(t, node.Start())
	}
	require.NoError(t, loadErr)
	latest := waitForPoint()
	stopBackup()
	group.Wait()
	expected := runExport(t, "--config", local.ConfigPath)
	require.True(t, expected == runExport(t, "--from-backup", location))
	require.NoError(t, local.Close())

	points, err := latest.changes.listPoints(t.Context())
	require.NoError(t, err)
	changedPoints := checkPointsAgainstHistory(t, location, points, historyPath)
	random := rand.New(rand.NewPCG(5, 6))
	checkRestoreAcrossKills(t, location, changedPoints[random.IntN(len(changedPoints))].time)
}

// checkPointsAgainstHistory returns the points whose state differs from that of their base.
func checkPointsAgainstHistory(t *testing.T, location string, points []point, historyPath string) (changedPoints []point) {
	files, err := history.ReadFiles(historyPath)
	require.NoError(t, err)
	checkPoint := func(directory *Directory) *history.Report {
		report, err := backupcheck.CheckHistory(t.Context(), directory.VisitShard, directory.ShardCount, directory.Time, files...)
		require.NoError(t, err)
		return report
	}
	var changed *Directory
	for _, p := range points {
		directory, err := OpenDirectory(t.Context(), location, &p.time)
		require.NoError(t, err)
		report := checkPoint(directory)
		require.Zero(t, report.ViolationCount, "point %s: %s", p.getName(), report)
		if len(directory.changes.blocks[0]) > 0 {
			changed, changedPoints = directory, append(changedPoints, p)
		}
	}
	t.Logf("%d points, of which %d have changes after their base", len(points), len(changedPoints))
	require.NotEmpty(t, changedPoints)
	changed.changes.blocks[0] = nil
	require.Equal(t, 1, checkPoint(changed).ViolationCount, "the check must notice that one shard lacks its logs")
	return changedPoints
}

// checkRestoreAcrossKills restores a point with two processes. One of them and a node are killed while it loads.
func checkRestoreAcrossKills(t *testing.T, location string, pointTime time.Time) {
	target, err := localcluster.Start(t.Context(), localcluster.Options{BinaryPath: testbinary.GetPath(t), ShardCount: 4})
	require.NoError(t, err)
	defer func() { require.NoError(t, target.Close()) }()
	asOf := "--as-of=" + pointTime.Add(time.Microsecond).In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
	restore := []string{"restore", location, asOf, "--config", target.ConfigPath}
	require.Contains(t, requireCommand(t, append(restore, "--shard-range=4-5")...), "as of "+FormatTime(pointTime))
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	_, _, _ = runCommand(ctx, t, append(restore, "--shard-range=0-2", "--rate-per-shard=100")...)
	require.NoError(t, target.StorageNodes[0].Kill())
	require.Contains(t, requireCommand(t, append(restore, "--shard-range=0-2")...), "stays closed")
	require.NoError(t, target.StorageNodes[0].Start())
	requireCommand(t, append(restore, "--shard-range=3-3")...)
	expected := runExport(t, "--from-backup", location, asOf)
	require.True(t, expected == runExport(t, "--config", target.ConfigPath))
}

func TestEveryCommandAcceptsS3(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	server, source := storeserver.StartS3(t), startCluster(t, 2)
	server.SetPeriodicFaults(7)
	random := rand.NewChaCha8([32]byte{})
	source.importLines(sampleLines)
	for index := range 24 { // Each shard file has two parts.
		value := make([]byte, 1<<20)
		_, _ = random.Read(value)
		source.commitWrites(jubilee.PutValue(fmt.Sprint("large", index), value))
	}
	expected, location := source.exportLines(), server.URL+"/full"
	result, err := source.WriteBackup(t.Context(), location, ShardRange{0, 0}, newOptions())
	require.NoError(t, err)
	require.Equal(t, 1, result.MissingShardCount)
	_, err = source.WriteBackup(t.Context(), location, source.getAllShards(), newOptions())
	require.ErrorContains(t, err, "holds an incomplete backup")
	_, err = source.WriteBackup(t.Context(), location, source.getAllShards(), newResumeOptions())
	require.NoError(t, err)
	require.Contains(t, requireCommand(t, "verify-backup", location), fmt.Sprintf("verified %d items", strings.Count(expected, "\n")))
	restored := startCluster(t, 3)
	require.NoError(t, restored.restoreBackup(t.Context(), location, newOptions()))
	require.True(t, expected == restored.exportLines())

	requireCommand(t, "export", server.URL+"/from-backup.jsonl", "--from-backup", location)
	_, err = source.ExportToFile(t.Context(), server.URL+"/from-cluster.jsonl", newOptions())
	require.NoError(t, err)
	for _, url := range []string{server.URL + "/from-backup.jsonl", server.URL + "/from-cluster.jsonl"} {
		_, err = source.ExportToFile(t.Context(), url, newOptions())
		require.ErrorContains(t, err, "already exists")
		imported := startCluster(t, 1)
		_, err = imported.Import(t.Context(), imported.client, url, SourceUnspecified, ConflictFail, newOptions().Options)
		require.NoError(t, err)
		require.True(t, expected == imported.exportLines())
	}
}
