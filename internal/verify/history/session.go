package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"
)

type sessionKey struct {
	process uint32
	session uint64
}

// sessionRecord has the times of its process's clock, which order the calls of a session exactly.
type sessionRecord struct {
	sessionKey
	invoke, returned time.Duration
	event            eventIndex
}

func compareSessionRecords(a, b sessionRecord) int {
	if a.sessionKey != b.sessionKey {
		return cmp.Or(cmp.Compare(a.process, b.process), cmp.Compare(a.session, b.session))
	}
	return cmp.Or(cmp.Compare(a.invoke, b.invoke), cmp.Compare(a.event, b.event))
}

// sessionFloor is the lowest position that a session can be at, and the event that raised it there.
type sessionFloor struct {
	position uint64
	source   eventIndex
}

func (f *sessionFloor) raiseTo(other sessionFloor) {
	if other.position > f.position {
		*f = other
	}
}

// completion is a call of a session. After it is folded, floor also covers every earlier completion.
type completion struct {
	returned time.Duration
	floor    sessionFloor
}

// sessionProgress is the state of the pass over one session, in the order of invocation.
type sessionProgress struct {
	records        []sessionRecord
	processedCount int
	// completions holds the processed calls, in the order of their return. A call returns after its
	// invocation, so no later one is inserted among the first foldedCount.
	completions []completion
	foldedCount int
	isOnStack   bool
}

// hasProcessed reports whether every call that was invoked before limit is processed.
func (s *sessionProgress) hasProcessed(limit time.Duration) bool {
	return s.processedCount == len(s.records) || s.records[s.processedCount].invoke >= limit
}

func (s *sessionProgress) countReturned(limit time.Duration) int {
	return sort.Search(len(s.completions), func(index int) bool { return s.completions[index].returned >= limit })
}

// getFloor returns the floor from the calls that returned before limit. It requires hasProcessed(limit).
func (s *sessionProgress) getFloor(limit time.Duration) sessionFloor {
	count := s.countReturned(limit)
	if count == 0 {
		return sessionFloor{}
	}
	for s.foldedCount = max(s.foldedCount, 1); s.foldedCount < count; s.foldedCount++ {
		s.completions[s.foldedCount].floor.raiseTo(s.completions[s.foldedCount-1].floor)
	}
	return s.completions[count-1].floor
}

// groupSessions finds the calls of each session.
func (c *checker) groupSessions(ctx context.Context) error {
	found := make([][]*sessionProgress, c.workerCount)
	err := c.sessions.processPartitions(ctx, func(worker int, records []sessionRecord) {
		visitGroups(records, func(a, b *sessionRecord) bool { return a.sessionKey == b.sessionKey }, func(group []sessionRecord) {
			found[worker] = append(found[worker], &sessionProgress{records: group, completions: make([]completion, 0, len(group))})
		})
	})
	c.orderedProgress = slices.Concat(found...)
	c.progress = make(map[sessionKey]*sessionProgress, len(c.orderedProgress))
	for _, session := range c.orderedProgress {
		c.progress[session.records[0].sessionKey] = session
	}
	return err
}

// propagateFloors sets the floor of each row. Each read takes the lowest position that it can: all
// constraints on later events are lower bounds, so no other choice admits more histories.
func (c *checker) propagateFloors(ctx context.Context) error {
	ordered := c.orderedProgress
	err := runParallel(ctx, c.workerCount, len(ordered), func(_, index int) error {
		session := ordered[index]
		*session = sessionProgress{records: session.records, completions: session.completions[:0]}
		c.advanceToHandOff(session, never)
		return nil
	})
	if err != nil {
		return err
	}
	for _, session := range ordered {
		if err := cmp.Or(ctx.Err(), c.finishSession(session)); err != nil {
			return err
		}
	}
	return nil
}

// advanceToHandOff processes the calls invoked before limit, up to the next hand-off.
func (c *checker) advanceToHandOff(session *sessionProgress, limit time.Duration) {
	for !session.hasProcessed(limit) && c.rows[session.records[session.processedCount].event].kind != KindHandOff {
		c.processCall(session, sessionFloor{})
	}
}

func (c *checker) processCall(session *sessionProgress, merged sessionFloor) {
	record := &session.records[session.processedCount]
	row := &c.rows[record.event]
	floor := session.getFloor(record.invoke)
	row.floor, row.floorSource = floor.position, floor.source
	floor.raiseTo(merged)
	if row.role == roleSnapshot {
		if position := c.getPositions(record.event).findFirst(row.floor); position != infinity {
			floor.raiseTo(sessionFloor{position, record.event})
		}
	} else if row.outcome == OutcomeOK {
		floor.raiseTo(sessionFloor{row.version, record.event})
	}
	session.completions = slices.Insert(session.completions, session.countReturned(record.returned+1), completion{record.returned, floor})
	session.processedCount++
}

// finishSession processes the rest of first, and the parts of other sessions that its hand-offs
// need. A chain of hand-offs can be as long as the history, hence the explicit stack.
func (c *checker) finishSession(first *sessionProgress) error {
	type goal struct {
		session *sessionProgress
		limit   time.Duration
	}
	for stack := []goal{{first, never}}; len(stack) > 0; {
		session, limit := stack[len(stack)-1].session, stack[len(stack)-1].limit
		c.advanceToHandOff(session, limit)
		if session.isOnStack = !session.hasProcessed(limit); !session.isOnStack {
			stack = stack[:len(stack)-1]
			continue
		}
		index := session.records[session.processedCount].event
		event, _ := c.decodeEvent(index)
		switch source := c.progress[sessionKey{event.Source.Process, event.Source.Session}]; {
		case source == nil:
			c.processCall(session, sessionFloor{c.importedFloors[event.Source], index})
		case source.hasProcessed(event.Source.Time):
			c.processCall(session, source.getFloor(event.Source.Time))
		case source.isOnStack:
			return fmt.Errorf("check history: hand-offs form a cycle, at %s", c.describeEvent(index))
		default:
			stack = append(stack, goal{source, event.Source.Time})
		}
	}
	return nil
}
