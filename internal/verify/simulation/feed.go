package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// unlimitedBytes is a size limit of a feed that no seed reaches.
const unlimitedBytes = 1 << 30

// feedParameters describes the feeds of one seed. It has none if feedSettings is empty.
type feedParameters struct {
	// feedSettings holds the feeds that administrators create. Only the first is never deleted during the faults.
	feedSettings  []*record.Feed
	consumerCount int
	// createsFeedFirst creates the first feed before the workload and the faults start.
	createsFeedFirst bool
	// delegatesBarriers lets some consumers count as distant (F14).
	delegatesBarriers bool
}

// enableFeeds adds feeds to another profile.
func enableFeeds(s *scheduler, p *parameters) {
	choose(s, choose(s, profiles...).adjustParameters, favorTakeovers, favorDeposedAgents, favorUnresolvedVersions, enableTickets)(s, p)
	p.consumerCount, p.createsFeedFirst = choose(s, 1, 3), s.drawChance(0.6)
	p.delegatesBarriers = s.drawChance(0.5)
	for index := range choose(s, 1, 2, 3) {
		settings := &record.Feed{
			Name: fmt.Sprint("feed", index), KeyPrefix: choose(s, "", "", "k", "k0", "k1"),
			RetentionMs: uint64(feed.MaxRetention.Milliseconds()), MaxShardBytes: unlimitedBytes,
		}
		if s.drawChance(0.3) {
			settings.RetentionMs, settings.MaxShardBytes = choose[uint64](s, 5, 50, 1000), choose[uint64](s, 200, unlimitedBytes)
		}
		p.feedSettings = append(p.feedSettings, settings)
	}
	p.agentConfig.Feeds = feedlog.Config{
		SealDelay: chooseMilliseconds(s, 0, 2, 10, 40), TrimInterval: chooseMilliseconds(s, 5, 30), IdleTrimInterval: 100 * time.Millisecond,
		PurgeDelay: 5 * time.Millisecond, TargetRecordBytes: choose(s, 1, 100, 4096), MaxScanLimit: choose(s, 1, 2, 64),
	}
	if p.hasLastingPartition { // The creations wait for its end, and would occupy a table of three requests.
		p.agentConfig.MaxPendingRequests = unlimited
	} else if s.drawChance(0.3) {
		p.agentConfig.MaxMarkedAttempts = choose(s, 0, 1)
	}
}

// feedProcess is the process of a feed.Admin or a feed.Reader, and its feed.Environment.
type feedProcess struct {
	*process
	// handlers holds the continuation of each request that awaits a final reply.
	handlers map[uint64]func(*message.Message)
	// afterStep, if set, runs after the steps of one Flush.
	afterStep func()
}

func (s *simulation) newFeedProcess(name string) *feedProcess {
	p := &feedProcess{process: s.newProcess(fmt.Sprint(name, len(s.processes)), s.shardCount), handlers: map[uint64]func(*message.Message){}}
	p.machine = p
	return p
}

// Receive implements stateMachine.
func (p *feedProcess) Receive(_ agent.Address, m *message.Message) {
	if handle := p.handlers[m.RequestId]; handle != nil && feed.IsFinalReply(m) {
		delete(p.handlers, m.RequestId)
		handle(m)
	}
}

// Flush implements stateMachine.
func (p *feedProcess) Flush() time.Duration {
	if p.afterStep != nil {
		p.afterStep()
	}
	return never
}

// CallShard implements feed.Environment.
func (p *feedProcess) CallShard(request *message.Message, done func(*message.Message)) {
	request.RequestId = p.random.Uint64()
	p.handlers[request.RequestId] = done
	var transmit func()
	transmit = func() {
		if p.handlers[request.RequestId] != nil {
			p.sendMessage(envelope{sender: p.process, message: request})
			p.ScheduleAfter(p.minWriterTimeout, transmit)
		}
	}
	transmit()
}

// ScheduleAfter implements feed.Environment.
func (p *feedProcess) ScheduleAfter(delay time.Duration, callback func()) {
	p.schedule(delay, func() { p.runStep(callback) })
}

