package writer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

var (
	woundReport = &message.Failure{Reason: message.Failure_IN_PROGRESS, BlocksOlder: true}
	waitReport  = &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: "hot", IsLockWait: true, WaitsForOlder: true}
	reports     = map[string]*message.Failure{
		"wound": woundReport, "wait": waitReport,
		"inherit": {Reason: message.Failure_IN_PROGRESS, InheritedStartTimeUs: 1},
		"yield":   {Reason: message.Failure_IN_PROGRESS, WaitsForOlder: true, BlocksOlder: true},
	}
)

func TestAttemptYieldsOnlyIfItIsWoundedAndWaitsForAnOlderOne(t *testing.T) {
	yield := []string{"Retract 0", "Retract 1", "Begin 0", "Prepare 0", "Prepare 1"}
	for script, expected := range map[string][]string{
		"wound0 wait1":               yield,
		"wait1 reply0 wound0":        yield,
		"wound1 wait1":               yield,
		"wait0 wait1":                nil,
		"wound0 wound1":              nil,
		"wait1 wound1":               nil, // The Prepare has executed since it waited.
		"wait0 wait1 wound0":         {"Prepare 1"},
		"wait0 wait1 wound0 wait1":   append([]string{"Prepare 1"}, yield...),
		"wait1 reply1 wound0":        nil,
		"wait1 reply0 reply1 wound0": {"Commit 0"},
		"inherit0":                   nil,
		"wait1 reply0 inherit0":      {"Inheritance 1"},
		"inherit0 wait1 wait1":       {"Inheritance 1", "Inheritance 1"},
		"inherit0 wait1 yield1":      append([]string{"Inheritance 1"}, yield...),
	} {
		t.Run(script, func(t *testing.T) {
			h := newHarness(t)
			h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
			round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
			h.acceptFirstRound(round[:1])
			h.now += time.Millisecond
			for event := range strings.FieldsSeq(script) {
				kind, prepare := event[:len(event)-1], round[1+event[len(event)-1]-'0']
				if kind == "reply" {
					h.acceptFirstRound([]*message.Message{prepare})
				} else {
					h.replyFailure(prepare, reports[kind])
				}
			}
			if sent := h.expectMessages(expected...); len(sent) == len(yield) {
				require.Equal(t, round[1].GetPrepare().StartTimeUs, sent[3].GetPrepare().StartTimeUs)
			}
		})
	}
}

func TestDeadlineInLockQueueIsAConflict(t *testing.T) {
	h := newHarness(t)
	read := h.extendSnapshot(newTestTransaction(h, TransactionOptions{}), 1)
	for !read.isDone {
		sent := h.sent
		h.sent = nil
		for _, request := range sent {
			if request.GetRead() != nil {
				h.replyFailure(request, waitReport)
			} else {
				h.replyOutcome(request, &message.Outcome{State: message.Outcome_EXPIRED})
			}
		}
		h.advanceTime(10 * time.Millisecond)
	}
	require.ErrorIs(t, read.Err, ErrConflict)
	require.NotErrorIs(t, read.Err, ErrShardUnavailable)
	require.ErrorContains(t, read.Err, `key "hot"`)
}

func TestLockWaitCorrectsOnlyALargeClockSkew(t *testing.T) {
	for skewMs, expectedMs := range map[int64]uint64{100: testTimeMs, 5000: testTimeMs - 5000, -5000: testTimeMs + 5000} {
		h := newHarness(t)
		h.startRead(1)
		h.replyFailure(h.expectMessages("Read 1")[0], &message.Failure{Reason: message.Failure_IN_PROGRESS, ClusterTimeMs: testTimeMs - skewMs})
		require.Equal(t, 1000*expectedMs, h.writer.getTimeUs())
	}
}

func TestWriterRefusesNewCallsForAnOverloadedSelection(t *testing.T) {
	h := newHarness(t)
	startClosure := func(shard int) *Read { return h.extendSnapshot(newTestTransaction(h, TransactionOptions{}), shard) }
	running := newTestTransaction(h, TransactionOptions{})
	h.extendSnapshot(running, 0)
	h.replyRead(h.expectMessages("Read 0")[0], 5, 10)
	startClosure(1)
	h.replyFailure(h.expectMessages("Read 1")[0], &message.Failure{Reason: message.Failure_LOCK_QUEUE_FULL, Key: findKey(1), RetryAfterUs: 2000})

	require.ErrorIs(t, startClosure(1).Err, ErrOverloaded)
	h.expectMessages()
	startClosure(2)
	h.startRead(1)
	h.extendSnapshot(running, 1)
	h.advanceTime(2 * time.Millisecond)
	startClosure(1)
	h.expectMessages("Read 2", "Read 1", "Read 1", "Read 1")
	require.ErrorIs(t, startClosure(1).Err, ErrOverloaded, "one call is admitted per interval")
	h.now += overloadIntervalCount * 2 * time.Millisecond
	startClosure(1)
	startClosure(1)
	h.expectMessages("Read 1", "Read 1")
}
