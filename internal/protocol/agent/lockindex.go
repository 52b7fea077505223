package agent

import (
	"iter"
	"slices"

	"jubilee.example/jubilee/internal/protocol/item"
)

// maxIndexedNames bounds the memory that one part of a lock takes in a lockIndex.
const maxIndexedNames = 32

// lockList holds locks by priority.
type lockList []*lock

// countOlderLocks returns the index of the first lock that is not older than l.
func (s *lockList) countOlderLocks(l *lock) int {
	index, _ := slices.BinarySearchFunc(*s, l.priority, (*lock).compareAge)
	return index
}

func (s *lockList) insertLock(l *lock) { *s = slices.Insert(*s, s.countOlderLocks(l), l) }

// removeLock moves the shorter side, since most locks leave at one of the ends.
func (s *lockList) removeLock(l *lock) {
	locks, index := *s, s.countOlderLocks(l)
	index += slices.Index(locks[index:], l)
	if index >= len(locks)/2 {
		*s = slices.Delete(locks, index, index+1)
		return
	}
	copy(locks[1:], locks[:index])
	locks[0], *s = nil, locks[1:]
}

type lockScope uint8

const (
	// scopeAll has every part that is not empty.
	scopeAll lockScope = iota
	// scopeWide has the parts that are not indexed by name.
	scopeWide
	scopeName
)

// lockGroup selects locks by their readPart, or by their writtenPart if isWritten is set.
type lockGroup struct {
	scope     lockScope
	isWritten bool
	name      string
}

// lockIndex is a set of locks of one key. A search visits no lock that has only other names.
type lockIndex map[lockGroup]lockList

func isWidePart(part *item.Footprint) bool {
	return !part.HasOnlyNames() || len(part.ListNames()) > maxIndexedNames
}

// updateGroups applies update to each list to which l belongs.
func (x lockIndex) updateGroups(l *lock, update func(*lockList, *lock)) {
	updateGroup := func(group lockGroup) {
		locks := x[group]
		update(&locks, l)
		if len(locks) > 0 {
			x[group] = locks
		} else {
			delete(x, group)
		}
	}
	for index, part := range [...]*item.Footprint{l.readPart, l.writtenPart} {
		if part.IsEmpty() {
			continue
		}
		isWritten := index == 1
		if updateGroup(lockGroup{scope: scopeAll, isWritten: isWritten}); isWidePart(part) {
			updateGroup(lockGroup{scope: scopeWide, isWritten: isWritten})
			continue
		}
		for _, name := range part.ListNames() {
			updateGroup(lockGroup{scopeName, isWritten, name})
		}
	}
}

// iterateLists yields lists that together have every lock that writes a part of readPart, or reads a part of writtenPart.
// A lock may be in several. The index must not change meanwhile.
func (x lockIndex) iterateLists(readPart, writtenPart *item.Footprint) iter.Seq[lockList] {
	return func(yield func(lockList) bool) {
		_ = len(x) > 0 && x.yieldLists(readPart, true, yield) && x.yieldLists(writtenPart, false, yield)
	}
}

func (x lockIndex) yieldLists(part *item.Footprint, isWritten bool, yield func(lockList) bool) bool {
	if isWidePart(part) {
		return yield(x[lockGroup{scope: scopeAll, isWritten: isWritten}])
	}
	for _, name := range part.ListNames() {
		if !yield(x[lockGroup{scopeName, isWritten, name}]) {
			return false
		}
	}
	return part.IsEmpty() || yield(x[lockGroup{scope: scopeWide, isWritten: isWritten}])
}

// findBlockingLock returns the youngest of the older locks that conflict with l and that l may not overtake, or nil.
func (x lockIndex) findBlockingLock(l *lock) (youngest *lock) {
	for locks := range x.iterateLists(l.readPart, l.writtenPart) {
		for _, older := range slices.Backward(locks[:locks.countOlderLocks(l)]) {
			if youngest != nil && older.compareAge(youngest.priority) <= 0 {
				break
			}
			if !l.mayOvertake(older) && l.conflictsWith(older) {
				youngest = older
			}
		}
	}
	return youngest
}

// The indexes of a lockQueue.
const (
	prepareLocks = iota
	reservationLocks
	// protectedLocks are granted, or their request has been overtaken (Q1).
	protectedLocks
	// headLocks wait, and have no predecessor. Only they depend on the key's versions and guards.
	headLocks
	lockIndexCount
)

// updateIndexes must follow each change of the state that decides which indexes have l.
func (l *lock) updateIndexes() {
	var isIndexed [lockIndexCount]bool
	if l.isQueued {
		isIndexed[prepareLocks], isIndexed[reservationLocks] = l.prepare != nil, l.reservation != nil
		isIndexed[protectedLocks] = l.isGranted() || l.getRequest().lastOvertakerSequence != 0
		isIndexed[headLocks] = !l.isGranted() && l.predecessor == nil
	}
	for kind, isMember := range isIndexed {
		switch index := &l.key.indexes[kind]; {
		case isMember == l.isIndexed[kind]:
		case isMember:
			if *index == nil {
				*index = lockIndex{}
			}
			index.updateGroups(l, (*lockList).insertLock)
		default:
			index.updateGroups(l, (*lockList).removeLock)
			if len(*index) == 0 {
				*index = nil // A map does not shrink.
			}
		}
	}
	l.isIndexed = isIndexed
}
