package simulation

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const workloadCallTimeout = 60 * time.Millisecond

// startWorkload starts the sessions. Each runs random calls until the fault phase ends.
func (s *simulation) startWorkload() {
	var host *writerHost
	for index := range s.sessionCount {
		if host == nil || s.drawChance(0.7) {
			host = s.startReplaceableWriter()
		}
		s.clients = append(s.clients, s.newClient(fmt.Sprintf("client%d", index), host))
		s.clients[index].scheduleCall()
	}
}

// startReplaceableWriter starts a writer whose clients move to a new one when it crashes. They
// keep what an application could have saved: the token and the unknown IDs.
func (s *simulation) startReplaceableWriter() *writerHost {
	host := s.startWriter()
	host.handleFault = func() {
		if !host.isCrashed {
			return
		}
		replacement := s.startReplaceableWriter()
		for index, previous := range s.clients {
			if previous.host == host {
				next := s.newClient(previous.name, replacement)
				next.mergeToken(previous)
				for _, t := range previous.unknownTransactions {
					next.session.AddUnknownID(t.id)
				}
				next.unknownTransactions, s.clients[index] = previous.unknownTransactions, next
				next.scheduleCall()
			}
		}
	}
	return host
}

func (c *client) scheduleCall() {
	c.schedule(c.drawDuration(0, 2*c.stepInterval), func() { c.host.runStep(c.runRandomCall) })
}

func (c *client) runRandomCall() {
	if !c.areFaultsEnabled {
		return
	}
	if c.drawChance(c.newWriterRate) {
		c.moveToNewWriter()
	} else {
		c.startRandomCall()
	}
}

func (c *client) moveToNewWriter() {
	if c.host = c.startReplaceableWriter(); c.drawChance(0.5) {
		c.resetSession()
	}
	c.host.runStep(c.startRandomCall)
}

func (c *client) resetSession() {
	c.session, c.dependencyTs, c.unknownTransactions = &writer.Session{}, 0, nil
}

func (c *client) startRandomCall() {
	if c.drawChance(c.handOffRate) {
		c.countPath("client: token handed off")
		c.mergeToken(choose(c.scheduler, c.clients...))
	}
	c.drawTimeout()
	switch {
	case c.drawChance(c.singleShardRate):
		key := choose(c.scheduler, c.keys...)
		c.resetSession()
		request := writer.CommitRequest{ID: c.host.writer.NewID(key), Writes: c.appendRandomWrites(nil, key)}
		c.commitRequest(request, func(*writer.Commit) { c.scheduleCall() })
	case c.drawChance(c.settleRate) && len(c.knownIDs) > 0:
		c.queryOutcome(c.drawKnownID(), c.drawChance(0.5), func(*writer.OutcomeQuery) { c.scheduleCall() })
	case c.drawChance(c.readRate):
		c.runRandomRead()
	default:
		c.runRandomWrite()
	}
}

func (c *client) drawTimeout() {
	if c.timeout = workloadCallTimeout; c.drawChance(c.shortDeadlineRate) {
		c.timeout = c.drawDuration(0, 8*time.Millisecond)
	}
}

func (c *client) runRandomRead() {
	if c.drawChance(c.closureRate) {
		body := closure{options: writer.TransactionOptions{IsReadOnly: true}, steps: c.drawSteps(false)}
		c.runClosure(body, func(*writer.Commit) { c.scheduleCall() })
		return
	}
	var conditions []writer.Condition
	if c.drawChance(c.conditionRate / 2) {
		conditions = append(conditions, c.drawCondition(choose(c.scheduler, c.keys...)))
	}
	c.readKeys(c.drawReads(3), conditions, func(*writer.Read) { c.scheduleCall() })
}

// writeCall submits one request, or one closure, under id.
type writeCall func(c *client, id record.ID, done func(*writer.Commit))

func (c *client) runRandomWrite() {
	var id record.ID
	host, call := c.host, c.drawWriteCall()
	hasSecondWriter, secondCall := c.drawChance(c.secondWriterRate), call
	if hasSecondWriter {
		secondCall = choose(c.scheduler, call, call, c.drawWriteCall(), nil)
	}
	isGenerated := !hasSecondWriter && !host.isGeneratingID && c.drawChance(0.5)
	if isGenerated {
		host.isGeneratingID = true
	} else {
		id = c.drawID()
	}
	if hasSecondWriter {
		c.scheduleSecondWriter(id, secondCall)
	}
	call(c, id, func(commit *writer.Commit) {
		if isGenerated {
			host.isGeneratingID = false
			if commit.Result.ID.IsValid() {
				c.knownIDs = append(c.knownIDs, commit.Result.ID)
			}
		}
		c.handleWriteResult(call, commit)
	})
}

