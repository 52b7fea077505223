package backup

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
	"jubilee.example/jubilee/internal/verify/testtier"
)

var fixtureFlag = flag.Bool("write-fixture", false, "write the fixture of the current format version, which must not exist")

func TestRestoreIntoAnotherShardCount(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 3)
	source.importLines(sampleLines + generateLines(300))
	for index := range 40 { // These fields move to chunks.
		source.commitWrites(jubilee.SetField("large", fmt.Sprint("field", index), bytes.Repeat([]byte("x"), 500)))
	}
	path, expected := source.writeBackup(), source.exportLines()
	for _, shardCount := range []int{1, 3, 8} {
		target := startCluster(t, shardCount)
		require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))
		require.Equal(t, expected, target.exportLines())
		require.ErrorContains(t, target.restoreBackup(t.Context(), path, newOptions()), "not empty")
		require.ErrorContains(t, target.restoreBackup(t.Context(), path, newResumeOptions()), "no unfinished restore")
	}
	_, err := source.WriteBackup(t.Context(), path, source.getAllShards(), newOptions())
	require.ErrorContains(t, err, "is not empty")
	require.NoError(t, startCluster(t, 1).restoreBackup(t.Context(), path, newOptions()), "the refusal must leave the backup whole")
}

func TestBackupAcceptsMountPoint(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, 1), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
	_, err := c.WriteBackup(t.Context(), path, c.getAllShards(), newOptions())
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(path, manifestName))
}

func TestLargeItemsEndPagesAndBatches(t *testing.T) {
	t.Parallel()
	source, target, value := startCluster(t, 1), startCluster(t, 2), bytes.Repeat([]byte("v"), record.MaxValueBytes)
	for index := range 6 {
		source.commitWrites(jubilee.PutValue(fmt.Sprint("key", index), value))
	}
	expected := source.exportLines()
	reader := source.newExporter(newOptions())
	defer reader.meter.finishRun()
	require.NoError(t, reader.pinSnapshot(t.Context()))
	require.NoError(t, reader.scanShard(t.Context(), 0, "", func(page *message.SnapshotReply) error {
		require.LessOrEqual(t, len(page.Items), 3)
		return nil
	}))
	require.NoError(t, target.restoreBackup(t.Context(), source.writeBackup(), newOptions()))
	require.True(t, expected == target.exportLines())
}

func TestRestoreSupersedesVersionsAndIDs(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 2), startCluster(t, 3)
	increment := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter("key", "n", 1)}}
	before := source.commitWrites(increment.Writes...)
	path, session := source.writeBackup(), source.client.NewSession()
	after, err := session.Commit(t.Context(), increment)
	require.NoError(t, err)
	require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))

	// The token is ahead of the backup.
	session, err = target.client.ResumeSession(session.GetToken())
	require.NoError(t, err)
	read, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("key")})
	require.NoError(t, err)
	require.EqualValues(t, 1, read.Items[0].Counters["n"])
	require.Greater(t, read.Items[0].Version, after.Version)

	increment.ID = before.ID
	_, err = target.client.NewSession().Commit(t.Context(), increment)
	require.ErrorIs(t, err, jubilee.ErrIDOutOfRange, "the backup already holds this commit")
	require.Greater(t, target.commitWrites(increment.Writes...).Version, read.Items[0].Version)
}

func (c *testCluster) requireClosed() {
	for index := range 10 {
		key := fmt.Sprintf("key%04d", index)
		_, err := c.client.NewSession().Read(c.t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
		require.ErrorIs(c.t, err, jubilee.ErrShardUnavailable)
		require.ErrorContains(c.t, err, "until `jubilee restore` completes")
		_, err = c.client.NewSession().Commit(c.t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(key)}})
		require.ErrorIs(c.t, err, jubilee.ErrNotCommitted)
		require.ErrorContains(c.t, err, "until `jubilee restore` completes")
	}
	_, err := c.ExportToStream(c.t.Context(), io.Discard, newOptions())
	require.ErrorContains(c.t, err, "until `jubilee restore` completes")
}

func TestLateDuplicateDoesNotCloseARestoredShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	cluster, _ := c.connectTraffic(&Traffic{IsRestore: true})
	sendAction := func(action message.SnapshotRequest_Action) {
		_, err := cluster.callAllShards(t.Context(), testTimeout, 0, &message.SnapshotRequest{Action: action, IdHorizonMs: 1})
		require.NoError(t, err)
	}
	sendAction(message.SnapshotRequest_BEGIN_RESTORE)
	c.requireClosed()
	sendAction(message.SnapshotRequest_END_RESTORE)
	sendAction(message.SnapshotRequest_BEGIN_RESTORE)
	require.Empty(t, c.exportLines())
}

