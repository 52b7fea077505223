package agent

import "slices"

// reservedVersionBytes is the capacity beyond maxVersionBytes for a put or delete that frees a blocked key.
const reservedVersionBytes = 64 << 10

// capacityState is the progress of a queued write toward version capacity in a full data record.
type capacityState uint8

const (
	capacityUnclaimed capacityState = iota
	capacityAwaited
	// capacityOffered lets the write pass those that still await capacity.
	capacityOffered
)

func (l *lock) awaitsCapacity() bool {
	return l.prepare != nil && l.prepare.capacityState == capacityAwaited
}

func (p *prepareKey) setCapacityState(state capacityState) {
	if p.capacityState == capacityAwaited {
		p.key.capacityWaiters.removeLock(&p.lock)
	}
	p.capacityState = state
	if state == capacityAwaited {
		p.key.capacityWaiters.insertLock(&p.lock)
	}
}

// waitForCapacity reports whether the Prepare may add its versions. Writes get capacity in the order of the
// lock queue, and only the first that lacks it supervises the oldest version.
func (r *prepareRequest) waitForCapacity() bool {
	for index := range r.keys {
		key, k := &r.keys[index], r.keys[index].key
		isFirst := key.isFirstForCapacity()
		//mutation:G9.capacity false 4 of 5
		if key.write.Footprint.IsEmpty() || isFirst && key.hasCapacity() || key.canUseReservedCapacity() || k.findVersion(r.attempt) != nil {
			continue
		}
		r.agent.countPath(pathRecordFull)
		r.enqueueLocks()
		if r.isEnded {
			return false
		}
		r.hasWaited = true
		key.setCapacityState(capacityAwaited)
		r.setBlocker(k, nil)
		if isFirst && len(k.undecided) > 0 { // Otherwise the versions wait for a pre-image (S2).
			r.setBlocker(k, k.undecided[0].attempt)
			r.superviseBlocker(k.undecided[0].attempt, r.agent.locks.getStallTimeout())
		}
		return false
	}
	return true
}

func (p *prepareKey) isFirstForCapacity() bool {
	if p.capacityState == capacityAwaited { // The request was woken by superviseBlocker or by another key.
		return p == p.key.capacityWaiters[0].prepare
	}
	return p.capacityState == capacityOffered || len(p.key.capacityWaiters) == 0
}

func (p *prepareKey) hasCapacity() bool {
	k := p.key
	return len(k.undecided)+len(k.committed) == 0 ||
		len(k.undecided)+len(k.committed) < p.request.agent.getVersionLimit(k) && k.versionBytes+p.sizeBytes <= maxVersionBytes
}

// canUseReservedCapacity reports whether p is a put or delete that overwrites all undecided versions of a blocked key (G9).
// Its own version then excludes the next such write until it is resolved, or the clock passes its maxCommitTs.
func (p *prepareKey) canUseReservedCapacity() bool {
	k, r := p.key, p.request
	return p.write.Footprint.IsWhole() && r.agent.isOldestVersionBlocked(k) && k.versionBytes+p.sizeBytes <= maxVersionBytes+reservedVersionBytes &&
		!slices.ContainsFunc(k.undecided, func(v *version) bool { return !v.isOverwrittenBy(&p.write, r.refreshTs) })
}

func (a *Agent) isOldestVersionBlocked(k *keyState) bool {
	return len(k.undecided) > 0 && a.isStatusUnreachable(k.undecided[0].attempt)
}

// getVersionLimit returns MaxKeyVersions, or 0 if k has maxCommittedVersions. Both double while the oldest undecided version of k
// has an unreachable status shard. Such versions may have filled the key, and only further writes can free it (G9).
func (a *Agent) getVersionLimit(k *keyState) int {
	factor := 1
	if a.isOldestVersionBlocked(k) {
		factor = 2
	}
	//mutation:C4.committedLimit false
	if len(k.committed) >= factor*maxCommittedVersions && len(a.listStoredVersions(k)) >= factor*maxCommittedVersions {
		return 0
	}
	return factor * a.config.MaxKeyVersions
}

func (a *Agent) isHalfFull(k *keyState) bool {
	return 2*(len(k.undecided)+len(k.committed)) >= a.config.MaxKeyVersions || 2*k.versionBytes >= maxVersionBytes ||
		2*len(a.listStoredVersions(k)) >= maxCommittedVersions
}

// offerCapacity wakes the oldest writes that await capacity in k: those that fit, and one more.
func (a *Agent) offerCapacity(k *keyState) {
	versionCount, versionBytes := len(k.undecided)+len(k.committed), k.versionBytes
	for len(k.capacityWaiters) > 0 {
		waiter := k.capacityWaiters[0].prepare
		waiter.setCapacityState(capacityOffered)
		a.wakeTask(&waiter.request.task)
		versionCount, versionBytes = versionCount+1, versionBytes+waiter.sizeBytes
		if versionCount > a.getVersionLimit(k) || versionBytes > maxVersionBytes {
			return
		}
	}
}
