package simulation

import (
	"errors"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// client is one session of an application. It makes one call at a time, and passes every result
// to the oracle. Its methods must run in a step of its writer's process.
type client struct {
	*simulation
	name    string
	host    *writerHost
	session *writer.Session
	// timeout bounds each call.
	timeout time.Duration
	// dependencyTs is the largest commit timestamp that the session has observed.
	dependencyTs uint64
	// unknownTransactions holds the commits that ended with an unknown outcome and were neither waived nor reported as aborted.
	unknownTransactions []*transaction
}

const (
	defaultCallTimeout = 300 * time.Millisecond
	// oneShotReservationRate is low because no commit ends these turns, so each delays writes until its timeout.
	oneShotReservationRate = 0.02
)

func (s *simulation) newClient(name string, host *writerHost) *client {
	return &client{simulation: s, name: name, host: host, session: &writer.Session{}, timeout: defaultCallTimeout}
}

// mergeToken passes the session token of other to c.
func (c *client) mergeToken(other *client) {
	c.session.RaiseToken(other.session.GetToken())
	c.dependencyTs = max(c.dependencyTs, other.dependencyTs)
}

func (c *client) startCall() callContext {
	return callContext{startSequence: c.nextSequence(), startTimeMs: c.getWallTimeMs(), dependencyTs: c.dependencyTs, snapshotFloorTs: c.dependencyTs}
}

// observeTimestamp records that a result revealed the write with commitTs (T2).
func (c *client) observeTimestamp(commitTs uint64) { c.dependencyTs = max(c.dependencyTs, commitTs) }

// requireValid reports an error of a constructor: the workload makes only valid requests.
func (c *client) requireValid(err error) bool {
	if err != nil {
		c.reportViolation("unexpected-error", "%s: a valid request is refused: %v", c.name, err)
	}
	return err == nil
}

func convertCondition(condition writer.Condition) *record.Condition {
	return &record.Condition{
		Kind: condition.Kind, Name: condition.Name, Value: condition.Value, Counter: condition.Counter, Version: condition.Version,
	}
}

// readKeys runs a one-shot read.
func (c *client) readKeys(keys []*message.KeyRead, conditions []writer.Condition, done func(*writer.Read)) {
	read, err := writer.NewRead(c.shardCount, c.session, keys, conditions)
	if !c.requireValid(err) {
		return
	}
	if c.drawFault(oneShotReservationRate) {
		c.countPath("client: one-shot read reserved its keys")
		c.requireValid(read.ReserveKeys(c.host.writer.NewID()))
	}
	call, indexes := c.startCall(), c.drawReferences(read, keys)
	if c.isTracing() {
		c.logEvent("%s READ on %s: %s %v", c.name, c.host.name, formatMessage(&message.ReadRequest{Keys: keys}), conditions)
	}
	c.host.runOperation(read, c.timeout, func() {
		observations := append(c.collectObservations(call, keys, read), c.collectReferences(call, indexes, read)...)
		for _, condition := range conditions {
			observations = append(observations, observation{callContext: call, key: condition.Key, condition: convertCondition(condition)})
		}
		if read.Err == nil {
			c.recordSnapshot(observations, read.Result.SnapshotTs)
		} else if errors.Is(read.Err, writer.ErrConditionFailed) {
			c.recordView(observations, read.Result.SnapshotTs)
		}
		if failure, isFailure := errors.AsType[*writer.ConditionError](read.Err); isFailure {
			c.checkFailedCondition(call, conditions[failure.Index], newReadPredicate)
		}
		done(read)
	})
}

func (c *client) collectObservations(call callContext, keys []*message.KeyRead, read *writer.Read) (observations []observation) {
	if c.isTracing() {
		c.logEvent("%s READ RESULT at %s: %s error=%v", c.name, formatTimestamp(read.Result.SnapshotTs),
			formatMessage(&message.ReadReply{States: read.Result.States}), read.Err)
	}
	if read.Err != nil {
		c.checkRefusal(read.Err)
		return nil
	}
	c.countPath("client: read completed")
	if read.Result.RoundCount > 1 {
		c.countPath("client: read needed several rounds")
	}
	for index, key := range keys {
		state := read.Result.States[index]
		observations = append(observations, observation{
			callContext: call, key: key.Key, read: key, state: convertKeyState(state), hasMore: state.HasMore,
			requiresVersion: !key.IgnoresVersion && !state.IsVersionUnknown,
		})
	}
	return observations
}

// recordSnapshot states that all observations hold at snapshotTs.
func (c *client) recordSnapshot(observations []observation, snapshotTs uint64) {
	for _, read := range observations {
		read.snapshotTs = snapshotTs
		c.observeTimestamp(c.oracle.recordObservation(read))
	}
	c.recordView(observations, snapshotTs)
}

func (c *client) recordView(observations []observation, snapshotTs uint64) {
	seen := view{description: c.name, timestamp: snapshotTs}
	seen.addObservations(observations)
	c.oracle.views = append(c.oracle.views, seen)
}

func (c *client) checkRefusal(err error) {
	if errors.Is(err, writer.ErrInvalidArgument) {
		c.countPath("client: write refused as a possible overflow")
		if c.largeDeltaRate == 0 {
			c.requireValid(err)
		}
	}
}

func (c *client) checkConditionError(call callContext, conditions []writer.Condition, writes []writer.Write, err error) {
	failure, isFailure := errors.AsType[*writer.ConditionError](err)
	if !isFailure {
		return
	}
	if afterID := record.ConvertUUID(failure.AfterID); afterID.IsValid() {
		c.countPath("client: after-transaction not committed")
		c.removeUnknownTransaction(afterID)
		mayBeFromFuture := afterID.GetTimeMs() > call.startTimeMs+(c.agentConfig.IDFutureTolerance-c.maxClusterTimeError).Milliseconds()
		if !mayBeFromFuture && !c.mayBeExpired(afterID) {
			c.oracle.recordAborted(c.oracle.getTransaction(afterID))
		}
		return
	}
	if !failure.IsCounterBound {
		c.checkFailedCondition(call, conditions[failure.Index], newCommitPredicate)
		return
	}
	c.countPath("client: counter bound failed")
	bound := newBoundPredicate(writes, failure.Index)
	c.observeTimestamp(c.oracle.recordFailedCondition(call, bound, c.session.GetToken()))
	if len(conditions) > 0 {
		c.checkBoundWithConditions(bound, conditions)
	}
}

// checkBoundWithConditions requires a state in which bound is false and every condition is true (C15).
func (c *client) checkBoundWithConditions(bound predicate, conditions []writer.Condition) {
	keys, timestamps := []string{bound.key}, []uint64{0}
	for _, condition := range conditions {
		keys = append(keys, condition.Key)
	}
	for _, key := range keys {
		for _, write := range c.oracle.writes[key] {
			timestamps = append(timestamps, write.commitTs)
		}
	}
	explainsFailure := func(timestamp uint64) bool {
		state, _ := c.oracle.replayKey(bound.key, wholeItem, timestamp)
		return !bound.holds(state) && !slices.ContainsFunc(conditions, func(condition writer.Condition) bool {
			state, _ := c.oracle.replayKey(condition.Key, wholeItem, timestamp)
			return !state.satisfiesCondition(convertCondition(condition))
		})
	}
	if !slices.ContainsFunc(timestamps, explainsFailure) {
		c.reportViolation("false-conflict", "%s is reported false on %s, but holds in every state that satisfies %v", bound.description, bound.key, conditions)
	}
}

func (c *client) checkFailedCondition(call callContext, failed writer.Condition, newPredicate func(string, *record.Condition) predicate) {
	c.countPath("client: condition failed")
	c.observeTimestamp(c.oracle.recordFailedCondition(call, newPredicate(failed.Key, convertCondition(failed)), c.session.GetToken()))
}

// newSubmission describes request to the oracle.
func (c *client) newSubmission(request *writer.CommitRequest) *submission {
	created := &submission{callContext: c.startCall(), unknownTransactions: slices.Clone(c.unknownTransactions)}
	created.setBounds(request.Writes)
	for _, id := range request.AfterIDs {
		created.afterTransactions = append(created.afterTransactions, c.oracle.getTransaction(id))
	}
	for _, key := range c.keys {
		keyRequest := message.KeyPrepare{Key: key, Operations: convertWrites(request.Writes, key)}
		for _, condition := range request.Conditions {
			if condition.Key == key {
				keyRequest.Conditions = append(keyRequest.Conditions, convertCondition(condition))
			}
		}
		if len(keyRequest.Operations)+len(keyRequest.Conditions) > 0 {
			created.keys = append(created.keys, &keyRequest)
		}
	}
	return created
}

// convertWrites returns the operations that writes perform on key.
func convertWrites(writes []writer.Write, key string) (operations []*record.Operation) {
	for _, write := range writes {
		if write.Key != key {
			continue
		}
		operations = append(operations, &record.Operation{Kind: write.Kind, Name: write.Name, Value: write.Value, Delta: write.Delta})
		for _, name := range entryNames {
			if value, isSet := write.Fields[name]; isSet {
				operations = append(operations, &record.Operation{Kind: record.Operation_SET_FIELD, Name: name, Value: value})
			}
			if delta, isSet := write.Counters[name]; isSet {
				operations = append(operations, &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: name, Delta: delta})
			}
		}
	}
	return operations
}

