package agent

import (
	"cmp"
	"slices"
	"sort"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxVersionBytes bounds the encoded versions of one key. With the largest base, the data record
// stays below kv.MaxValueBytes.
const maxVersionBytes = 20 << 20

// maxQuietBacklog is the number of unfolded committed versions from which a key asks about their blockers.
const maxQuietBacklog = 8

// maxCommittedVersions bounds the committed versions of one key that cannot be folded, and that follow its newest put or delete.
// Each CAS stores them, and each read applies them.
const maxCommittedVersions = 1024

type versionState uint8

const (
	versionUndecided versionState = iota
	// versionExpired still blocks readers, until a CAS has removed the version (G3).
	versionExpired
	versionCommitted
	versionDropped
)

// version is the write of one attempt on one key.
type version struct {
	item.Write
	stored    *record.Version
	sizeBytes int
	key       *keyState
	attempt   *attemptState // Set while the version is undecided.
	state     versionState
	// acknowledgedTs is the minCommitTs of this agent's first reply for the version, or Infinity
	// before that reply (C4). It is 0 for a loaded version, which another agent may have acknowledged.
	acknowledgedTs hlc.Timestamp
	// undecidedAtTs keeps that field of the attempt once the version is resolved.
	undecidedAtTs hlc.Timestamp
	// isStored reports that the version was loaded, or that a CAS with it has succeeded.
	isStored          bool
	isResolvedByWrite bool
	// isMarkedByWrite reports that the latest CAS has the mark of G11, and isMarkStored that the store has it.
	isMarkedByWrite, isMarkStored bool
}

// addedVersion allocates a version with its stored form.
type addedVersion struct {
	version version
	stored  record.Version
}

// getLowerBound returns a timestamp below which the version cannot commit.
func (v *version) getLowerBound() hlc.Timestamp {
	switch v.state {
	case versionCommitted:
		return v.CommitTs
	case versionUndecided:
		return max(v.stored.PrepareTs, v.acknowledgedTs, v.attempt.undecidedAtTs+1)
	default: // The attempt may have committed and been collected (G3).
		return 0
	}
}

// commitsBelow reports whether v has a maxCommitTs, and that is below timestamp.
func (v *version) commitsBelow(timestamp hlc.Timestamp) bool {
	return v.stored.MaxCommitTs != 0 && v.stored.MaxCommitTs < timestamp
}

// isAcknowledgedHere reports whether this agent has stored v and replied for it.
func (v *version) isAcknowledgedHere() bool {
	return v.acknowledgedTs != 0 && v.acknowledgedTs != hlc.Infinity
}

// addVersion adds the tentative version of a Prepare (C4).
func (a *Agent) addVersion(k *keyState, attempt *attemptState, write item.Write, sizeBytes int) *version {
	//mutation:C4.netRevoked skip
	k.revokeNetGrowth(&write.Footprint)
	added := &attempt.firstVersion
	if added.version.key != nil {
		added = &addedVersion{}
	}
	v, stored := &added.version, &added.stored
	stored.Attempt, stored.PrepareTs, stored.Operations = attempt.encoded, a.clock.Tick(), write.Operations
	stored.MaxCommitTs = stored.PrepareTs + hlc.ConvertDuration(attempt.scaleOrphanTimeout(a.config.CommitWindow))
	*v = version{Write: write, stored: stored, sizeBytes: sizeBytes, key: k, acknowledgedTs: hlc.Infinity}
	v.OriginTs = stored.PrepareTs
	v.attachAttempt(attempt, a.config.MinIndexedVersions)
	return v
}

// restoreVersion adds a version of a loaded record.
func (a *Agent) restoreVersion(k *keyState, stored *record.Version) {
	v := &version{Write: item.NewWrite(stored.Operations), stored: stored, sizeBytes: stored.SizeVT(), key: k, isStored: true, isMarkStored: stored.IsMarked}
	//mutation:V1.loaded replace hlc.Infinity => stored.PrepareTs
	v.OriginTs = hlc.Infinity // V1: a validation may have followed prepareTs.
	if stored.CommitTs != 0 {
		k.insertCommitted(v, stored.CommitTs)
		return
	}
	attempt := a.trackAttempt(stored.Attempt)
	attempt.markReplied(a.now)
	v.attachAttempt(attempt, a.config.MinIndexedVersions)
}

func (v *version) attachAttempt(attempt *attemptState, minIndexedCount int) {
	v.attempt = attempt
	attempt.versions = append(attempt.versions, v)
	v.key.appendUndecided(v, minIndexedCount)
	v.key.countVersion(v, 1)
	v.key.unresolved = append(v.key.unresolved, v)
}

// detachAttempt separates a version that a reload discards from its attempt.
func (v *version) detachAttempt() {
	if v.state == versionUndecided {
		v.attempt.versions = removeElement(v.attempt.versions, v)
	}
	v.state, v.attempt = versionDropped, nil
}

// countVersion adds v to the key's totals if sign is 1, and removes it if sign is -1.
func (k *keyState) countVersion(v *version, sign int) {
	k.versionTotals.Add(&v.Write, sign)
	k.versionBytes += sign * v.sizeBytes
}

func (k *keyState) removeUndecided(v *version, state versionState) {
	k.countVersion(v, -1)
	if index := slices.Index(k.undecided, v); index >= 0 {
		k.deleteUndecidedAt(index)
	}
	k.markReleasedWaiters(&emptyFootprint, &v.Footprint, v.attempt)
	v.state, v.attempt = state, nil
}

func (k *keyState) insertCommitted(v *version, commitTs hlc.Timestamp) {
	v.state, v.CommitTs, v.stored.CommitTs = versionCommitted, commitTs, commitTs
	v.OriginTs = min(v.OriginTs, commitTs)
	index, _ := slices.BinarySearchFunc(k.committed, commitTs, func(other *version, ts hlc.Timestamp) int {
		return cmp.Compare(other.CommitTs, ts)
	})
	k.committed = slices.Insert(k.committed, index, v)
	//mutation:V1.sharedSummary skip
	k.summary = nil
	k.countVersion(v, 1)
}

// resolveVersion applies an outcome to an undecided version. commitTs is 0 if the attempt aborted.
func (a *Agent) resolveVersion(v *version, commitTs hlc.Timestamp) {
	k := v.key
	v.undecidedAtTs = v.attempt.undecidedAtTs
	k.removeUndecided(v, versionDropped)
	a.markChanged(k)
	switch {
	case commitTs == 0:
		a.countPath(pathVersionAborted)
		a.requestWrite(k)
	//mutation:G2.lateDuplicate false 1 of 2
	//mutation:G2.neverStored false 2 of 2
	//mutation:G2.both false
	case v.stored.PrepareTs > commitTs || !v.isStored:
		// G2: the attempt committed without this copy of its version.
		a.countPath(pathLateDuplicateDropped)
		a.requestWrite(k)
	default:
		//mutation:W2.commit skip
		a.watches.observeCommit(v)
		k.insertCommitted(v, commitTs)
		a.deferWrite(k)
	}
}

// foldVersions implements G4 and G9.
func (a *Agent) foldVersions(k *keyState) {
	//mutation:S2.hold and false
	if a.waitForPreImage(k) {
		return
	}
	//mutation:G4.pacing false
	if a.postponeFolding(k) {
		return
	}
	a.compactVersions(k)
	a.foldUnblockedVersions(k)
	if len(k.committed) > 0 && a.dropOverwrittenOperations(k) {
		a.foldUnblockedVersions(k)
	}
	if len(k.committed) >= maxQuietBacklog {
		a.refreshFoldBlockers(k)
		a.foldUnblockedVersions(k) // A status key on this shard answers at once.
	}
	a.recordFoldPass(k)
}

func (a *Agent) foldUnblockedVersions(k *keyState) {
	unfolded := k.committed[:0]
	var leastBoundTs hlc.Timestamp
	if len(k.committed) > 1 && k.committed[0].Footprint.IsWhole() { // One pass then serves all puts.
		leastBoundTs = k.findLeastLowerBound()
	}
	for index, v := range k.committed {
		isBlocker := func(other *version) bool { return other.blocksFolding(v) }
		//mutation:G4.undecided false 1 of 3
		//mutation:G4.order replace unfolded => unfolded[:0]
		if v.CommitTs >= leastBoundTs && k.hasFoldBlocker(v) || slices.ContainsFunc(unfolded, isBlocker) {
			a.countPath(pathFoldBlocked)
			if v.Footprint.IsWhole() { // It blocks all later ones.
				unfolded = append(unfolded, k.committed[index:]...)
				break
			}
			unfolded = append(unfolded, v)
			continue
		}
		k.foldVersion(v, a.now)
		a.largestItem.recordWrite(k.key, k.base.GetItem(), a.now)
		k.countVersion(v, -1)
		a.updateChunks(k, &v.Footprint)
		a.deferWrite(k)
		a.queueTrim(k)
	}
	clear(k.committed[len(unfolded):])
	k.committed = unfolded
}

// findLeastLowerBound returns a timestamp below which no undecided version can commit.
func (k *keyState) findLeastLowerBound() hlc.Timestamp {
	leastTs := hlc.Infinity
	for _, v := range k.undecided {
		//mutation:G4.leastBound drop 1 of 2
		leastTs = min(leastTs, v.getLowerBound())
	}
	return leastTs
}

func (k *keyState) hasFoldBlocker(committed *version) bool {
	for v := range k.iterateOverlapping(&committed.Footprint) {
		if v.blocksFolding(committed) {
			return true
		}
	}
	return false
}

// refreshFoldBlockers asks about the versions that hold back the committed ones. Without this,
// one orphan on a key that nobody reads would fill its record until the orphan's next review.
func (a *Agent) refreshFoldBlockers(k *keyState) {
	oldest, newest := k.committed[0], k.committed[len(k.committed)-1]
	for _, v := range k.undecided {
		if v.state == versionUndecided && (v.blocksFolding(oldest) || v.blocksFolding(newest)) {
			a.requestRefresh(v.attempt, a.clock.Read())
		}
	}
}

// getStateAt returns the state of k at snapshotTs, as far as outcomes are known.
func (k *keyState) getStateAt(snapshotTs hlc.Timestamp, footprint *item.Footprint) item.State {
	visible := k.committed[:sort.Search(len(k.committed), func(index int) bool { return k.committed[index].CommitTs > snapshotTs })]
	var buffer [4]*item.Write
	return k.base.GetStateAt(snapshotTs, appendWrites(buffer[:0], omitReplacedVersions(visible)), footprint)
}

// omitReplacedVersions returns the suffix of committed that starts with its last put or delete, or else all of it.
func omitReplacedVersions(committed []*version) []*version {
	for index, v := range slices.Backward(committed) {
		if v.Footprint.IsWhole() {
			return committed[index:]
		}
	}
	return committed
}

func appendWrites(writes []*item.Write, versions []*version) []*item.Write {
	for _, v := range versions {
		writes = append(writes, &v.Write)
	}
	return writes
}

// findVersion returns the undecided version of attempt on k, or nil. If the attempt has a committed
// one, a further version is a late duplicate, as it is after folding (G2).
func (k *keyState) findVersion(attempt *attemptState) *version {
	for _, v := range attempt.versions {
		if v.key == k {
			return v
		}
	}
	return nil
}

// removeElement removes the first occurrence of value, and keeps the order of the others.
func removeElement[T comparable](values []T, value T) []T {
	if index := slices.Index(values, value); index >= 0 {
		return slices.Delete(values, index, index+1)
	}
	return values
}
