package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// outcomeWait implements AWAIT_OUTCOMES (S6). The clock has passed snapshotTs, so no new version can commit at or below it.
type outcomeWait struct {
	keyRequest
	snapshotTs hlc.Timestamp
	// pendingKeys may have an unresolved version at or below snapshotTs. Such a key is not evicted.
	pendingKeys []*keyState
}

func (r *outcomeWait) releaseResources() {}

func (r *outcomeWait) makeProgress() {
	a := r.agent
	if !a.intentLog.hasLoadedIntents {
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
		return
	}
	if r.pendingKeys == nil {
		r.pendingKeys = slices.AppendSeq([]*keyState{}, a.activeKeys.iterateValues())
	}
	for ; len(r.pendingKeys) > 0; r.pendingKeys = r.pendingKeys[1:] {
		if v := r.pendingKeys[0].findUnresolved(r.snapshotTs); v != nil {
			r.hasWaited = true
			r.waitForKey(v.key, v.attempt)
			return
		}
	}
	if a.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(a.wrapSnapshotReply(&message.SnapshotReply{}))
	}
}

// findUnresolved returns a version with a prepareTs at or below timestamp that is not durably resolved, or nil.
func (k *keyState) findUnresolved(timestamp hlc.Timestamp) *version {
	if index := slices.IndexFunc(k.unresolved, func(v *version) bool { return v.stored.PrepareTs <= timestamp }); index >= 0 {
		return k.unresolved[index]
	}
	return nil
}
