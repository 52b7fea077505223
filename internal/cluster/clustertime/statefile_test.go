package clustertime

import (
	"fmt"
	"os"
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

func TestExtrapolatedTimeOutlastsAStepBackOfTheClusterTime(t *testing.T) {
	for stepMs, delayMs := range map[int64]int64{60_000: 60_000, yearMs: maxStepBackDelayMs} {
		c := newSimulatedCluster(-stepMs, -stepMs, 0, 0, 0)
		estimator := c.estimators[0]
		receiveEstimates := func(durationMs int64, peers ...int) {
			for range durationMs / 1000 {
				c.elapsedMs += 1000
				for _, peer := range peers {
					c.sendEstimate(peer, 0)
				}
				estimator.Update()
			}
		}
		receiveEstimates(1000, 2, 3, 4, 1)
		receiveEstimates(sampleLifetimeMs+1000, 1, 2)
		require.Equal(t, startMs+c.elapsedMs-stepMs, estimator.GetClusterTimeMs())
		receiveEstimates(hourMs)
		require.Equal(t, startMs+c.elapsedMs, estimator.GetExtrapolatedTimeMs(), "without a cluster time")
		receiveEstimates(delayMs, 1, 2)
		require.Equal(t, startMs+c.elapsedMs, estimator.GetExtrapolatedTimeMs(), "before the end of the delay")
		receiveEstimates(1000, 1, 2)
		require.Equal(t, estimator.GetClusterTimeMs(), estimator.GetExtrapolatedTimeMs())
	}
}

func TestSingleNodeLoadsAnExtrapolatedTimeAheadOfItsClock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster-time")
	for _, testCase := range []struct{ errorMs, expectedMs int64 }{{0, startMs}, {-hourMs, startMs}, {hourMs, startMs + hourMs}} {
		estimator := newSimulatedCluster(testCase.errorMs).estimators[0]
		file := NewStateFile(estimator, path)
		file.bootID, file.getUptimeMs = "first", func() int64 { return 777 }
		file.Load()
		estimator.Update()
		require.Equal(t, testCase.expectedMs, estimator.GetExtrapolatedTimeMs())
		require.NoError(t, file.saveOffset())
	}
}

func TestFirstExtrapolatedTimeAfterARebootCoversTheEarlierBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster-time")
	loadFile := func(c *simulatedCluster, bootID string) *StateFile {
		file := NewStateFile(c.estimators[0], path)
		file.bootID, file.getUptimeMs = bootID, func() int64 { return c.elapsedMs + hourMs }
		file.Load()
		return file
	}
	c := newSimulatedCluster(0, 0, 0)
	file := loadFile(c, "first")
	c.runSeconds(t, 2, 0)
	for range 95 { // The node loses its cluster time, and keeps saving.
		select {
		case <-file.estimator.updates:
			require.NoError(t, file.saveOffset())
		default:
		}
		c.elapsedMs += 1000
		file.estimator.Update()
	}
	stopTimeMs := startMs + c.elapsedMs

	for _, errorsMs := range [][]int64{{0}, {0, 0, 0}} {
		rebooted := newSimulatedCluster(errorsMs...) // Its clocks return to startMs.
		estimator := loadFile(rebooted, "second").estimator
		if len(errorsMs) > 1 {
			require.Zero(t, estimator.GetExtrapolatedTimeMs(), "without a cluster time")
			rebooted.sendEstimate(1, 0)
		}
		require.GreaterOrEqual(t, estimator.GetExtrapolatedTimeMs(), stopTimeMs)
		require.LessOrEqual(t, estimator.GetExtrapolatedTimeMs(), stopTimeMs+saveIntervalMs+maxSaveLatencyMs)
		for range 115 {
			rebooted.runSeconds(t, 1, 0)
			estimator.Update()
		}
		require.Equal(t, estimator.GetClusterTimeMs(), estimator.GetExtrapolatedTimeMs(), "after the delay")
	}
}

func TestSavedBoundStaysAheadOfTheTimeWithOneSavePerInterval(t *testing.T) {
	c := newSimulatedCluster(0, 0, 0)
	file := NewStateFile(c.estimators[0], filepath.Join(t.TempDir(), "cluster-time"))
	file.bootID, file.getUptimeMs = "first", func() int64 { return c.elapsedMs + hourMs }
	require.Empty(t, file.estimator.updates, "a save without an extrapolated time would replace the bound of an earlier boot")
	c.runSeconds(t, 2, 0)
	savedBounds := map[int64]bool{}
	for range 3 * saveIntervalMs / 1000 {
		require.NoError(t, file.saveOffset())
		content, err := os.ReadFile(file.path)
		require.NoError(t, err)
		var maxTimeMs int64
		_, err = fmt.Sscanf(string(content), stateFormat, new(string), new(int64), &maxTimeMs)
		require.NoError(t, err)
		savedBounds[maxTimeMs] = true
		c.runSeconds(t, 1, 0)
		require.GreaterOrEqual(t, maxTimeMs, file.estimator.GetExtrapolatedTimeMs()+maxSaveLatencyMs)
	}
	require.Len(t, savedBounds, 3)
}
