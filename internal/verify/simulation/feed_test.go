package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

func TestQuickSeedsWithFeeds(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "feeds", "feed: transaction delivered", "feed: snapshot read", "feed: read to the present", "feed: cursor expired",
		"feed: created during faults", "feed: purged", "feed: read to a timestamp", "liveness: consumers are current")
}

// addFeed starts the creation of a feed, and returns its settings.
func (s *scenario) addFeed(keyPrefix string) *record.Feed {
	settings := &record.Feed{
		Name: fmt.Sprint("feed", len(s.feedSettings)), KeyPrefix: keyPrefix,
		RetentionMs: uint64(feed.MaxRetention.Milliseconds()), MaxShardBytes: unlimitedBytes,
	}
	s.feedSettings = append(s.feedSettings, settings)
	s.createFeed(settings)
	return settings
}

func (s *scenario) requireFeed(keyPrefix string) *record.Feed {
	settings := s.addFeed(keyPrefix)
	s.waitForAdminCalls()
	s.requireNoViolation()
	return settings
}

// readFeed runs a consumer to its end. The oracle checks its batches.
func (s *scenario) readFeed(settings *record.Feed, request feed.Request) *feedConsumer {
	c := s.startConsumer(settings, request)
	s.waitUntil("the consumer has ended", c.hasEnded)
	return c
}

// startReader returns a Reader whose errors are no violation.
func (s *scenario) startReader(request feed.Request) (reader *feed.Reader) {
	p := s.newFeedProcess("reader")
	p.runStep(func() { reader = feed.StartReader(feed.NewReaderConfig(s.shardCount, request.Partition), request, p) })
	return reader
}

func (s *scenario) waitForError(reader *feed.Reader) error {
	s.waitUntil("the reader has failed", func() bool {
		reader.TakeBatch()
		return reader.Err() != nil
	})
	return reader.Err()
}

func TestFeedStartsAboveACommitThatWasPreparedBeforeItsCreation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		waitForCommit, commits := s.startUntilPrepared(s.newIncrement())
		settings := s.addFeed("")
		s.runFor(200 * time.Millisecond)
		commits.deliverAll()
		s.NoError(waitForCommit().Err)
		s.waitForAdminCalls()
		s.readFeed(settings, feed.Request{})
	})
}

func TestFeedHasAPrepareThatAnEarlierOwnerLoggedInPart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		isPrepareRecord := func(o kv.Operation) bool { return isCAS(o) && strings.HasPrefix(o.Key, feedlog.PrepareKeyPrefix) }
		waitForBatch := s.holdNextBatch(func(_ *agentHost, o kv.Operation) bool { return isPrepareRecord(o) })
		writes := []writer.Write{putCounter(s.keys[0], 1), putCounter(s.keys[3], 1)}
		waitForCommit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(1), Writes: writes})
		operations := waitForBatch().batch.Operations
		first := operations[slices.IndexFunc(operations, isPrepareRecord)]
		s.store.applyCAS(s.store.getKey(0, first.Key), first)

		prepares := s.holdMessages(isPrepare)
		s.takeOver(0)
		prepares.waitForMessage()
		s.runFor(10 * time.Millisecond)
		prepares.deliverAll()
		s.NoError(waitForCommit().Err)
		s.readFeed(settings, feed.Request{})
	}, func(config *agent.Config) { config.Feeds.TargetRecordBytes = 1 })
}

func TestDeposedAgentKeepsTheSegmentsOfAFeedThatItDoesNotKnow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("unused")
		deposed := s.getNewestHost(0)
		s.holdShardRecord(0) // No ownership check reveals its successor.
		s.runFor(time.Millisecond)
		s.takeOver(0)
		settings := s.requireFeed("")
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		s.runFor(time.Second)
		s.NoError(deposed.agent.Err())
		s.readFeed(settings, feed.Request{})
		deposed.crash()
	}, func(config *agent.Config) {
		config.Feeds.TrimInterval, config.ScanInterval = 100*time.Millisecond, time.Hour
	})
}

