package agent

import (
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file marks the versions that overflow the unresolved list (G11). journal/bug-cut-stops-collection.md has the safety argument.

// maxMarkedAttempts keeps the entries of marked versions below 1 MiB, which the other entries can reach by their keys.
const maxMarkedAttempts = 16384

// markedAttempts builds the entries without a key. Each covers the marked versions of one attempt from its prepareTs on.
type markedAttempts struct {
	entries   []*record.UnresolvedVersion
	byAttempt map[record.Attempt]*record.UnresolvedVersion
}

func newMarkedAttempts() *markedAttempts {
	return &markedAttempts{byAttempt: map[record.Attempt]*record.UnresolvedVersion{}}
}

func (m *markedAttempts) addVersion(stored *record.Version) {
	entry := m.byAttempt[stored.Attempt.Decode()]
	if entry == nil {
		entry = &record.UnresolvedVersion{Attempt: stored.Attempt, PrepareTs: stored.PrepareTs}
		m.entries, m.byAttempt[stored.Attempt.Decode()] = append(m.entries, entry), entry
	}
	entry.PrepareTs = min(entry.PrepareTs, stored.PrepareTs)
}

// marking marks versions after an ownership check. They and their intent records were stored before it, so every later owner loads them.
type marking struct {
	task
	collector *collector
	versions  []*version
}

// startMarking selects the versions at or below resolvedTs whose status shard does not answer.
func (c *collector) startMarking(resolvedTs hlc.Timestamp, markedAttemptCount int) {
	m, attempts := &marking{collector: c}, map[*attemptState]bool{}
	for k := range c.cache.activeKeys.iterateValues() {
		for _, v := range k.undecided {
			hasRoom := attempts[v.attempt] || markedAttemptCount+len(attempts) < c.config.MaxMarkedAttempts
			if !hasRoom || !v.isStored || v.stored.IsMarked || v.stored.PrepareTs > resolvedTs || !v.attempt.hasLateQuery() {
				continue
			}
			c.intentLog.listKey(k)
			if !k.hasPendingIntent() {
				m.versions, attempts[v.attempt] = append(m.versions, v), true
			}
		}
	}
	m.runner = m
	if len(m.versions) > 0 {
		c.wakeTask(&m.task)
	}
}

func (m *marking) makeProgress() {
	//mutation:G11.ownership replace m.collector.store.waitForOwnershipCheck(&m.task) => true
	if m.isEnded = m.collector.store.waitForOwnershipCheck(&m.task); !m.isEnded {
		return
	}
	for _, v := range m.versions {
		if v.state == versionUndecided && !v.stored.IsMarked {
			m.collector.countPath(pathVersionMarked)
			v.stored.IsMarked = true
			m.collector.maintainer.requestWrite(v.key)
		}
	}
}
