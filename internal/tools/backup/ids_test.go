package backup

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func newIncrement(idTime time.Time, serialNumber int) jubilee.CommitRequest {
	id := record.NewID(idTime.UnixMilli(), uint64(serialNumber), 0)
	return jubilee.CommitRequest{ID: id.UUID(), Writes: []jubilee.Write{jubilee.AddCounter("key", "n", 1)}}
}

func (c *testCluster) commitRequest(request jubilee.CommitRequest) error {
	_, err := c.client.NewSession().Commit(c.t.Context(), request)
	return err
}

func (c *testCluster) requireCounter(expected int) {
	read, err := c.client.NewSession().Read(c.t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("key")})
	require.NoError(c.t, err)
	require.EqualValues(c.t, expected, read.Items[0].Counters["n"])
}

func TestIDsAheadOfClusterTimeKeepTheirOutcomeThroughRestores(t *testing.T) {
	t.Parallel()
	const commitCount = 40 // Several pages per shard.
	c, idTime := startCluster(t, 2), time.Now().Add(9*time.Minute)
	for index := range commitCount {
		require.NoError(t, c.commitRequest(newIncrement(idTime, index)))
	}
	settled, unused := newIncrement(idTime, commitCount), newIncrement(idTime, commitCount+1)
	_, err := c.client.NewSession().Settle(t.Context(), settled.ID)
	require.NoError(t, err)

	for _, shardCount := range []int{3, 1} {
		path := c.writeBackup()
		c = startCluster(t, shardCount)
		require.NoError(t, c.restoreBackup(t.Context(), path, newOptions()))
		for index := range commitCount {
			require.NoError(t, c.commitRequest(newIncrement(idTime, index)))
		}
		c.requireCounter(commitCount)
		require.ErrorIs(t, c.commitRequest(settled), jubilee.ErrAborted)
	}
	require.NoError(t, c.commitRequest(unused))
	c.requireCounter(commitCount + 1)
}

func TestResumedRestoreOfAnEarlierReleaseExpiresTheIDsOfItsBackup(t *testing.T) {
	t.Parallel()
	source, target := startClusterWithClock(t, 1, func() int64 { return time.Now().Add(9 * time.Minute).UnixMilli() }), startCluster(t, 2)
	increment := newIncrement(time.Now().Add(8*time.Minute), 0)
	require.NoError(t, source.commitRequest(increment))
	path := source.writeBackup()
	directory, err := OpenDirectory(t.Context(), path, nil)
	require.NoError(t, err)
	digest := directory.getFirstChecksum(0)
	target.commitWrites(newStartedWrite(formatProgressKey("restore", digest[:])))
	require.NoError(t, target.restoreBackup(t.Context(), path, newResumeOptions()))
	require.ErrorIs(t, target.commitRequest(increment), jubilee.ErrIDOutOfRange)
	target.requireCounter(1)
}

func TestIDCommittedAfterSnapshotCanCommitAfterRestore(t *testing.T) {
	t.Parallel()
	source, target, path := startCluster(t, 2), startCluster(t, 1), t.TempDir()
	_, err := source.WriteBackup(t.Context(), path, ShardRange{0, 0}, newOptions())
	require.NoError(t, err)
	late := newIncrement(time.Now().Add(9*time.Minute), 0)
	late.ID = record.ConvertUUID(late.ID).MoveToShard(1, 2).UUID()
	for index := range 8 { // The clock of shard 0 has passed the snapshot.
		late.Writes = append(late.Writes, jubilee.PutValue(fmt.Sprint(index), nil))
	}
	require.NoError(t, source.commitRequest(late))
	_, err = source.WriteBackup(t.Context(), path, ShardRange{1, 1}, newResumeOptions())
	require.NoError(t, err)

	require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))
	target.requireCounter(0)
	require.NoError(t, target.commitRequest(late))
	target.requireCounter(1)
}

func TestRestoredClusterReportsAndIssuesCurrentTime(t *testing.T) {
	t.Parallel()
	target := startCluster(t, 1)
	require.NoError(t, target.restoreBackup(t.Context(), startCluster(t, 1).writeBackup(), newOptions()))
	var rangeError *jubilee.IDRangeError
	require.ErrorAs(t, target.commitRequest(newIncrement(time.Now().Add(-5*time.Minute), 0)), &rangeError)
	require.WithinDuration(t, time.Now(), rangeError.ClusterTime, time.Minute)
	id, err := target.client.NewTransactionID(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), time.UnixMilli(record.ConvertUUID(id).GetTimeMs()), time.Minute)
}