func TestDeposedAgentDoesNotDenyAFeedThatItDoesNotKnow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deposed := s.deposeSilently(0)
		settings := s.requireFeed("")
		s.routeNextRequest(deposed, func(e envelope) bool { return e.message.GetSnapshot().GetAction() == message.SnapshotRequest_PIN })
		s.True(s.readFeed(settings, feed.Request{Start: feed.StartAtSnapshot}).hasBatch)
	})
}

func TestShardThatLearnsOfAStartedFeedDoesNotServeIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("kept")
		settings := s.requireFeed("")
		catalog := s.loadShardRecord(0).FeedState.Catalog
		// Shard 1 forgets the feed, as after a loss of its data, and the creation of another then restores it.
		update := &message.SnapshotRequest{Action: message.SnapshotRequest_UPDATE_FEEDS, FeedCatalog: catalog}
		catalog.Version, catalog.Feeds = catalog.Version+1, catalog.Feeds[:1]
		s.startAdminCall(func(admin feed.Admin, done func(error)) {
			request := &message.Message{Shard: 1, Body: &message.Message_Snapshot{Snapshot: update}}
			admin.Environment.CallShard(request, func(*message.Message) { done(nil) })
		})
		s.waitForAdminCalls()
		s.requireCommit(s.addClient(), putCounter(s.keys[1], 1))
		s.requireFeed("other")

		err := s.waitForError(s.startReader(feed.Request{Name: settings.Name}))
		s.ErrorIs(err, feed.ErrNotFound)
		s.ErrorContains(err, "shard 1 has lost it")
		s.deleteFeed(settings.Name)
		s.waitForAdminCalls()
	})
}

func TestAcceptedLossExpiresEarlierCursorsOnly(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		cursor := s.readFeed(settings, feed.Request{}).position
		running := s.startReader(feed.Request{Name: settings.Name, Cursor: &cursor, Follows: true})
		s.runFor(50 * time.Millisecond)
		s.interceptMessage = func(e envelope) bool {
			if e.message.GetFeedReply() != nil && e.message.Shard == 2 {
				e.message.HistoryId = 1
			}
			return false
		}
		released := cursor
		released.Witness = feed.Witness{}
		for _, reader := range []*feed.Reader{
			running, s.startReader(feed.Request{Name: settings.Name, Cursor: &cursor, Follows: true}),
			s.startReader(feed.Request{Name: settings.Name, Cursor: &released, Follows: true}),
		} {
			err := s.waitForError(reader)
			s.ErrorIs(err, feed.ErrCursorExpired)
			s.ErrorContains(err, "accepted a loss")
		}
		cursor = s.readFeed(settings, feed.Request{}).position
		s.True(s.readFeed(settings, feed.Request{Cursor: &cursor}).hasBatch)
		s.savedCursors = nil
	})
}

func TestFeedYieldsItsSpaceWhileTheStoreRefusesWrites(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		cursor := s.readFeed(settings, feed.Request{}).position
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		s.runFor(2 * time.Second)
		hasSegment := func() bool {
			return slices.ContainsFunc(s.store.shards[0].sortedKeys, func(key *storedKey) bool {
				return strings.HasPrefix(key.key, feedlog.SegmentKeyPrefix) && key.getCurrent().value != nil
			})
		}
		s.interceptBatch = func(host *agentHost, batch kv.Batch, done func([]kv.Result, error)) bool {
			needsSpace := func(o kv.Operation) bool { return o.Kind == kv.CompareAndSwap && o.Key != record.ShardKey }
			isRefused := host.zone == 0 && slices.ContainsFunc(batch.Operations, needsSpace)
			if isRefused {
				s.schedule(0, func() { host.runStep(func() { done(nil, kv.ErrUnavailable) }) })
			}
			return isRefused
		}
		s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{putCounter(s.keys[3], 1)}})
		s.runFor(25 * time.Second)
		s.True(hasSegment())
		s.waitUntil("the segment is deleted", func() bool { return !hasSegment() })
		s.interceptBatch, s.savedCursors = nil, nil
		s.ErrorIs(s.waitForError(s.startReader(feed.Request{Name: settings.Name, Cursor: &cursor})), feed.ErrCursorExpired)
		s.deleteFeed(settings.Name)
		s.waitForAdminCalls()
		s.feedSettings = nil
	}, func(config *agent.Config) { config.Feeds.LowSpaceRetention = time.Second })
}
