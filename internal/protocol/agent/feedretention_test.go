package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	testFeedID    = 7
	testRetention = 100 * time.Second
	// trimMargin covers the pause between two passes of F7.
	trimMargin = 12 * time.Second
)

// newFeedHarness returns a harness with one feed. adjustFeed may be nil.
func newFeedHarness(adjustFeed func(*record.Feed)) *harness {
	h := newHarness(nil)
	definition := &record.Feed{Id: testFeedID, Name: "search", RetentionMs: uint64(testRetention.Milliseconds()), MaxShardBytes: 1 << 30}
	if adjustFeed != nil {
		adjustFeed(definition)
	}
	h.agent.feeds.ProposeCatalog(&record.FeedCatalog{Version: 1, Feeds: []*record.Feed{definition}})
	h.advanceTime(time.Second)
	return h
}

func (h *harness) countSegments() int { return h.countRecords(feedlog.SegmentKeyPrefix) }

// requireRetention requires that the only segment, which has the given age, lasts until the end of testRetention and not much longer.
func (h *harness) requireRetention(t *testing.T, age time.Duration) {
	t.Helper()
	h.advanceTime(testRetention - age - 3*time.Second)
	require.Equal(t, 1, h.countSegments())
	h.advanceTime(2 * trimMargin)
	require.Zero(t, h.countSegments())
}

func (h *harness) jumpLogicalClock() {
	h.agent.clock.Observe(h.agent.clock.Read() + hlc.ConvertDuration(25*time.Hour))
}

// jumpAllClocks moves the monotonic time and the cluster time.
func (h *harness) jumpAllClocks() { h.now += 25 * time.Hour }

// fastClockEnvironment has a monotonic clock that runs ten times as fast as the cluster time.
type fastClockEnvironment struct{ *harness }

func (e fastClockEnvironment) GetClusterTimeMs() int64 { return testTimeMs + e.now.Milliseconds()/10 }

func TestClockJumpDoesNotShortenTheRetentionOfAFeed(t *testing.T) {
	for name, jumpClock := range map[string]func(*harness){"logical": (*harness).jumpLogicalClock, "all": (*harness).jumpAllClocks} {
		t.Run(name, func(t *testing.T) {
			h := newFeedHarness(nil)
			h.advanceTime(2 * testRetention)
			t1.requireCommit(t, h, setField("a"))
			h.advanceTime(time.Second)
			jumpClock(h)
			h.requireRetention(t, time.Second)
		})
	}
}

func TestFastMonotonicClockDoesNotShortenTheRetentionOfAFeed(t *testing.T) {
	h := newFeedHarness(nil)
	h.agent.environment = fastClockEnvironment{h}
	t1.requireCommit(t, h, setField("a"))
	h.advanceTime(9 * testRetention)
	require.Equal(t, 1, h.countSegments())
	h.advanceTime(2 * testRetention)
	require.Zero(t, h.countSegments())
}

func TestRetentionOfAFeedContinuesAfterATakeover(t *testing.T) {
	h := newFeedHarness(nil)
	h.advanceTime(2 * testRetention)
	t1.requireCommit(t, h, setField("a"))
	h.advanceTime(testRetention / 2)
	h.jumpLogicalClock()
	h.replaceAgent()
	h.requireRetention(t, testRetention/2)
}

func TestRetentionOfAFeedStartsAgainAfterAnAgentWithoutServiceTime(t *testing.T) {
	h := newFeedHarness(nil)
	h.advanceTime(2 * testRetention)
	t1.requireCommit(t, h, setField("a"))
	h.advanceTime(testRetention / 2)
	shard, state := copyShard(h.agent.storedShard), h.agent.storedShard.FeedState
	shard.FeedState = &record.FeedState{Catalog: state.Catalog, Logs: state.Logs, LoggedTs: state.LoggedTs}
	h.store.Submit(0, kv.Batch{Operations: []kv.Operation{encodeCAS(record.ShardKey, h.agent.shardVersion, shard)}}, func([]kv.Result, error) {})
	h.replaceAgent()
	h.jumpLogicalClock()
	h.requireRetention(t, 0)
}