func TestSettleDecidesNothingDuringRestore(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t, 1), uuid.Must(uuid.NewV7())
	cluster, _ := c.connectTraffic(&Traffic{IsRestore: true})
	_, err := cluster.callAllShards(t.Context(), testTimeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_BEGIN_RESTORE, IdHorizonMs: 1})
	require.NoError(t, err)
	_, err = c.client.NewSession().Settle(t.Context(), id)
	require.ErrorContains(t, err, "until `jubilee restore` completes")
	require.NotErrorIs(t, err, context.DeadlineExceeded)
}

func TestBackupWithoutIDListExpiresEveryIDThatItMayHold(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	path, snapshot := t.TempDir(), Snapshot{FormatVersion: 1, ShardCount: 1, Time: time.Now().Add(-time.Minute)}
	require.NoError(t, writeJSONFile(filepath.Join(path, manifestName), snapshot))
	directory, err := OpenDirectory(t.Context(), path, nil)
	require.NoError(t, err)
	var content bytes.Buffer
	require.NoError(t, new(directory.base.startChain(0)).writeBlock(&content, nil))
	require.NoError(t, os.WriteFile(getShardPath(path, 0), content.Bytes(), 0o600))
	cluster, client := c.connectTraffic(&Traffic{IsRestore: true})
	_, err = cluster.Restore(t.Context(), client, directory, ShardRange{}, newOptions().Options)
	require.NoError(t, err)
	require.ErrorIs(t, c.commitRequest(newIncrement(directory.Time.Add(10*time.Minute), 1)), jubilee.ErrIDOutOfRange)
	increment := newIncrement(time.Now().Add(30*time.Second), 0)
	require.ErrorIs(t, c.commitRequest(increment), jubilee.ErrIDOutOfRange)
	c.commitWrites(increment.Writes...)
}

func (d *Directory) listDecidedIDs(t *testing.T) (decidedIDs []*record.DecidedId) {
	for shard := range d.ShardCount {
		require.NoError(t, d.visitBlocks(t.Context(), shard, func(*record.Item) error { return nil }, func(block *record.ItemBlock, _ int64) error {
			decidedIDs = append(decidedIDs, block.DecidedIds...)
			return nil
		}))
	}
	return decidedIDs
}

// newTransfer returns a request whose keys are on several shards.
func newTransfer(idTime time.Time, serialNumber int) jubilee.CommitRequest {
	request := newIncrement(idTime, serialNumber)
	request.Writes = append(request.Writes, jubilee.AddCounter(fmt.Sprint("payer/", serialNumber), "n", -1), jubilee.AddCounter(fmt.Sprint("payee/", serialNumber), "n", 1))
	return request
}

func TestRetryMatchesAfterRestoresToOtherShardCounts(t *testing.T) {
	t.Parallel()
	const commitCount = 20
	c, idTime := startCluster(t, 3), time.Now().Add(9*time.Minute)
	for index := range commitCount {
		require.NoError(t, c.commitRequest(newTransfer(idTime, index)))
	}
	for _, shardCount := range []int{5, 2} {
		path := c.writeBackup()
		c = startCluster(t, shardCount)
		require.NoError(t, c.restoreBackup(t.Context(), path, newOptions()))
		c.requireRetriesMatch(idTime, commitCount)
	}
}

// The fixture has the digests of format 2, which depend on its 3 shards.
func TestRetryMatchesAfterRestoresOfFormat2Fixture(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, err := OpenDirectory(t.Context(), "testdata/backup-v2-transfers", nil)
	require.NoError(t, err)
	decidedIDs := source.listDecidedIDs(t)
	require.Len(t, decidedIDs, 20)
	for _, shardCounts := range [][]int{{3}, {5, 2}} {
		path := "testdata/backup-v2-transfers"
		for _, shardCount := range shardCounts {
			c := startClusterWithClock(t, shardCount, source.Time.UnixMilli)
			require.NoError(t, c.restoreBackup(t.Context(), path, newOptions()))
			c.requireRetriesMatch(time.UnixMilli(decidedIDs[0].Attempt.Decode().ID.GetTimeMs()), len(decidedIDs))
			path = c.writeBackup()
		}
	}
}

// requireRetriesMatch repeats the first commitCount transfers, unchanged and changed.
func (c *testCluster) requireRetriesMatch(idTime time.Time, commitCount int) {
	for index := range commitCount {
		request := newTransfer(idTime, index)
		require.NoError(c.t, c.commitRequest(request))
		request.Writes = request.Writes[1:]
		require.ErrorIs(c.t, c.commitRequest(request), jubilee.ErrIDReused)
	}
	c.requireCounter(commitCount)
}
