package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
)

// checker holds one history while it is checked. The stages run in the order of Check:
//
//  1. loadEvents makes one row per event, and partitions the events by ID, key and session.
//  2. resolveOutcomes decides, per ID, whether it committed, with which version and which writes.
//  3. checkKeys replays each key in version order, and narrows each event's admissible positions.
//  4. propagateFloors carries the lowest admissible position forward through the sessions.
//  5. judgeEvents requires an admissible position of each event.
type checker struct {
	workerCount, partitionCount int

	frames   []loadedFrame
	rows     []eventRow
	ids      *partitioned[idRecord]
	accesses *partitioned[access]
	sessions *partitioned[sessionRecord]
	counts   []workerCounts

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
	_ [64]byte // Keeps the workers on separate cache lines.
}

// finding is a violation whose text is built only if it is among the earliest.
type finding struct {
	event   eventIndex
	explain func() Violation
}

// CheckFiles checks the history that the files at paths form together. An error means that there
// is no verdict; violations are in the Report.
func CheckFiles(ctx context.Context, paths ...string) (*Report, error) {
	files := make([]File, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		files[index] = File{Name: path, Data: data}
	}
	return Check(ctx, files...)
}

// Check is CheckFiles for files in memory.
func Check(ctx context.Context, files ...File) (*Report, error) {
	if len(files) == 0 {
		return nil, errors.New("check history: no file was given")
	}
	c, err := newChecker(files)
	if err != nil {
		return nil, err
	}
	for _, runStage := range []func(context.Context) error{
		c.loadEvents, c.resolveOutcomes, c.checkKeys, c.propagateFloors, c.judgeEvents,
	} {
		if err := runStage(ctx); err != nil {
			return nil, err
		}
	}
	return c.buildReport(), nil
}

func (c *checker) judgeEvents(ctx context.Context) error {
	return runParallel(ctx, c.workerCount, len(c.frames), func(worker, frameIndex int) error {
		frame, counts := &c.frames[frameIndex], &c.counts[worker]
		for offset := range frame.getEventCount() {
			switch event := frame.firstEvent + eventIndex(offset); c.rows[event].role {
			case roleSnapshot:
				c.judgeSnapshot(event, counts)
			case roleCommitted:
				c.judgeCommit(event, counts)
			}
		}
		return nil
	})
}

func (c *checker) judgeSnapshot(event eventIndex, counts *workerCounts) {
	row := &c.rows[event]
	if row.outcome == OutcomeOK {
		counts.ReadCount++
	} else {
		counts.FailedConditionCount++
	}
	if c.getPositions(event).findFirst(row.floor) == infinity {
		c.addFinding(event, func() Violation { return c.explainSnapshot(event) })
	}
}

func (c *checker) judgeCommit(event eventIndex, counts *workerCounts) {
	row := &c.rows[event]
	if row.kind == KindCommit {
		counts.CommitCount++
	}
	// Any of the submissions may have won, so the lowest of their floors applies.
	floor := row.floor
	for _, other := range c.resubmissions[event] {
		floor = min(floor, c.rows[other].floor)
	}
	if !c.getPositions(event).containsPosition(row.version-1) || floor >= row.version {
		c.addFinding(event, func() Violation { return c.explainCommit(event) })
	} else if row.hasAfter && len(c.resubmissions[event]) == 0 {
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

func (c *checker) buildReport() *Report {
	report := &Report{ViolationCount: c.violationCount, Violations: []Violation{}}
	for _, counts := range c.counts {
		report.ReadCount += counts.ReadCount
		report.CommitCount += counts.CommitCount
		report.FailedConditionCount += counts.FailedConditionCount
		report.UnknownCount += counts.UnknownCount
		report.SkippedCount += counts.SkippedCount
		report.WrittenKeyCount += counts.WrittenKeyCount
		report.ReadBackKeyCount += counts.ReadBackKeyCount
	}
	report.TransactionCount = report.ReadCount + report.CommitCount + report.FailedConditionCount
	c.keepEarliestFindings()
	for _, finding := range c.findings {
		report.Violations = append(report.Violations, finding.explain())
	}
	return report
}
