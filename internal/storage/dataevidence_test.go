package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

func forbidEmptyStart(config *Config) { config.MayStartEmpty = func() bool { return false } }

// restartOnEmptyDisks also applies adjustConfig to all later starts.
func (c *cluster) restartOnEmptyDisks(t *testing.T, adjustConfig func(*Config)) {
	c.crashNodes(faultfs.DropUnsynced, c.ids...)
	c.options.adjustConfig = adjustConfig
	for _, id := range c.ids {
		c.startNode(id, newDisk())
	}
	advanceClock(t, quietPeriod)
}

func TestNodeWithoutAHistoryHasNoDataEvidenceAfterARestart(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		c.restartOnEmptyDisks(t, forbidEmptyStart)
		c.restartNode(c.ids...)
		require.Equal(t, &DataEvidence{}, c.getNode(nodeA).GetDataEvidence())
	})
}

func TestDataEvidenceOfAnEmptyDiskOutlastsARestartAndAReboot(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.restartOnEmptyDisks(t, forbidEmptyStart)
		c.restartOnEmptyDisks(t, forbidEmptyStart)
		require.Contains(t, c.getNode(nodeA).GetDataEvidence().Traces, "sync records")
		c.options.adjustConfig = disableSyncRecords
		c.restartNode(nodeA)
		require.Equal(t, []string{"a stored position of lost entries"}, c.getNode(nodeA).GetDataEvidence().Traces)
	})
}

func TestSyncRecordsOfAnotherDataDirectoryAreDataEvidence(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.restartOnEmptyDisks(t, func(config *Config) {
			forbidEmptyStart(config)
			config.DataDirectory, config.InstallationID = "/mistyped", "another"
		})
		for range 2 {
			require.Equal(t, []string{"sync records of another data directory"}, c.getNode(nodeA).GetDataEvidence().Traces)
			c.restartNode(c.ids...)
		}
	})
}

func TestSyncRecordsOfAMistypedPathAreDataEvidence(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t)
		c.restartOnEmptyDisks(t, func(config *Config) {
			forbidEmptyStart(config)
			config.DataDirectory = "/mistyped"
		})
		for range 2 {
			require.Equal(t, []string{"sync records", "a stored position of lost entries"}, c.getNode(nodeA).GetDataEvidence().Traces)
			c.restartNode(c.ids...)
		}
	})
}

func TestLogsCommitsAndFormerStatesAreDataEvidence(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords)
		advanceClock(t, quietPeriod)
		require.Equal(t, &DataEvidence{CommittedShards: []uint32{0}}, c.getNode(nodeA).GetDataEvidence())
		directory := c.getNode(nodeA).directory
		for _, name := range []string{"damaged-1", "retained-1"} {
			require.NoError(t, directory.fs.MkdirAll(directory.getPath(name), 0o700))
		}
		c.closeNode(nodeA)
		c.startNodes(nodeA)
		expected := []string{"data from before their start", "the directory damaged-1", "the directory retained-1"}
		require.Equal(t, expected, c.getNode(nodeA).GetDataEvidence().Traces)
	})
}
