package writer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	testShardCount = 4
	testTimeMs     = 1_800_000_000_000
	testTimeout    = 10 * time.Second
)

// harness is the Environment of a Writer whose test plays the agents.
type harness struct {
	t       *testing.T
	writer  *Writer
	session *Session
	random  *rand.Rand
	now     time.Duration
	// sent holds the messages that the test has not taken yet.
	sent []*message.Message
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, session: &Session{}, random: rand.New(rand.NewPCG(1, 2))}
	h.writer = New(NewConfig(testShardCount, 1000, NewIDClock(testTimeMs, 0)), h)
	h.writer.config.MaxEmbeddingBytes = 0 // begin_test.go covers C12.
	return h
}

func (h *harness) GetElapsed() time.Duration              { return h.now }
func (h *harness) GetRandom() uint64                      { return h.random.Uint64() }
func (h *harness) SendRequest(m *message.Message, _ bool) { h.sent = append(h.sent, m) }

// findKey returns a key on shard.
func findKey(shard int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint("key/", suffix); record.GetKeyShard(key, testShardCount) == shard {
			return key
		}
	}
}

func newTestID(shard int) record.ID {
	return record.NewID(testTimeMs, 1, 1).MoveToShard(shard, testShardCount)
}

func newPuts(shards ...int) (writes []Write) {
	for _, shard := range shards {
		writes = append(writes, Write{Key: findKey(shard), Kind: record.Operation_PUT})
	}
	return writes
}

func newSelections(shards ...int) (keys []*message.KeyRead) {
	for _, shard := range shards {
		keys = append(keys, &message.KeyRead{Key: findKey(shard)})
	}
	return keys
}

func (h *harness) startOperation(operation Operation, err error) {
	h.t.Helper()
	require.NoError(h.t, err)
	h.writer.Start(operation, Call{Deadline: h.now + testTimeout})
}

func (h *harness) startCommit(request CommitRequest) *Commit {
	commit, err := NewCommit(testShardCount, h.session, request)
	h.startOperation(commit, err)
	return commit
}

func (h *harness) startRead(shards ...int) *Read {
	read, err := NewRead(testShardCount, h.session, newSelections(shards...), nil)
	h.startOperation(read, err)
	return read
}

func (h *harness) extendSnapshot(transaction *Transaction, shards ...int) *Read {
	read, err := transaction.NewRead(newSelections(shards...), true)
	h.startOperation(read, err)
	return read
}

func (h *harness) advanceTime(duration time.Duration) {
	end := h.now + duration
	for h.writer.GetNextTimer() <= end {
		h.now = max(h.now, h.writer.GetNextTimer())
		h.writer.RunTimers()
	}
	h.now = end
}

// describeMessage returns the kind and shard of m, such as "Prepare 2".
func describeMessage(m *message.Message) string {
	kind := fmt.Sprintf("%T", m.Body)[len("*message.Message_"):]
	switch {
	case m.GetRead().GetSnapshotTs() != 0:
		kind = "ReadAt"
	case m.GetResolve() != nil && m.GetResolve().CommitTs == 0:
		kind = "Retract"
	case m.GetStatus() != nil && m.GetStatus().Queries[0].ShouldAbort:
		kind = "Abort"
	case m.GetStatus() != nil && m.GetStatus().Queries[0].Attempt.Decode().ID.GetTimeMs() == 1:
		kind = "Probe"
	}
	return fmt.Sprint(kind, " ", m.Shard)
}

// expectMessages takes the sent messages, which must be exactly the expected ones.
func (h *harness) expectMessages(expected ...string) []*message.Message {
	h.t.Helper()
	sent := h.sent
	h.sent = nil
	var actual []string
	for _, m := range sent {
		actual = append(actual, describeMessage(m))
	}
	require.Equal(h.t, expected, actual)
	return sent
}

// takeMessages takes the sent messages, and returns those with the given description.
func (h *harness) takeMessages(description string) []*message.Message {
	sent := h.sent
	h.sent = nil
	return slices.DeleteFunc(sent, func(m *message.Message) bool { return describeMessage(m) != description })
}

func (h *harness) sendReply(request, reply *message.Message) {
	reply.Shard, reply.RequestId = request.Shard, request.RequestId
	h.writer.Receive(reply)
}

func (h *harness) replyOutcome(request *message.Message, outcome *message.Outcome) {
	reply := &message.Message{Body: &message.Message_Outcome{Outcome: outcome}}
	if request.GetStatus() != nil {
		reply.Body = &message.Message_StatusReply{StatusReply: &message.StatusReply{Outcomes: []*message.Outcome{outcome}}}
	}
	h.sendReply(request, reply)
}

func (h *harness) replyPrepare(request *message.Message, reply *message.PrepareReply) {
	h.sendReply(request, &message.Message{Body: &message.Message_PrepareReply{PrepareReply: reply}})
}

func (h *harness) replyFailure(request *message.Message, failure *message.Failure) {
	h.sendReply(request, &message.Message{Body: &message.Message_Failure{Failure: failure}})
}

// replyRead answers a read with the same state for each key.
func (h *harness) replyRead(request *message.Message, version, validUntilTs uint64) {
	h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
		States: slices.Repeat([]*message.KeyState{{Exists: true, Version: version}}, len(request.GetRead().Keys)), MinSnapshotTs: version, ValidUntilTs: validUntilTs,
		IsReserved: request.GetRead().Keys[0].LockMode != message.KeyRead_NO_LOCK,
	}}})
}

// acceptFirstRound answers each Begin and Prepare among requests with success.
func (h *harness) acceptFirstRound(requests []*message.Message) {
	for _, request := range requests {
		if request.GetBegin() != nil {
			h.replyOutcome(request, &message.Outcome{})
		} else if request.GetPrepare() != nil {
			h.replyPrepare(request, &message.PrepareReply{MinCommitTs: 10, MaxCommitTs: 1000})
		}
	}
}

func newCommittedOutcome(commitTs uint64) *message.Outcome {
	return &message.Outcome{State: message.Outcome_COMMITTED, CommitTs: commitTs}
}

func newAbortedOutcome(recordAttemptNumber uint32) *message.Outcome {
	return &message.Outcome{State: message.Outcome_ABORTED, RecordAttemptNumber: recordAttemptNumber}
}

func newFailedPrepare(stateTs uint64) *message.PrepareReply {
	return &message.PrepareReply{FailedCondition: &message.FailedCondition{StateTs: stateTs}}
}

func (h *harness) requireIdle() {
	h.t.Helper()
	require.Zero(h.t, h.writer.requests.length)
	require.Zero(h.t, h.writer.parkedCount)
	require.Equal(h.t, Never, h.writer.GetNextTimer())
}