// GetRandom implements feed.Environment.
func (p *feedProcess) GetRandom() uint64 { return p.random.Uint64() }

// feedState is the state of the administrators and consumers of one seed.
type feedState struct {
	consumers []*feedConsumer
	// savedCursors holds the cursors that consumers have received.
	savedCursors []savedCursor
	// feedCreatedSequence is the time at which the first feed's creation was first reported, or 0.
	feedCreatedSequence uint64
	adminCalls          []*adminCall
}

type adminCall struct {
	*feedProcess
	isDone bool
}

func (s *simulation) startAdminCall(start func(admin feed.Admin, done func(error))) {
	call := &adminCall{feedProcess: s.newFeedProcess("feed admin")}
	s.adminCalls = append(s.adminCalls, call)
	call.runStep(func() {
		start(feed.Admin{Environment: call, ShardCount: s.shardCount}, func(err error) {
			call.isDone = true
			if err != nil && !errors.Is(err, feed.ErrNotFound) {
				s.reportViolation("unexpected-error", "%s failed: %v", call.name, err)
			}
		})
	})
}

func (s *simulation) createFeed(settings *record.Feed) {
	s.startAdminCall(func(admin feed.Admin, done func(error)) {
		admin.CreateFeed(settings, func(err error) {
			if isFirst := settings == s.feedSettings[0]; isFirst && err != nil {
				s.reportViolation("unexpected-error", "the creation of %s failed: %v", settings.Name, err)
			} else if isFirst && s.feedCreatedSequence == 0 {
				s.feedCreatedSequence = s.nextSequence()
			}
			if s.areFaultsEnabled {
				s.countPath("feed: created during faults")
			}
			done(err)
		})
	})
}

func (s *simulation) deleteFeed(name string) {
	s.startAdminCall(func(admin feed.Admin, done func(error)) { admin.DeleteFeed(name, done) })
}

func (s *simulation) waitForAdminCalls() {
	s.waitUntilClear("feed-progress", func() string {
		s.adminCalls = slices.DeleteFunc(s.adminCalls, func(call *adminCall) bool { return call.isDone || call.isCrashed })
		if len(s.adminCalls) > 0 {
			return s.adminCalls[0].name + " has not finished"
		}
		return ""
	})
}

// startFeeds precedes the workload.
func (s *simulation) startFeeds() {
	if len(s.feedSettings) == 0 {
		return
	}
	if s.createsFeedFirst {
		s.areFaultsEnabled = false
		s.createFeed(s.feedSettings[0])
		s.waitForAdminCalls()
		s.areFaultsEnabled = true
	}
	s.maintainFeeds()
}

// maintainFeeds creates and deletes feeds, and starts and stops consumers, throughout the fault phase.
func (s *simulation) maintainFeeds() {
	if !s.areFaultsEnabled {
		return
	}
	switch settings := choose(s.scheduler, s.feedSettings...); {
	case s.feedCreatedSequence == 0 && s.drawChance(0.3):
		s.createFeed(s.feedSettings[0])
	case settings == s.feedSettings[0]:
	case s.drawChance(0.15):
		s.createFeed(settings)
	case s.drawChance(0.05):
		s.deleteFeed(settings.Name)
	}
	if len(s.consumers) > 0 && s.drawChance(0.1) {
		stopped := choose(s.scheduler, s.consumers...)
		stopped.runStep(stopped.stopConsumer)
	}
	s.consumers = slices.DeleteFunc(s.consumers, (*feedConsumer).hasEnded)
	for len(s.consumers) < s.consumerCount {
		s.consumers = append(s.consumers, s.startRandomConsumer())
	}
	s.schedule(s.drawDuration(0, 10*time.Millisecond), s.maintainFeeds)
}

