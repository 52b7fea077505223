package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Versions may order two commits on disjoint keys against real time, so positions alone do not decide
// P7. The causes of an event are the writes that its reads and conditions see, and the causes of
// those. An event violates P7 if it misses a write that was acknowledged before a cause was submitted.

// realTimeBounds relates the writes that an event sees and misses to the interval of its call. Each
// field combines by maximum.
type realTimeBounds struct {
	// causeAfterStart is how long after the start of the call its latest cause was submitted, or 0.
	causeAfterStart time.Duration
	// missedBeforeEnd is how long before the end of the call a missed write was first acknowledged, or 0.
	missedBeforeEnd time.Duration
	// mayInheritCause is set if the event sees a concurrent transaction that has reads or conditions.
	mayInheritCause bool
}

// atomicRealTimeBounds is the realTimeBounds of a row, which its keys raise concurrently.
type atomicRealTimeBounds struct {
	causeAfterStart, missedBeforeEnd atomic.Uint64
	mayInheritCause                  atomic.Bool
}

func (a *atomicRealTimeBounds) loadBounds() realTimeBounds {
	return realTimeBounds{time.Duration(a.causeAfterStart.Load()), time.Duration(a.missedBeforeEnd.Load()), a.mayInheritCause.Load()}
}

func (a *atomicRealTimeBounds) raiseTo(bounds realTimeBounds) {
	updateAtomically(&a.causeAfterStart, func(value uint64) uint64 { return max(value, uint64(bounds.causeAfterStart)) })
	updateAtomically(&a.missedBeforeEnd, func(value uint64) uint64 { return max(value, uint64(bounds.missedBeforeEnd)) })
	if bounds.mayInheritCause {
		a.mayInheritCause.Store(true)
	}
}

func (r *eventRow) violatesRealTimeOrder() bool {
	bounds := r.realTime.loadBounds()
	return bounds.missedBeforeEnd > 0 && r.end-bounds.missedBeforeEnd < r.start+bounds.causeAfterStart
}

// findRealTimeBounds counts a write as seen if every position of e.set includes it, and as missed if none does.
func (e *evaluation) findRealTimeBounds(o *observation) (bounds realTimeBounds) {
	lowest, highest := e.set.low, e.set.high-1
	if e.commitVersion != 0 {
		lowest, highest = e.commitVersion-1, e.commitVersion
	}
	e.visitOverlappingWrites(o, func(writes writeOrder) {
		seenCount := series[writeTimes](writes).countSteps(lowest)
		if seenCount > 0 {
			seen := &writes[seenCount-1].value
			bounds.causeAfterStart = max(bounds.causeAfterStart, seen.start-e.start)
			bounds.mayInheritCause = bounds.mayInheritCause || seen.observerEnd > e.start
		}
		later := writes[seenCount:]
		if missed := later[series[writeTimes](later).countSteps(highest):]; len(missed) > 0 {
			bounds.missedBeforeEnd = max(bounds.missedBeforeEnd, e.end-missed[0].value.end)
		}
	})
	return bounds
}

// dependentCommit is a committed transaction with a cause that was submitted after the transaction
// itself. Its fields are exported for encoding/gob.
type dependentCommit struct {
	Version    uint64
	CauseStart time.Duration
	Writes     []Write
}

// gatherCommits returns the concatenation of the lists that all peers pass.
type gatherCommits func([]dependentCommit) ([]dependentCommit, error)

func (c *checker) propagateLocalCauses(ctx context.Context) error {
	return c.propagateCauses(ctx, func(commits []dependentCommit) ([]dependentCommit, error) { return commits, nil })
}

// propagateCauses passes the latest cause of each dependentCommit to the events that see it. Each
// iteration follows one link of every chain.
func (c *checker) propagateCauses(ctx context.Context, gather gatherCommits) error {
	var raised, observers []eventIndex
	for index := range c.rows {
		bounds := c.rows[index].realTime.loadBounds()
		if bounds.causeAfterStart > 0 {
			raised = append(raised, eventIndex(index))
		}
		if bounds.mayInheritCause {
			observers = append(observers, eventIndex(index))
		}
	}
	for {
		commits, err := gather(c.listDependentCommits(raised))
		if err != nil || len(commits) == 0 {
			return err
		}
		timelines, raisedByWorker := buildCauseTimelines(commits), make([][]eventIndex, c.workerCount)
		err = runParallel(ctx, c.workerCount, len(observers), func(worker, index int) error {
			if c.inheritCauses(observers[index], timelines) {
				raisedByWorker[worker] = append(raisedByWorker[worker], observers[index])
			}
			return nil
		})
		if err != nil {
			return err
		}
		raised = slices.Concat(raisedByWorker...)
	}
}

