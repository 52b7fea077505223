package agent

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// feedEnvironment is the feedlog.Environment of an Agent.
type feedEnvironment struct{ agent *Agent }

func (e feedEnvironment) GetStoredShard() *record.Shard { return e.agent.storedShard }

func (e feedEnvironment) ProposeState(state *record.FeedState, isUrgent bool) {
	e.agent.proposedShard.FeedState, e.agent.isShardDirty = state, e.agent.isShardDirty || isUrgent
}

func (e feedEnvironment) TrackAttempt(encoded *record.AttemptRef) *feedlog.Attempt {
	attempt := e.agent.trackAttempt(encoded)
	attempt.markReplied(e.agent.now)
	e.agent.requestRefresh(attempt, e.agent.clock.Read())
	return attempt.getFeedAttempt()
}

func (e feedEnvironment) ScheduleAfter(delay time.Duration, callback func()) {
	e.agent.scheduleAfter(delay, callback)
}

func (e feedEnvironment) GetServiceTime() time.Duration { return e.agent.serviceClock.getElapsed() }

func (e feedEnvironment) selectQueue(isBulk bool) *operationList {
	if isBulk {
		return &e.agent.queuedLargeWrites
	}
	return &e.agent.queuedWrites
}

func (e feedEnvironment) ReplaceRecord(
	storeKey string, expected kv.Version, block *record.ChangeBlock, isBulk bool, done func(kv.Version), abandon func() bool,
) {
	write := encodeCAS(storeKey, expected, block)
	write.IsNewContent = true
	e.agent.queueOwnRecord(e.selectQueue(isBulk), write, done, abandon)
}

func (e feedEnvironment) CreateRecord(storeKey string, block *record.ChangeBlock, sourceKeys []string, isBulk bool, done func()) {
	write := encodeCAS(storeKey, 0, block)
	write.SourceKeys = &sourceKeys
	e.selectQueue(isBulk).addOperation(write, completion{done: func(kv.Result) { done() }})
}

func (e feedEnvironment) DeleteRecord(storeKey string, expected kv.Version, done func()) {
	e.agent.writeRecord(storeKey, expected, nil, func(kv.Result) { done() })
}

func (e feedEnvironment) ScanPage(request kv.ScanRequest, done func(kv.ScanResult)) {
	e.agent.scanPage(request, done)
}

func (e feedEnvironment) StopAgent(err error) {
	e.agent.stopWithError(fmt.Errorf("use the feeds of shard %d: %w", e.agent.config.Shard, err))
}

func (s *attemptState) getFeedAttempt() *feedlog.Attempt {
	if s.feedAttempt == nil {
		s.feedAttempt = &feedlog.Attempt{Waiter: s}
	}
	return s.feedAttempt
}

// WakePrepares implements feedlog.Waiter.
func (s *attemptState) WakePrepares() {
	for _, r := range s.prepares {
		r.agent.wakeTask(&r.task)
	}
}

// listFeedEntries keeps the status records that log still needs (F5). It returns resolvedTs, or less if they are too many.
func (m *markedAttempts) listFeedEntries(log *feedlog.Log, previousTs, resolvedTs hlc.Timestamp, maxCount int) hlc.Timestamp {
	log.VisitUnfinished(resolvedTs, func(attempt *record.AttemptRef, prepareTs hlc.Timestamp) bool {
		if len(m.entries) >= maxCount && prepareTs > previousTs {
			//mutation:F5.listFull skip
			resolvedTs = prepareTs - 1
			return false
		}
		//mutation:F5.list skip
		m.addVersion(&record.Version{Attempt: attempt, PrepareTs: prepareTs})
		return true
	})
	return resolvedTs
}

// feedRead implements F6.
type feedRead struct {
	scanningRequest
	body      *message.FeedRequest
	page      *feedlog.Page
	arrivalTs hlc.Timestamp
}

func newFeedRead(body *message.FeedRequest) *request {
	r := &feedRead{body: body}
	r.handler = r
	return &r.request
}

func (r *feedRead) releaseResources() {
	if r.page != nil {
		r.page.Release()
	}
}

func (r *feedRead) makeProgress() {
	a := r.agent
	r.hasWaited = true // Its latency is no sign of overload.
	if !r.readSegments() {
		return
	}
	//mutation:F6.ownershipCheck false
	if !a.waitForOwnershipCheck(&r.task) {
		return
	}
	reply, failure := r.page.BuildReply()
	if failure != nil {
		r.finishWithFailure(failure)
		return
	}
	reply.ClockTs, reply.BlockingShard = a.clock.Read(), uint32(a.config.Shard)
	if blocking := a.feeds.FindBlockingAttempt(); blocking != nil {
		reply.BlockingShard = uint32(blocking.Decode().ID.GetShard(a.config.ShardCount))
	}
	r.finishWithReply(&message.Message{Body: &message.Message_FeedReply{FeedReply: reply}})
}

