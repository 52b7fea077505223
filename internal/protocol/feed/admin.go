package feed

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Admin changes the catalog (F1, F2). Each method needs all shards, and completes an earlier call that was interrupted.
type Admin struct {
	Environment Environment
	ShardCount  int
}

// catalogEdit returns the feeds that replace those of current. clockTs is that of probeShards.
type catalogEdit func(current *record.FeedCatalog, clockTs hlc.Timestamp) ([]*record.Feed, error)

// CreateFeed creates the feed with the name and settings of definition, unless it exists with those settings.
// It has every transaction that is submitted after done is called.
func (a Admin) CreateFeed(definition *record.Feed, done func(error)) {
	if err := ValidateFeed(definition); err != nil {
		done(err)
		return
	}
	var feedID uint64
	add := func(current *record.FeedCatalog, _ hlc.Timestamp) ([]*record.Feed, error) {
		existing := current.FindFeed(definition.Name)
		switch {
		case existing == nil:
			feedID = max(a.Environment.GetRandom(), 1)
			return append(slices.Clone(current.GetFeeds()), copyFeed(definition, feedID, 0)), nil
		case existing.KeyPrefix != definition.KeyPrefix || existing.RetentionMs != definition.RetentionMs ||
			existing.MaxShardBytes != definition.MaxShardBytes:
			return nil, fmt.Errorf("%w with other settings: prefix %q, retention %s, %d bytes per shard",
				ErrExists, existing.KeyPrefix, existing.GetRetention(), existing.MaxShardBytes)
		}
		feedID = existing.Id
		return current.Feeds, nil
	}
	start := func(current *record.FeedCatalog, clockTs hlc.Timestamp) ([]*record.Feed, error) {
		feeds := slices.Clone(current.GetFeeds())
		index := slices.IndexFunc(feeds, func(candidate *record.Feed) bool { return candidate.Id == feedID })
		if index < 0 {
			return nil, fmt.Errorf("%w: it was deleted during its creation", ErrNotFound)
		}
		if feeds[index].StartTs == 0 {
			//mutation:F2.start replace clockTs => min(clockTs, 1)
			feeds[index] = copyFeed(feeds[index], feedID, clockTs)
		}
		return feeds, nil
	}
	a.editCatalog(add, func(err error) {
		if err != nil {
			done(err)
			return
		}
		a.editCatalog(start, func(err error) {
			if err != nil {
				done(err)
			} else {
				a.verifyLogs(feedID, done)
			}
		})
	})
}

// verifyLogs fails if a shard lacks a part of the feed, as it can after a loss of writes.
func (a Admin) verifyLogs(feedID uint64, done func(error)) {
	probeShards(a.Environment, a.ShardCount, func(replies []*message.Message, _ hlc.Timestamp, err error) {
		for shard, reply := range replies {
			if err == nil && findLog(reply, feedID) == nil {
				err = newMissingFeedError(shard)
			}
		}
		done(err)
	})
}

func copyFeed(settings *record.Feed, feedID uint64, startTs hlc.Timestamp) *record.Feed {
	return &record.Feed{
		Id: feedID, Name: settings.Name, KeyPrefix: settings.KeyPrefix, RetentionMs: settings.RetentionMs,
		MaxShardBytes: settings.MaxShardBytes, StartTs: startTs,
	}
}

// DeleteFeed removes the feed with name from every shard. It fails with ErrNotFound if none had it.
func (a Admin) DeleteFeed(name string, done func(error)) {
	probeShards(a.Environment, a.ShardCount, func(replies []*message.Message, _ hlc.Timestamp, err error) {
		if err == nil && !slices.ContainsFunc(replies, func(reply *message.Message) bool { return getCatalog(reply).FindFeed(name) != nil }) {
			err = ErrNotFound
		}
		if err != nil {
			done(err)
			return
		}
		a.editCatalog(func(current *record.FeedCatalog, _ hlc.Timestamp) ([]*record.Feed, error) {
			return slices.DeleteFunc(slices.Clone(current.GetFeeds()), func(candidate *record.Feed) bool { return candidate.Name == name }), nil
		}, done)
	})
}

// editCatalog replaces the catalog of CatalogShard, unless another Admin has changed it, and then that of every shard.
func (a Admin) editCatalog(edit catalogEdit, done func(error)) {
	probeShards(a.Environment, a.ShardCount, func(replies []*message.Message, clockTs hlc.Timestamp, err error) {
		current, next := getCatalog(replies[CatalogShard]), &record.FeedCatalog{}
		for _, reply := range replies { // After a loss of writes, another shard may have the highest version.
			next.Version = max(next.Version, getCatalog(reply).GetVersion()+1)
		}
		if err == nil {
			next.Feeds, err = edit(current, clockTs)
		}
		if err == nil {
			err = ValidateCatalog(next)
		}
		if err != nil {
			done(err)
			return
		}
		update := wrapSnapshotRequest(&message.SnapshotRequest{
			Action: message.SnapshotRequest_UPDATE_FEEDS, FeedCatalog: next, PreviousCatalogVersion: current.GetVersion(),
		})
		callShards(a.Environment, []int{CatalogShard}, update, func(replies []*message.Message, err error) {
			switch {
			case err != nil:
				done(err)
			//mutation:F1.conflict false
			case !proto.Equal(replies[0].GetSnapshotReply().GetFeedCatalog(), next):
				a.editCatalog(edit, done)
			default:
				callShards(a.Environment, Partition{}.listShards(a.ShardCount), update, func(_ []*message.Message, err error) { done(err) })
			}
		})
	})
}

// Status describes one feed.
type Status struct {
	*record.Feed
	// RetainedBytes is the approximate size of its segments on all shards, without replicas.
	RetainedBytes uint64
	// IsReadable is false if its creation or deletion is incomplete, or a shard has lost it.
	IsReadable bool
}

// ListFeeds returns the feeds of CatalogShard, and those that only other shards still have.
func (a Admin) ListFeeds(done func([]Status, error)) {
	probeShards(a.Environment, a.ShardCount, func(replies []*message.Message, _ hlc.Timestamp, err error) {
		var feeds []Status
		for _, reply := range replies {
			for _, definition := range getCatalog(reply).GetFeeds() {
				if !slices.ContainsFunc(feeds, func(listed Status) bool { return listed.Id == definition.Id }) {
					feeds = append(feeds, describeFeed(definition, replies))
				}
			}
		}
		done(feeds, err)
	})
}

func describeFeed(definition *record.Feed, probeReplies []*message.Message) Status {
	status := Status{Feed: definition, IsReadable: definition.StartTs != 0}
	for _, reply := range probeReplies {
		if log := findLog(reply, definition.Id); log != nil {
			status.RetainedBytes += log.GetRetainedBytes()
		} else {
			status.IsReadable = false
		}
	}
	return status
}
