package backup

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// requirePurged purges, and then requires that no store key or value contains "secret".
func (c *testCluster) requirePurged() {
	require.NoError(c.t, c.PurgeRecords(c.t.Context(), testTimeout, newOptions().Logger))
	for _, entry := range c.listStoreEntries("") {
		require.False(c.t, strings.Contains(entry.Key+string(entry.Value), "secret"), "store key %q", entry.Key)
	}
}

func TestPurgeRemovesWhatABackupHasKept(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startCluster(t, 1)
	c.commitWrites(jubilee.PutValue("user/secret", nil), jubilee.PutValue("value", []byte("secret")))
	reader := c.newExporter(newOptions())
	defer reader.meter.finishRun()
	require.NoError(t, reader.pinSnapshot(t.Context()))
	c.importLines(generateLines(1000))
	c.commitWrites(jubilee.DeleteKey("user/secret"), jubilee.PutValue("value", nil))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorIs(t, c.PurgeRecords(ctx, testTimeout, newOptions().Logger), context.DeadlineExceeded)
	c.restartAgents() // The tombstone leaves the cache.
	reader.releaseSnapshot(t.Context())
	c.requirePurged()
}

func TestPurgeRemovesFieldsOfLargeItem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	writes := []jubilee.Write{jubilee.SetField("list", "secret", nil), jubilee.SetField("list", "ann", []byte("secret"))}
	for index := range 40 {
		writes = append(writes, jubilee.SetField("list", fmt.Sprint(index), make([]byte, 500)))
	}
	c.commitWrites(writes...)
	require.Eventually(t, func() bool { return len(c.listStoreKeys(record.ChunkKeyPrefix)) > 0 }, testTimeout, time.Millisecond)
	c.commitWrites(jubilee.DeleteField("list", "secret"), jubilee.SetField("list", "ann", nil))
	expected := c.exportLines()
	c.requirePurged()
	c.restartAgents()
	require.Equal(t, expected, c.exportLines())
}

func TestReleaseCollectsTombstoneThatLeftTheCache(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startCluster(t, 1)
	c.commitWrites(jubilee.PutValue("deleted", nil))
	reader := c.newExporter(newOptions())
	defer reader.meter.finishRun()
	require.NoError(t, reader.pinSnapshot(t.Context()))
	c.commitWrites(jubilee.DeleteKey("deleted"))
	require.Eventually(t, func() bool {
		var data record.Data
		return record.Decode(c.listStoreEntries(record.DataKeyPrefix)[0].Value, &data) == nil && !data.Exists && len(data.Versions) == 0
	}, testTimeout, time.Millisecond)
	for index := range 6 { // These replace the key in the cache.
		c.commitWrites(jubilee.PutValue(fmt.Sprint("large", index), make([]byte, record.MaxValueBytes)))
	}
	c.exportLines() // It waits until they are idle.
	reader.releaseSnapshot(t.Context())
	require.Eventually(t, func() bool { return len(c.listStoreKeys(record.GetDataKey("deleted"))) == 0 }, testTimeout, 10*time.Millisecond)
}

func TestPurgeOfAnEarlierReleaseCausesNoGap(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		r.options.PointInterval = 20 * time.Second
		r.startProcess(r.getAllShards())
		r.waitForPoint()
		r.commitWrites(jubilee.PutValue("key", nil))
		highest, err := r.callAllShards(t.Context(), testTimeout, 0, &message.SnapshotRequest{})
		require.NoError(t, err)
		_, err = r.callAllShards(t.Context(), 2*MaxPointAge, highest.ClockTs, &message.SnapshotRequest{Action: message.SnapshotRequest_PURGE, SnapshotTs: highest.ClockTs})
		require.NoError(t, err)
		require.Empty(t, r.listStoreKeys(feedlog.SegmentKeyPrefix))
		r.requirePoint(r.waitForPoint(), r.exportLines())
		points := r.listPoints()
		require.Equal(t, points[0].baseNumber, points[len(points)-1].baseNumber)
	})
}