func (c *client) handleWriteResult(call writeCall, commit *writer.Commit) {
	if unsettled, isUnsettled := errors.AsType[*writer.UnsettledCommitError](commit.Err); isUnsettled {
		c.countPath("client: commit held back by an unknown commit")
		if errors.Is(unsettled, writer.ErrIDOutOfRange) || c.drawChance(0.3) {
			c.waiveUnknownCommit(record.ConvertUUID(unsettled.ID))
		}
	}
	if errors.Is(commit.Err, writer.ErrOutcomeUnknown) && c.drawFault(0.4) {
		c.countPath("client: ID retried after an unknown outcome")
		c.drawTimeout()
		call(c, commit.Result.ID, func(retry *writer.Commit) { c.handleWriteResult(call, retry) })
		return
	}
	c.scheduleCall()
}

// scheduleSecondWriter makes another process submit id, or settle it if call is nil. Its session
// then continues as one of the workload's, by handing its token to it.
func (c *client) scheduleSecondWriter(id record.ID, call writeCall) {
	c.schedule(choose(c.scheduler, c.drawLatency(), c.drawLongDelay(c.maxDelay)), func() {
		if !c.areFaultsEnabled {
			return
		}
		c.countPath("client: second writer of one ID")
		second := c.newClient(c.name+"-second", c.startWriter())
		handOff := func() { choose(c.scheduler, c.clients...).mergeToken(second) }
		second.host.runStep(func() {
			if call == nil {
				second.queryOutcome(id, true, func(*writer.OutcomeQuery) { handOff() })
			} else {
				call(second, id, func(*writer.Commit) { handOff() })
			}
		})
	})
}

func (c *client) drawWriteCall() writeCall {
	var afterIDs []record.ID
	if len(c.knownIDs) > 0 && c.drawChance(c.settleRate) {
		afterIDs = append(afterIDs, c.drawKnownID())
	}
	if c.drawChance(c.closureRate) {
		steps, shouldFail := c.drawSteps(true), c.drawChance(0.05)
		return func(caller *client, id record.ID, done func(*writer.Commit)) {
			caller.runClosure(closure{options: writer.TransactionOptions{ID: id, AfterIDs: afterIDs}, steps: steps, shouldFail: shouldFail}, done)
		}
	}
	var conditions []writer.Condition
	var writes []writer.Write
	for index, key := range c.drawKeys(3) {
		hasCondition := c.drawChance(c.conditionRate)
		if hasCondition {
			conditions = append(conditions, c.drawCondition(key))
		}
		if index == 0 || !hasCondition || c.drawChance(0.4) {
			writes = c.appendRandomWrites(writes, key)
		}
	}
	return func(caller *client, id record.ID, done func(*writer.Commit)) {
		caller.commitRequest(writer.CommitRequest{ID: id, AfterIDs: afterIDs, Conditions: conditions, Writes: writes}, done)
	}
}

func (c *client) drawSteps(hasWrites bool) []closureStep {
	steps := make([]closureStep, choose(c.scheduler, 1, 2, 2, 3))
	hasEarlierWrite := false
	for index := range steps {
		steps[index] = closureStep{keys: c.drawReads(2), needsExistence: c.drawChance(0.5)}
		for _, read := range steps[index].keys {
			if hasEarlierWrite && read.Selection == message.KeyRead_RANGE { // The writer refuses that.
				read.Selection, read.StartAfter, read.Limit, read.IsDescending = message.KeyRead_ALL, "", 0, false
			}
			read.IgnoresVersion = hasWrites && read.Selection == message.KeyRead_RANGE
		}
		if hasWrites && (index == len(steps)-1 || c.drawChance(0.2)) {
			hasEarlierWrite = true
			steps[index].getWrites = func([]*message.KeyState) (writes []writer.Write) {
				for _, key := range c.drawKeys(2) {
					writes = c.appendRandomWrites(writes, key)
				}
				return writes
			}
		}
	}
	return steps
}

func (c *client) drawID() record.ID {
	id := c.host.writer.NewID(choose(c.scheduler, "", choose(c.scheduler, c.keys...)))
	c.knownIDs = append(c.knownIDs, id)
	return id
}

// drawKnownID returns an ID that some client has used, most often a recent one.
func (s *simulation) drawKnownID() record.ID {
	age := s.random.IntN(min(len(s.knownIDs), choose(s.scheduler, 2, 4, 30)))
	return s.knownIDs[len(s.knownIDs)-1-age]
}

