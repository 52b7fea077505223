package agent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// preImagePageIntervals is the pause between two pages of deletions, in units of ScanPageInterval.
const preImagePageIntervals = 20

// preImageWrite stores the state of one key at a pinned timestamp (S3).
type preImageWrite struct {
	task
	agent      *Agent
	key        *keyState
	snapshotTs hlc.Timestamp
	value      []byte
}

// preImageCollector keeps at most one scan of the pre-images in progress. It deletes a pre-image only if neither the
// stored nor the proposed shard record pins its timestamp, and no later owner can have pinned it (S6).
type preImageCollector struct {
	*executionContext
	shard     *ownership
	store     *storeQueue
	cache     *keyCache
	scanner   *scanner
	intentLog *intentLog
	pins      *pinSet

	preImageScan *scan
	// hasSkippedPreImage makes reclaimSpace repeat the scan.
	isPreImageScanDue, hasSkippedPreImage bool
	// isLowOnSpace reports a refusal in the previous CollectInterval.
	isLowOnSpace bool
	// preImageBytes has the size of the pre-images of each pin.
	preImageBytes map[hlc.Timestamp]uint64
}

// waitForPreImage implements S2. It reports whether k must not fold yet, and if so marks k as
// changed when it may. Committed versions are readable unfolded, so no request waits for this.
func (a *Agent) waitForPreImage(k *keyState) bool {
	for _, pin := range a.proposedShard.SnapshotPins {
		snapshotTs := pin.SnapshotTs
		if !a.pins.needsPreImage(k, pin) {
			continue
		}
		if k.isPreserving {
			return true
		}
		//mutation:L4.preImage false
		if k.base.GetItem().IsPartial() {
			a.startLoad(k)
			return true
		}
		blocker := a.refreshKeyAt(k, snapshotTs)
		//mutation:S3.final true
		if blocker == nil {
			write := &preImageWrite{agent: a, key: k, snapshotTs: snapshotTs, value: record.Encode(k.getItemAt(snapshotTs))}
			write.runner, k.isPreserving = write, true
			a.wakeTask(&write.task)
			return true
		}
		//mutation:S6.yield true
		if !a.shouldYieldPin(k, blocker) {
			a.countPath(pathPreImageWait)
			return true
		}
		a.countPath(pathPinYielded)
		a.pins.releasePin(snapshotTs)
	}
	return false
}

// shouldYieldPin reports whether waiting longer for the outcome of blocker would stop writes to k,
// or keep G9 from freeing it (S6).
func (a *Agent) shouldYieldPin(k *keyState, blocker *version) bool {
	isFull := 4*(len(k.committed)+len(k.undecided)) > 3*a.config.MaxKeyVersions || 4*k.versionBytes > 3*maxVersionBytes ||
		4*len(k.committed) > 3*maxCommittedVersions
	return isFull || a.isStatusUnreachable(blocker.attempt) && a.getTimeWithoutReply(blocker.attempt) >= 2*a.config.RequestTimeout
}

// refreshKeyAt asks about the versions of k that could commit at or below snapshotTs, which the
// clock has reached. It returns one of them, or nil if the state at snapshotTs is final.
func (a *Agent) refreshKeyAt(k *keyState, snapshotTs hlc.Timestamp) (blocker *version) {
	for _, v := range k.undecided {
		if v.state == versionUndecided && v.getLowerBound() <= snapshotTs {
			a.requestRefresh(v.attempt, snapshotTs)
		}
		if v.getLowerBound() <= snapshotTs {
			blocker = v
		}
	}
	return blocker
}

// getItemAt returns the whole state of k at snapshotTs, which must not be below its base.
func (k *keyState) getItemAt(snapshotTs hlc.Timestamp) *record.Item {
	whole := item.NewWholeFootprint()
	state := k.getStateAt(snapshotTs, &whole)
	return &record.Item{Key: k.key, Version: state.Version, Value: state.Item.GetValue(), Entries: state.Item.ListEntries()}
}