func TestRestoreClosesShardsAfterRestoreWithLaterTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	cluster, _ := c.connectTraffic(&Traffic{IsRestore: true})
	earlierEnd := &message.SnapshotRequest{Action: message.SnapshotRequest_END_RESTORE, IdHorizonMs: time.Now().Add(time.Hour).UnixMilli()}
	_, err := cluster.callAllShards(t.Context(), testTimeout, 0, earlierEnd)
	require.NoError(t, err)
	restoreTimeMs, err := cluster.chooseRestoreTime(t.Context(), newOptions().Options)
	require.NoError(t, err)
	require.NoError(t, cluster.supersedeSource(t.Context(), Snapshot{Time: time.Now()}, restoreTimeMs, newOptions().Options))
	_, err = cluster.callAllShards(t.Context(), testTimeout, 0, earlierEnd)
	require.ErrorContains(t, err, "cannot open it")
	_, err = c.client.NewSession().Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("key")})
	require.ErrorContains(t, err, "until `jubilee restore` completes")
}

func TestResumedRestoreCompletes(t *testing.T) {
	t.Parallel()
	source, target, lines := startCluster(t, 3), startCluster(t, 2), generateLines(600)
	source.importLines(lines)
	path := source.writeBackup()
	// A partition sends its second batch only after its first has committed.
	isAnyCommitted := func() bool {
		return len(target.listStoreKeys(record.DataKeyPrefix+"key")) > source.shardCount*newOptions().BatchSize
	}
	interruptWhen(t, isAnyCommitted, func(ctx context.Context) error { return target.restoreBackup(ctx, path, newSlowOptions()) })
	target.requireClosed()
	target.restartAgents()
	target.requireClosed()
	require.ErrorContains(t, target.restoreBackup(t.Context(), path, newOptions()), "--resume")
	require.ErrorContains(t, target.restoreBackup(t.Context(), source.writeBackup(), newResumeOptions()), "no unfinished restore")
	require.NoError(t, target.restoreBackup(t.Context(), path, newResumeOptions()))
	require.Equal(t, lines, target.exportLines())
}

func TestShardRangesShareOneSnapshotAcrossTakeovers(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, target, lines, path := startCluster(t, 4), startCluster(t, 4), generateLines(100), t.TempDir()
	source.importLines(lines)
	result, err := source.WriteBackup(t.Context(), path, ShardRange{0, 1}, newOptions())
	require.NoError(t, err)
	require.Equal(t, 2, result.MissingShardCount)
	require.ErrorContains(t, target.restoreBackup(t.Context(), path, newOptions()), "incomplete")

	source.changeAllKeys(100)
	require.Eventually(t, func() bool { return len(source.listStoreKeys(record.PreImageKeyPrefix)) > 0 }, testTimeout, 10*time.Millisecond)
	for shard := range 4 {
		source.agents.StopAgent(shard)
		source.agents.StartAgent(shard)
	}
	source.changeAllKeys(100)
	_, err = source.WriteBackup(t.Context(), path, ShardRange{2, 3}, newResumeOptions())
	require.NoError(t, err)
	require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))
	require.Equal(t, lines, target.exportLines())
	source.waitUntilPreImagesAreDeleted()
}

func TestOverlappingRangesCopyEachShardOnce(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, target, lines, path := startCluster(t, 3), startCluster(t, 1), generateLines(150), t.TempDir()
	source.importLines(lines)
	_, err := source.WriteBackup(t.Context(), path, ShardRange{0, 0}, newOptions())
	require.NoError(t, err)
	options, result := newResumeOptions(), make(chan error, 1)
	options.Rate, options.Concurrency = 20, 1
	go func() {
		_, err := source.WriteBackup(t.Context(), path, source.getAllShards(), options)
		result <- err
	}()
	require.Eventually(t, func() bool { return mayExist(getShardPath(path, 1) + objectstore.PartialSuffix) }, testTimeout, time.Millisecond)
	_, err = source.WriteBackup(t.Context(), path, ShardRange{2, 2}, newResumeOptions())
	require.NoError(t, errors.Join(err, <-result))
	require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))
	require.Equal(t, lines, target.exportLines())
}

func TestResumptionOnErasedClusterPinsNothing(t *testing.T) {
	t.Parallel()
	source, erased, path := startCluster(t, 2), startCluster(t, 2), t.TempDir()
	_, err := source.callAllShards(t.Context(), testTimeout, hlc.ConvertDuration(time.Hour), &message.SnapshotRequest{})
	require.NoError(t, err)
	_, err = source.WriteBackup(t.Context(), path, ShardRange{0, 0}, newOptions())
	require.NoError(t, err)
	var snapshot Snapshot
	require.NoError(t, readJSONFile(filepath.Join(path, incompleteManifestName), &snapshot))
	_, err = erased.callShard(t.Context(), testTimeout, 1, &message.SnapshotRequest{Action: message.SnapshotRequest_RENEW, SnapshotTs: snapshot.Timestamp})
	require.ErrorIs(t, err, ErrSnapshotLost)
	_, err = erased.WriteBackup(t.Context(), path, erased.getAllShards(), newResumeOptions())
	require.ErrorIs(t, err, ErrSnapshotLost)
}

