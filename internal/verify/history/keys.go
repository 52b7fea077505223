package history

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
)

// accessesPerTask is the number of accesses of a hot key that one task evaluates.
const accessesPerTask = 1 << 14

// access locates one write, condition or read in the files.
type access struct {
	// keyHash groups the accesses of a partition. Keys that share it are told apart by name.
	keyHash       uint32
	event         eventIndex
	frame, offset uint32
	kind          accessKind
}

func compareAccesses(a, b access) int {
	if a.keyHash != b.keyHash {
		return cmp.Compare(a.keyHash, b.keyHash)
	}
	return cmp.Compare(uint64(a.event)<<32|uint64(a.offset), uint64(b.event)<<32|uint64(b.offset))
}

func (c *checker) openAccess(a *access) decoder {
	return decoder{data: c.frames[a.frame].getEvents(), offset: int(a.offset)}
}

func (c *checker) decodeKey(a *access) string {
	input := c.openAccess(a)
	return input.readString()
}

func (c *checker) decodeAccess(a *access, o *observation) {
	input := c.openAccess(a)
	switch o.kind = a.kind; a.kind {
	case accessWrite:
		input.readWrite(&o.write)
	case accessRead:
		input.readRead(&o.read)
	default:
		input.readCondition(&o.condition)
	}
}

// keyReplay holds the buffers that one worker reuses from key to key.
type keyReplay struct {
	timeline
	observation observation
	committed   []versionedAccess
}

type versionedAccess struct {
	version uint64
	index   int
}

func (c *checker) checkKeys(ctx context.Context) error {
	replays := make([]*keyReplay, c.workerCount)
	return c.accesses.processPartitions(ctx, func(worker int, records []access) {
		if replays[worker] == nil {
			replays[worker] = &keyReplay{}
		}
		visitGroups(records, func(a, b *access) bool { return a.keyHash == b.keyHash }, func(group []access) {
			key := c.decodeKey(&group[0])
			if countPrefix(group, func(a *access) bool { return c.decodeKey(a) == key }) == len(group) {
				c.checkKey(ctx, group, replays[worker], &c.counts[worker])
				return
			}
			group = slices.Clone(group)
			slices.SortStableFunc(group, func(a, b access) int { return strings.Compare(c.decodeKey(&a), c.decodeKey(&b)) })
			visitGroups(group, func(a, b *access) bool { return c.decodeKey(a) == c.decodeKey(b) }, func(group []access) {
				c.checkKey(ctx, group, replays[worker], &c.counts[worker])
			})
		})
	})
}

// replayKey builds the timeline of the key that accesses share.
func (c *checker) replayKey(accesses []access, replay *keyReplay) {
	replay.clearAll()
	replay.committed = replay.committed[:0]
	for index := range accesses {
		if a := &accesses[index]; a.kind == accessWrite {
			switch row := &c.rows[a.event]; row.role {
			case roleCommitted:
				replay.committed = append(replay.committed, versionedAccess{row.version, index})
			case roleUncertain:
				c.decodeAccess(a, &replay.observation)
				replay.addUncertainWrite(row.start, &replay.observation.write)
			}
		}
	}
	slices.SortFunc(replay.committed, func(a, b versionedAccess) int {
		return cmp.Or(cmp.Compare(a.version, b.version), a.index-b.index)
	})
	for _, committed := range replay.committed {
		a := &accesses[committed.index]
		c.decodeAccess(a, &replay.observation)
		replay.applyWrite(a.event, &c.rows[a.event], &replay.observation.write)
	}
	replay.finishReplay()
}

func (c *checker) checkKey(ctx context.Context, accesses []access, replay *keyReplay, counts *workerCounts) {
	c.replayKey(accesses, replay)
	var total keyCounts
	if len(accesses) <= accessesPerTask {
		c.evaluateAccesses(accesses, &replay.timeline, &replay.observation, &total)
	} else {
		total = c.evaluateHotKey(ctx, accesses, &replay.timeline)
	}
	counts.SkippedCount += total.skippedCount
	if len(replay.writes) > 0 {
		counts.WrittenKeyCount++
		counts.ReadBackKeyCount += min(total.readBackCount, 1)
	}
}

type keyCounts struct{ skippedCount, readBackCount int }

// evaluateHotKey is evaluateAccesses in parallel: one key may be in every transaction.
func (c *checker) evaluateHotKey(ctx context.Context, accesses []access, t *timeline) (total keyCounts) {
	tasks := slices.Collect(slices.Chunk(accesses, accessesPerTask))
	counts := make([]keyCounts, len(tasks))
	// The only error is the cancellation of ctx, which the stage reports.
	_ = runParallel(ctx, c.workerCount, len(tasks), func(_, index int) error {
		c.evaluateAccesses(tasks[index], t, &observation{}, &counts[index])
		return nil
	})
	for _, count := range counts {
		total.skippedCount += count.skippedCount
		total.readBackCount += count.readBackCount
	}
	return total
}

// evaluateAccesses narrows the positions of the events of accesses. It only reads t.
func (c *checker) evaluateAccesses(accesses []access, t *timeline, o *observation, counts *keyCounts) {
	for index := range accesses {
		a := &accesses[index]
		row := &c.rows[a.event]
		if !isEvaluated(row, a.kind) {
			continue
		}
		c.decodeAccess(a, o)
		e := newEvaluation(t, row)
		e.set.interval = e.findWindow(o)
		e.matchValues(o)
		c.narrowPositions(a.event, e.set)
		if a.kind != accessWrite {
			row.realTime.raiseTo(e.findRealTimeBounds(o))
		}
		if e.isSkipped {
			counts.skippedCount++
		} else if a.kind == accessRead && o.read.Selection == SelectAll && row.start > t.lastEnd {
			counts.readBackCount++
		}
	}
}

func isEvaluated(row *eventRow, kind accessKind) bool {
	return row.role == roleCommitted || row.role == roleSnapshot && kind != accessWrite
}

func newEvaluation(t *timeline, row *eventRow) evaluation {
	e := evaluation{timeline: t, start: row.start, end: row.end}
	if row.role == roleCommitted {
		e.commitVersion = row.version
	}
	return e
}

// narrowPositions intersects the positions of event with set. Its other keys do the same concurrently.
func (c *checker) narrowPositions(event eventIndex, set positions) {
	row := &c.rows[event]
	updateAtomically(&row.low, func(low uint64) uint64 { return max(low, set.low) })
	updateAtomically(&row.high, func(high uint64) uint64 { return min(high, set.high) })
	if len(set.gaps) > 0 && !set.isEmpty() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.gaps[event] = append(c.gaps[event], set.gaps...)
		row.hasGaps = true
	}
}

func updateAtomically(value *atomic.Uint64, update func(uint64) uint64) {
	for {
		before := value.Load()
		if after := update(before); after == before || value.CompareAndSwap(before, after) {
			return
		}
	}
}
