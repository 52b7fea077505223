package agent

import "time"

// A CAS of a key, and a refresh of the whole key, visit all its versions once for any number of requests. Their intervals grow with the
// number of versions, so that their cost per second does not. journal/hot-key-ceiling.md has the measurements.
const (
	versionsPerPacingStep = 1024
	readPacingStep        = 2 * time.Millisecond
	writePacingStep       = 3 * time.Millisecond

	// passesPerCommitLatency and maxIntervalPerVersion determine getPassInterval. journal/latency-makes-work.md has the measurements.
	passesPerCommitLatency = 16
	maxIntervalPerVersion  = 32 * time.Microsecond
	// maxIntervalPerByte corresponds to 32 MB/s.
	writesPerCommitLatency = 4
	maxIntervalPerByte     = 32 * time.Nanosecond
)

func (k *keyState) getPacingInterval(step time.Duration) time.Duration {
	return step * time.Duration(len(k.undecided)/versionsPerPacingStep)
}

// waitForPacing reports whether the read may fix its timestamp. The Reads of one interval start together, and share a refresh.
// A ReadAt shares none, and a reserver or a synchronized read would delay writers.
func (r *readRequest) waitForPacing() bool {
	now := r.agent.now
	if r.startsAt == 0 && r.snapshotTs == 0 && r.reservation == nil && r.syncMember == nil {
		var interval time.Duration
		for _, pin := range r.pins {
			interval = max(interval, pin.key.getPacingInterval(readPacingStep), r.agent.getPassInterval(pin.key).Truncate(time.Millisecond))
		}
		//mutation:R1.pacing skip
		r.startsAt = now.Truncate(interval) + interval
	}
	if now < r.startsAt {
		r.agent.wakeTaskAt(&r.task, r.startsAt)
	}
	return now >= r.startsAt
}

// delayNextWrite must be called when a CAS of k starts. Each CAS copies the values of all versions on every replica, and
// those grow with the latency of commits. So the interval of a busy key does too.
func (a *Agent) delayNextWrite(k *keyState) {
	interval := k.getPacingInterval(writePacingStep)
	//mutation:O4.pacedBytes false
	if a.hasManyVersions(k) {
		interval = max(interval, min(a.locks.commitLatency/writesPerCommitLatency, time.Duration(k.versionBytes)*maxIntervalPerByte))
	}
	if interval == 0 {
		return
	}
	k.isWriteDelayed = true
	a.scheduleAfter(interval, func() {
		k.isWriteDelayed = false
		if k.isWriteRequested {
			a.keysToWrite = append(a.keysToWrite, k)
		}
	})
}

// hasManyVersions reports whether a visit of all versions of k is worth sharing or postponing.
func (a *Agent) hasManyVersions(k *keyState) bool {
	return len(k.undecided)+len(k.committed) >= a.config.MinIndexedVersions
}

// getPassInterval returns the least time between two visits of all versions of k for one purpose. The versions grow with the latency of
// commits, and so does the interval.
func (a *Agent) getPassInterval(k *keyState) time.Duration {
	if !a.hasManyVersions(k) {
		return 0
	}
	return min(a.locks.commitLatency/passesPerCommitLatency, time.Duration(len(k.undecided)+len(k.committed))*maxIntervalPerVersion)
}

// foldPacing postpones the next attempt to fold the versions of a key, after one that left a backlog.
type foldPacing struct {
	nextFoldAt   time.Duration
	hasFoldTimer bool
}

func (a *Agent) recordFoldPass(k *keyState) {
	if k.nextFoldAt = 0; len(k.committed) >= maxQuietBacklog {
		k.nextFoldAt = a.now + a.getPassInterval(k)
	}
}

// postponeFolding reports whether k must wait for nextFoldAt. It then counts as changed at that time.
func (a *Agent) postponeFolding(k *keyState) bool {
	if a.now >= k.nextFoldAt {
		return false
	}
	if !k.hasFoldTimer {
		k.hasFoldTimer = true
		a.scheduleAfter(k.nextFoldAt-a.now, func() {
			if k.hasFoldTimer = false; len(k.committed) > 0 {
				a.markChanged(k)
			}
		})
	}
	return true
}