func TestLostSnapshotIsReplaced(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, target, lines, path := startCluster(t, 2), startCluster(t, 1), generateLines(100), t.TempDir()
	source.importLines(lines)
	options, result := newOptions(), make(chan error, 1)
	options.Rate, options.Concurrency = 40, 1
	go func() {
		_, err := source.WriteBackup(t.Context(), path, source.getAllShards(), options)
		result <- err
	}()
	var first Snapshot
	require.Eventually(t, func() bool { return readJSONFile(filepath.Join(path, incompleteManifestName), &first) == nil }, testTimeout, time.Millisecond)
	_, err := source.callShard(t.Context(), testTimeout, 1, &message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: first.Timestamp})
	require.NoError(t, errors.Join(err, <-result))
	second, err := OpenDirectory(t.Context(), path, nil)
	require.NoError(t, err)
	require.Greater(t, second.Timestamp, first.Timestamp)
	require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))
	require.Equal(t, lines, target.exportLines())
}

// changeAllKeys deletes half of the keys of generateLines, changes the others, and adds as many.
func (c *testCluster) changeAllKeys(count int) {
	for index := 0; index < count; index += 2 {
		c.commitWrites(jubilee.DeleteKey(fmt.Sprintf("key%04d", index)), jubilee.AddCounter(fmt.Sprintf("key%04d", index+1), "n", 1), jubilee.PutValue(fmt.Sprint("new", index), nil))
	}
}

func (c *testCluster) waitUntilPreImagesAreDeleted() {
	require.Eventually(c.t, func() bool { return len(c.listStoreKeys(record.PreImageKeyPrefix)) == 0 }, testTimeout, 10*time.Millisecond)
}

func TestAbandonedBackupExpiresAndLeavesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // The lease cannot expire while the commits wait for a CPU.
		c, path, options := startCluster(t, 2), t.TempDir(), newOptions()
		c.importLines(generateLines(20))
		options.Lease = 8 * time.Second
		_, err := c.WriteBackup(t.Context(), path, ShardRange{0, 0}, options)
		require.NoError(t, err)
		c.changeAllKeys(20)
		require.Eventually(t, func() bool { return len(c.listStoreKeys(record.PreImageKeyPrefix)) > 0 }, testTimeout, 10*time.Millisecond)
		c.waitUntilPreImagesAreDeleted()
		require.Eventually(t, func() bool { return len(c.listStoreKeys(record.DataKeyPrefix)) == 20 }, testTimeout, 10*time.Millisecond, "tombstones remain")
		_, err = c.WriteBackup(t.Context(), path, c.getAllShards(), newResumeOptions())
		require.ErrorIs(t, err, ErrSnapshotLost)
		require.NoFileExists(t, filepath.Join(path, manifestName))
	})
}

func TestUnreachableShardFailsTheBackupByName(t *testing.T) {
	t.Parallel()
	c, path, options := startCluster(t, 1), t.TempDir(), newOptions()
	c.isCutOff[0].Store(true)
	options.Timeout = 100 * time.Millisecond
	_, err := c.WriteBackup(t.Context(), path, c.getAllShards(), options)
	require.ErrorContains(t, err, "shard 0 gave no result within 100ms")
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDamagedBackupIsRefusedBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 2), startCluster(t, 2)
	source.importLines(generateLines(20))
	path, otherPath := source.writeBackup(), source.writeBackup()
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	requireRefusal := func(filePath string, content []byte) {
		original := readFile(filePath)
		require.NoError(t, os.WriteFile(filePath, content, 0o600))
		require.ErrorIs(t, target.restoreBackup(t.Context(), path, newOptions()), ErrInvalidInput, "%q", content)
		require.NoError(t, os.WriteFile(filePath, original, 0o600))
	}
	shardPath, manifestPath := getShardPath(path, 1), filepath.Join(path, manifestName)
	content := readFile(shardPath)
	for offset := range content {
		requireRefusal(shardPath, content[:offset])
		flipped := slices.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		requireRefusal(shardPath, flipped)
	}
	requireRefusal(shardPath, append(slices.Clone(content), 0))
	requireRefusal(shardPath, readFile(getShardPath(path, 0)))
	requireRefusal(shardPath, readFile(getShardPath(otherPath, 1)))
	requireRefusal(manifestPath, readFile(filepath.Join(otherPath, manifestName)))
	requireRefusal(manifestPath, bytes.Replace(readFile(manifestPath), []byte(`"shard_count":2`), []byte(`"shard_count":1`), 1))
	requireRefusal(manifestPath, bytes.Replace(readFile(manifestPath), []byte(`"format_version":3`), []byte(`"format_version":2`), 1))
	requireRefusal(manifestPath, bytes.Replace(readFile(manifestPath), []byte(`"format_version":3`), []byte(`"format_version":4`), 1))
	require.NoError(t, os.Remove(shardPath))
	require.ErrorIs(t, target.restoreBackup(t.Context(), path, newOptions()), ErrInvalidInput)
	require.Empty(t, target.listStoreKeys(record.DataKeyPrefix))
}

