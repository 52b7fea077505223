package agent

import "time"

// contentionPeriod is how long a hot key counts as contended after a read has found several undecided versions.
const contentionPeriod = time.Second

// awaitOtherNames refreshes the undecided versions of k that affect only the item's version in a read of named fields (R1).
// It does nothing on a contended key, where almost every read would wait.
func (r *readRequest) awaitOtherNames(k *keyState) {
	now := r.agent.now
	if len(k.undecided) > 1 && k.writeRate.isHot(now) {
		k.contendedUntil = now + contentionPeriod
	}
	if now < k.contendedUntil {
		return
	}
	requiredCount := len(r.refreshes)
	r.awaitVersions(k, &wholeFootprint, nil, nil)
	for _, added := range r.refreshes[requiredCount:] {
		added.isOptional = true
	}
}

// skipBlockedVersions removes the next awaited versions that are expired, or whose status query is late (G12).
func (f *refresh) skipBlockedVersions() {
	for v := f.findAwaited(); v != nil && (v.state == versionExpired || v.attempt.hasLateQuery()); v = f.findAwaited() {
		f.awaited = f.awaited[1:]
	}
}
