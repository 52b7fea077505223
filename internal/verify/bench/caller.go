package bench

import (
	"context"
	"fmt"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// maxMoveCount bounds the rounds that a distributed check needs to follow a session.
const maxMoveCount = 3

// caller is a session whose calls are recorded in the history. It is not safe for concurrent use.
type caller struct {
	runner      *runner
	session     session
	sessionID   uint64
	driverIndex int
	event       history.Event
	// moveCount is the number of times that the session has moved between processes.
	moveCount int
	// isWriteAhead records intents whatever the recorder's mode, for calls that outlast a phase.
	isWriteAhead bool
}

// newLibraryCaller returns a caller with no history that uses the library, whatever Options.Via is.
func (r *runner) newLibraryCaller() *caller {
	sessionID := r.lastSessionID.Add(1)
	if r.options.System != nil {
		return &caller{runner: r, session: systemDriver{r.options.System}, sessionID: sessionID}
	}
	library := r.libraries[sessionID%uint64(len(r.libraries))]
	return &caller{runner: r, session: library.newSession(), sessionID: sessionID}
}

// newCaller returns a caller that resumes token on the driver at driverIndex, modulo the driver count.
func (r *runner) newCaller(driverIndex int, token jubilee.Token) (*caller, error) {
	driverIndex %= len(r.drivers)
	opened, err := r.drivers[driverIndex].openSession(token)
	if err != nil {
		return nil, fmt.Errorf("resume a session on client %d: %w", driverIndex, err)
	}
	return &caller{runner: r, session: opened, sessionID: r.lastSessionID.Add(1), driverIndex: driverIndex}, nil
}

// handOff returns a caller on the next client that knows only the token of c. It therefore does
// not settle the unknown commits of c. A refused token ends the run.
func (c *caller) handOff() *caller { return c.resumeToken(c.exportToken()) }

func (c *caller) exportToken() MovedToken {
	mark := c.runner.recorder.MarkSession(c.sessionID)
	token := c.session.getToken()
	if token != "" {
		c.runner.tokenSizes.LoadOrStore(len(token), nil)
	}
	return MovedToken{token, mark, c.moveCount}
}

func (c *caller) resumeToken(moved MovedToken) *caller {
	next, err := c.runner.newCaller(c.driverIndex+1, moved.Token)
	if err != nil {
		c.runner.abort(err)
		return c.runner.newLibraryCaller()
	}
	next.moveCount = moved.MoveCount
	c.runner.recorder.RecordHandOff(moved.Mark, next.sessionID)
	return next
}

// exchangeSession offers the session of c to another process, and continues one from another process
// if there is one. A session that has moved maxMoveCount times ends here.
func (c *caller) exchangeSession() *caller {
	if c.moveCount == maxMoveCount {
		return c.resumeToken(MovedToken{})
	}
	own := c.exportToken()
	offerToken(c.runner.outgoingTokens, MovedToken{own.Token, own.Mark, own.MoveCount + 1})
	select {
	case moved := <-c.runner.incomingTokens:
		return c.resumeToken(moved)
	default:
		return c.resumeToken(own)
	}
}

func (c *caller) read(ctx context.Context, transaction *workload.Transaction) reply {
	c.startEvent(history.KindRead)
	return c.recordRead(transaction, c.session.read(ctx, transaction.Reads))
}

// readInClosure is read with librarySession.readInClosure, for a caller from newLibraryCaller.
func (c *caller) readInClosure(ctx context.Context, transaction *workload.Transaction, runBetweenReads func()) {
	c.startEvent(history.KindRead)
	c.recordRead(transaction, c.session.(librarySession).readInClosure(ctx, transaction.Reads, runBetweenReads))
}

func (c *caller) recordRead(transaction *workload.Transaction, result reply) reply {
	if result.err != nil || !c.recordEvent(transaction, &result) || !transaction.IsContractorRead {
		return result
	}
	items := convertSlice(result.items, func(item jubilee.Item) workload.Item {
		return workload.Item{Exists: item.Exists, Value: item.Value, Fields: item.Fields}
	})
	if err := workload.CheckContractorRead(transaction, items); err != nil {
		c.runner.violations.add(err)
	}
	return result
}

// commit submits transaction once, and has an unknown outcome settled later.
func (c *caller) commit(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) reply {
	if c.isWriteAhead || c.runner.recorder.IsWriteAhead() {
		var err error
		if id, err = c.runner.recordIntent(ctx, id, transaction); err != nil {
			return newRefusal(failureUnavailable, err)
		}
	}
	c.startEvent(history.KindCommit)
	result := c.session.commit(ctx, id, transaction)
	c.recordEvent(transaction, &result)
	if result.outcome == history.OutcomeUnknown && result.id != uuid.Nil {
		c.runner.settler.scheduleSettlement(result.id, c.event.Return-c.event.Invoke)
	}
	if result.failureClass == failureIDReused {
		c.runner.violations.add(fmt.Errorf("P4 at most once: an identical resubmission was refused as different: %w", result.err))
	}
	return result
}

// newLocalID returns an ID on the shard of one of homeKeys, without a call to a coordinator.
func (r *runner) newLocalID(ctx context.Context, homeKeys ...string) (uuid.UUID, error) {
	if r.options.System != nil {
		return uuid.Nil, nil
	}
	return r.libraries[0].client.Load().NewTransactionID(ctx, homeKeys...)
}

// recordIntent makes it durable that transaction is about to be submitted under id, or under a new ID
// if that is zero. It returns the ID.
func (r *runner) recordIntent(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) (_ uuid.UUID, err error) {
	if id == uuid.Nil {
		var homeKeys []string // The library chooses among them, as it does for an ID of its own.
		if r.options.IDs != IDsRandom {
			for _, write := range transaction.Writes {
				homeKeys = append(homeKeys, write.Key)
			}
		}
		if id, err = r.newLocalID(ctx, homeKeys...); err != nil {
			return id, err
		}
	}
	now := r.recorder.GetTime()
	event := history.Event{Kind: history.KindCommit, ID: id, Invoke: now, Return: now}
	describeRequest(&event, transaction)
	if err = r.recorder.RecordIntent(&event); err != nil {
		r.abort(err)
	}
	return id, err
}

// recordRetry states, in write-ahead mode, that an update whose ID is aborted continues under the next.
func (r *runner) recordRetry(ctx context.Context, aborted, next uuid.UUID, transaction *workload.Transaction) error {
	if !r.recorder.IsWriteAhead() {
		return nil
	}
	now := r.recorder.GetTime()
	r.recorder.Record(&history.Event{Kind: history.KindCommit, Outcome: history.OutcomeAborted, ID: aborted, Invoke: now, Return: now})
	_, err := r.recordIntent(ctx, next, transaction)
	return err
}

func describeRequest(event *history.Event, transaction *workload.Transaction) {
	event.IsClosure = transaction.Kind == workload.Update
	for _, condition := range transaction.Conditions {
		kind := history.FieldExists
		if condition.Field == "" {
			kind = history.KeyExists
		}
		event.Conditions = append(event.Conditions, history.Condition{Kind: kind, Key: condition.Key, Name: condition.Field})
	}
	for index := range transaction.Writes {
		event.Writes = appendHistoryWrites(event.Writes, &transaction.Writes[index])
	}
}

func (c *caller) startEvent(kind history.Kind) {
	c.event.Reset()
	c.event.Kind, c.event.Session, c.event.Invoke = kind, c.sessionID, c.runner.recorder.GetTime()
}

// recordEvent completes the event and records it. It reports whether the reply has one item per selector.
func (c *caller) recordEvent(transaction *workload.Transaction, result *reply) bool {
	event := &c.event
	event.Return = c.runner.recorder.GetTime()
	event.Outcome, event.ID, event.Version = result.outcome, result.id, uint64(result.version)
	event.FailedConditionIndex = result.failedConditionIndex
	describeRequest(event, transaction)
	isComplete := len(result.items) == len(transaction.Reads)
	if isComplete && (result.outcome == history.OutcomeOK || result.outcome == history.OutcomeUnknown) {
		for index := range result.items {
			event.Reads = append(event.Reads, newHistoryRead(&transaction.Reads[index], &result.items[index]))
		}
	} else if result.outcome == history.OutcomeOK {
		c.runner.violations.add(fmt.Errorf("P5 no partial result: a read of %d keys, starting with %q, returned %d items",
			len(transaction.Reads), transaction.Reads[0].Key, len(result.items)))
	}
	c.runner.recorder.Record(event)
	return isComplete
}

var historyWriteKinds = [...]history.WriteKind{
	workload.Put: history.Put, workload.Delete: history.Delete, workload.SetField: history.SetField, workload.DeleteField: history.DeleteField,
}

func appendHistoryWrites(writes []history.Write, write *workload.Write) []history.Write {
	converted := history.Write{Kind: historyWriteKinds[write.Operation], Key: write.Key, Name: write.Field}
	if write.Operation == workload.Put || write.Operation == workload.SetField {
		converted.Value = history.HashValue(write.Value)
	}
	writes = append(writes, converted)
	for name, value := range write.Fields {
		writes = append(writes, history.Write{Kind: history.SetField, Key: write.Key, Name: name, Value: history.HashValue(value)})
	}
	return writes
}

func newHistoryRead(selector *workload.Selector, item *jubilee.Item) history.Read {
	read := history.Read{Key: selector.Key, Exists: item.Exists, Version: uint64(item.Version)}
	switch {
	case selector.Field != "":
		read.Selection, read.Entries = history.SelectNames, []history.Entry{{Name: selector.Field}}
		if item.Version.IsUnknown() {
			read.Version = 0
		}
		if value, exists := item.Fields[selector.Field]; exists {
			read.Entries[0].Field = history.HashValue(value)
		}
	case selector.RangeLimit > 0:
		read.Selection, read.StartAfter, read.HasMore = history.SelectRange, selector.RangeStartAfter, item.NextStartAfter != ""
		for name, value := range item.Fields {
			read.Entries = append(read.Entries, history.Entry{Name: name, Field: history.HashValue(value)})
		}
	default:
		read.Value = history.HashValue(item.Value)
		for name, value := range item.Fields {
			read.Digest.AddField(name, history.HashValue(value))
		}
		for name, value := range item.Counters {
			read.Digest.AddCounter(name, value)
		}
	}
	return read
}
