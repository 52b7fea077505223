package simulation

import (
	"cmp"
	"slices"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// transaction is what the oracle knows about one transaction ID.
type transaction struct {
	id record.ID
	// committed is the submission whose attempt the commit CAS named, or nil.
	committed        *submission
	committedAttempt record.Attempt
	commitTs         uint64
	// commitSequence is the time of the commit CAS, and acknowledgeSequence the first time at which
	// a client heard of it. Each is 0 until then.
	commitSequence, acknowledgeSequence uint64
	// commitTime is the simulated time of the commit CAS.
	commitTime time.Duration
	// revealSequence is the first time at which an agent sent the outcome COMMITTED, or 0.
	revealSequence uint64
	// hasFinalAbort reports that the store has held an ABORTED record with the final attempt.
	hasFinalAbort     bool
	isReportedAborted bool
}

func (t *transaction) String() string {
	return formatID(t.id) + " with commitTs " + formatTimestamp(t.commitTs)
}

func (t *transaction) isAcknowledgedBefore(sequence uint64) bool {
	return t.acknowledgeSequence != 0 && t.acknowledgeSequence < sequence
}

// callContext describes the start of a client call.
type callContext struct {
	startSequence uint64
	startTimeMs   int64
	// dependencyTs is the largest commit timestamp that the session had observed. The oracle
	// derives it from the commits, not from the session token.
	dependencyTs uint64
	// snapshotFloorTs is the timestamp up to which a read must return every write. It is dependencyTs,
	// or, if messages lose their clocks, dependencyTs at the first read of the call's transaction (R4).
	snapshotFloorTs uint64
}

// mayDependOn reports whether write can precede the call in its session's causal order.
func (c callContext) mayDependOn(write keyWrite) bool {
	return write.commitTs <= c.dependencyTs && write.commitSequence < c.startSequence
}

// submission is one request of a client to commit an ID.
type submission struct {
	callContext
	bounds []predicate
	keys   []*message.KeyPrepare
	// reads holds the reads of a read-write transaction.
	reads []observation
	// request is the first write of a one-shot request. It identifies retries.
	request *writer.Write
	// isRefused reports that the client heard that this submission did not commit.
	isCommitted, isRefused bool
	// afterTransactions must all have committed. unknownTransactions are the earlier commits of the
	// session whose outcome was unknown, and that were neither waived nor reported as aborted.
	afterTransactions, unknownTransactions []*transaction
}

// observation is what a client learned about one item at snapshotTs: that the part selected by
// read has a state, or that condition is true.
type observation struct {
	callContext
	key        string
	snapshotTs uint64
	condition  *record.Condition
	read       *message.KeyRead
	state      item
	hasMore    bool
	// bufferedOperations holds the earlier writes of the same transaction, which state includes.
	bufferedOperations []*record.Operation
	// ignoresExistence reports that only the entries of state are meaningful.
	ignoresExistence bool
	// isUpdatedPage marks a RANGE read of a read-write closure, which has no version.
	isUpdatedPage bool
	// requiresVersion reports that the version in state must cover the writes to every name (R1).
	requiresVersion bool
}

// keyWrite is the write of one committed transaction to one key.
type keyWrite struct {
	*transaction
	operations []*record.Operation
	names      nameSet
}

// oracle derives the correct answers from the commit CASes in the store and the requests of the
// clients, and compares them with what the clients received.
type oracle struct {
	*scheduler
	transactions      map[record.ID]*transaction
	attempts          map[record.Attempt]*submission
	retractedAttempts map[record.Attempt]bool
	commits           []*transaction
	// writes holds the committed writes of each key in commitTs order.
	writes       map[string][]keyWrite
	observations []observation
	views        []view
	ticketLog
	feedHistory
}

func newOracle(s *scheduler) *oracle {
	return &oracle{
		ticketLog: ticketLog{map[uint64][]issuedTicket{}, map[uint64]uint64{}},
		scheduler: s, transactions: map[record.ID]*transaction{},
		attempts: map[record.Attempt]*submission{}, retractedAttempts: map[record.Attempt]bool{}, writes: map[string][]keyWrite{},
	}
}

func (o *oracle) getTransaction(id record.ID) *transaction {
	if o.transactions[id] == nil {
		o.transactions[id] = &transaction{id: id}
	}
	return o.transactions[id]
}

func parseStatusKey(key string) record.ID {
	return record.ConvertUUID(uuid.UUID([]byte(key[len(record.StatusKeyPrefix):])))
}

// replayKey returns the state of key at timestamp, and the timestamp of the last write that a
// client would observe in the given names.
func (o *oracle) replayKey(key string, names nameSet, timestamp uint64) (state item, observedTs uint64) {
	for _, write := range o.writes[key] {
		if write.commitTs > timestamp {
			break
		}
		previous := state
		if state.applyOperations(write.operations, write.commitTs) {
			o.reportViolation("overflow", "%v overflows a counter of %s", write.transaction, key)
		}
		if state.differsFrom(&previous, names) {
			observedTs = write.commitTs
		}
	}
	return state, observedTs
}

// recordStatusWrite runs for every CAS that stores a status record.
func (o *oracle) recordStatusWrite(id record.ID, status *record.Status) {
	t := o.getTransaction(id)
	if status.State != record.Status_COMMITTED {
		t.hasFinalAbort = t.hasFinalAbort || status.AttemptNumber == record.FinalAttemptNumber
		return
	}
	attempt := record.Attempt{ID: id, Number: status.AttemptNumber, Nonce: status.AttemptNonce}
	switch {
	case o.attempts[attempt] == nil:
		o.reportViolation("false-commit", "no writer started the committed attempt %s", formatAttempt(attempt))
	case t.committed != nil && t.commitTs == status.CommitTs && t.committed == o.attempts[attempt]:
		// The record is rewritten with the same outcome.
	case t.committed != nil:
		o.reportViolation("double-commit", "%v commits again at %s", t, formatTimestamp(status.CommitTs))
	case o.attempts[attempt].isCommitted:
		o.reportViolation("double-commit", "one request commits again under the ID %s", formatID(id))
	case t.isReportedAborted || o.attempts[attempt].isRefused:
		o.reportViolation("abort-not-final", "%s commits after a client heard that it did not", formatAttempt(attempt))
	default:
		o.checkNotRetracted(attempt)
		o.attempts[attempt].isCommitted, t.committedAttempt = true, attempt
		t.committed, t.commitTs, t.commitSequence = o.attempts[attempt], status.CommitTs, o.nextSequence()
		t.commitTime = o.now
		o.recordCommit(t)
	}
}

func (o *oracle) recordCommit(t *transaction) {
	o.countPath("oracle: transaction committed")
	o.commits = append(o.commits, t)
	for _, key := range t.committed.keys {
		if len(key.Operations) == 0 {
			continue
		}
		writes := o.writes[key.Key]
		index, isEqual := slices.BinarySearchFunc(writes, t.commitTs, func(write keyWrite, commitTs uint64) int {
			return cmp.Compare(write.commitTs, commitTs)
		})
		if isEqual {
			o.reportViolation("equal-timestamps", "%v and %v both write %s", t, writes[index].transaction, key.Key)
		}
		o.writes[key.Key] = slices.Insert(writes, index, keyWrite{t, key.Operations, getWrittenNames(key.Operations)})
	}
	o.checkCommit(t)
}

// recordObservation checks a read, and returns the timestamp of the last write that it revealed.
func (o *oracle) recordObservation(read observation) uint64 {
	o.observations = append(o.observations, read)
	return o.checkObservation(&read)
}

// recordCommitted checks a report that t committed at commitTs, and returns commitTs.
func (o *oracle) recordCommitted(t *transaction, commitTs uint64) uint64 {
	if t.committed == nil || t.commitTs != commitTs {
		o.reportViolation("false-commit", "a client heard that %v committed at %s", t, formatTimestamp(commitTs))
	}
	t.acknowledgeSequence = cmp.Or(t.acknowledgeSequence, o.nextSequence())
	return t.commitTs
}

// recordAborted checks a report that t is aborted for good.
func (o *oracle) recordAborted(t *transaction) {
	if t.isReportedAborted = true; t.committed != nil {
		o.reportViolation("false-abort", "a client heard that %v aborted", t)
	}
}

// recordRefused checks a report that one submission did not commit.
func (o *oracle) recordRefused(request *submission) {
	if request.isRefused = true; request.isCommitted {
		o.reportViolation("false-abort", "a client heard that its request {%s} did not commit", formatKeyRequests(request.keys))
	}
}

// checkRequestIdentity checks a report that t committed the conditions and writes of request, or
// different ones if isReused is set.
func (o *oracle) checkRequestIdentity(t *transaction, request *submission, isReused bool) {
	switch {
	case t.committed == nil:
		o.reportViolation("false-commit", "a client heard that %s committed", formatID(t.id))
	case !isReused && t.committed != request && !slices.EqualFunc(t.committed.keys, request.keys, func(a, b *message.KeyPrepare) bool { return proto.Equal(a, b) }):
		o.reportViolation("false-commit", "a client heard that {%s} committed, but %v has {%s}",
			formatKeyRequests(request.keys), t, formatKeyRequests(t.committed.keys))
	case isReused && t.committed.request != nil && t.committed.request == request.request:
		o.reportViolation("false-reuse", "a retry of the same request heard that %v has different writes", t)
	}
}

// recordFailedCondition checks a report that condition is false on key, and returns the timestamp
// of the last write that the report revealed. The condition must be false in some state that is at
// least as new as the call requires, and that the session token after the call covers. With mayTrail, the
// token may cover an earlier state, if the condition is false in that and in each state between the two.
func (o *oracle) recordFailedCondition(call callContext, condition predicate, token uint64) uint64 {
	key, names, timestamp := condition.key, condition.names, uint64(0)
	for _, write := range o.writes[key] {
		if write.names&names != 0 && (write.isAcknowledgedBefore(call.startSequence) || call.mayDependOn(write)) {
			timestamp = write.commitTs
		}
	}
	state, observedTs := o.replayKey(key, names, timestamp)
	for _, write := range o.writes[key] {
		if write.commitTs > timestamp && condition.holds(state) {
			state, observedTs = o.replayKey(key, names, write.commitTs)
		}
	}
	if condition.holds(state) {
		o.reportViolation("false-conflict", "%s is reported false on %s, but it is true from %s on",
			condition.description, key, formatTimestamp(timestamp))
	} else if observedTs > token {
		if condition.mayTrail && !o.holdsBetween(condition, token, observedTs) {
			_, coveredTs := o.replayKey(key, names, token)
			return coveredTs
		}
		o.reportViolation("session", "%s is false on %s only from %s on, but the session token is %s",
			condition.description, key, formatTimestamp(observedTs), formatTimestamp(token))
	}
	return observedTs
}

// holdsBetween reports whether condition is true in any state from startTs to endTs.
func (o *oracle) holdsBetween(condition predicate, startTs, endTs uint64) bool {
	holdsAt := func(timestamp uint64) bool {
		state, _ := o.replayKey(condition.key, condition.names, timestamp)
		return condition.holds(state)
	}
	return holdsAt(startTs) || slices.ContainsFunc(o.writes[condition.key], func(write keyWrite) bool {
		return startTs < write.commitTs && write.commitTs <= endTs && holdsAt(write.commitTs)
	})
}

// checkHistory repeats the checks with all commits known: a later commit with an earlier timestamp
// invalidates reads and conditions that were right at the time.
func (o *oracle) checkHistory() {
	for key := range o.writes {
		o.replayKey(key, wholeItem, hlc.Infinity)
	}
	for index := range o.observations {
		o.checkObservation(&o.observations[index])
	}
	for _, t := range o.commits {
		o.checkCommit(t)
	}
	o.checkRealTimeOrder()
	o.checkFeedHistory()
}
