package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestRateAppliesOnlyUnderForegroundLoad(t *testing.T) {
	t.Parallel()
	c, traffic, options, lines := startCluster(t, 1), &Traffic{}, newOptions(), generateLines(1000)
	cluster, client := c.connectTraffic(traffic)
	options.Rate, options.IsClusterIdle = 1, traffic.IsClusterIdle
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout) // At Rate, each run would need 1,000 s.
	defer cancel()
	_, err := cluster.Import(ctx, client, writeTemporaryFile(t, lines), ConflictFail, options.Options)
	require.NoError(t, err)
	_, err = cluster.ExportToFile(ctx, t.TempDir()+"/export", options)
	require.NoError(t, err)
	require.True(t, traffic.IsClusterIdle(), "background requests are no foreground load")

	request := jubilee.ReadRequest{Keys: jubilee.SelectKeys("key")}
	readInBackground := func() {
		_, err := client.NewSession().Read(ctx, request)
		require.NoError(t, err)
	}
	for traffic.IsClusterIdle() {
		_, err := c.client.NewSession().Read(ctx, request)
		require.NoError(t, err)
		readInBackground()
	}
	for !traffic.IsClusterIdle() {
		readInBackground()
		time.Sleep(10 * time.Millisecond)
	}
}

func TestMeterLimitsRateAndBatchSizeUnlessIdle(t *testing.T) {
	t.Parallel()
	options, isIdle := newOptions().Options, false
	options.Rate, options.BatchSize = 1, MaxBatchSize
	m := startMeter("test", options)
	m.finishRun()
	m.options.IsClusterIdle = func() bool { return isIdle }
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.Equal(t, limitedBatchSize, m.getBatchSize())
	require.ErrorContains(t, m.waitForRate(ctx, MaxBatchSize, 0), "deadline")
	isIdle = true
	require.Equal(t, MaxBatchSize, m.getBatchSize())
	require.NoError(t, m.waitForRate(ctx, MaxBatchSize, 0))
}

func TestBatchSizeFollowsLatency(t *testing.T) {
	t.Parallel()
	sizer := newBatchSizer(MaxBatchSize)
	for _, phase := range []struct {
		latency      time.Duration
		expectedSize int
	}{{time.Second, MaxBatchSize}, {3 * time.Second, minBatchSize}, {time.Millisecond, MaxBatchSize}, {time.Second, minBatchSize}} {
		for range 300 {
			sizer.addLatency(phase.latency)
		}
		require.Equal(t, phase.expectedSize, sizer.getSize(), "latency %s", phase.latency)
	}
	sizer = newBatchSizer(1)
	sizer.addLatency(time.Millisecond)
	require.Equal(t, 1, sizer.getSize())
}
