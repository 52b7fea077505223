package clustertime

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtrapolatedTimeSurvivesARestartButNoReboot(t *testing.T) {
	c, path := newSimulatedCluster(-hourMs, 0, 0), filepath.Join(t.TempDir(), "cluster-time")
	loadFile := func(estimator *Estimator, bootID string) *StateFile {
		file := NewStateFile(estimator, path)
		file.bootID, file.getUptimeMs = bootID, func() int64 { return c.elapsedMs + 777 }
		file.Load()
		return file
	}
	estimator := c.estimators[0]
	file := loadFile(estimator, "first")
	require.Zero(t, estimator.GetExtrapolatedTimeMs())
	c.runSeconds(t, 2, 0)
	require.Len(t, estimator.updates, 1)
	require.NoError(t, file.saveOffset())

	c.elapsedMs += hourMs
	estimator.Update()
	require.Zero(t, estimator.GetClusterTimeMs())
	require.Equal(t, startMs+c.elapsedMs, estimator.GetExtrapolatedTimeMs())

	for bootID, expectedMs := range map[string]int64{"first": startMs + c.elapsedMs, "second": 0, "": 0} {
		restarted := New(3, Clock{GetElapsedMs: func() int64 { return 5 }, GetSystemMs: func() int64 { return startMs - yearMs }})
		loadFile(restarted, bootID)
		require.Equal(t, expectedMs, restarted.GetExtrapolatedTimeMs(), "boot %q", bootID)
	}
}