// readSegments reports whether the page is complete. It first raises the ceiling, which bounds loggedTs (F5).
func (r *feedRead) readSegments() bool {
	a := r.agent
	if r.arrivalTs == 0 {
		a.clock.Observe(r.body.ClockTs)
		r.arrivalTs = a.clock.Tick()
	}
	if r.isScanning || !a.waitForCeiling(&r.task, r.arrivalTs) {
		return false
	}
	if r.page == nil {
		r.page = a.feeds.NewPage(r.body, a.config.Owner)
	}
	scan, needsScan := r.page.GetNextScan()
	if needsScan && !r.page.TryReserveScan() {
		// Other agents free the quota. Requests that have arrived together retry at different times.
		const retrySteps = 32
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval*time.Duration(1+(r.id+uint64(a.config.Shard))%retrySteps)/(2*retrySteps))
	} else if needsScan {
		r.scanStore(scan, func(result kv.ScanResult) { r.page.AddSegments(result, a.now-r.arrivedAt > a.config.RequestTimeout/4) })
	}
	return !needsScan
}

// feedUpdate implements UPDATE_FEEDS (F1, F2).
type feedUpdate struct {
	outcomeWait
	body *message.SnapshotRequest
}

func (r *feedUpdate) makeProgress() {
	a := r.agent
	if err := a.config.VersionGate.CheckFeature(feed.Feature); err != nil {
		r.finishWithFailure(&message.Failure{Reason: message.Failure_INVALID, Detail: err.Error()})
		return
	}
	//mutation:F1.compareVersion true 2 of 2
	if a.config.Shard != feed.CatalogShard || r.body.PreviousCatalogVersion == a.feeds.GetProposedCatalog().GetVersion() {
		a.feeds.ProposeCatalog(r.body.FeedCatalog)
	}
	catalog := a.feeds.GetProposedCatalog()
	if a.storedShard.FeedState.GetCatalog() != catalog {
		a.shardWaiters = append(a.shardWaiters, &r.task)
		return
	}
	for _, definition := range catalog.GetFeeds() {
		//mutation:F2.advance skip
		a.clock.Observe(definition.StartTs)
		if !a.waitForCeiling(&r.task, definition.StartTs) {
			return
		}
	}
	//mutation:F2.outcomes false
	hasUnstartedFeed := slices.ContainsFunc(catalog.GetFeeds(), func(definition *record.Feed) bool { return definition.StartTs == 0 })
	switch {
	case !hasUnstartedFeed:
		r.pendingKeys = []*keyState{}
	case !a.collector.isScanned():
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
		return
	case r.snapshotTs == 0:
		r.snapshotTs = a.clock.Read()
	}
	r.outcomeWait.makeProgress()
}

// checkFeedSnapshot confines a request with a FeedId, which any client may send, to the pins of that feed (F9).
func checkFeedSnapshot(body *message.SnapshotRequest, shard *record.Shard, log *feedlog.Log) *message.Failure {
	if body.GetFeedId() == 0 {
		return nil
	}
	pin := findPin(shard, body.SnapshotTs)
	switch {
	case pin != nil && pin.FeedId != body.FeedId:
		return &message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD, Detail: "the snapshot does not belong to the feed"}
	case log.FindFeed(body.FeedId) == nil && body.Action != message.SnapshotRequest_RELEASE:
		return &message.Failure{Reason: message.Failure_FEED_NOT_FOUND}
	//mutation:A3.snapshotPrefix false 2 of 2
	case log.FindFeed(body.FeedId) != nil && !strings.HasPrefix(log.FindFeed(body.FeedId).KeyPrefix, body.KeyPrefix):
		return &message.Failure{Reason: message.Failure_INVALID, Detail: "the feed has keys outside the request's prefix"}
	case pin == nil && body.Action == message.SnapshotRequest_SCAN && !log.HasChangesAfter(body.FeedId, body.SnapshotTs):
		return &message.Failure{Reason: message.Failure_FEED_TRIMMED, Detail: "changes after the snapshot are deleted"}
	case pin == nil && body.Action == message.SnapshotRequest_SCAN:
		return &message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD, Detail: "its lease has expired, or it was released"}
	}
	log.ObserveCursor(body.FeedId, body.SnapshotTs)
	return nil
}

// checkedRefusal sends a failure that ends a consumer, and which a deposed agent could get wrong (O3).
type checkedRefusal struct {
	request
	failure *message.Failure
}

func newCheckedRefusal(failure *message.Failure) *request {
	r := &checkedRefusal{failure: failure}
	r.handler = r
	return &r.request
}

func (r *checkedRefusal) makeProgress() {
	//mutation:F9.checkedRefusal true
	if r.agent.waitForOwnershipCheck(&r.task) {
		r.finishWithFailure(r.failure)
	}
}

func (r *checkedRefusal) prefetchState() {}

func (r *checkedRefusal) releaseResources() {}

func validateFeedFields(body *message.SnapshotRequest) error {
	switch action := body.GetAction(); {
	case body.GetFeedId() == 0 && action == message.SnapshotRequest_UPDATE_FEEDS:
		return feed.ValidateCatalog(body.FeedCatalog)
	case body.GetFeedId() == 0:
		return nil
	case action != message.SnapshotRequest_PIN && action != message.SnapshotRequest_RENEW &&
		action != message.SnapshotRequest_SCAN && action != message.SnapshotRequest_RELEASE:
		return fmt.Errorf("snapshot action %s cannot have a feed ID", action)
	case body.BarrierTimeoutMs != 0:
		return errors.New("the snapshot of a feed cannot have a barrier")
	}
	return nil
}
