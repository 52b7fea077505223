package backup

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// delayedLink delays each request by roundTrip, and drops requests and replies. Its tests run in a synctest bubble.
type delayedLink struct {
	router.Router
	router.Receiver
	roundTrip       time.Duration
	dropProbability float64
	// inspectRequest, if set, sees each request, and drops it by returning false.
	inspectRequest func(*message.Message) bool
}

func (l *delayedLink) Send(request *message.Message, isRetry bool) bool {
	if (l.inspectRequest == nil || l.inspectRequest(request)) && rand.Float64() >= l.dropProbability {
		copied := proto.CloneOf(request)
		time.AfterFunc(l.roundTrip, func() { l.Router.Send(copied, isRetry) })
	}
	return true
}

func (l *delayedLink) ReceiveReplies(replies []*message.Message) {
	if rand.Float64() >= l.dropProbability {
		l.Receiver.ReceiveReplies(replies)
	}
}

func (c *testCluster) connectLink(traffic *Traffic, template delayedLink) (*Cluster, *jubilee.Client) {
	c.t.Cleanup(func() { time.Sleep(template.roundTrip) })
	return c.connectThrough(traffic, func(receiver router.Receiver) (router.Router, error) {
		link := template
		link.Receiver = receiver
		link.Router = c.agents.Connect(&link)
		return &link, nil
	})
}

func (c *testCluster) putItems(count, valueBytes int) {
	var writes []jubilee.Write
	for index := range count {
		if writes = append(writes, jubilee.PutValue(fmt.Sprint("item/", index), []byte(strings.Repeat("x", valueBytes)))); len(writes) == 500 || index == count-1 {
			c.commitWrites(writes...)
			writes = nil
		}
	}
}

// startCommits commits every 10 ms until stop is called, so that a barrier that lasts too long is broken.
func (c *testCluster) startCommits() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			write := jubilee.PutValue(fmt.Sprint("load/", index%100), nil)
			group.Go(func() {
				_, err := c.client.NewSession().Commit(c.t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{write}})
				assert.NoError(c.t, err)
			})
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// With Concurrency 4, the ratio of shards to concurrent requests is that of 8,000 shards with the default.
func TestPointsOfManyDistantShardsStayRecent(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newContinuousRig(startCluster(t, 500))
		r.options.PointInterval, r.options.BatchSize = 20*time.Second, MaxBatchSize
		cluster, _ := r.connectLink(&Traffic{}, delayedLink{roundTrip: 250 * time.Millisecond, dropProbability: 0.01})
		ctx, cancel := context.WithCancel(t.Context())
		process, err := cluster.OpenContinuousBackup(ctx, r.path, r.getAllShards(), r.options)
		require.NoError(t, err)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { assert.ErrorIs(t, process.Run(ctx), context.Canceled) })
		r.putItems(3000, 1)
		r.commitWrites(jubilee.PutValue("large", make([]byte, 1<<20)))
		require.Eventually(t, func() bool { return len(r.listPoints()) > 0 }, 3*time.Minute, time.Second)
		r.putItems(300, 20_000)
		time.Sleep(10 * time.Second)
		for range 60 {
			points := r.listPoints()
			require.Less(t, time.Since(points[len(points)-1].time), 40*time.Second)
			time.Sleep(time.Second)
		}
		_, lines, err := readPoint(ctx, r.path, nil)
		require.NoError(t, err)
		require.True(t, lines == r.exportLines(), "the latest point differs from the cluster")
	})
}

func TestBasesStartAlthoughEachLogOutlastsThePointInterval(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		r.options.PointInterval, r.options.BaseInterval = 200*time.Millisecond, 20*time.Second
		cluster, _ := r.connectLink(&Traffic{}, delayedLink{roundTrip: 250 * time.Millisecond})
		ctx, cancel := context.WithCancel(t.Context())
		process, err := cluster.OpenContinuousBackup(ctx, r.path, r.getAllShards(), r.options)
		require.NoError(t, err)
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { assert.ErrorIs(t, process.Run(ctx), context.Canceled) })
		require.Eventually(t, func() bool {
			points := r.listPoints()
			return len(points) > 0 && points[len(points)-1].baseNumber > points[0].baseNumber
		}, time.Minute, time.Second)
	})
}