// commitRequest runs a one-shot commit.
func (c *client) commitRequest(request writer.CommitRequest, done func(*writer.Commit)) {
	commit, err := writer.NewCommit(c.shardCount, c.session, request)
	if !c.requireValid(err) {
		return
	}
	submitted := c.newSubmission(&request)
	submitted.request = &request.Writes[0]
	c.runCommit(commit, request.ID, submitted, func() {
		c.checkConditionError(submitted.callContext, request.Conditions, request.Writes, commit.Err)
		if isReused := errors.Is(commit.Err, writer.ErrIDReused); commit.Err == nil || isReused {
			c.oracle.checkRequestIdentity(c.oracle.getTransaction(commit.Result.ID), submitted, isReused)
		}
		done(commit)
	})
}

// runCommit runs commit. id is zero if the writer generates it.
func (c *client) runCommit(commit *writer.Commit, id record.ID, submitted *submission, done func()) {
	host := c.host
	if id.IsValid() {
		host.submissions[id] = submitted
	} else {
		host.generatedIDSubmission = submitted
	}
	if c.isTracing() {
		c.logEvent("%s COMMIT on %s: %s %s", c.name, host.name, formatID(id), formatKeyRequests(submitted.keys))
	}
	host.runOperation(commit, c.timeout, func() {
		delete(host.submissions, id)
		if c.isTracing() {
			c.logEvent("%s COMMIT RESULT %s at %s error=%v", c.name, formatID(commit.Result.ID), formatTimestamp(commit.Result.CommitTs), commit.Err)
		}
		c.recordCommitResult(commit, submitted)
		done()
	})
}

