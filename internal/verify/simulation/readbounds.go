package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// The bounds of rule R9.
const (
	maxReadRoundCount      = 10
	maxReferenceRoundCount = 50
	maxReadOnlyRunCount    = 6
)

const (
	busyWriterCount = 4
	// minBoundedRetention exceeds a synchronized round, as the HistoryRetention of a cluster does. The bounds assume that (R9).
	minBoundedRetention = 30 * time.Millisecond
)

// isUnexpected permits only a refusal, since some seeds limit an agent to three requests.
func isUnexpected(err error) bool {
	return err != nil && (!errors.Is(err, writer.ErrOverloaded) || errors.Is(err, writer.ErrShardUnavailable))
}

// countProgressResult lets TestQuickSeeds bound the share of the refused calls.
func (s *simulation) countProgressResult(callName string, err error) {
	if err == nil {
		s.countPath("liveness: " + callName + " succeeded")
	} else {
		s.countPath("liveness: " + callName + " refused")
	}
}

// checkReadProgress requires a read of all keys, and a read-only closure that reads one after the other, to succeed within
// their bounds while other sessions write those keys without a pause.
func (s *simulation) checkReadProgress() {
	isWriting, runningCount := true, busyWriterCount
	for range busyWriterCount {
		busy := s.newClient("busy writer", s.startWriter())
		var commitNext func(*writer.Commit)
		commitNext = func(*writer.Commit) {
			if !isWriting {
				runningCount--
				return
			}
			key := choose(s.scheduler, s.keys...)
			write := writer.Write{Key: key, Kind: record.Operation_SET_FIELD, Name: choose(s.scheduler, entryNames[:s.nameCount]...), Value: s.drawValue()}
			if s.drawChance(0.3) {
				write.Kind, write.Value = record.Operation_DELETE_FIELD, nil
			}
			busy.resetSession()
			busy.commitRequest(writer.CommitRequest{ID: busy.host.writer.NewID(key), Writes: []writer.Write{write}}, commitNext)
		}
		busy.host.runStep(func() { commitNext(nil) })
	}
	reader, description := s.newClient("reader", s.startWriter()), "the read is still running"
	reader.timeout = livenessTimeout / 2
	var keys []*message.KeyRead
	body := closure{options: writer.TransactionOptions{IsReadOnly: true}}
	for _, key := range s.keys {
		keys, body.steps = append(keys, &message.KeyRead{Key: key}), append(body.steps, closureStep{keys: []*message.KeyRead{{Key: key}}})
	}
	body.checkEnd = func(runCount int, err error) {
		if isUnexpected(err) || runCount > maxReadOnlyRunCount {
			s.reportViolation("read-progress", "a read-only closure ends after %d runs with error %v, expected success within %d", runCount, err, maxReadOnlyRunCount)
		}
		s.countProgressResult("read-only closure", err)
	}
	reader.host.runStep(func() {
		reader.readKeys(keys, nil, func(read *writer.Read) {
			bound := maxReadRoundCount
			if slices.ContainsFunc(read.Result.References, func(references writer.References) bool { return references.Keys != nil }) {
				bound = maxReferenceRoundCount
			}
			// The simulated timeout of a synchronized round can be shorter than its steps, unlike that of a cluster.
			bound += maxReadRoundCount * int(reader.host.writer.GetPathCounts()["V5 round not synchronized"])
			if isUnexpected(read.Err) || read.Result.RoundCount > bound {
				s.reportViolation("read-progress", "a read ends after %d rounds with error %v, expected success within %d", read.Result.RoundCount, read.Err, bound)
			}
			s.countProgressResult("read", read.Err)
			description = "the closure is still running"
			reader.runClosure(body, func(*writer.Commit) { isWriting = false })
		})
	})
	s.waitUntilClear("read-progress", func() string {
		if isWriting {
			return description
		}
		if runningCount > 0 {
			return fmt.Sprintf("%d commits are still running", runningCount)
		}
		s.countPath("liveness: read-progress")
		return ""
	})
}
