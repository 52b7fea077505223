package writerhost

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv/memory"
)

const roundShardCount = 16

// roundLink delays each request by 1 ms and extraDelay, and drops the first lossCount transmissions of each request to the last shard.
type roundLink struct {
	router.Router
	lossCount  int
	extraDelay time.Duration
	// dropsPages selects the requests for pages instead of all others.
	dropsPages bool
	// transmissionCounts maps a request ID to its *atomic.Int64. earliestCopyAt is the Unix time of the first copy in nanoseconds, or 0.
	transmissionCounts sync.Map
	earliestCopyAt     atomic.Int64
	// feedRequestCount counts the transmissions of all FeedRequests.
	feedRequestCount atomic.Int64
}

func (l *roundLink) Send(request *message.Message, isRetry bool) bool {
	counter, _ := l.transmissionCounts.LoadOrStore(request.RequestId, &atomic.Int64{})
	count := int(counter.(*atomic.Int64).Add(1))
	if count > 1 {
		l.earliestCopyAt.CompareAndSwap(0, time.Now().UnixNano())
	}
	if request.GetFeed() != nil {
		l.feedRequestCount.Add(1)
	}
	isPage := request.GetFeed().GetFeedId() != 0 || request.GetSnapshot().GetAction() == message.SnapshotRequest_SCAN
	if request.Shard != roundShardCount-1 || isPage != l.dropsPages || count > l.lossCount {
		copied := proto.CloneOf(request)
		time.AfterFunc(time.Millisecond+l.extraDelay, func() { l.Router.Send(copied, isRetry) })
	}
	return true
}

// openRoundHost runs in a synctest bubble. Its cluster has the feed "feed".
func openRoundHost(t *testing.T, link *roundLink) *Host {
	cluster := agenthost.NewInProcess(agenthost.Config{Store: memory.NewStore(roundShardCount), ShardCount: roundShardCount, IDRetention: time.Minute})
	t.Cleanup(func() { cluster.Close() })
	openHost := func(wrapRouter func(router.Router) router.Router) *Host {
		connect := func(receiver router.Receiver) (router.Router, error) {
			return wrapRouter(cluster.Connect(receiver)), nil
		}
		host, err := New(Cluster{ShardCount: roundShardCount, Connect: connect}, Options{})
		require.NoError(t, err)
		t.Cleanup(func() {
			require.NoError(t, host.Close())
			time.Sleep(time.Minute) // The timers of the link and of a Reader end.
		})
		return host
	}
	require.NoError(t, createFeed(t.Context(), openHost(func(direct router.Router) router.Router { return direct }), "feed"))
	return openHost(func(direct router.Router) router.Router {
		link.Router = direct
		return link
	})
}

func createFeed(ctx context.Context, host *Host, name string) error {
	return host.AdministerFeeds(ctx, func(admin feed.Admin, done func(error)) {
		admin.CreateFeed(&record.Feed{Name: name, RetentionMs: 3_600_000, MaxShardBytes: 1 << 20}, done)
	})
}

func readFeed(ctx context.Context, host *Host, start feed.Start) error {
	return host.ReadFeed(ctx, feed.Request{Name: "feed", Start: start}, time.Now(), make(chan FeedResult, 100))
}

func TestRoundsOfFeedsDoNotWaitForTheTimeoutsOfALostRequest(t *testing.T) {
	for name, test := range map[string]struct {
		runCall     func(context.Context, *Host) error
		maxDuration time.Duration
	}{
		"create": {func(ctx context.Context, host *Host) error { return createFeed(ctx, host, "other") }, 2 * time.Second},
		"delete": {func(ctx context.Context, host *Host) error {
			return host.AdministerFeeds(ctx, func(admin feed.Admin, done func(error)) { admin.DeleteFeed("feed", done) })
		}, time.Second},
		"read":     {func(ctx context.Context, host *Host) error { return readFeed(ctx, host, feed.StartAtOldest) }, time.Second},
		"snapshot": {func(ctx context.Context, host *Host) error { return readFeed(ctx, host, feed.StartAtSnapshot) }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				host, startTime := openRoundHost(t, &roundLink{lossCount: 6}), time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, test.runCall(ctx, host))
				require.Less(t, time.Since(startTime), test.maxDuration)
			})
		})
	}
}

func TestFirstProbesOfAConsumerGetNoEarlyCopyThatCountsAsPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &roundLink{lossCount: 1}
		host, startTime := openRoundHost(t, link), time.Now()
		require.NoError(t, readFeed(t.Context(), host, feed.StartAtPresent))
		require.GreaterOrEqual(t, time.Unix(0, link.earliestCopyAt.Load()).Sub(startTime), 50*time.Millisecond, "the least timeout of a request")
	})
}

func listFeeds(ctx context.Context, host *Host) error {
	return host.AdministerFeeds(ctx, func(admin feed.Admin, done func(error)) {
		admin.ListFeeds(func(_ []feed.Status, err error) { done(err) })
	})
}

func TestFirstEarlyCopyWaitsAsLongAsTheFirstHalfOfItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &roundLink{lossCount: 1, extraDelay: 40 * time.Millisecond}
		host, startTime := openRoundHost(t, link), time.Now()
		require.NoError(t, listFeeds(t.Context(), host))
		require.GreaterOrEqual(t, time.Unix(0, link.earliestCopyAt.Load()).Sub(startTime), 2*link.extraDelay)
	})
}

func TestRequestToASilentShardGetsABoundedNumberOfCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &roundLink{lossCount: math.MaxInt}
		host := openRoundHost(t, link)
		ctx, cancel := context.WithTimeout(t.Context(), 65*time.Second)
		defer cancel()
		require.ErrorIs(t, listFeeds(ctx, host), context.DeadlineExceeded)
		copyCount := link.feedRequestCount.Load() - roundShardCount
		require.GreaterOrEqual(t, copyCount, int64(30), "a parked request gets early copies too")
		require.Less(t, copyCount, int64(40))
	})
}

func TestConsumerDoesNotWaitForTheTimeoutsOfALostPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, startTime := openRoundHost(t, &roundLink{lossCount: 6, dropsPages: true}), time.Now()
		require.NoError(t, readFeed(t.Context(), host, feed.StartAtOldest))
		knownbug.ExpectFailure(t, "feed-pages-are-slow-under-loss", func(t require.TestingT) {
			require.Less(t, time.Since(startTime), time.Second)
		})
	})
}