// putLargeValues replaces the writes of a Prepare by keyCount puts of 200 KiB, each of which has its own segment.
func putLargeValues(keyCount int) func(*message.PrepareRequest) {
	return func(request *message.PrepareRequest) {
		request.Keys = nil
		for index := 0; len(request.Keys) < keyCount; index++ {
			if key := fmt.Sprint("large/", index); record.GetKeyShard(key, testShardCount) == 0 {
				put := &record.Operation{Kind: record.Operation_PUT, Value: make([]byte, 200<<10)}
				request.Keys = append(request.Keys, &message.KeyPrepare{Key: key, Operations: []*record.Operation{put}})
			}
		}
	}
}

func TestFeedKeepsATransactionAboveItsSizeLimitUntilLaterOnesReachTheLimit(t *testing.T) {
	for _, keyCount := range []int{1, 3} {
		h := newFeedHarness(func(definition *record.Feed) { definition.MaxShardBytes = 100 << 10 })
		t1.requireCommit(t, h, putLargeValues(keyCount))
		h.advanceTime(trimMargin)
		t2.requireCommit(t, h, setField("a"))
		h.advanceTime(trimMargin)
		require.Equal(t, keyCount+1, h.countSegments())
		t3.requireCommit(t, h, putLargeValues(1))
		h.advanceTime(trimMargin)
		require.Equal(t, 1, h.countSegments())
		require.InDelta(t, 200<<10, h.agent.feeds.GetStatistics().RetainedBytes, 1<<10)
	}
}

func TestPurgeGivesConsumersTheirTimeAfterAClockJump(t *testing.T) {
	for name, delay := range map[string]time.Duration{"search": feedlog.NewConfig().PurgeDelay, feedlog.BackupFeedName: time.Minute} {
		h := newFeedHarness(func(definition *record.Feed) { definition.Name = name })
		h.advanceTime(2 * time.Minute)
		t1.requireCommit(t, h, setField("a"))
		h.agent.purger.startPurge(h.agent.clock.Read())
		h.jumpLogicalClock()
		h.advanceTime(delay - time.Second)
		require.Equal(t, 1, h.countSegments(), "feed %q", name)
		h.advanceTime(trimMargin)
		require.Zero(t, h.countSegments(), "feed %q", name)
		require.False(t, h.agent.purger.isPurging)
	}
}

func TestTakeoversContinueTheDelayOfAPurge(t *testing.T) {
	h := newFeedHarness(func(definition *record.Feed) {
		definition.Name, definition.RetentionMs = feedlog.BackupFeedName, 3_600_000
	})
	for _, sender := range []transaction{t1, t2} { // The sample of the first purge must not shorten the second.
		sender.requireCommit(t, h, setField("a"))
		purgeTs := h.agent.clock.Read()
		for _, expectedCount := range []int{1, 1, 0} {
			h.agent.purger.startPurge(purgeTs)
			h.advanceTime(27 * time.Second)
			require.Equal(t, expectedCount, h.countSegments())
			h.replaceAgent()
			h.advanceTime(time.Second)
		}
	}
}

// The command of release 0.5.0 waits for the backup before it sends its request.
func TestPurgeDoesNotRepeatTheDelayOfItsCommand(t *testing.T) {
	h := newFeedHarness(func(definition *record.Feed) { definition.Name = feedlog.BackupFeedName })
	t1.requireCommit(t, h, setField("a"))
	purgeTs := h.agent.clock.Read()
	h.advanceTime(time.Minute)
	h.agent.purger.startPurge(purgeTs)
	h.advanceTime(trimMargin)
	require.False(t, h.agent.purger.isPurging)
}
