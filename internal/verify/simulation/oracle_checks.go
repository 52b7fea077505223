package simulation

import (
	"fmt"

	"jubilee.example/jubilee/internal/protocol/message"
)

func (r *observation) getNames() nameSet {
	switch {
	case r.condition != nil:
		return getReadConditionNames(r.condition)
	case getWrittenNames(r.bufferedOperations) == wholeItem:
		return 0
	case r.read.IgnoresVersion && r.read.Selection == message.KeyRead_RANGE:
		return r.getPageNames()
	case r.read.Selection != message.KeyRead_NAMES || r.requiresVersion:
		return wholeItem
	}
	var names nameSet
	if !r.ignoresExistence {
		names = wholeItemBit
	}
	for _, name := range r.read.Names {
		names |= getNameSet(name)
	}
	return names
}

// getPageNames returns the names that a page depends on: those up to its last, or all later ones if it is the last page.
func (r *observation) getPageNames() nameSet {
	var names, skippedNames nameSet
	for index, name := range iterateNames(r.read) {
		if !followsPageStart(name, r.read) {
			continue
		}
		if skippedNames |= getNameSet(name); !r.hasMore || r.state.entries[index] != (entry{}) {
			names = skippedNames
		}
	}
	return names | wholeItemBit
}

func (r *observation) String() string {
	if r.condition != nil {
		return fmt.Sprintf("the true condition {%s} on %s", formatMessage(r.condition), r.key)
	}
	return fmt.Sprintf("the result %v of the read {%s}", r.state, formatMessage(r.read))
}

// matchesState reports whether the observation is right for state. Without requiresVersion, the version in a read of named
// entries may trail writes to other names. A buffered write has no version.
func (r *observation) matchesState(state item) bool {
	if r.condition != nil {
		return state.satisfiesCondition(r.condition)
	}
	state.applyOperations(r.bufferedOperations, state.version)
	expected, hasMore := state.selectPart(r.read)
	if r.ignoresExistence {
		expected.exists = r.state.exists
	}
	if r.isUpdatedPage {
		expected.version = 0
	}
	isTrailing := !r.requiresVersion && (r.read.Selection == message.KeyRead_NAMES || r.read.IgnoresVersion) && r.state.version < expected.version
	if isTrailing || r.ignoresExistence || len(r.bufferedOperations) > 0 {
		expected.version = r.state.version
	}
	return expected == r.state && hasMore == r.hasMore
}

// checkObservation checks atomicity, recency and session order of one read, and returns the
// timestamp of the last write that it revealed.
func (o *oracle) checkObservation(r *observation) uint64 {
	names := r.getNames()
	state, observedTs := o.replayKey(r.key, names, r.snapshotTs)
	if !r.matchesState(state) {
		o.reportViolation("snapshot", "%v is at %s, where the item is %v", r, formatTimestamp(r.snapshotTs), state)
	}
	for _, write := range o.writes[r.key] {
		isAcknowledged := write.isAcknowledgedBefore(r.startSequence)
		if write.commitTs <= r.snapshotTs || !isAcknowledged && write.commitTs > r.snapshotFloorTs && !r.mayDependOn(write) {
			continue
		}
		if _, requiredTs := o.replayKey(r.key, names, write.commitTs); requiredTs != write.commitTs {
			continue // The read does not reveal this write.
		}
		if isAcknowledged {
			o.reportViolation("stale-read", "%v at %s omits the acknowledged %v", r, formatTimestamp(r.snapshotTs), write.transaction)
		} else {
			o.reportViolation("session", "%v at %s omits %v, but the session had observed %s",
				r, formatTimestamp(r.snapshotTs), write.transaction, formatTimestamp(r.dependencyTs))
		}
	}
	return observedTs
}

// checkCommit checks that t is serializable at its commit timestamp and ordered after what preceded it.
func (o *oracle) checkCommit(t *transaction) {
	request := t.committed
	if t.commitTs <= request.dependencyTs {
		o.reportViolation("session", "%v is not above %s, which its session had observed", t, formatTimestamp(request.dependencyTs))
	}
	for _, earlier := range request.afterTransactions {
		if earlier.committed == nil || earlier.commitTs >= t.commitTs {
			o.reportViolation("after-transaction", "%v had to follow a commit of %v", t, earlier)
		}
	}
	for _, earlier := range request.unknownTransactions {
		if earlier != t && (earlier.commitTs >= t.commitTs || earlier.committed == nil) {
			o.reportViolation("session-order", "%v does not follow a commit of %v, an earlier transaction of its session", t, earlier)
		}
	}
	o.checkBounds(t)
	for _, key := range request.keys {
		o.checkKeyRequest(t, key)
	}
	for index := range request.reads {
		read := &request.reads[index]
		if state, _ := o.replayKey(read.key, wholeItem, t.commitTs-1); !read.matchesState(state) {
			o.reportViolation("serializability", "%v relies on %v, but the item before its commit is %v", t, read, state)
		}
	}
}

func (o *oracle) checkKeyRequest(t *transaction, key *message.KeyPrepare) {
	state, _ := o.replayKey(key.Key, wholeItem, t.commitTs-1)
	var names nameSet
	if len(key.Operations) > 0 { // Each write changes the version of the whole item.
		names = wholeItem
	}
	for _, condition := range key.Conditions {
		names |= getTrueConditionNames(condition)
		if !state.satisfiesCondition(condition) {
			o.reportViolation("condition", "%v has the condition {%s} on %s, but the item before its commit is %v",
				t, formatMessage(condition), key.Key, state)
		}
	}
	for _, write := range o.writes[key.Key] {
		if write.commitTs > t.commitTs && write.names&names != 0 && write.isAcknowledgedBefore(t.committed.startSequence) {
			o.reportViolation("write-order", "%v precedes %v on %s, which was acknowledged before it started", t, write.transaction, key.Key)
		}
	}
}
