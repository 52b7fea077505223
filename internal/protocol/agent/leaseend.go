package agent

import "time"

// getLeaseEnd returns when a grant to own, which still waits, would expire. That of a one-shot read or a read-only closure ends no later than a lease
// for which a younger conflicting Prepare already waits (Q4). Overlapping or repeated reads could otherwise block that Prepare without a bound.
// If such a Prepare waits at all, the lease counts from the request.
func (t *lockTable) getLeaseEnd(own *reservation) time.Duration {
	lease := t.getLease(own)
	end := t.now + lease
	//mutation:Q4.leaseEnd true
	if !own.isOneShot() {
		return end
	}
	for _, l := range own.locks {
		for locks := range l.key.indexes[prepareLocks].iterateLists(l.readPart, l.writtenPart) {
			younger := locks[locks.countOlderLocks(&l.lock):]
			for _, waiter := range younger[:min(len(younger), t.config.MaxOvertakingDistance)] { // The others wait for these.
				if !l.conflictsWith(waiter) {
					continue
				}
				end = min(end, own.requestedAt+lease)
				if holder := waiter.findPredecessor(); holder != nil && holder.isGranted() {
					end = min(end, holder.reservation.expiresAt)
				}
			}
		}
	}
	return max(end, t.now)
}
