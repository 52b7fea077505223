package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/google/uuid"
)

// expiryTolerance covers the difference between the cluster's time and this process's clock.
const expiryTolerance = time.Second

type violation struct{ Kind, Detail string }

type checker struct {
	violations   []violation
	transactions map[sequence]*transaction
	// knownCommitted has, for each committed transaction, the end of the first call that showed it.
	knownCommitted map[sequence]sequence
	// submissionStarts has the start of the first call that submitted each transaction.
	submissionStarts map[sequence]sequence
	// latestDependencies caches findLatestDependency.
	latestDependencies map[sequence]sequence
	versionsByID       map[string]string
	graph              graph
	lacksFinalReads    bool
}

// checkHistory returns the violations of a history. It finds every lost write only if final reads cover every set.
func checkHistory(h *history, idRetention time.Duration) []violation {
	k := &checker{
		transactions: map[sequence]*transaction{}, knownCommitted: map[sequence]sequence{},
		submissionStarts: map[sequence]sequence{}, latestDependencies: map[sequence]sequence{},
		versionsByID: map[string]string{}, graph: graph{successors: map[sequence][]sequence{}}, lacksFinalReads: h.lacksFinalReads,
	}
	bodiesByID, callsByID := map[string][]*transaction{}, map[string][]*call{}
	for _, t := range h.transactions {
		k.transactions[t.Number] = t
		bodiesByID[t.ID] = append(bodiesByID[t.ID], t)
	}
	for _, c := range h.calls {
		k.checkCall(c)
		if c.ID != "" {
			callsByID[c.ID] = append(callsByID[c.ID], c)
		}
	}
	for id, calls := range callsByID {
		k.checkOutcomes(bodiesByID[id], calls)
		k.checkExpiries(calls, h.lossAcceptances, idRetention)
	}
	if k.lacksFinalReads {
		k.inferPredecessorCommits(h.transactions, callsByID)
	}
	for _, t := range h.transactions {
		k.addCausalEdges(t)
	}
	k.checkSessionRefusals(h)
	k.checkSets(h)
	if cycle := k.graph.findCycle(); cycle != nil {
		k.addViolation("cycle", "no serial order explains these calls and transactions (negative numbers are states of sets): %v", cycle)
	}
	return k.violations
}

func (k *checker) addViolation(kind, format string, arguments ...any) {
	k.violations = append(k.violations, violation{kind, fmt.Sprintf(format, arguments...)})
}

func (k *checker) isCommitted(number sequence) bool { return k.knownCommitted[number] != 0 }

func (k *checker) markCommitted(number sequence, evidence *call) {
	if !k.isCommitted(number) || evidence.End < k.knownCommitted[number] {
		k.knownCommitted[number] = evidence.End
	}
}

// checkCall checks what one call shows by itself.
func (k *checker) checkCall(c *call) {
	if c.Result == resultInvalid {
		k.addViolation("invalid-reply", "%s", formatJSON(c))
	}
	if c.Result == resultStale {
		k.addViolation("stale-watch", "%s", formatJSON(c))
	}
	if c.Result == resultStarved {
		k.addViolation("read-progress", "%s", c.Message)
	}
	if containsStoredValue(c.Message) {
		k.addViolation("disclosure", "the error of call %d contains a stored value", c.Number)
	}
	if c.Result == resultCommitted && c.Transaction != 0 {
		k.markCommitted(c.Transaction, c)
	}
	for _, read := range c.Sets {
		for _, member := range read.Members {
			if t := k.transactions[member]; t == nil || !slices.Contains(t.SetKeys, read.Key) {
				k.addViolation("unwritten-member", "call %d sees %d in %q", c.Number, member, read.Key)
			} else {
				k.markCommitted(member, c)
			}
		}
		if !read.IsScan && read.Count != int64(len(read.Members)) {
			k.addViolation("wrong-count", "call %d sees %d members and the count %d in %q", c.Number, len(read.Members), read.Count, read.Key)
		}
	}
	for _, parent := range c.Parents {
		k.graph.addEdge(parent, c.Number)
	}
	k.checkAccounts(c)
	k.checkBoard(c)
}

// checkExpiries checks the calls of one ID. It may expire within idRetention only after the start of an acceptance,
// if its time or its first call precedes the end of that acceptance.
func (k *checker) checkExpiries(calls []*call, acceptances []lossAcceptance, idRetention time.Duration) {
	for _, c := range calls {
		if c.Result != resultExpired {
			continue
		}
		idTime := time.Unix(uuid.MustParse(c.ID).Time().UnixTime())
		isBeforeLoss := slices.ContainsFunc(acceptances, func(a lossAcceptance) bool {
			return a.start < c.End && (idTime.Before(a.endTime) || slices.ContainsFunc(calls, func(other *call) bool { return other.Start < a.end }))
		})
		if age := c.EndTime.Sub(idTime); age < idRetention-expiryTolerance && !isBeforeLoss {
			k.addViolation("early-expiry", "the ID is %s old: %s", age, formatJSON(c))
		}
	}
}

