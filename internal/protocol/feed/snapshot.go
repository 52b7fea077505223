package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	maxSnapshotLookahead = 32 * time.Second
	// The shards that have a page in flight or in memory are at most as many as the earlier pages, within these bounds.
	minPrefetchLimit, maxPrefetchLimit = 8, 128
	// entryOverheadBytes is the memory of a decoded field or counter beyond its encoding.
	entryOverheadBytes = 128
	renewalsPerLease   = 4
	// maxPinCollisions bounds the retries of a pin that only some shards have refused.
	maxPinCollisions = 4
)

// snapshotReader reads the items of a feed and partition at the timestamp at which its transactions start (F9).
type snapshotReader struct {
	*Reader
	lookahead          time.Duration
	collisionCount     int
	hasWaitedForBudget bool
	// pinnedTs is 0 unless some shard may have the pin.
	pinnedTs hlc.Timestamp
	// scans holds the shards that are not completely delivered, in order.
	scans []*shardScan
	// maxPageBytes is the memory of the largest page so far, or 0 before the first. pageCount is the number of those pages.
	maxPageBytes, pageCount int
	// progressAt is the latest time at which a page arrived or was taken.
	progressAt time.Duration
}

type shardScan struct {
	shard       int
	isRequested bool
	page        *message.SnapshotReply
}

func (s *snapshotReader) newRequest(action message.SnapshotRequest_Action) *message.SnapshotRequest {
	return &message.SnapshotRequest{
		Action: action, SnapshotTs: s.pinnedTs, FeedId: s.position.FeedID, LeaseMs: uint32((s.lookahead + s.config.SnapshotLease).Milliseconds()),
		KeyPrefix: s.keyPrefix,
	}
}

// schedulePin first lets the shards regain their budget, since the pause of a snapshot coincides with no other (F11).
// A later try waits only until its pause fits.
func (s *snapshotReader) schedulePin() {
	maxSpent := MaxPauseTimeout - max(2*s.history.estimateOpenDuration(), s.config.MinPauseTimeout)
	//mutation:F9.budget false
	if !s.hasWaitedForBudget {
		maxSpent, s.hasWaitedForBudget = 2*unalignedBudget, true
	}
	delay := s.getBudgetDelay(maxSpent)
	s.environment.ScheduleAfter(delay, s.bindCallback(func() { s.pinShards(s.clockTs + hlc.ConvertDuration(delay)) }))
}

// pinShards implements S1 on the shards of the partition. nowTs is an estimate of their highest clock.
func (s *snapshotReader) pinShards(nowTs hlc.Timestamp) {
	// The random part keeps two consumers from sharing a pin.
	s.pinnedTs = nowTs + hlc.ConvertDuration(s.lookahead) + s.environment.GetRandom()%hlc.ConvertDuration(s.lookahead/16)
	generation, pin := s.generation, wrapSnapshotRequest(s.newRequest(message.SnapshotRequest_PIN))
	callShards(s.environment, s.request.Partition.listShards(s.config.ShardCount), pin, func(replies []*message.Message, err error) {
		isAccepted := func(reply *message.Message) bool { return reply.GetFailure() == nil }
		switch {
		case generation != s.generation:
		case err == nil:
			pauseTimeout := min(s.lookahead, MaxPauseTimeout)
			if s.history.estimateOpenDuration() > MaxPauseTimeout { // A pause would be futile.
				pauseTimeout = 0
			}
			s.startBarrier(pauseTimeout, s.pinnedTs, s.finishBarrier)
		case errors.Is(err, ErrCursorExpired): // A clock has passed pinnedTs.
			s.pinAgain(0, maxSnapshotLookahead)
		case errors.Is(err, ErrRefused) && slices.ContainsFunc(replies, isAccepted) && s.collisionCount < maxPinCollisions:
			// Consumers that start together may each have taken the last pins of some shards.
			s.collisionCount++
			s.pinAgain(time.Duration(s.environment.GetRandom()%uint64(s.config.SnapshotLookahead*time.Duration(s.collisionCount))), s.lookahead)
		default:
			s.failWithError(err)
		}
	})
}

// pinAgain restarts the Reader after delay, and doubles the lookahead up to maxLookahead.
func (s *snapshotReader) pinAgain(delay, maxLookahead time.Duration) {
	s.Close()
	s.lookahead = max(min(2*s.lookahead, maxLookahead), s.lookahead)
	s.environment.ScheduleAfter(delay, s.bindCallback(s.probeCluster))
}

// finishBarrier starts the scans if pinnedTs is a consistent point (F11).
func (s *snapshotReader) finishBarrier(result *message.FeedBarrierResult) {
	//mutation:F9.barrier false
	if !result.IsIntact {
		if result.IsOvertaken {
			s.pinAgain(0, maxSnapshotLookahead)
		} else { // Each try pauses commits and moves the clocks by the lookahead.
			openDuration := s.history.estimateOpenDuration()
			if result.IsAbandoned {
				openDuration = s.config.SnapshotLookahead
			}
			s.pinAgain(pauseIntervalFactor*min(openDuration, s.lookahead, MaxPauseTimeout), MaxPauseTimeout)
		}
		return
	}
	s.position.Timestamp, s.position.IsInSnapshot, s.position.SnapshotShard = s.pinnedTs, true, s.request.Partition.Index
	if !s.request.Follows && s.request.EndTs == 0 {
		s.endTs = s.pinnedTs
	}
	s.startScans()
}