func (c *client) recordCommitResult(commit *writer.Commit, submitted *submission) {
	t := c.oracle.getTransaction(commit.Result.ID)
	c.checkRefusal(commit.Err)
	if aborted, isAborted := errors.AsType[*writer.PredecessorAbortedError](commit.Err); isAborted {
		c.countPath("client: commit failed after an aborted predecessor")
		for _, id := range aborted.IDs {
			c.recordAborted(c.oracle.getTransaction(record.ConvertUUID(id)))
		}
	}
	switch {
	case commit.Err == nil:
		c.countPath("client: commit succeeded")
		c.observeTimestamp(c.oracle.recordCommitted(t, commit.Result.CommitTs))
		return
	case errors.Is(commit.Err, writer.ErrOutcomeUnknown):
		c.countPath("client: commit outcome unknown")
		c.unknownTransactions = append(c.unknownTransactions, t)
		return
	case errors.Is(commit.Err, writer.ErrIDReused):
		c.countPath("client: ID reused with different writes")
	case errors.Is(commit.Err, writer.ErrNotCommitted) && t.id.IsValid():
		c.countPath("client: commit aborted")
		c.recordAborted(t)
	}
	c.oracle.recordRefused(submitted)
}

// recordAborted handles a result that reports t as aborted. Later commits need not follow it.
func (c *client) recordAborted(t *transaction) {
	c.oracle.recordAborted(t)
	c.removeUnknownTransaction(t.id)
}

func (c *client) removeUnknownTransaction(id record.ID) {
	c.unknownTransactions = slices.DeleteFunc(c.unknownTransactions, func(t *transaction) bool { return t.id == id })
}

// waiveUnknownCommit stops ordering the session's commits after id.
func (c *client) waiveUnknownCommit(id record.ID) {
	c.session.RemoveUnknownID(id)
	c.removeUnknownTransaction(id)
}

// queryOutcome runs Settle if shouldAbort is set, and otherwise GetOutcome.
func (c *client) queryOutcome(id record.ID, shouldAbort bool, done func(*writer.OutcomeQuery)) {
	query, err := writer.NewOutcomeQuery(c.session, id, shouldAbort)
	if !c.requireValid(err) {
		return
	}
	call, t := c.startCall(), c.oracle.getTransaction(id)
	c.logEvent("%s QUERY on %s: %s shouldAbort=%v", c.name, c.host.name, formatID(id), shouldAbort)
	c.host.runOperation(query, c.timeout, func() {
		c.logEvent("%s QUERY RESULT %v error=%v", c.name, query.Result.State, query.Err)
		if query.Err == nil {
			c.checkOutcome(call, t, shouldAbort, query.Result)
		}
		done(query)
	})
}

func (c *client) checkOutcome(call callContext, t *transaction, shouldAbort bool, result writer.OutcomeResult) {
	c.countPath("client: outcome query returned " + result.State.String())
	switch result.State {
	case message.Outcome_COMMITTED:
		c.observeTimestamp(c.oracle.recordCommitted(t, result.CommitTs))
	case message.Outcome_ABORTED:
		c.recordAborted(t)
	case message.Outcome_EXPIRED:
		if !c.mayBeExpired(t.id) {
			c.reportViolation("false-expiry", "%s is reported as expired, but is within the retention period", formatID(t.id))
		}
	case message.Outcome_UNDECIDED:
		if shouldAbort || t.isAcknowledgedBefore(call.startSequence) {
			c.reportViolation("stale-outcome", "%v is reported as undecided; shouldAbort is %v", t, shouldAbort)
		}
	}
}
