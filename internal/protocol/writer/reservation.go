package writer

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// holdTimePerKey extends the lease of a reservation, because a wide read waits for the slowest of many queues.
const holdTimePerKey = time.Millisecond

// maxPriorityAge, the longest lease, bounds how much older than its request the priority of a read without a closure's commit is (Q4).
const maxPriorityAge = 5 * time.Second

// reservations is the state of the locks that the reads of one call take (Q4).
type reservations struct {
	// reservedShards may have a reservation of reservedID.
	reservedID     record.ID
	reservedShards []int
	// startTimeUs is the priority of the locks of a read-only closure (R9).
	startTimeUs uint64
	// isInterrupted means that the latest read has ended the call.
	isInterrupted bool
	// wasParked is that of message.Reserver, and waitedForBacklog that of message.PrepareRequest.
	wasParked, waitedForBacklog bool
	// isDelegationSuggested means that a reply of this run has suggested it, and no attempt has followed (C11).
	isDelegationSuggested bool
}

func (s *reservations) addReservedShard(id record.ID, shard int) {
	if s.reservedID = id; !slices.Contains(s.reservedShards, shard) {
		s.reservedShards = append(s.reservedShards, shard)
	}
}

// releaseReservations retracts an attempt that is never made, on the shards other than releasedShards.
func (t *task) releaseReservations(s *reservations, releasedShards []int) {
	shards := slices.DeleteFunc(s.reservedShards, func(shard int) bool { return slices.Contains(releasedShards, shard) })
	if s.reservedShards = nil; len(shards) > 0 {
		unused := record.Attempt{ID: s.reservedID, Number: 1, Nonce: t.writer.environment.GetRandom()}
		t.sendResolve(shards, &message.Resolve{Attempt: unused.Encode(), IsInterrupted: s.isInterrupted})
	}
}

// ReserveKeys makes a one-shot read lock its keys for a later commit under id.
func (r *Read) ReserveKeys(id record.ID) error {
	r.reservations, r.reservesKeys = &reservations{reservedID: id}, true
	return validateID("reserving transaction ID", id)
}

// ExtendReservation adds duration, if it is positive, to the lease of ReserveKeys.
func (r *Read) ExtendReservation(duration time.Duration) { r.leaseExtension = max(duration, 0) }

// newReserver returns nil if the read takes no locks, or if its round will be parked.
func (r *Read) newReserver() *message.Reserver {
	isDown := func(index int) bool { return r.writer.config.SuspectedShards[r.snapshot.lookups[index].shard].Load() }
	if r.reservations == nil || slices.ContainsFunc(r.roundLookups, isDown) {
		return nil
	}
	reserver := &message.Reserver{StartTimeUs: r.writer.getTimeUs(), TimeoutMs: convertToMs(r.call.Deadline - r.writer.now), WasParked: r.reservations.wasParked}
	attempt := record.Attempt{ID: r.reservations.reservedID, Number: 1}
	holdTime := time.Duration(len(r.snapshot.lookups)) * holdTimePerKey
	//mutation:Q4.holdTime skip
	holdTime += 2 * r.getEscalation().longestRunTime
	if t := r.transaction; t != nil {
		attempt = record.Attempt{ID: cmp.Or(t.id, attempt.ID), Number: uint32(max(t.restartCount, 1))} // A read-only closure has no other ID.
		if t.isReadOnly {
			//mutation:R9.priority replace r.reservations.startTimeUs => t.startTimeUs
			reserver.StartTimeUs = limitPriorityAge(max(r.reservations.startTimeUs, t.startTimeUs), reserver.StartTimeUs, maxPriorityAge)
		} else {
			reserver.StartTimeUs, reserver.LocksContendedKeys = t.startTimeUs, true
		}
		//mutation:R9.longLease false
		if t.isReadOnly && t.hasAdvanced {
			holdTime += maxLockedRunTime
		}
		//mutation:Q8.inherit false
		reserver.IsFirstRead = !slices.ContainsFunc(r.snapshot.lookups, func(s lookup) bool { return s.isExposed })
	}
	reserver.Attempt, reserver.HoldMs = attempt.Encode(), min(convertToMs(holdTime), reserver.TimeoutMs)
	if r.leaseExtension > 0 { // The deadline of a one-shot read does not bound the time until its commit.
		reserver.HoldMs = max(reserver.HoldMs, convertToMs(r.leaseExtension))
		// All reads for one ID then have one priority. Otherwise two callers could wait for each other until a long lease ends.
		reserver.StartTimeUs = limitPriorityAge(uint64(max(1000*attempt.ID.GetTimeMs(), 1)), reserver.StartTimeUs, maxPriorityAge)
	}
	return reserver
}