// releasePins with isEvictable keeps the cursors of the snapshot valid for a lease, unless a shard needs the pin for another.
func (s *snapshotReader) releasePins(isEvictable bool) {
	if s.pinnedTs != 0 {
		release := s.newRequest(message.SnapshotRequest_RELEASE)
		release.IsEvictable = isEvictable
		callShards(s.environment, s.request.Partition.listShards(s.config.ShardCount), wrapSnapshotRequest(release), func([]*message.Message, error) {})
	}
	s.pinnedTs, s.scans = 0, nil
}

func (s *snapshotReader) startScans() {
	s.pinnedTs = s.position.Timestamp
	for _, shard := range s.request.Partition.listShards(s.config.ShardCount) {
		if shard >= int(s.position.SnapshotShard) {
			s.scans = append(s.scans, &shardScan{shard: shard})
			s.renewLease(shard)
		}
	}
	if len(s.scans) == 0 || s.scans[0].shard != int(s.position.SnapshotShard) {
		s.failWithError(fmt.Errorf("%w: the cursor names shard %d, which is not in its partition", ErrInvalidArgument, s.position.SnapshotShard))
		return
	}
	s.requestScans()
}

// renewLease keeps the pin of shard until the snapshot ends, so that its earlier cursors stay valid. A scan reports a loss.
func (s *snapshotReader) renewLease(shard int) {
	if s.pinnedTs == 0 {
		return
	}
	renewal := s.newRequest(message.SnapshotRequest_RENEW)
	renewal.IsStalled = s.isStalled()
	request := wrapSnapshotRequest(renewal)(0)
	request.Shard = uint32(shard)
	renewLater := s.bindCallback(func() {
		s.environment.ScheduleAfter(s.config.SnapshotLease/renewalsPerLease, s.bindCallback(func() { s.renewLease(shard) }))
	})
	s.environment.CallShard(request, func(*message.Message) { renewLater() })
}

// isStalled reports whether the next page has waited StallTimeout for the consumer. A wait for a shard is no stall.
func (s *snapshotReader) isStalled() bool {
	isPageReady := len(s.scans) > 0 && s.scans[0].page != nil
	//mutation:F9.stallOptIn true 1 of 3
	return s.config.StallTimeout > 0 && isPageReady && s.environment.GetElapsed()-s.progressAt >= s.config.StallTimeout
}

// requestScans prefetches as many pages as fit the buffer, if they are no larger than the earlier ones. It starts with one.
func (s *snapshotReader) requestScans() {
	count := 1
	if s.maxPageBytes > 0 {
		count = min(max(s.config.BufferBytes/s.maxPageBytes, 1), max(s.pageCount, minPrefetchLimit), maxPrefetchLimit)
	}
	for index, scan := range s.scans[:min(len(s.scans), count)] {
		if scan.isRequested {
			continue
		}
		body := s.newRequest(message.SnapshotRequest_SCAN)
		body.Limit, scan.isRequested = uint32(s.config.SnapshotPageSize), true
		if index == 0 {
			body.StartAfter = s.position.SnapshotKey
		}
		request := &message.Message{Shard: uint32(scan.shard), Body: &message.Message_Snapshot{Snapshot: body}}
		s.callShard(request, func(reply *message.Message) {
			scan.page, s.progressAt = reply.GetSnapshotReply(), s.environment.GetElapsed()
			sizeBytes := max(scan.page.SizeVT(), 1)
			for _, item := range scan.page.GetItems() {
				sizeBytes += entryOverheadBytes * len(item.Entries)
			}
			s.maxPageBytes, s.pageCount = max(s.maxPageBytes, sizeBytes), s.pageCount+1
			s.updateWitness(reply)
		})
	}
}

func (s *snapshotReader) takePage() (Batch, bool) {
	scan, position := s.scans[0], &s.position
	page := scan.page
	if page == nil {
		return Batch{}, false
	}
	s.progressAt = s.environment.GetElapsed()
	scan.page, scan.isRequested, position.SnapshotKey = nil, false, page.NextStartAfter
	if page.NextStartAfter == "" {
		s.scans = slices.Delete(s.scans, 0, 1)
	}
	if len(s.scans) > 0 {
		position.SnapshotShard = uint16(s.scans[0].shard)
		s.requestScans()
	} else {
		position.IsInSnapshot, position.SnapshotShard, s.isConsistent = false, 0, true
		s.releasePins(true) // The consumer has not stored this batch yet, and maybe no earlier one.
		if position.Timestamp < s.endTs {
			s.startStreams()
		}
	}
	items := slices.DeleteFunc(slices.Clone(page.Items), func(item *record.Item) bool { return record.IsProgressKey(item.Key) })
	return Batch{Items: items, IsSnapshot: true}, true
}