// checkOutcomes checks that the replies about one ID agree with each other and with the reads.
func (k *checker) checkOutcomes(bodies []*transaction, calls []*call) {
	addViolation := func(kind string) { k.addViolation(kind, "%s %s", formatJSON(bodies), formatJSON(calls)) }
	var commits, aborts []*call
	for _, c := range calls {
		if c.Result == resultCommitted || c.Result == resultReused {
			commits = append(commits, c)
		} else if isAbort(c) {
			aborts = append(aborts, c)
		}
	}
	if len(commits) > 0 && len(bodies) == 1 {
		k.markCommitted(bodies[0].Number, commits[0])
	}
	isUnobserved := !slices.ContainsFunc(bodies, func(t *transaction) bool { return k.isCommitted(t.Number) })
	// candidates are the bodies that can have committed, if no call shows which one has.
	var candidates []*transaction
	if k.lacksFinalReads && isUnobserved && len(commits) > 0 && len(aborts) == 0 {
		candidates = slices.DeleteFunc(slices.Clone(bodies), func(t *transaction) bool {
			return isEverySubmissionRefused(t, calls) || slices.ContainsFunc(commits, func(c *call) bool { return c.Transaction == t.Number })
		})
	}
	if len(candidates) == 1 {
		k.markCommitted(candidates[0].Number, commits[0])
	}
	committed := slices.DeleteFunc(slices.Clone(bodies), func(t *transaction) bool { return !k.isCommitted(t.Number) })
	switch {
	case len(committed) > 1:
		addViolation("two-bodies")
	case len(committed) == 1 && len(aborts) > 0:
		addViolation("aborted-and-committed")
	case len(committed) == 0 && len(commits) > 0 && len(candidates) == 0:
		addViolation("lost-commit")
	case len(committed) == 1 && isEverySubmissionRefused(committed[0], calls):
		addViolation("refused-and-committed")
	case len(committed) == 1:
		for _, c := range commits {
			k.markCommitted(committed[0].Number, c)
			if c.Result == resultReused {
				if c.Transaction == committed[0].Number {
					addViolation("false-reuse")
				}
				continue
			}
			if version, isKnown := k.versionsByID[c.ID]; isKnown && version != c.Version {
				addViolation("two-versions")
			}
			k.versionsByID[c.ID] = c.Version
			k.graph.addEdge(committed[0].Number, c.Number)
		}
	}
	for _, c := range calls {
		if c.Result == resultUndecided && slices.ContainsFunc(slices.Concat(commits, aborts), func(decided *call) bool { return decided.End < c.Start }) {
			addViolation("undecided-again")
		}
	}
}

func isAbort(c *call) bool { return c.Result == resultAborted || c.Result == resultConditionFailed }

func isEverySubmissionRefused(t *transaction, calls []*call) bool {
	return !slices.ContainsFunc(calls, func(c *call) bool { return c.Transaction == t.Number && !c.IsRefused })
}

// inferPredecessorCommits takes a commit as the evidence that its required predecessor has committed, unless a
// reply about the predecessor denies that. The checks of the sets then report a read that misses the predecessor.
func (k *checker) inferPredecessorCommits(transactions []*transaction, callsByID map[string][]*call) {
	inferredEnds := map[sequence]sequence{}
	for _, t := range transactions {
		if !t.RequiresPredecessor || !k.isCommitted(t.Number) || k.isCommitted(t.Predecessor) {
			continue
		}
		predecessor, end := k.transactions[t.Predecessor], k.knownCommitted[t.Number]
		if calls := callsByID[predecessor.ID]; !slices.ContainsFunc(calls, isAbort) && !isEverySubmissionRefused(predecessor, calls) {
			inferredEnds[t.Predecessor] = min(end, cmp.Or(inferredEnds[t.Predecessor], end))
		}
	}
	maps.Copy(k.knownCommitted, inferredEnds)
}

// addCausalEdges orders a committed transaction after its session's history and its predecessor.
func (k *checker) addCausalEdges(t *transaction) {
	if !k.isCommitted(t.Number) {
		return
	}
	for _, parent := range t.Parents {
		k.graph.addEdge(parent, t.Number)
	}
	if k.isCommitted(t.Predecessor) {
		k.graph.addEdge(t.Predecessor, t.Number)
	} else if t.RequiresPredecessor {
		k.addViolation("uncommitted-predecessor", "%s", formatJSON(t))
	}
}
