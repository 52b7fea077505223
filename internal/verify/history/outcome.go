package history

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

type idRecord struct {
	id    uuid.UUID
	event eventIndex
}

func compareIDRecords(a, b idRecord) int {
	return cmp.Or(bytes.Compare(a.id[:], b.id[:]), cmp.Compare(a.event, b.event))
}

func isSameTransaction(a, b *idRecord) bool {
	return a.id == b.id && (a.id != uuid.Nil || a.event == b.event)
}

const sharedVersionSummary = "two transactions have one version, so their order is undefined"

type versionRecord struct {
	version uint64
	event   eventIndex
}

// resolveOutcomes gives each submission its role, and requires distinct versions of distinct IDs.
func (c *checker) resolveOutcomes(ctx context.Context) error {
	c.versions = newPartitioned(c.workerCount, c.partitionCount, func(a, b versionRecord) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.event, b.event))
	})
	// Findings are ordered by the times of rows, which other workers change during this stage.
	findings := make([][]finding, c.workerCount)
	err := c.ids.processPartitions(ctx, func(worker int, records []idRecord) {
		resolver := outcomeResolver{checker: c, counts: &c.counts[worker]}
		visitGroups(records, isSameTransaction, func(group []idRecord) {
			resolver.resolveTransaction(group)
			if version := c.rows[group[0].event].version; version != 0 {
				c.versions.addRecord(worker, mixBits(version), versionRecord{version, group[0].event})
			}
		})
		findings[worker] = append(findings[worker], resolver.findings...)
	})
	if err != nil {
		return err
	}
	for _, finding := range slices.Concat(findings...) {
		c.addFinding(finding.event, finding.explain)
	}
	return c.versions.processPartitions(ctx, func(_ int, records []versionRecord) {
		for index := 1; index < len(records); index++ {
			if previous, current := records[index-1], records[index]; previous.version == current.version {
				c.addFinding(current.event, c.deferViolation(Serializability, sharedVersionSummary, previous.event, current.event))
			}
		}
	})
}

// outcomeResolver processes the transactions of one partition.
type outcomeResolver struct {
	*checker
	counts     *workerCounts
	findings   []finding
	candidates []eventIndex
}

func (r *outcomeResolver) reportViolation(guarantee Guarantee, summary string, events ...eventIndex) {
	r.findings = append(r.findings, finding{events[0], r.deferViolation(guarantee, summary, events...)})
}

// verdicts holds, for one ID, the first event with each kind of final answer, or noEvent.
type verdicts struct{ acknowledged, versioned, aborted eventIndex }

const noEvent = ^eventIndex(0)

func (r *outcomeResolver) collectVerdicts(group []idRecord) verdicts {
	found := verdicts{noEvent, noEvent, noEvent}
	for _, record := range group {
		switch row := &r.rows[record.event]; row.outcome {
		case OutcomeAborted, OutcomeFailedCondition:
			found.aborted = min(found.aborted, record.event)
		case OutcomeOK:
			if found.acknowledged == noEvent || row.end < r.rows[found.acknowledged].end {
				found.acknowledged = record.event
			}
			if row.version != 0 && found.versioned == noEvent {
				found.versioned = record.event
			} else if row.version != 0 && row.version != r.rows[found.versioned].version {
				r.reportViolation(AtMostOnce, "one ID committed with two versions", found.versioned, record.event)
			}
		}
	}
	return found
}

