package main

// checkRealTimeOrder checks that a call that sees a transaction, or one that depends on it, also sees every
// commit that any call had shown before that transaction was submitted. The reads of a commit are those of a call.
func (k *checker) checkRealTimeOrder(calls []*call, sets map[string]*setHistory) {
	for _, c := range calls {
		if start, isKnown := k.submissionStarts[c.Transaction]; !isKnown || c.Start < start {
			k.submissionStarts[c.Transaction] = c.Start
		}
	}
	delete(k.submissionStarts, 0)
	for _, c := range calls {
		if len(c.Sets) > 0 && !c.Sets[0].IsScan {
			k.checkCallOrder(c, sets)
		}
	}
}

func (k *checker) checkCallOrder(c *call, sets map[string]*setHistory) {
	cause := k.findLatestCause(0, c.Sets)
	if k.submissionStarts[cause] < c.Start {
		return // checkRecency covers the commits that were shown before the call.
	}
	for _, read := range c.Sets {
		for _, t := range sets[read.Key].writers {
			if shown := k.knownCommitted[t.Number]; c.Start < shown && shown < k.submissionStarts[cause] && !containsMember(read.Members, t.Number) {
				k.addViolation("real-time-order", "%s call %d sees transaction %d or a dependent one, but misses %d in %q, which call %d had shown before %[3]d was submitted",
					c.Method, c.Number, cause, t.Number, read.Key, shown)
				return
			}
		}
	}
}

// findLatestCause returns the last to be submitted among cause, the members of reads, and their dependencies.
func (k *checker) findLatestCause(cause sequence, reads []setRead) sequence {
	for _, read := range reads {
		for _, member := range read.Members {
			cause = k.selectLaterSubmission(cause, k.findLatestDependency(member))
		}
	}
	return cause
}

// findLatestDependency returns the last to be submitted among a transaction and those that it depends on, in any number of steps.
func (k *checker) findLatestDependency(number sequence) sequence {
	latest, isKnown := k.latestDependencies[number]
	if isKnown || k.transactions[number] == nil {
		return latest
	}
	t := k.transactions[number]
	k.latestDependencies[number] = number // It ends the recursion in a history with a cycle.
	latest = k.findLatestCause(number, t.Reads)
	if t.RequiresPredecessor {
		latest = k.selectLaterSubmission(latest, k.findLatestDependency(t.Predecessor))
	}
	k.latestDependencies[number] = latest
	return latest
}

func (k *checker) selectLaterSubmission(a, b sequence) sequence {
	if k.submissionStarts[b] > k.submissionStarts[a] {
		return b
	}
	return a
}
