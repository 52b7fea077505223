package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	// keyOverheadBytes and entryOverheadBytes estimate the memory of a key and an entry beyond their content.
	keyOverheadBytes   = 768
	entryOverheadBytes = 160
)

// keyState is the agent's state of one key. It runs ahead of the stored record: outcomes are
// applied and versions are added at once, and the next CAS stores all of it (O4).
type keyState struct {
	key, storeKey string
	isLoaded      bool
	// generation counts reloads. Each discards base, undecided and committed, so requests restart.
	generation uint32
	// loadCheckCount is the number of ownership checks that had started when the key was loaded (O7).
	loadCheckCount uint64
	loadCharge

	base      item.Base
	undecided []*version // In arrival order. It includes expired versions (G3).
	// undecidedMasks has the masks of their footprints, so that a search of a hot key does not visit each version.
	undecidedMasks []item.Mask
	undecidedIndex *versionIndex
	committed      []*version // Not yet folded, in commit timestamp order.
	// versionTotals and versionBytes sum up undecided and committed.
	versionTotals item.Totals
	versionBytes  int
	// nextCompactionAt limits the rate of compactVersions.
	nextCompactionAt time.Duration
	foldPacing
	// summary is the latest of a key with many committed versions, or nil.
	summary *commitSummary
	chunks  *chunkState
	// unresolved holds the versions that the store, or a CAS in flight, may have without an outcome (G5).
	unresolved []*version
	// intent is the record that lists the key, or nil (G10).
	intent *intent

	storeVersion kv.Version
	storedEpoch  uint64
	// storedRuns and writingRuns are the chunks of the stored record and of the CAS in flight.
	storedRuns, writingRuns []*record.ChunkRun
	// startedWrites and completedWrites count CASes. They differ while one is in flight.
	startedWrites, completedWrites uint64
	// writeStartedTs is the flushTs of the latest CAS.
	writeStartedTs hlc.Timestamp
	// writingVersionCount is the number of unresolved versions that the CAS in flight covers. isDeleting reports that it deletes the record.
	writingVersionCount       int
	isDeleting                bool
	isDirty, isWriteRequested bool
	// isWriteDelayed reports that the pacing interval of the previous CAS has not ended.
	isWriteDelayed bool
	// isRereading reports that the next CAS waits for the recordRereader.
	isRereading bool
	// restoreCount is the number of requests that need the key to have a record, also without an item (S12).
	restoreCount uint16
	// isPreserving reports that a pre-image is being stored, and preservedTs is that of the last one (S3).
	isPreserving bool
	preservedTs  hlc.Timestamp

	// pausingMembers are the reads that pause the writes of the key (V5), oldest first.
	pausingMembers []*syncMember
	// lastPauseDuration is that of the latest pause that has ended. New reads start no pause before nextPauseAt.
	lastPauseDuration, nextPauseAt time.Duration

	guards []*guard // C3
	lockQueue
	waiters []*task // Woken at the next change.
	// writeWaiters are woken when a CAS ends.
	writeWaiters []*task
	// readRefresh is the latest refresh for reads of the whole item.
	readRefresh *refresh
	// versionRefresh is the latest refresh for the item's version in reads of named fields.
	versionRefresh *refresh
	// readAtRefresh is the latest such refresh of a ReadAt, or at a raised read timestamp (R3).
	readAtRefresh  *refresh
	undecidedBound undecidedBound
	// writeRefreshes are the latest ones for writes of the whole item, and orderingRefreshes for writes of entries.
	writeRefreshes, orderingRefreshes prepareRefreshes
	awaitedRefreshes                  []*refresh
	// wholeRefreshes holds the refreshes of all versions above refreshedTs, by timestamp, if the key had many versions.
	wholeRefreshes []*refresh
	// refreshedTs is the largest timestamp of a completed refresh of all versions. Every version that is undecided
	// now, or is added later, commits above it (R4).
	refreshedTs hlc.Timestamp
	// These back the slices above while a key has one request at a time.
	inlineVersions [3]*version
	inlineMask     [1]item.Mask
	inlineWaiters  [2]*task
	writeRate      rateMeter
	residency
}

// residency is the part of a keyState that eviction examines.
type residency struct {
	hash uint64
	// validUntilTs is at least that of every read reply. No Prepare of a write replies before the clock has reached it (R3).
	validUntilTs hlc.Timestamp
	pinCount     int
	position     listPosition // In idleList, or in activeKeys if that is nil.
	idleList     *idleList
	idleBytes    int
	// trimNumber is the serial number of the entry in trimQueue.
	trimNumber int
	// wasReused gives the key a second chance before eviction.
	wasReused bool
	// isCollected reports that the last CAS deleted the tombstone. The key is then evicted once idle.
	isCollected                              bool
	isChanged, isRewriteQueued, isTrimQueued bool
	// hasLargeHistory reports that a write may have replaced more than maxRetainedWriteBytes since the history was last empty.
	hasLargeHistory bool
}

