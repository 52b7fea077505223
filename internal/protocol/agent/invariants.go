package agent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"jubilee.example/jubilee/internal/protocol/item"
)

// assertInvariants panics if the state after a Flush is inconsistent.
func (a *Agent) assertInvariants() {
	if a.err != nil {
		return
	}
	a.assertTrue(a.requests.length == a.requestsByAge.length, "requests and requestsByAge have equal lengths", a.requests.length)
	for k := range a.keys.iterateValues() {
		a.assertVersionInvariants(k)
		a.assertLockInvariants(k)
	}
	for attempt := range a.attempts.iterateValues() {
		for _, v := range attempt.versions {
			a.assertTrue(v.attempt == attempt && slices.Contains(v.key.undecided, v), "an attempt's version is undecided on its key", attempt)
		}
		for _, g := range attempt.guards {
			a.assertTrue(slices.Contains(g.key.guards, g) && a.findKey(g.key.key) == g.key, "an attempt's guard is on a cached key", attempt)
		}
	}
	for id, reservations := range a.locks.reservations {
		for _, r := range reservations {
			isWaiting := r.reader != nil && !r.reader.isEnded
			a.assertTrue(isWaiting || r.reader == nil && len(r.locks) > 0, "a reservation has a running reader or granted locks", id)
			a.assertTrue(!slices.ContainsFunc(r.locks, func(l *readLock) bool { return !l.isQueued }), "a reservation's locks are queued", id)
		}
	}
}

func (a *Agent) assertVersionInvariants(k *keyState) {
	var totals item.Totals
	var written item.Subset
	sizeBytes := 0
	for _, v := range slices.Concat(k.undecided, k.committed) {
		totals.Add(&v.Write, 1)
		sizeBytes += v.sizeBytes
		written.AddNames(v.Footprint.ListNames()...)
		a.assertTrue(max(v.stored.PrepareTs, v.CommitTs) <= a.clock.Read(), "the clock covers every version (T1)", k.key)
	}
	a.assertTrue(k.base.HasEntries(&written), "the entries that versions write are in memory (L4)", k.key)
	a.assertTrue(totals == k.versionTotals && sizeBytes == k.versionBytes, "versionTotals and versionBytes sum up the versions", k.key)
	a.assertTrue(slices.IsSortedFunc(k.committed, func(x, y *version) int { return cmp.Compare(x.CommitTs, y.CommitTs) }), "committed is in commitTs order", k.key)
	hasMask := func(v *version, mask item.Mask) bool { return v.Footprint.GetMask() == mask }
	a.assertTrue(slices.EqualFunc(k.undecided, k.undecidedMasks, hasMask), "undecidedMasks matches undecided", k.key)
	if actual := k.undecidedIndex; actual != nil {
		expected := newVersionIndex(k.undecided)
		isEqual := actual.wholeCount == expected.wholeCount && maps.EqualFunc(actual.versionsByName, expected.versionsByName, slices.Equal)
		a.assertTrue(isEqual, "undecidedIndex matches undecided", k.key)
	}
	for _, v := range k.undecided {
		a.assertTrue(v.state == versionExpired || v.state == versionUndecided && !v.attempt.isEnded, "an undecided version has a tracked attempt", k.key)
		a.assertTrue(slices.Contains(k.unresolved, v), "an undecided version is in unresolved (G5)", k.key)
	}
	a.assertTrue(k.idleList == nil || len(k.undecided)+len(k.committed) == 0, "a key with versions cannot be evicted", k.key)
}

func (a *Agent) assertLockInvariants(k *keyState) {
	capacityWaiterCount := 0
	for index, l := range k.locks {
		wasIndexed := l.isIndexed
		l.updateIndexes()
		a.assertTrue(l.isIndexed == wasIndexed, "the indexes of the lock queue are current", k.key)
		if l.awaitsCapacity() {
			capacityWaiterCount++
		}
		a.assertTrue(index == 0 || k.locks[index-1].compareAge(l.priority) <= 0, "locks is in priority order (Q1)", k.key)
		a.assertTrue(l.isQueued && (l.isGranted() || !l.getRequest().isEnded), "a queued lock is granted or has a running request", k.key)
		isWoken := l.isIndexed[headLocks] || l.predecessor != nil && l.predecessor.isQueued && slices.Contains(l.predecessor.successors, l)
		a.assertTrue(l.isGranted() || isWoken, "a waiting lock is in headLocks or a successor", k.key)
		a.assertTrue(l.predecessor == nil || l.predecessor.compareAge(l.priority) < 0, "a lock waits only for an older lock (Q1)", k.key)
	}
	a.assertTrue(capacityWaiterCount == len(k.capacityWaiters), "capacityWaiters matches the locks", k.key)
	a.assertTrue(k.pinCount >= len(k.locks)+len(k.guards), "each lock and guard pins its key", k.key)
	for _, g := range k.guards {
		a.assertTrue(!g.attempt.isEnded, "a guard has a tracked attempt", k.key)
		exactPart := g.footprint
		if g.escrow != nil {
			exactPart = &g.escrow.exactPart
		}
		for v := range k.iterateOverlapping(exactPart) {
			isLoaded := v.acknowledgedTs == 0
			a.assertTrue(isLoaded || v.attempt == nil || v.attempt.ID == g.attempt.ID || v.stored.PrepareTs > g.maxCommitTs, "no version was added under a guard (C3)", k.key)
		}
	}
}

func (a *Agent) assertTrue(holds bool, invariant string, subject any) {
	if !holds {
		panic(fmt.Sprintf("agent of shard %d violates an invariant for %v: %s", a.config.Shard, subject, invariant))
	}
}