// makeProgress confirms the state as a read would (O2, O3), and stores it. Every agent that gets this
// far stores the same value, so a mismatch means success.
func (w *preImageWrite) makeProgress() {
	a, k := w.agent, w.key
	//mutation:S3.ceiling true
	isCovered := a.waitForCeiling(&w.task, w.snapshotTs)
	//mutation:S3.confirm false
	if isChecked := a.waitForOwnershipCheck(&w.task); !isChecked || !isCovered {
		return
	}
	w.isEnded = true
	a.writeRecord(record.GetPreImageKey(w.snapshotTs, k.key), 0, w.value, func(kv.Result) {
		a.countPath(pathPreImageStored)
		k.isPreserving, k.preservedTs = false, w.snapshotTs
		if a.findKey(k.key) == k {
			a.markChanged(k)
		}
		if hasPin(a.storedShard, w.snapshotTs) {
			//mutation:S6.preImageBytes skip
			a.collector.preImages.preImageBytes[w.snapshotTs] += uint64(len(k.key) + len(w.value))
		} else {
			a.collector.preImages.collectPreImages()
		}
	})
}

// collectPreImages deletes the pre-images of released snapshots (S6).
func (c *preImageCollector) collectPreImages() {
	c.isPreImageScanDue = c.preImageScan != nil
	if c.isPreImageScanDue {
		return
	}
	c.hasSkippedPreImage = false
	c.preImageScan = c.scanner.newScan(record.PreImageKeyPrefix, record.PreImageKeyEnd, c.visitPreImage, func() {
		c.preImageScan = nil
		if c.isPreImageScanDue {
			c.collectPreImages()
		}
	})
	c.preImageScan.pageInterval = preImagePageIntervals * c.config.ScanPageInterval
	c.preImageScan.readPage()
}

func (c *preImageCollector) visitPreImage(s *scan, entry kv.Entry) bool {
	snapshotTs, key, err := record.ParsePreImageKey(entry.Key)
	pin := cmp.Or(findPin(c.shard.storedShard, snapshotTs), findPin(c.shard.proposedShard, snapshotTs))
	switch {
	case err != nil:
		c.stopWithError(fmt.Errorf("scan shard %d: %w", c.config.Shard, err))
	//mutation:S6.aboveCeiling false
	case snapshotTs > c.shard.storedShard.CeilingTs: // Only a later owner pins above the ceiling.
		s.request.Start = max(s.request.Start, record.GetPreImageKey(snapshotTs+1, ""))
	//mutation:S6.keepPinned false
	//mutation:F9.foreignPreImages true 2 of 2
	case pin != nil && c.pins.coversKey(pin, key): // Release 0.5.0 has also stored the keys outside the feed of a pin.
		s.request.Start = max(s.request.Start, record.GetPreImageKey(snapshotTs, c.pins.getKeyPrefix(pin)+"\xff"))
	// The key's tombstone may have left the cache (S4). A store that is low on space refuses the intent record that would list it.
	case c.intentLog.waitUntilListed(s, key) || c.isLowOnSpace && s.pins[key].isLoaded && !s.pins[key].hasTombstone():
		c.countPath(pathPreImageDeleted)
		s.deleteEntry(entry, nil)
	case c.isLowOnSpace && s.pins[key].isLoaded && s == c.preImageScan:
		c.hasSkippedPreImage = true
	default:
		return false
	}
	return true
}

// collectReleasedPins starts the collection of what the pins that have left the stored record kept.
// The scan of the pre-images finds the tombstones that were evicted.
func (c *preImageCollector) collectReleasedPins(previousPins []*record.SnapshotPin) {
	if !slices.ContainsFunc(previousPins, func(pin *record.SnapshotPin) bool { return !hasPin(c.shard.storedShard, pin.SnapshotTs) }) {
		return
	}
	maps.DeleteFunc(c.preImageBytes, func(snapshotTs hlc.Timestamp, _ uint64) bool { return !hasPin(c.shard.storedShard, snapshotTs) })
	for k := range c.cache.idlePlainKeys.iterateValues() {
		if k.hasTombstone() {
			c.cache.markChanged(k)
		}
	}
	c.collectPreImages()
}
