package agent

import "jubilee.example/jubilee/internal/protocol/record"

// This file recognizes the requests that arrive after the outcome of their attempt.

const (
	// holdersPerGeneration covers about a second of the updates of a few hot keys.
	holdersPerGeneration = 1024
	// abortsPerGeneration exceeds the large Prepares that a client queues for one node. It fills a map of 2,048 slots.
	abortsPerGeneration = 1792
)

// recentMap retains its latest two generations of entries.
type recentMap[Key comparable, Value any] struct{ current, previous map[Key]Value }

func (m *recentMap[Key, Value]) findValue(key Key) (value Value, isFound bool) {
	if value, isFound = m.current[key]; !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}

func (m *recentMap[Key, Value]) addValue(key Key, value Value, generationSize int) {
	if m.current == nil || len(m.current) == generationSize {
		m.current, m.previous = map[Key]Value{}, m.current
	}
	m.current[key] = value
}

// recordCommittedHolder must precede the release of the reservations of committed.
func (t *lockTable) recordCommittedHolder(committed record.Attempt) {
	if len(t.reservations[committed.ID]) > 0 {
		t.committedHolders.addValue(committed.ID, committed, holdersPerGeneration)
	}
}

func (r *prepareRequest) isLateCopy() bool {
	committed, _ := r.agent.locks.committedHolders.findValue(r.attempt.ID)
	_, isAborted := r.agent.abortedAttempts.findValue(hashAttempt(r.attempt.Attempt))
	return committed == r.attempt.Attempt || isAborted
}
