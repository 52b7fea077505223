package agent

import "slices"

// roomState is the progress of a queued write toward room in a full data record.
type roomState uint8

const (
	roomUnclaimed roomState = iota
	roomAwaited
	// roomOffered lets the write pass those that still await room.
	roomOffered
)

func (p *prepareKey) setRoomState(state roomState) {
	if p.roomState == roomAwaited {
		p.key.roomWaiterCount--
	}
	if p.roomState = state; state == roomAwaited {
		p.key.roomWaiterCount++
	}
}

// waitForRoom reports whether the Prepare may add its versions. Writes get room in arrival order, and
// only the first that lacks it supervises the oldest version.
func (r *prepareRequest) waitForRoom() bool {
	for index := range r.keys {
		key, k := &r.keys[index], r.keys[index].key
		isFirst := key.isFirstForRoom()
		if key.write.Footprint.IsEmpty() || isFirst && key.hasRoom() || k.findVersion(r.attempt) != nil {
			continue
		}
		r.agent.countPath(pathRecordFull)
		key.setRoomState(roomAwaited)
		if r.setBlocker(k, nil); isFirst {
			r.setBlocker(k, k.undecided[0].attempt)
			r.superviseBlocker(r.attempt.ID, k.undecided[0].attempt)
		}
		return false
	}
	return true
}

func (p *prepareKey) isFirstForRoom() bool {
	if p.roomState == roomAwaited { // A timer has woken it.
		return p == p.key.waiters[slices.IndexFunc(p.key.waiters, func(other *prepareKey) bool { return other.roomState == roomAwaited })]
	}
	return p.roomState == roomOffered || p.key.roomWaiterCount == 0
}

func (p *prepareKey) hasRoom() bool {
	k := p.key
	return len(k.undecided) == 0 ||
		len(k.undecided)+len(k.committed) < p.request.agent.config.MaxKeyVersions && k.versionBytes+p.sizeBytes <= maxVersionBytes
}

// offerRoom wakes the oldest writes that await room in k: those that fit, and one more.
func (a *Agent) offerRoom(k *keyState) {
	versionCount, versionBytes := len(k.undecided)+len(k.committed), k.versionBytes
	for index := 0; k.roomWaiterCount > 0; index++ {
		waiter := k.waiters[index]
		if waiter.roomState != roomAwaited {
			continue
		}
		waiter.setRoomState(roomOffered)
		a.wakeTask(&waiter.request.task)
		if versionCount, versionBytes = versionCount+1, versionBytes+waiter.sizeBytes; versionCount > a.config.MaxKeyVersions || versionBytes > maxVersionBytes {
			return
		}
	}
}