func TestSnapshotOutlastsAnIDScanThatIsLongerThanItsLease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, options, startTime := startCluster(t, 3), newOptions(), time.Now()
		c.putItems(30, 1)
		options.Lease = 10 * time.Second
		cluster, _ := c.connectLink(&Traffic{}, delayedLink{inspectRequest: func(request *message.Message) bool {
			return request.Shard != 1 || request.GetSnapshot().GetAction() != message.SnapshotRequest_SCAN_IDS || time.Since(startTime) > 4*options.Lease
		}})
		var output strings.Builder
		_, err := cluster.ExportToStream(t.Context(), &output, options)
		require.NoError(t, err)
		require.Equal(t, c.exportLines(), sortLines(output.String()))
	})
}

func TestBarrierOfManyShardsHoldsUnderMessageLoss(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 500)
		defer c.startCommits()()
		cluster, _ := c.connectLink(&Traffic{}, delayedLink{roundTrip: 60 * time.Millisecond, dropProbability: 0.1})
		reader, startTime := cluster.newSnapshotReader("test", newOptions()), time.Now()
		defer reader.meter.finishRun()
		require.NoError(t, reader.pinSnapshot(t.Context()))
		require.Less(t, time.Since(startTime), 15*time.Second)
	})
}

func TestBarrierIsRepeatedUntilTheTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, options := startCluster(t, 3), newOptions()
		defer c.startCommits()()
		var sendTimes sync.Map
		var isRepaired atomic.Bool
		cluster, _ := c.connectLink(&Traffic{}, delayedLink{inspectRequest: func(request *message.Message) bool {
			sendTime, _ := sendTimes.LoadOrStore(request.RequestId, time.Now())
			return isRepaired.Load() || request.GetSnapshot().GetAction() != message.SnapshotRequest_END_BARRIER || time.Since(sendTime.(time.Time)) > maxBarrierTimeout
		}})
		path, startTime := filepath.Join(t.TempDir(), "backup"), time.Now()
		_, err := cluster.WriteBackup(t.Context(), path, c.getAllShards(), options)
		require.ErrorContains(t, err, "did not all accept it")
		require.InDelta(t, options.Timeout.Seconds(), time.Since(startTime).Seconds(), 5)

		time.AfterFunc(options.Timeout*3/4, func() { isRepaired.Store(true) })
		_, err = cluster.WriteBackup(t.Context(), path, c.getAllShards(), options)
		require.NoError(t, err)
	})
}

func TestRestoreIntoAnotherShardCountCombinesTheItemsOfManyFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, target, options := startCluster(t, 100), startCluster(t, 99), newOptions()
		source.putItems(3000, 1)
		options.BatchSize = MaxBatchSize
		directory, err := OpenDirectory(t.Context(), source.writeBackup(), nil)
		require.NoError(t, err)
		var requestIDs sync.Map
		var requestCount atomic.Int64
		cluster, client := target.connectLink(&Traffic{IsRestore: true}, delayedLink{roundTrip: 60 * time.Millisecond, inspectRequest: func(request *message.Message) bool {
			if _, isCopy := requestIDs.LoadOrStore(request.RequestId, true); !isCopy && len(request.GetSnapshot().GetItems()) > 0 {
				requestCount.Add(1)
			}
			return true
		}})
		_, err = cluster.Restore(t.Context(), client, directory, source.getAllShards(), options.Options)
		require.NoError(t, err)
		require.EqualValues(t, target.shardCount, requestCount.Load())
		require.Equal(t, source.exportLines(), target.exportLines())
	})
}

func TestLateSmallPagesDoNotSerializeTheShards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, delay = 200, 1200 * time.Millisecond
		c, options := startCluster(t, shardCount), newOptions()
		options.Concurrency, options.BatchSize = 64, MaxBatchSize
		var sendTimes sync.Map
		cluster, _ := c.connectLink(&Traffic{}, delayedLink{inspectRequest: func(request *message.Message) bool {
			sendTime, _ := sendTimes.LoadOrStore(request.RequestId, time.Now())
			return request.Shard%3 != 0 || request.GetSnapshot().GetAction() != message.SnapshotRequest_SCAN || time.Since(sendTime.(time.Time)) > delay
		}})
		startTime := time.Now()
		_, err := cluster.ExportToStream(t.Context(), io.Discard, options)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 15*delay)
	})
}
