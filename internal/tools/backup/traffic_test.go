package backup

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestRateAppliesOnlyUnderForegroundLoad(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, traffic, options, lines := startCluster(t, 1), &Traffic{}, newOptions(), generateLines(1000)
	cluster, client := c.connectTraffic(traffic)
	options.Rate, options.IsClusterIdle = 1, traffic.IsClusterIdle
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout) // At Rate, each run would need 1,000 s.
	defer cancel()
	_, err := cluster.Import(ctx, client, writeTemporaryFile(t, lines), SourceOther, ConflictFail, options.Options)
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

func TestLargeItemsInProgressAreBoundedUntilOneCommits(t *testing.T) {
	t.Parallel()
	c, options, lines := startCluster(t, 4), newOptions().Options, ""
	for index := range 16 {
		lines += fmt.Sprintf(`{"key":"key%d","value":%q}`+"\n", index, strings.Repeat("v", record.MaxValueBytes))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var sentKeys sync.Map
	var keyCount atomic.Int64
	cluster, client := c.connectThrough(&Traffic{}, func(receiver router.Receiver) (router.Router, error) {
		return filteringRouter{c.agents.Connect(receiver), func(m *message.Message) bool {
			if m.SizeVT() < record.MaxValueBytes {
				return false
			}
			keys := m.GetPrepare().Keys
			if _, isRetransmitted := sentKeys.Swap(keys[len(keys)-1].Key, true); isRetransmitted {
				cancel()
			} else {
				keyCount.Add(1)
			}
			return true
		}}, nil
	})
	options.Concurrency = 64
	_, err := cluster.Import(ctx, client, writeTemporaryFile(t, lines), SourceOther, ConflictFail, options)
	require.ErrorIs(t, err, context.Canceled)
	require.LessOrEqual(t, keyCount.Load(), int64(2))
}

func TestPagesShrinkUntilTheStoreReadsThemInTime(t *testing.T) {
	t.Parallel()
	c, options, lines := startCluster(t, 3), newOptions(), generateLines(100)
	c.importLines(lines)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var timeoutCount atomic.Int64
	cluster, _ := c.connectThrough(&Traffic{}, func(receiver router.Receiver) (router.Router, error) {
		return filteringRouter{c.agents.Connect(receiver), func(m *message.Message) bool {
			if m.GetSnapshot().GetLimit() <= 10 {
				return false
			}
			if timeoutCount.Add(1) == 200 {
				cancel()
			}
			receiver.ReceiveReplies([]*message.Message{{RequestId: m.RequestId, Body: &message.Message_Failure{Failure: &message.Failure{Reason: message.Failure_BLOCKED}}}})
			return true
		}}, nil
	})
	var output strings.Builder
	options.BatchSize = MaxBatchSize
	_, err := cluster.ExportToStream(ctx, &output, options)
	require.NoError(t, err)
	require.Equal(t, lines, sortLines(output.String()))
}