// limitPriorityAge clamps startTimeUs to the interval of length maxAge that ends at nowUs.
func limitPriorityAge(startTimeUs, nowUs uint64, maxAge time.Duration) uint64 {
	return min(max(startTimeUs, nowUs-min(uint64(maxAge.Microseconds()), nowUs)), nowUs)
}

func convertToMs(duration time.Duration) uint32 {
	return uint32(min(max(duration.Milliseconds(), 1), math.MaxUint32))
}

// setLockModes replaces keys, which are the selections of the lookups at lookupIndexes, by copies with a lock mode.
func (r *Read) setLockModes(keys []*message.KeyRead, lookupIndexes []int) {
	for offset, key := range keys {
		if mode := r.getLockMode(lookupIndexes[offset]); mode != message.KeyRead_NO_LOCK {
			keys[offset] = copySelection(key)
			keys[offset].LockMode = mode
		}
	}
}

func (r *Read) getLockMode(lookupIndex int) message.KeyRead_LockMode {
	switch t, target := r.transaction, &r.snapshot.lookups[lookupIndex]; {
	case t == nil && !r.reservesKeys && slices.ContainsFunc(r.indexReads, func(read indexRead) bool { return r.keyLookups[read.keyIndex] == lookupIndex }):
		return message.KeyRead_SHARED
	case t == nil && r.reservesKeys && lookupIndex < len(r.keyLookups): // The other lookups belong to conditions.
		return message.KeyRead_EXCLUSIVE
	case t == nil || t.restartCount == 0:
		return message.KeyRead_NO_LOCK
	case !t.isReadOnly && t.needsExclusiveLock(target.selection) && !target.isBoundedCounter:
		return message.KeyRead_EXCLUSIVE
	}
	//mutation:Q4.sharedLock replace KeyRead_SHARED => KeyRead_NO_LOCK
	return message.KeyRead_SHARED
}

type entryName struct{ key, name string }

// needsExclusiveLock is false for the names that the transaction only reads: other closures may all depend on them.
// A selection that has both kinds is shared in the second run.
func (t *Transaction) needsExclusiveLock(selection *message.KeyRead) bool {
	if selection.Selection != message.KeyRead_NAMES || t.exclusiveNames[entryName{key: selection.Key}] {
		return t.exclusiveKeys[selection.Key]
	}
	exclusiveCount := 0
	for _, name := range selection.Names {
		if t.exclusiveNames[entryName{selection.Key, name}] {
			exclusiveCount++
		}
	}
	return exclusiveCount > 0 && (exclusiveCount == len(selection.Names) || t.restartCount > 1)
}

// markExclusive makes the later runs of a read-write transaction lock names of key, and its other selections, exclusively.
func (t *Transaction) markExclusive(key string, names ...string) {
	if t.exclusiveKeys == nil {
		t.exclusiveKeys, t.exclusiveNames = map[string]bool{}, map[entryName]bool{}
	}
	t.exclusiveKeys[key] = true
	for _, name := range names {
		t.exclusiveNames[entryName{key, name}] = true
	}
}

// endReservations releases the locks of a one-shot read, unless it has succeeded and its caller has asked for them.
func (r *Read) endReservations() {
	t := r.transaction
	if t != nil && t.isReadOnly { // Its locks must also outlast the validations of its first read.
		t.runStartedAt = min(t.runStartedAt, r.startedAt)
	}
	if t != nil {
		t.measureRun(r.writer.now)
	}
	if r.reservations == nil {
		return
	}
	r.reservations.isInterrupted = r.Err != nil && !errors.Is(r.Err, ErrRestart)
	if r.recordPendingReservations(); t == nil && !r.reservesKeys {
		//mutation:R9.indexRelease skip
		r.writer.releaseSharedLocks(r.reservations)
	} else if t == nil && r.Err != nil {
		r.releaseReservations(r.reservations, nil)
	}
}

// recordPendingReservations notes the requests that may still wait for a lock.
func (r *Read) recordPendingReservations() {
	for _, pending := range r.requests {
		if reserver := pending.message.GetRead().GetReserver(); pending.isLive && reserver != nil {
			r.reservations.addReservedShard(reserver.Attempt.Decode().ID, pending.getShard())
		}
	}
}

// measureRun times a run from the end of its first read.
func (t *Transaction) measureRun(now time.Duration) {
	t.runStartedAt = min(t.runStartedAt, now)
	t.longestRunTime = max(t.longestRunTime, now-t.runStartedAt)
}