func (r *outcomeResolver) resolveTransaction(group []idRecord) {
	found := r.collectVerdicts(group)
	isCommitted := found.acknowledged != noEvent
	if found.aborted != noEvent {
		if !isCommitted {
			return
		}
		r.reportViolation(NoWrongResult, "one ID was reported both committed and aborted", found.acknowledged, found.aborted)
	}
	r.candidates = r.candidates[:0]
	for _, record := range group {
		row := &r.rows[record.event]
		if row.kind != KindSettle && (row.outcome == OutcomeOK || row.outcome == OutcomeUnknown) &&
			(!isCommitted || row.start <= r.rows[found.acknowledged].end) {
			r.candidates = append(r.candidates, record.event)
		}
		if found.versioned != noEvent {
			row.version = r.rows[found.versioned].version
		}
	}
	if isCommitted && len(group) > 1 {
		r.narrowCandidates(group)
	}
	switch {
	case len(r.candidates) == 0 && isCommitted:
		r.reportViolation(NoWrongResult, "an ID was reported committed, but each submission was refused, came later or differs",
			found.acknowledged, group[0].event)
	case len(r.candidates) == 0:
	case found.versioned != noEvent && r.haveOneRequest(r.candidates):
		r.markCommitted(found.acknowledged)
	default:
		r.counts.UnknownCount++
		for _, event := range r.candidates {
			r.rows[event].role = roleUncertain
		}
	}
}

// narrowCandidates uses the rule that a one-shot commit succeeds only if its own request committed.
func (r *outcomeResolver) narrowCandidates(group []idRecord) {
	first, firstHash := noEvent, uint64(0)
	for _, record := range group {
		if row := &r.rows[record.event]; row.kind == KindSettle || row.outcome != OutcomeOK {
			continue
		}
		if event, _ := r.decodeEvent(record.event); event.IsClosure {
			continue
		} else if hash := hashRequest(event); first == noEvent {
			first, firstHash = record.event, hash
		} else if hash != firstHash {
			r.reportViolation(AtMostOnce, "one ID committed with two different requests", first, record.event)
		}
	}
	if first != noEvent {
		r.candidates = slices.DeleteFunc(r.candidates, func(candidate eventIndex) bool {
			event, _ := r.decodeEvent(candidate)
			return hashRequest(event) != firstHash
		})
	}
}

func (r *outcomeResolver) haveOneRequest(submissions []eventIndex) bool {
	for _, other := range submissions[1:] {
		firstEvent, _ := r.decodeEvent(submissions[0])
		if otherEvent, _ := r.decodeEvent(other); hashRequest(firstEvent) != hashRequest(otherEvent) {
			return false
		}
	}
	return true
}

func (r *outcomeResolver) markCommitted(acknowledged eventIndex) {
	winner := &r.rows[r.candidates[0]]
	winner.role, winner.end = roleCommitted, r.rows[acknowledged].end
	if others := r.candidates[1:]; len(others) > 0 {
		for _, other := range others {
			winner.start = min(winner.start, r.rows[other].start)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.resubmissions[r.candidates[0]] = slices.Clone(others)
	}
}

// hashRequest ignores the order of elements, which a caller may have taken from a map.
func hashRequest(event *Event) uint64 {
	return sumHashes(event.Conditions, appendCondition) + sumHashes(event.Writes, appendWrite) + sumHashes(event.Reads, appendRead)
}

func sumHashes[T any](list []T, appendElement func([]byte, *T) []byte) (sum uint64) {
	var buffer []byte
	for index := range list {
		buffer = appendElement(buffer[:0], &list[index])
		sum += xxhash.Sum64(buffer)
	}
	return mixBits(sum)
}

// checkPredecessors checks a committed transaction against the IDs in its Event.After.
func (c *checker) checkPredecessors(index eventIndex) {
	event, _ := c.decodeEvent(index)
	for _, id := range event.After {
		for _, record := range c.ids.findRecords(xxhash.Sum64(id[:]), idRecord{id: id}) {
			if record.id != id || id == uuid.Nil {
				break
			}
			row := &c.rows[record.event]
			isAborted := row.outcome == OutcomeAborted || row.outcome == OutcomeFailedCondition
			if row.version >= c.rows[index].version || isAborted && event.IsAfterRequired {
				c.addFinding(index, c.deferViolation(Causality,
					"a transaction committed, but one that it had to follow is aborted or ordered after it", index, record.event))
				return
			}
		}
	}
}
