package agent

import "time"

// A CAS of a key, and a refresh of the whole key, visit all its versions once for any number of requests. Their intervals grow with the
// number of versions, so that their cost per second does not. journal/hot-key-ceiling.md has the measurements.
const (
	versionsPerPacingStep = 1024
	readPacingStep        = 2 * time.Millisecond
	writePacingStep       = 3 * time.Millisecond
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
			interval = max(interval, pin.key.getPacingInterval(readPacingStep))
		}
		//mutation:R1.pacing skip
		r.startsAt = now.Truncate(interval) + interval
	}
	if now < r.startsAt {
		r.agent.wakeTaskAt(&r.task, r.startsAt)
	}
	return now >= r.startsAt
}

// delayNextWrite must be called when a CAS of k starts.
func (c *keyCache) delayNextWrite(k *keyState) {
	interval := k.getPacingInterval(writePacingStep)
	if interval == 0 {
		return
	}
	k.isWriteDelayed = true
	c.scheduleAfter(interval, func() {
		k.isWriteDelayed = false
		if k.isWriteRequested {
			c.keysToWrite = append(c.keysToWrite, k)
		}
	})
}