// drawKeys returns up to maxCount different keys.
func (s *simulation) drawKeys(maxCount int) []string {
	keys := make([]string, 1+s.random.IntN(min(maxCount, len(s.keys))))
	for index, keyIndex := range s.random.Perm(len(s.keys))[:len(keys)] {
		keys[index] = s.keys[keyIndex]
	}
	return keys
}

func (s *simulation) drawName() string { return entryNames[s.random.IntN(s.nameCount)] }

// drawValue returns a value that no other write has.
func (s *simulation) drawValue() []byte {
	s.valueCount++
	return strconv.AppendInt([]byte("v"), s.valueCount, 10)
}

func (s *simulation) drawDelta() int64 {
	if s.drawChance(s.largeDeltaRate) {
		return choose[int64](s.scheduler, math.MaxInt64/2+1, math.MaxInt64/2+1, math.MinInt64/2-1, math.MaxInt64-1000)
	}
	if s.drawChance(s.smallDeltaRate) {
		return s.random.Int64N(3)
	}
	return 1 + s.random.Int64N(999)
}

func (s *simulation) drawReads(maxCount int) (reads []*message.KeyRead) {
	for _, key := range s.drawKeys(maxCount) {
		read := &message.KeyRead{Key: key}
		kind := s.random.IntN(8)
		if s.drawChance(s.pageRate) {
			kind = 3
		}
		switch kind {
		case 0, 1:
			read.Selection, read.Names = message.KeyRead_NAMES, []string{s.drawName()}
		case 2:
			read.Selection, read.Names = message.KeyRead_NAMES, []string{"b", s.drawName()}
		case 3:
			read.Selection, read.StartAfter, read.Limit = message.KeyRead_RANGE, choose(s.scheduler, "", s.drawName()), choose[uint32](s.scheduler, 1, 2, 10)
			read.IsDescending = s.drawChance(s.descendingRate)
		case 4:
			read.Selection = choose(s.scheduler, message.KeyRead_METADATA, message.KeyRead_ALL)
		}
		reads = append(reads, read)
	}
	return reads
}

func (s *simulation) appendRandomWrites(writes []writer.Write, key string) []writer.Write {
	for range choose(s.scheduler, 1, 1, 1, 2) {
		write := writer.Write{Key: key}
		switch {
		case s.drawChance(s.deleteRate):
			write.Kind = record.Operation_DELETE
		case !s.drawChance(s.entryRate):
			write.Kind, write.Value = record.Operation_PUT, s.drawValue()
			if s.drawChance(0.5) {
				write.Fields = map[string][]byte{s.drawName(): s.drawValue(), s.drawName(): {}}
				write.Counters = map[string]int64{s.drawName(): s.drawDelta()}
			}
		case s.drawChance(s.smallDeltaRate):
			write.Kind, write.Name, write.Delta = record.Operation_ADD_COUNTER, s.drawName(), choose[int64](s.scheduler, -2, -1, -1, 1, 1, 2)
			if s.drawChance(0.85) {
				write.Bounds = &writer.CounterBounds{Min: choose[int64](s.scheduler, 0, -2, math.MinInt64), Max: choose[int64](s.scheduler, 2, 3, math.MaxInt64)}
			}
		case s.drawChance(0.4):
			write.Kind, write.Name, write.Delta = record.Operation_ADD_COUNTER, s.drawName(), s.drawDelta()
		case s.drawChance(0.7):
			write.Kind, write.Name, write.Value = record.Operation_SET_FIELD, s.drawName(), s.drawValue()
		default:
			write.Kind, write.Name = record.Operation_DELETE_FIELD, s.drawName()
		}
		writes = append(writes, write)
	}
	return writes
}

// drawCondition returns a condition on key that is, in most cases, true of the newest committed state.
func (s *simulation) drawCondition(key string) writer.Condition {
	state, _ := s.oracle.replayKey(key, wholeItem, hlc.Infinity)
	name := s.drawName()
	target := state.entries[getNameIndex(name)]
	candidates := [...]writer.Condition{
		{Kind: record.Condition_VERSION_EQUALS, Version: state.version},
		{Kind: record.Condition_KEY_EXISTS},
		{Kind: record.Condition_KEY_ABSENT},
		{Kind: record.Condition_FIELD_EQUALS, Name: name, Value: []byte(target.field)},
		{Kind: record.Condition_FIELD_EXISTS, Name: name},
		{Kind: record.Condition_FIELD_ABSENT, Name: name},
		{Kind: record.Condition_COUNTER_EQUALS, Name: name, Counter: target.counter},
		{Kind: record.Condition_COUNTER_ABSENT, Name: name},
	}
	for {
		condition := candidates[s.random.IntN(len(candidates))]
		if condition.Key = key; state.satisfiesCondition(convertCondition(condition)) || s.drawChance(0.15) {
			return condition
		}
	}
}
