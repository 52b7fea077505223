package agent

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// These bound the pins of a shard. Each costs one pre-image per key that is written.
const (
	// maxSnapshotPins applies to backups and exports. A transient pin may exceed it by one.
	maxSnapshotPins = 4
	maxFeedPins     = 3
)

// pinSet is the only writer of the snapshot pins in the proposed shard record (S1, S6, V6).
//
// The pins are sorted by SnapshotTs, which is unique. A change replaces the slice and the pin, because the stored
// record and the CAS in flight share them.
type pinSet struct {
	*executionContext
	shard        *ownership
	store        *storeQueue
	feeds        *feedlog.Log
	serviceClock *serviceClock
	// sendProbe causes a message from another agent, if that is reachable.
	sendProbe     func()
	lastMessageAt time.Duration
	// stalledSince has the time from which all renewals of a pin have reported a stall, by its SnapshotTs. It is not stored.
	stalledSince map[hlc.Timestamp]time.Duration
}

func hasPin(shard *record.Shard, snapshotTs hlc.Timestamp) bool {
	return findPin(shard, snapshotTs) != nil
}

func findPin(shard *record.Shard, snapshotTs hlc.Timestamp) *record.SnapshotPin {
	for _, pin := range shard.SnapshotPins {
		if pin.SnapshotTs == snapshotTs {
			return pin
		}
	}
	return nil
}

// copyPinsWithout returns a copy of the proposed pins that lacks the one of snapshotTs.
func (p *pinSet) copyPinsWithout(snapshotTs hlc.Timestamp) []*record.SnapshotPin {
	return slices.DeleteFunc(slices.Clone(p.shard.proposedShard.SnapshotPins), func(pin *record.SnapshotPin) bool { return pin.SnapshotTs == snapshotTs })
}

// checkPinLimit returns why the shard takes no further pin of the kind of body, or nil (F9).
func (p *pinSet) checkPinLimit(body *message.SnapshotRequest) *message.Failure {
	pinCount := 0
	for _, pin := range p.shard.proposedShard.SnapshotPins {
		//mutation:F9.separateLimits true
		if (pin.FeedId == 0) == (body.FeedId == 0) {
			pinCount++
		}
	}
	var detail string
	switch {
	case body.FeedId != 0 && pinCount >= maxFeedPins:
		detail = fmt.Sprintf("%d snapshots of feeds are pinned, which is the limit; that of a stopped consumer expires within %s, and a stalled caller of the API yields its own within two minutes",
			pinCount, feed.SnapshotLease)
	case pinCount > maxSnapshotPins || pinCount == maxSnapshotPins && !body.IsTransient:
		detail = fmt.Sprintf("%d snapshots are already pinned, which is the limit, until one is copied, its lease expires or `jubilee release-snapshot` releases it", maxSnapshotPins)
	default:
		return nil
	}
	return &message.Failure{Reason: message.Failure_INVALID, Detail: detail}
}

func (p *pinSet) proposePin(body *message.SnapshotRequest, barrierTimeoutMs uint32) {
	lease := time.Duration(body.LeaseMs) * time.Millisecond
	p.replacePin(&record.SnapshotPin{
		SnapshotTs: body.SnapshotTs, ExpiryTs: p.clock.Read() + hlc.ConvertDuration(lease), BarrierTimeoutMs: barrierTimeoutMs, FeedId: body.FeedId,
		// The next collection subtracts its whole interval.
		RemainingLeaseMs: uint32(min((lease + p.serviceClock.getTimeSinceTick()).Milliseconds(), math.MaxUint32)),
	})
}

// permitEviction gives the pin of a consumer that has received its last page a last lease, which a new pin may end (F9).
func (p *pinSet) permitEviction(body *message.SnapshotRequest) {
	if pin := findPin(p.shard.proposedShard, body.SnapshotTs); pin != nil && pin.FeedId == body.FeedId {
		p.proposePin(body, pin.BarrierTimeoutMs)
		p.updatePin(findPin(p.shard.proposedShard, body.SnapshotTs), func(updated *record.SnapshotPin) { updated.IsEvictable = true })
	}
}

// recordStall follows each renewal. One without a stall resets the time, since a consumer may have continued on another coordinator.
func (p *pinSet) recordStall(body *message.SnapshotRequest) {
	if !body.IsStalled {
		//mutation:F9.stallReset skip
		delete(p.stalledSince, body.SnapshotTs)
	} else if _, isRecorded := p.stalledSince[body.SnapshotTs]; !isRecorded {
		if p.stalledSince == nil {
			p.stalledSince = map[hlc.Timestamp]time.Duration{}
		}
		p.stalledSince[body.SnapshotTs] = p.now
	}
}

func (p *pinSet) isStalled(pin *record.SnapshotPin) bool {
	stalledSince, isRecorded := p.stalledSince[pin.SnapshotTs]
	return isRecorded && pin.FeedId != 0 && p.now-stalledSince >= feed.SnapshotLease
}

// evictPin releases the oldest evictable pin, or else the oldest stalled one, if body would otherwise exceed the limit of feeds.
func (p *pinSet) evictPin(body *message.SnapshotRequest) {
	pins := p.shard.proposedShard.SnapshotPins
	index := slices.IndexFunc(pins, (*record.SnapshotPin).GetIsEvictable)
	//mutation:F9.evictStalled false
	//mutation:F9.evictCompleteFirst true
	if index < 0 {
		index = slices.IndexFunc(pins, p.isStalled)
	}
	//mutation:F9.evict false 1 of 3
	if index >= 0 && body.FeedId != 0 && p.checkPinLimit(body) != nil {
		p.releasePin(pins[index].SnapshotTs)
	}
}

