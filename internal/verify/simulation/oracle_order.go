package simulation

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
)

// view is a set of item parts that one read, one run of a closure, the conditions of one commit or
// one pinned snapshot saw at timestamp.
type view struct {
	description string
	timestamp   uint64
	parts       []viewPart
	bounds      []predicate
}

type viewPart struct {
	key   string
	names nameSet
	// version is the item's version in the result, which can reveal a write to other names.
	version uint64
}

func (v *view) addObservations(observations []observation) {
	for index := range observations {
		read := &observations[index]
		v.parts = append(v.parts, viewPart{read.key, read.getNames(), read.state.version})
	}
}

// getConditionView returns what the conditions and the reads of the committed transaction t saw.
func (t *transaction) getConditionView() view {
	result := view{description: "a commit", timestamp: t.commitTs - 1, bounds: t.committed.bounds}
	result.addObservations(t.committed.reads)
	for index := range t.committed.reads {
		if read := &t.committed.reads[index]; read.isUpdatedPage {
			result.parts[index].names = read.getPageNames()
		}
	}
	for _, key := range t.committed.keys {
		for _, condition := range key.Conditions {
			result.parts = append(result.parts, viewPart{key: key.Key, names: getTrueConditionNames(condition)})
			if condition.Kind == record.Condition_KEY_EXISTS { // It also reveals a write that has created the item.
				result.bounds = append(slices.Clip(result.bounds), newConditionPredicate(key.Key, condition, wholeItem))
			}
		}
	}
	return result
}

// checkRealTimeOrder checks P7: a view that has a transaction, directly or through the conditions of
// others, has every write that was acknowledged before that transaction was submitted.
func (o *oracle) checkRealTimeOrder() {
	latestSeen := map[*transaction]*transaction{}
	for _, v := range o.views {
		o.checkView(v, latestSeen)
	}
	for _, t := range o.commits {
		o.checkView(t.getConditionView(), latestSeen)
	}
}

func (o *oracle) checkView(v view, latestSeen map[*transaction]*transaction) {
	latest := o.findLatestSubmitted(v, nil, latestSeen)
	if latest == nil {
		return
	}
	for _, part := range v.parts {
		for _, write := range o.writes[part.key] {
			if write.commitTs > v.timestamp && write.names&part.names != 0 && write.isAcknowledgedBefore(latest.committed.startSequence) {
				o.reportViolation("real-time-order", "%s at %s sees %v, but omits from %s the write of %v, which was acknowledged before that was submitted",
					v.description, formatTimestamp(v.timestamp), latest, part.key, write.transaction)
			}
		}
	}
}

// findLatestSubmitted returns the last to be submitted of latest, which may be nil, and the transactions
// that v sees. latestSeen caches that result for the conditions of each transaction.
func (o *oracle) findLatestSubmitted(v view, latest *transaction, latestSeen map[*transaction]*transaction) *transaction {
	for _, bound := range v.bounds {
		if seen := o.findRevealedWrite(bound, v.timestamp); seen != nil && (latest == nil || seen.committed.startSequence > latest.committed.startSequence) {
			latest = seen
		}
	}
	for _, part := range v.parts {
		for _, write := range o.writes[part.key] {
			if write.commitTs > v.timestamp || write.names&part.names == 0 && write.commitTs != part.version {
				continue
			}
			seen := latestSeen[write.transaction]
			if seen == nil {
				seen = o.findLatestSubmitted(write.getConditionView(), write.transaction, latestSeen)
				latestSeen[write.transaction] = seen
			}
			if latest == nil || seen.committed.startSequence > latest.committed.startSequence {
				latest = seen
			}
		}
	}
	return latest
}
