package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxSnapshotPins bounds the pins of a shard. Each costs one pre-image per key that is written.
const maxSnapshotPins = 4

// pinSet is the only writer of the snapshot pins in the proposed shard record (S1, S6, V6).
//
// The pins are sorted by SnapshotTs, which is unique. A change replaces the slice and the pin, because the stored
// record and the CAS in flight share them.
type pinSet struct {
	*executionContext
	shard *ownership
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

func (p *pinSet) proposePin(body *message.SnapshotRequest, barrierTimeoutMs uint32) {
	expiryTs := p.clock.Read() + hlc.ConvertDuration(time.Duration(body.LeaseMs)*time.Millisecond)
	p.replacePin(&record.SnapshotPin{SnapshotTs: body.SnapshotTs, ExpiryTs: expiryTs, BarrierTimeoutMs: barrierTimeoutMs, FeedId: body.FeedId})
}

func (p *pinSet) replacePin(pin *record.SnapshotPin) {
	pins := append(p.copyPinsWithout(pin.SnapshotTs), pin)
	slices.SortFunc(pins, func(x, y *record.SnapshotPin) int { return cmp.Compare(x.SnapshotTs, y.SnapshotTs) })
	p.shard.proposedShard.SnapshotPins = pins
}

// releasePin implements S6. A key that waits for a pre-image folds at its next change.
func (p *pinSet) releasePin(snapshotTs hlc.Timestamp) {
	if hasPin(p.shard.proposedShard, snapshotTs) {
		p.shard.proposedShard.SnapshotPins, p.shard.isShardDirty = p.copyPinsWithout(snapshotTs), true
	}
}

func (p *pinSet) expirePins() {
	for _, pin := range p.shard.proposedShard.SnapshotPins {
		p.shard.isShardDirty = true // Stores renewals also while resolvedTs stands still.
		//mutation:S6.expiry false
		if pin.ExpiryTs < p.clock.Read() {
			p.countPath(pathPinExpired)
			p.releasePin(pin.SnapshotTs)
		}
	}
}

// isTombstonePinned implements S4.
func (p *pinSet) isTombstonePinned(k *keyState) bool {
	pins := p.shard.storedShard.SnapshotPins
	//mutation:S4.tombstone false
	return len(pins) > 0 && k.base.GetTs() > pins[0].SnapshotTs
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
		p.replacePin(&record.SnapshotPin{SnapshotTs: snapshotTs, ExpiryTs: pin.ExpiryTs})
		p.shard.isShardDirty = true
		p.wakeTasks(&p.shard.shardWaiters)
	}
}
