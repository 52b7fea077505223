package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestCompleteBackupCannotBeResumed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	path := c.writeBackup()
	for _, shards := range []ShardRange{c.getAllShards(), {1, 1}} {
		_, err := c.WriteBackup(t.Context(), path, shards, newResumeOptions())
		require.ErrorIs(t, err, ErrInvalidInput)
		require.ErrorContains(t, err, "holds a complete backup")
	}
}

func TestTruncatedShardFileLeavesBackupIncomplete(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, 2), t.TempDir()
	c.importLines(generateLines(20))
	_, err := c.WriteBackup(t.Context(), path, ShardRange{0, 0}, newOptions())
	require.NoError(t, err)
	content, err := os.ReadFile(getShardPath(path, 0))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(getShardPath(path, 0), int64(len(content)/2)))
	_, err = c.WriteBackup(t.Context(), path, c.getAllShards(), newResumeOptions())
	require.ErrorContains(t, err, "truncated")
	require.NoFileExists(t, filepath.Join(path, manifestName))

	require.NoError(t, os.WriteFile(getShardPath(path, 0), content, 0o600))
	_, err = c.WriteBackup(t.Context(), path, c.getAllShards(), newResumeOptions())
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(path, manifestName))
}

func TestApplicationItemsUnderProgressPrefixAreCopied(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, restored, imported, digest := startCluster(t, 2), startCluster(t, 3), startCluster(t, 1), strings.Repeat("a", 64)
	source.commitWrites(
		jubilee.SetField(progressKeyPrefix+"x", startedField, []byte("2027-01-01T00:00:00Z")),
		jubilee.PutValue(progressKeyPrefix+"import/"+digest, []byte("value")),
		jubilee.SetField(progressKeyPrefix+"restore/"+digest, startedField, []byte("yes")))
	lines := source.exportLines()
	require.Equal(t, 3, strings.Count(lines, "\n"))
	require.NoError(t, restored.restoreBackup(t.Context(), source.writeBackup(), newOptions()))
	require.Equal(t, lines, restored.exportLines())
	imported.importLines(lines)
	require.Equal(t, lines, imported.exportLines())
}

// A line is linear in the entries of its item, so two small items give the size of the largest.
func TestLineLimitAdmitsLargestItem(t *testing.T) {
	t.Parallel()
	for nameBytes := 1; nameBytes <= record.MaxNameBytes; nameBytes++ {
		item := &record.Item{Key: strings.Repeat("\x01", record.MaxNameBytes)}
		var lineBytes [2]int
		for index := range lineBytes {
			name := strings.Repeat(fmt.Sprintf("%c", index+1), nameBytes)
			item.Entries = append(item.Entries, &record.Entry{Name: name, HasField: true, HasCounter: true, Counter: -1 << 63})
			line, err := formatLines([]*record.Item{item})
			require.NoError(t, err)
			lineBytes[index] = len(line) + len(formatLineEnd(time.Now()))
		}
		entryCount := min(record.MaxItemEntries, record.MaxItemBytes/(nameBytes+record.CounterBytes))
		require.Less(t, lineBytes[0]+entryCount*(lineBytes[1]-lineBytes[0]), maxLineBytes, "nameBytes %d", nameBytes)
	}
}

func TestExportWithoutFirstCheckpointReleasesSnapshot(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, 1), filepath.Join(t.TempDir(), "export")
	require.NoError(t, os.Mkdir(path+checkpointSuffix+objectstore.PartialSuffix, 0o700))
	_, err := c.ExportToFile(t.Context(), path, newOptions())
	require.ErrorContains(t, err, checkpointSuffix)
	reply, err := c.callShard(t.Context(), testTimeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE})
	require.NoError(t, err)
	require.Empty(t, reply.Pins)
}

// The commit is acknowledged, and its key's shard has not been told.
func TestStartedBackupSurvivesOutageOfStatusShard(t *testing.T) {
	t.Parallel()
	c, target, path := startCluster(t, 2), startCluster(t, 1), t.TempDir()
	keyShard, statusKey := record.GetKeyShard("key", 2), "status"
	for record.GetKeyShard(statusKey, 2) == keyShard {
		statusKey += "+"
	}
	isResolve := func(m *message.Message) bool { return m.GetResolve() != nil }
	require.NoError(t, <-c.startPartialCommit(isResolve, jubilee.PutValue(statusKey, nil), jubilee.AddCounter("key", "n", 1)))
	_, err := c.WriteBackup(t.Context(), path, ShardRange{1 - keyShard, 1 - keyShard}, newOptions())
	require.NoError(t, err)

	c.isCutOff[1-keyShard].Store(true)
	for range 16 { // Unfolded, these would fill three quarters of the record (S6).
		c.commitWrites(jubilee.SetField("key", "large", make([]byte, record.MaxValueBytes)))
	}
	c.isCutOff[1-keyShard].Store(false)
	_, err = c.WriteBackup(t.Context(), path, c.getAllShards(), newResumeOptions())
	require.NoError(t, err)
	require.NoError(t, target.restoreBackup(t.Context(), path, newOptions()))
	target.requireCounter(1)
}