func (c *checker) listDependentCommits(raised []eventIndex) (commits []dependentCommit) {
	for _, index := range raised {
		if row := &c.rows[index]; row.role == roleCommitted {
			event, _ := c.decodeEvent(index)
			commits = append(commits, dependentCommit{row.version, row.start + row.realTime.loadBounds().causeAfterStart, event.Writes})
		}
	}
	return commits
}

// buildCauseTimelines replays commits by key, as if each had been submitted at its CauseStart.
func buildCauseTimelines(commits []dependentCommit) map[string]*timeline {
	slices.SortFunc(commits, func(a, b dependentCommit) int { return cmp.Compare(a.Version, b.Version) })
	timelines := map[string]*timeline{}
	for _, commit := range commits {
		row := &eventRow{start: commit.CauseStart, version: commit.Version}
		for index := range commit.Writes {
			write := &commit.Writes[index]
			if timelines[write.Key] == nil {
				timelines[write.Key] = &timeline{}
			}
			timelines[write.Key].applyWrite(noEvent, row, write)
		}
	}
	for _, t := range timelines {
		t.finishReplay()
	}
	return timelines
}

// inheritCauses reports whether timelines gave the event a later cause.
func (c *checker) inheritCauses(index eventIndex, timelines map[string]*timeline) (isRaised bool) {
	row := &c.rows[index]
	position := c.getPositions(index).findFirst(row.floor)
	event, _ := c.decodeEvent(index)
	visitElements(event, func(key string, kind accessKind, element int) {
		if kind == accessWrite || timelines[key] == nil {
			return
		}
		e := newEvaluation(timelines[key], row)
		e.set.interval = interval{position, infinity}
		o := newObservation(event, kind, element)
		if delay := e.findRealTimeBounds(&o).causeAfterStart; delay > row.realTime.loadBounds().causeAfterStart {
			row.realTime.raiseTo(realTimeBounds{causeAfterStart: delay})
			if isRaised = true; row.violatesRealTimeOrder() {
				c.inheritedCauseKeys.Store(index, key)
			}
		}
	})
	return isRaised
}

func (c *checker) explainRealTimeOrder(event eventIndex) Violation {
	row := &c.rows[event]
	total := row.realTime.loadBounds()
	inheritedKey, isInherited := c.inheritedCauseKeys.Load(event)
	var newer, older *constraint
	seen, missed := noEvent, noEvent
	for _, k := range c.buildConstraints(event) {
		if k.kind == accessWrite {
			continue
		}
		e := newEvaluation(k.timeline, row)
		e.set.interval = k.window
		e.matchValues(&k.observation)
		bounds := e.findRealTimeBounds(&k.observation)
		if bounds.missedBeforeEnd == total.missedBeforeEnd {
			older, missed = k, c.findWriterByTime(k, func(writer *eventRow) bool { return row.end-writer.end == total.missedBeforeEnd })
		}
		if bounds.causeAfterStart == total.causeAfterStart {
			newer, seen = k, c.findWriterByTime(k, func(writer *eventRow) bool { return writer.start-row.start == total.causeAfterStart })
		} else if k.key == inheritedKey {
			newer, seen = k, k.findWriter(e.set.low)
		}
	}
	summary := "a call missed a transaction that was acknowledged before one that it saw was submitted"
	if isInherited {
		summary = "a call missed a transaction that was acknowledged before a dependency of one that it saw was submitted"
	}
	if newer == nil || older == nil { // Two transactions with one version can be replayed in either order.
		return c.buildViolation(RealTimeOrder, summary, nil, event)
	}
	return c.buildViolation(RealTimeOrder, fmt.Sprintf("%s: %s, but %s", summary, newer, older), []string{newer.key, older.key}, missed, seen, event)
}

// findWriterByTime returns a committed write of the key of k whose row matches, or noEvent.
func (c *checker) findWriterByTime(k *constraint, isMatch func(*eventRow) bool) eventIndex {
	for _, a := range k.accesses {
		if row := &c.rows[a.event]; a.kind == accessWrite && row.role == roleCommitted && isMatch(row) {
			return a.event
		}
	}
	return noEvent
}