// A plain key has no chunks, and at most maxPlainEntryCount entries. plainKeyCacheDivisor is the ratio of CacheBytes to
// the memory of the idle ones. journal/large-data.md has the measurements.
const (
	maxPlainEntryCount   = 32
	plainKeyCacheDivisor = 32
	// partialKeyCacheDivisor is that ratio for the idle partial keys.
	partialKeyCacheDivisor = 4
)

// idleList holds idle keys, starting with the next to evict.
type idleList struct {
	ringList[keyState]
	sizeBytes int
}

// keyCache holds the keys in memory. A key is active while it has work that must not be forgotten,
// and otherwise idle. Each key is in exactly one of activeKeys and the idle lists. Only idle keys without pins are evicted.
type keyCache struct {
	*executionContext

	keys       hashTable[keyState]
	activeKeys ringList[keyState]
	// An idle plain key is cheap to load again, and the store has its own cache. Keeping few
	// of them keeps the heap that the garbage collector traverses small.
	idlePlainKeys, idleMapKeys idleList
	// A large item must not evict the partial ones, which a wide request needs again when it is repeated (L4).
	idlePartialKeys                           idleList
	changedKeys                               []*keyState
	chargedKeys                               []*keyState
	keysToWrite                               []*keyState
	rewriteQueue, coldRewriteQueue, trimQueue delayQueue[keyState]
	scratchData                               record.Data
	spareLoad                                 *keyLoad
	// chunkRunCount is the serial number of the newest chunk run of this epoch.
	chunkRunCount uint64
	// evictedValidUntilTs is the largest validUntilTs of the evicted keys.
	evictedValidUntilTs hlc.Timestamp
	hasSlowReadsUntil   time.Duration
}

func (c *keyCache) findKey(key string) *keyState {
	return c.keys.findValue(hashString(key), func(k *keyState) bool { return k.key == key })
}

// pinKey returns the state of key, which stays in the cache until pinCount is decremented. startLoad loads it.
func (c *keyCache) pinKey(key string) *keyState {
	k := c.findKey(key)
	if k == nil {
		storeKey := record.GetDataKey(key)
		k = &keyState{key: storeKey[len(record.DataKeyPrefix):], storeKey: storeKey}
		k.hash, k.validUntilTs = hashString(key), c.evictedValidUntilTs
		k.resetSlices()
		c.activeKeys.pushBack(&k.position, k)
		c.keys.addValue(k.hash, k)
	} else {
		k.wasReused = true
	}
	k.pinCount++
	return k
}

// resetSlices points the empty slices of k to their inline arrays, and drops what those referred to.
func (k *keyState) resetSlices() {
	k.inlineVersions, k.inlineWaiters = [3]*version{}, [2]*task{}
	k.undecided, k.committed, k.unresolved = k.inlineVersions[0:0:1], k.inlineVersions[1:1:2], k.inlineVersions[2:2:3]
	k.undecidedMasks = k.inlineMask[:0]
	k.waiters, k.writeWaiters = k.inlineWaiters[0:0:1], k.inlineWaiters[1:1:2]
}

// addWaiter wakes t at the next change of k.
func (k *keyState) addWaiter(t *task) { k.waiters = append(k.waiters, t) }

// markChanged schedules folding, and the wake-up of the key's waiters.
func (c *keyCache) markChanged(k *keyState) {
	if !k.isChanged {
		k.isChanged = true
		c.changedKeys = append(c.changedKeys, k)
	}
}

func (a *Agent) processChangedKeys() {
	for _, k := range a.changedKeys {
		a.foldVersions(k)
		a.advanceRefreshes(k)
		a.locks.reviewLocks(k)
		//mutation:C4.capacity skip
		a.offerCapacity(k)
		a.wakeTasks(&k.waiters)
		a.updateResidency(k)
		k.isChanged = false
	}
	a.changedKeys = resetSlice(a.changedKeys)
}

func (k *keyState) isWriting() bool { return k.startedWrites != k.completedWrites }

// hasTombstone reports whether k is absent but has a stored record.
func (k *keyState) hasTombstone() bool { return k.storeVersion != 0 && k.base.GetItem() == nil }

// hasWork reports whether k differs from its stored record, or that record has versions.
func (k *keyState) hasWork() bool {
	return !k.isLoaded || k.isDirty || k.isWriting() || k.chunks.isSpilling() ||
		len(k.undecided)+len(k.committed)+len(k.unresolved) > 0
}