// updatePin applies update to a copy of pin, which must be proposed.
func (p *pinSet) updatePin(pin *record.SnapshotPin, update func(*record.SnapshotPin)) {
	updated := proto.CloneOf(pin)
	update(updated)
	p.replacePin(updated)
	p.shard.isShardDirty = true
}

func (p *pinSet) replacePin(pin *record.SnapshotPin) {
	pins := append(p.copyPinsWithout(pin.SnapshotTs), pin)
	slices.SortFunc(pins, func(x, y *record.SnapshotPin) int { return cmp.Compare(x.SnapshotTs, y.SnapshotTs) })
	p.shard.proposedShard.SnapshotPins = pins
}

// releasePin implements S6. A key that waits for a pre-image folds at its next change.
func (p *pinSet) releasePin(snapshotTs hlc.Timestamp) {
	delete(p.stalledSince, snapshotTs)
	if hasPin(p.shard.proposedShard, snapshotTs) {
		p.shard.proposedShard.SnapshotPins, p.shard.isShardDirty = p.copyPinsWithout(snapshotTs), true
	}
}

// expirePins implements S6. step is the service time since the previous collection.
func (p *pinSet) expirePins(step time.Duration) {
	pins := p.shard.proposedShard.SnapshotPins
	if len(pins) > 0 && p.now-p.lastMessageAt >= p.config.CollectInterval/2 {
		p.sendProbe()
	}
	// No renewal can succeed while the shard is cut off, or its store is unavailable.
	//mutation:S6.outage false
	if p.now-min(p.lastMessageAt, p.store.shardStoredAt) >= 2*p.config.CollectInterval {
		step = 0
	}
	for _, pin := range pins {
		remainingMs := uint32(max(int64(pin.RemainingLeaseMs)-step.Milliseconds(), 0))
		//mutation:S6.expiry false 1 of 3
		//mutation:S6.serviceTime true 2 of 3
		if pin.ExpiryTs < p.clock.Read() && remainingMs == 0 || p.isBehindFeed(pin) {
			p.countPath(pathPinExpired)
			p.releasePin(pin.SnapshotTs)
		} else {
			p.updatePin(pin, func(updated *record.SnapshotPin) { updated.RemainingLeaseMs = remainingMs })
		}
	}
}

// sendReachabilityProbe asks the next shard about no attempt. The reply has no other effect.
func (a *Agent) sendReachabilityProbe() { a.sendEmptyQuery(1, true) }

// sendEmptyQuery sends a StatusRequest without attempts to the shard that is shardOffset after this one.
func (a *Agent) sendEmptyQuery(shardOffset int, isRetry bool) {
	a.lastQueryID++
	a.environment.SendRequest(&message.Message{
		Shard: uint32((a.config.Shard + shardOffset) % a.config.ShardCount), RequestId: a.lastQueryID, Clock: a.clock.Read(),
		Body: &message.Message_Status{Status: &message.StatusRequest{}},
	}, isRetry)
}

// isBehindFeed reports whether pin belongs to a consumer that can no longer continue from it (F9).
func (p *pinSet) isBehindFeed(pin *record.SnapshotPin) bool {
	//mutation:F9.trimmedPin false
	return pin.FeedId != 0 && !p.feeds.HasChangesAfter(pin.FeedId, pin.SnapshotTs)
}

// getKeyPrefix returns the prefix of the keys whose state pin keeps (F9).
func (p *pinSet) getKeyPrefix(pin *record.SnapshotPin) string {
	//mutation:F9.pinPrefix replace pin.FeedId => pin.FeedId&0
	return p.feeds.FindFeed(pin.FeedId).GetKeyPrefix()
}

func (p *pinSet) coversKey(pin *record.SnapshotPin, key string) bool {
	return strings.HasPrefix(key, p.getKeyPrefix(pin))
}

// needsPreImage reports whether folding the committed versions of k would replace its only copy of a state that pin keeps.
func (p *pinSet) needsPreImage(k *keyState, pin *record.SnapshotPin) bool {
	return len(k.committed) > 0 && k.committed[len(k.committed)-1].CommitTs > pin.SnapshotTs && k.base.GetTs() <= pin.SnapshotTs &&
		k.preservedTs < pin.SnapshotTs && p.coversKey(pin, k.key)
}

// isTombstonePinned implements S4.
func (p *pinSet) isTombstonePinned(k *keyState) bool {
	for _, pin := range p.shard.storedShard.SnapshotPins {
		//mutation:S4.tombstone false
		if k.base.GetTs() > pin.SnapshotTs && p.coversKey(pin, k.key) {
			return true
		}
	}
	return false
}

// findBarrier returns a pin that forbids commitTs (V6), or nil. A released pin counts until its release
// is durable, because a later owner could otherwise report that the barrier had held.
func (p *pinSet) findBarrier(commitTs hlc.Timestamp) *record.SnapshotPin {
	for _, shard := range [...]*record.Shard{p.shard.proposedShard, p.shard.writingShard, p.shard.storedShard} {
		//mutation:V6.durableRelease after break
		for _, pin := range shard.GetSnapshotPins() {
			proposed := findPin(p.shard.proposedShard, pin.SnapshotTs)
			if isEnded := proposed != nil && proposed.BarrierTimeoutMs == 0; pin.BarrierTimeoutMs != 0 && commitTs > pin.SnapshotTs && !isEnded {
				return pin
			}
		}
	}
	return nil
}

func (p *pinSet) endBarrier(snapshotTs hlc.Timestamp) {
	if pin := findPin(p.shard.proposedShard, snapshotTs); pin.GetBarrierTimeoutMs() != 0 {
		p.updatePin(pin, func(updated *record.SnapshotPin) { updated.BarrierTimeoutMs = 0 })
		p.wakeTasks(&p.shard.shardWaiters)
	}
}
