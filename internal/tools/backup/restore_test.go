package backup

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// restoreWithHook calls hook once, before the restore sends the first request that isSelected.
func (c *testCluster) restoreWithHook(path string, isSelected func(*message.Message) bool, hook func()) error {
	source, err := OpenDirectory(c.t.Context(), path, nil)
	require.NoError(c.t, err)
	hook = sync.OnceFunc(hook)
	cluster, client := c.connectThrough(&Traffic{IsRestore: true}, func(receiver router.Receiver) (router.Router, error) {
		return filteringRouter{c.agents.Connect(receiver), func(m *message.Message) bool {
			if isSelected(m) {
				hook()
			}
			return false
		}}, nil
	})
	_, err = cluster.Restore(c.t.Context(), client, source, ShardRange{Last: source.ShardCount - 1}, newOptions().Options)
	return err
}

func isClosingRequest(m *message.Message) bool {
	return m.GetSnapshot().GetAction() == message.SnapshotRequest_BEGIN_RESTORE
}

func writeBackupOfLines(t *testing.T, lines string) string {
	source := startCluster(t, 2)
	source.importLines(lines)
	return source.writeBackup()
}

func TestRestoreRefusesItemWrittenJustBeforeItCloses(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, lines := startCluster(t, 3), generateLines(10)
	path := writeBackupOfLines(t, lines)
	err := c.restoreWithHook(path, isClosingRequest, func() { c.commitWrites(jubilee.PutValue("late", nil)) })
	require.ErrorContains(t, err, `not empty: it has the key "late"`)
	require.NotErrorIs(t, err, ErrInterrupted)
	require.JSONEq(t, `{"key":"late","value":""}`, c.exportLines())

	c.commitWrites(jubilee.DeleteKey("late"))
	require.NoError(t, c.restoreBackup(t.Context(), path, newOptions()))
	require.Equal(t, lines, c.exportLines())
}

func TestRestoreExcludesOtherRestores(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	lines := generateLines(10)
	path, otherPath := writeBackupOfLines(t, lines), writeBackupOfLines(t, sampleLines)

	c := startCluster(t, 3)
	require.NoError(t, c.restoreWithHook(path, isClosingRequest, func() {
		assert.ErrorContains(t, c.restoreBackup(t.Context(), otherPath, newOptions()), "another restore")
	}))
	require.Equal(t, lines, c.exportLines())

	// The other restore runs between the first check for items and the lock.
	c = startCluster(t, 3)
	require.ErrorIs(t, c.restoreWithHook(path, func(m *message.Message) bool { return m.GetBegin() != nil || m.GetPrepare() != nil }, func() {
		assert.NoError(t, c.restoreBackup(t.Context(), otherPath, newOptions()))
	}), ErrInvalidInput)
	require.Equal(t, sortLines(sampleLines), c.exportLines())
}

func TestStalledRestoreLeavesItsResumptionIntact(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, lines := startCluster(t, 3), generateLines(10)
	path := writeBackupOfLines(t, lines)
	require.ErrorContains(t, c.restoreWithHook(path, isClosingRequest, func() {
		assert.NoError(t, c.restoreBackup(t.Context(), path, newResumeOptions()))
	}), "another restore")
	require.Equal(t, lines, c.exportLines())
}

func TestApplicationItemWithTheKeyOfTheRestoreLockIsRestored(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source := startCluster(t, 2)
	source.importLines(generateLines(10))
	source.commitWrites(jubilee.PutItem(restoreLockKey, []byte("value"), map[string][]byte{"field": []byte("x")}, nil))
	lines, path, otherPath := source.exportLines(), source.writeBackup(), writeBackupOfLines(t, sampleLines)
	c := startCluster(t, 3)
	require.NoError(t, c.restoreBackup(t.Context(), path, newOptions()))
	require.Equal(t, lines, c.exportLines())

	// A resumption finishes a restore that has committed the item.
	c = startCluster(t, 3)
	isOpeningRequest := func(m *message.Message) bool {
		return m.GetSnapshot().GetAction() == message.SnapshotRequest_END_RESTORE
	}
	require.NoError(t, c.restoreWithHook(path, isOpeningRequest, func() {
		assert.ErrorIs(t, c.restoreBackup(t.Context(), otherPath, newOptions()), ErrInvalidInput)
		assert.NoError(t, c.restoreBackup(t.Context(), path, newResumeOptions()))
	}))
	require.Equal(t, lines, c.exportLines())
}