// checkFeeds runs once all shards are reachable. It requires the consumers to reach the last commit, and a purge to
// cover the feeds. It then deletes them, so that checkCollection requires their records to disappear.
func (s *simulation) checkFeeds() {
	if len(s.feedSettings) == 0 {
		return
	}
	s.createFeed(s.feedSettings[0])
	s.waitForAdminCalls()
	s.checkProgress("progress")
	s.consumers = append(s.consumers, s.startConsumer(s.feedSettings[0], feed.Request{}), s.startRandomConsumer())
	s.waitForConsumers()
	s.oracle.checkHistory()
	if s.drawChance(0.3) {
		s.checkFeedPurge()
	}
	for _, settings := range s.feedSettings {
		s.deleteFeed(settings.Name)
	}
	s.waitForAdminCalls()
}

// waitForConsumers stops the consumers once each has reached the last commit.
func (s *simulation) waitForConsumers() {
	s.waitUntilClear("feed-progress", func() string {
		for _, c := range s.consumers {
			for _, t := range s.oracle.commits {
				if !c.hasEnded() && (!c.request.Follows || c.position.IsInSnapshot || c.position.Timestamp < t.commitTs) {
					return fmt.Sprintf("%s is at %s, and has not ended or passed %v", c.name, formatTimestamp(c.position.Timestamp), t)
				}
			}
		}
		s.countPath("liveness: consumers are current")
		return ""
	})
	for _, c := range s.consumers {
		c.runStep(c.stopConsumer)
	}
}

// checkFeedPurge requires that no segment or prepare record keeps a change from before a purge (F8).
func (s *simulation) checkFeedPurge() {
	s.runFor(2 * s.maxDelay) // The late CASes of the fault phase have then applied.
	s.checkProgress("progress")
	purgeTs := s.oracle.commits[len(s.oracle.commits)-1].commitTs
	for shard := range s.shardCount {
		s.startAdminCall(func(admin feed.Admin, done func(error)) {
			body := &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{Action: message.SnapshotRequest_PURGE, SnapshotTs: purgeTs}}
			admin.Environment.CallShard(&message.Message{Shard: uint32(shard), Body: body}, func(*message.Message) {
				s.checkPurgedShard(shard, purgeTs)
				done(nil)
			})
		})
	}
	s.waitForAdminCalls()
}

func (s *simulation) checkPurgedShard(shard int, purgeTs uint64) {
	s.countPath("feed: purged")
	for _, key := range s.store.shards[shard].sortedKeys {
		if value := key.getCurrent().value; value != nil && isFeedKey(key.key) {
			if first := decodeValue[record.ChangeBlock](s, value).Changes[0]; first.Timestamp <= purgeTs {
				s.reportViolation("feed-purge", "%s has a change at %s after the purge", formatStoreKey(key.key), formatTimestamp(first.Timestamp))
			}
		}
	}
}

// checkLoggedTs checks F5 directly: a loggedTs above the ceiling changes a result only if a takeover follows at once.
func (s *simulation) checkLoggedTs(shard *record.Shard) {
	if loggedTs := shard.FeedState.GetLoggedTs(); loggedTs > shard.CeilingTs {
		s.reportViolation("feed-content", "loggedTs %s is above the ceiling %s", formatTimestamp(loggedTs), formatTimestamp(shard.CeilingTs))
	}
}

// checkRetention checks F7 in the first epoch, under any monotonic and logical clocks. The fault phase has no purge.
func (s *simulation) checkRetention(shard *record.Shard) {
	if !s.areFaultsEnabled || s.maxClusterTimeError > 0 || shard.Epoch > 1 {
		return
	}
	// A wrong monotonic clock can add one interval before the first collection, and one at the time of the segment.
	tolerance := 2*s.agentConfig.CollectInterval + 2*time.Millisecond
	for index, log := range shard.FeedState.GetLogs() {
		definition := shard.FeedState.Catalog.Feeds[index]
		for _, t := range s.oracle.commits {
			if age := s.now - t.commitTime; t.commitTs == log.TrimmedTs && definition.MaxShardBytes == unlimitedBytes && age+tolerance < definition.GetRetention() {
				s.reportViolation("feed-retention", "%s has deleted %v after %s, within its retention of %s", definition.Name, t, age, definition.GetRetention())
			}
		}
	}
}

func isFeedKey(storeKey string) bool {
	return storeKey[:1] == feedlog.SegmentKeyPrefix || storeKey[:1] == feedlog.PrepareKeyPrefix
}