func FuzzReadBlocks(f *testing.F) {
	var file bytes.Buffer
	var chain blockChain
	require.NoError(f, chain.writeMessage(&file, &record.ItemBlock{Items: []*record.Item{{Key: "key"}}}))
	require.NoError(f, chain.writeBlock(&file, nil))
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, content []byte) {
		err := new(blockChain).readItemBlocks(bytes.NewReader(content), "file", 0, func(*record.ItemBlock, int64) error { return nil })
		require.Equal(t, bytes.Equal(content, file.Bytes()), err == nil)
	})
}

// filteringRouter drops the requests that isDropped selects.
type filteringRouter struct {
	router.Router
	isDropped func(*message.Message) bool
}

func (r filteringRouter) Send(request *message.Message, isRetry bool) bool {
	return r.isDropped(request) || r.Router.Send(request, isRetry)
}

// startPartialCommit commits writes in the background through a client that loses some messages.
func (c *testCluster) startPartialCommit(isDropped func(*message.Message) bool, writes ...jubilee.Write) <-chan error {
	host, err := writerhost.NewHandle(writerhost.Cluster{ShardCount: c.shardCount, Connect: func(receiver router.Receiver) (router.Router, error) {
		return filteringRouter{c.agents.Connect(receiver), isDropped}, nil
	}}, writerhost.Options{DefaultTimeout: testTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, host.Close()) })
	result := make(chan error, 1)
	go func() {
		_, err := (*jubilee.Client)(host).NewSession().Commit(context.Background(), jubilee.CommitRequest{Writes: writes})
		result <- err
	}()
	return result
}

// TestFixturesRestore must pass in every later release. Add a fixture for a new format version with
// -write-fixture, and never change an existing one.
func TestFixturesRestore(t *testing.T) {
	t.Parallel()
	if *fixtureFlag && !mayExist(fmt.Sprintf("testdata/backup-v%d", FormatVersion)) {
		writeFixture(t, fmt.Sprintf("testdata/backup-v%d", FormatVersion))
	}
	for version := 1; version <= FormatVersion; version++ {
		c, path := startCluster(t, 2), fmt.Sprintf("testdata/backup-v%d", version)
		require.NoError(t, c.restoreBackup(t.Context(), path, newOptions()))
		expected, err := os.ReadFile(path + ".jsonl")
		require.NoError(t, err)
		require.Equal(t, string(expected), c.exportLines())
		if version > 1 {
			source, err := OpenDirectory(t.Context(), path, nil)
			require.NoError(t, err)
			require.NotEmpty(t, source.listDecidedIDs(t))
		}
	}
}

// writeFixture backs up a cluster in which one transaction is undecided, and one is committed but
// not resolved at its keys. The expected lines come from the inputs, not from an export.
func writeFixture(t *testing.T, path string) {
	c, lines := startCluster(t, 3), sampleLines+generateLines(30)
	c.importLines(lines)
	isCommit := func(m *message.Message) bool { return m.GetCommit() != nil }
	c.startPartialCommit(isCommit, jubilee.DeleteKey("key0001"), jubilee.PutValue("key0002", nil), jubilee.PutValue("undecided", nil))
	require.Eventually(t, func() bool { return len(c.listStoreKeys(record.GetDataKey("undecided"))) > 0 }, testTimeout, time.Millisecond)
	isResolve := func(m *message.Message) bool { return m.GetResolve() != nil }
	require.NoError(t, <-c.startPartialCommit(isResolve, jubilee.PutValue("key0003", []byte("changed")), jubilee.PutValue("key0004", []byte("changed"))))
	idAhead := newIncrement(time.Now().Add(time.Minute), 0).ID
	require.NoError(t, c.commitRequest(jubilee.CommitRequest{ID: idAhead, Writes: []jubilee.Write{jubilee.DeleteKey("absent")}}))
	_, err := c.WriteBackup(t.Context(), path, c.getAllShards(), newOptions())
	require.NoError(t, err)
	lines = strings.NewReplacer(`"value3"`, `"changed"`, `"value4"`, `"changed"`).Replace(lines)
	require.NoError(t, os.WriteFile(path+".jsonl", []byte(sortLines(lines)), 0o600))
}
