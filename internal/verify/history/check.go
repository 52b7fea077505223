package history

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// checker holds one history while it is checked. The stages run in the order of Check:
//
//  1. loadEvents makes one row per event, and partitions the events by ID, key and session.
//  2. resolveOutcomes decides, per ID, whether it committed, with which version and which writes.
//  3. checkKeys replays each key in version order, and narrows each event's admissible positions.
//  4. propagateFloors carries the lowest admissible position forward through the sessions.
//  5. propagateCauses carries submission times forward through the reads and conditions of commits.
//  6. validateEvents requires of each event an admissible position, and real-time order.
type checker struct {
	workerCount, partitionCount int

	// hasRemoteKeys leaves the accesses to distributedChecker.shuffleKeys.
	hasRemoteKeys bool

	files    []*parsedFile
	frames   []loadedFrame
	rows     []eventRow
	ids      *partitioned[idRecord]
	accesses *partitioned[access]
	sessions *partitioned[sessionRecord]
	versions *partitioned[versionRecord]
	counts   []workerCounts

	progress        map[sessionKey]*sessionProgress
	orderedProgress []*sessionProgress
	// importedFloors has the floors of the tokens that come from the files of other peers.
	importedFloors map[Mark]uint64
	// inheritedCauseKeys maps an event that violates P7 through a chain to the key on which it saw that chain.
	inheritedCauseKeys sync.Map

	// mutex guards the rest, which few events touch.
	mutex sync.Mutex
	// resubmissions lists, for a row with roleCommitted, the other submissions that may have won.
	resubmissions map[eventIndex][]eventIndex
	// gaps completes the positions of the rows with hasGaps.
	gaps           map[eventIndex][]interval
	findings       []finding
	violationCount int
}

type workerCounts struct {
	Report
	accessCount int
	_           [64]byte // Keeps the workers on separate cache lines.
}

// finding is a violation whose text is built only if it is among the earliest.
type finding struct {
	event   eventIndex
	explain func() Violation
}

// CheckFiles checks the history that the files at paths form together. An error means that there
// is no verdict; violations are in the Report.
func CheckFiles(ctx context.Context, paths ...string) (*Report, error) {
	files, err := ReadFiles(paths...)
	if err != nil {
		return nil, err
	}
	return Check(ctx, files...)
}

// Check is CheckFiles for files in memory.
func Check(ctx context.Context, files ...File) (*Report, error) {
	c, err := newChecker(files)
	if err != nil {
		return nil, err
	}
	return c.checkEvents(ctx)
}

func (c *checker) checkEvents(ctx context.Context) (*Report, error) {
	if err := runStages(ctx, c.loadEvents, c.resolveOutcomes, c.checkKeys, c.groupSessions, c.propagateFloors, c.propagateLocalCauses, c.validateEvents); err != nil {
		return nil, err
	}
	return mergeReports([]partialReport{c.buildPartialReport()}), nil
}

func runStages(ctx context.Context, stages ...func(context.Context) error) error {
	for _, runStage := range stages {
		if err := runStage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) validateEvents(ctx context.Context) error {
	return runParallel(ctx, c.workerCount, len(c.frames), func(worker, frameIndex int) error {
		frame, counts := &c.frames[frameIndex], &c.counts[worker]
		for offset := range frame.getEventCount() {
			switch event := frame.firstEvent + eventIndex(offset); c.rows[event].role {
			case roleSnapshot:
				c.validateSnapshot(event, counts)
			case roleCommitted:
				c.validateCommit(event, counts)
			}
		}
		return nil
	})
}

func (c *checker) validateSnapshot(event eventIndex, counts *workerCounts) {
	row := &c.rows[event]
	if row.outcome == OutcomeOK {
		counts.ReadCount++
	} else {
		counts.FailedConditionCount++
	}
	if c.getPositions(event).findFirst(row.floor) == infinity {
		c.addFinding(event, func() Violation { return c.explainSnapshot(event) })
	} else if row.violatesRealTimeOrder() {
		c.addFinding(event, func() Violation { return c.explainRealTimeOrder(event) })
	}
}

func (c *checker) validateCommit(event eventIndex, counts *workerCounts) {
	row := &c.rows[event]
	if row.kind == KindCommit {
		counts.CommitCount++
	}
	// Any of the submissions may have won, so the lowest of their floors applies.
	floor := row.floor
	for _, other := range c.resubmissions[event] {
		floor = min(floor, c.rows[other].floor)
	}
	switch {
	case !c.getPositions(event).containsPosition(row.version-1) || floor >= row.version:
		c.addFinding(event, func() Violation { return c.explainCommit(event) })
	case row.violatesRealTimeOrder():
		c.addFinding(event, func() Violation { return c.explainRealTimeOrder(event) })
	case row.hasAfter && len(c.resubmissions[event]) == 0:
		c.checkPredecessors(event)
	}
}

func (c *checker) getPositions(event eventIndex) positions {
	row := &c.rows[event]
	set := positions{interval: interval{row.low.Load(), row.high.Load()}}
	if row.hasGaps {
		set.gaps = c.gaps[event]
	}
	return set
}

func (c *checker) addFinding(event eventIndex, explain func() Violation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violationCount++
	if c.findings = append(c.findings, finding{event, explain}); len(c.findings) > 10*MaxExplainedViolations {
		c.keepEarliestFindings()
	}
}

func (c *checker) keepEarliestFindings() {
	slices.SortFunc(c.findings, func(a, b finding) int {
		return cmp.Or(cmp.Compare(c.rows[a.event].start, c.rows[b.event].start), cmp.Compare(a.event, b.event))
	})
	c.findings = c.findings[:min(len(c.findings), MaxExplainedViolations)]
}

func (c *checker) buildPartialReport() partialReport {
	report := partialReport{Counts: Report{ViolationCount: c.violationCount}}
	for index := range c.counts {
		report.Counts.addCounts(&c.counts[index].Report)
	}
	for _, file := range c.files {
		report.ClockErrorsMs = append(report.ClockErrorsMs, file.clock.listErrors()...)
		if report.Counts.RecoveredCount += file.recoveredCount; file.isRecovered {
			report.Counts.CrashedProcessCount++
		}
	}
	c.keepEarliestFindings()
	for _, finding := range c.findings {
		report.Violations = append(report.Violations, timedViolation{c.rows[finding.event].start, finding.explain()})
	}
	return report
}