// updateResidency moves k between activeKeys and the idle lists.
func (a *Agent) updateResidency(k *keyState) {
	switch isIdle := !k.hasWork() && (!k.hasTombstone() || a.pins.isTombstonePinned(k)); {
	case isIdle && k.idleList == nil:
		a.activeKeys.removeValue(k.position)
		a.intentLog.unlistKey(k)
		a.addIdleKey(k)
	case !isIdle && k.idleList != nil:
		k.leaveIdleList()
		a.activeKeys.pushBack(&k.position, k)
	}
}

func (c *keyCache) addIdleKey(k *keyState) {
	state := k.base.GetItem()
	switch {
	case state.IsPartial():
		k.idleList = &c.idlePartialKeys
	case state.CountEntries() > maxPlainEntryCount || len(k.storedRuns) > 0:
		k.idleList = &c.idleMapKeys
	default:
		k.idleList = &c.idlePlainKeys
	}
	k.idleBytes = keyOverheadBytes + len(k.key) + k.estimateItemBytes()
	k.idleList.sizeBytes += k.idleBytes
	if k.isCollected {
		k.idleList.pushFront(&k.position, k)
	} else {
		k.idleList.pushBack(&k.position, k)
	}
	if len(k.waiters)+len(k.writeWaiters) == 0 {
		k.resetSlices()
	}
}

// estimateItemBytes returns the memory of the resident content.
func (k *keyState) estimateItemBytes() int { return estimateResidentBytes(k.base.GetItem()) }

func estimateResidentBytes(state *item.Item) int {
	entryCount, sizeBytes := state.MeasureResidentContent()
	return sizeBytes + entryOverheadBytes*entryCount
}

// measureIdleKey must follow a change of the resident entries of k.
func (c *keyCache) measureIdleKey(k *keyState) {
	if k.idleList != nil {
		k.leaveIdleList()
		c.addIdleKey(k)
	}
}

func (k *keyState) leaveIdleList() {
	k.idleList.removeValue(k.position)
	k.idleList.sizeBytes -= k.idleBytes
	k.idleList = nil
}

func (c *keyCache) evictKeys() {
	c.evictFromList(&c.idlePlainKeys, c.config.CacheBytes/plainKeyCacheDivisor)
	c.evictFromList(&c.idleMapKeys, c.config.CacheBytes)
	c.evictFromList(&c.idlePartialKeys, c.config.CacheBytes/partialKeyCacheDivisor)
}

// mayExceedCache reports whether k was read or written within RequestTimeout, or requests do not need its memory.
func (c *keyCache) mayExceedCache(k *keyState) bool {
	budget := c.config.LoadBudget
	return budget == nil || budget.quota.GetLimit() == budget.quota.GetMaxBytes() ||
		max(k.validUntilTs, k.base.GetTs())+hlc.ConvertDuration(c.config.RequestTimeout) > c.clock.Read()
}

// evictFromList shrinks keys to maxBytes. It keeps a last key that is larger, unless maxBytes is 0,
// so that a cache smaller than one list does not load that list for each read.
func (c *keyCache) evictFromList(keys *idleList, maxBytes int) {
	for remaining := keys.length; remaining > 0; remaining-- {
		k := keys.getFirst()
		if fits := keys.sizeBytes <= maxBytes || keys.length == 1 && maxBytes > 0 && c.mayExceedCache(k); fits && !k.isCollected {
			return
		}
		c.prefetchEvictions(keys)
		if k.pinCount > 0 || k.isChanged || k.wasReused && !k.isCollected {
			k.wasReused = false
			keys.removeValue(k.position)
			keys.pushBack(&k.position, k)
			continue
		}
		c.countPath(pathKeyEvicted)
		k.leaveIdleList()
		c.keys.removeValue(k.hash, k)
		//mutation:R3.leadEvicted skip
		c.evictedValidUntilTs = max(c.evictedValidUntilTs, k.validUntilTs)
		if k.base = (item.Base{}); k.isTrimQueued { // rewriteQueue may still refer to k.
			c.trimQueue.removeValue(k.trimNumber)
		}
	}
}

// abandonLoad forgets k, which may be nil, if it has never been loaded and nothing waits for it. Its Get must not be in flight.
func (c *keyCache) abandonLoad(k *keyState) bool {
	if k == nil || k.pinCount > 0 || k.generation > 0 || k.isChanged {
		return false
	}
	c.activeKeys.removeValue(k.position)
	c.keys.removeValue(k.hash, k)
	c.evictedValidUntilTs = max(c.evictedValidUntilTs, k.validUntilTs)
	return true
}
