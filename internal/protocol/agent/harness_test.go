package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const (
	testShardCount = 2
	testTimeMs     = 1_800_000_000_000
)

// testKey is on shard 0.
var testKey = func() (key string) {
	for key = "k"; record.GetKeyShard(key, testShardCount) != 0; {
		key += "k"
	}
	return key
}()

// harness is the Environment of the agent of shard 0. The test plays the writers, and the agent of shard 1, which has
// every status key. Time passes only in advanceTime, and the store answers at once.
type harness struct {
	agent         *Agent
	store         *memory.Store
	now, flushAt  time.Duration
	completions   []func()
	lastRequestID uint64
	// events describes the messages that the agent has sent since the last step.
	events    []string
	lastReply *message.Message
	// ticketRequest is the latest request for a ticket.
	ticketRequest *message.Message
	// resolvedState is the gossiped state of shard 1.
	resolvedState *record.ResolvedState
	// holdsQueries makes the harness append status queries to heldQueries, instead of answering them.
	holdsQueries bool
	heldQueries  []*message.Message
	// interceptBatch, if set, reports whether it has taken the batch.
	interceptBatch func(kv.Batch, func([]kv.Result, error)) bool
}

func newHarness(adjustConfig func(*Config)) *harness {
	h := &harness{store: memory.NewStore(1)}
	config := NewConfig(0, testShardCount, 1, time.Hour)
	config.MaxGrantRepetitions = 0 // Scripts expect each reply once.
	if adjustConfig != nil {
		adjustConfig(&config)
	}
	h.agent = New(config, h)
	h.advanceTime(time.Millisecond)
	return h
}

// replaceAgent lets a new agent with an empty cache take the shard.
func (h *harness) replaceAgent() {
	config := h.agent.config
	config.Owner++
	h.agent.StopServing()
	h.agent = New(config, h)
	h.advanceTime(time.Millisecond)
}

func (h *harness) GetElapsed() time.Duration                  { return h.now }
func (h *harness) GetClusterTimeMs() int64                    { return testTimeMs + h.now.Milliseconds() }
func (h *harness) GetResolvedState(int) *record.ResolvedState { return h.resolvedState }

func (h *harness) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	if h.interceptBatch == nil || !h.interceptBatch(batch, done) {
		h.store.Submit(0, batch, deferCompletion(h, done))
	}
}

func (h *harness) Scan(request kv.ScanRequest, done func(kv.ScanResult, error)) {
	h.store.Scan(0, request, deferCompletion(h, done))
}

func deferCompletion[Result any](h *harness, done func(Result, error)) func(Result, error) {
	return func(result Result, err error) {
		if err != nil {
			panic(fmt.Sprint("the store refused a request of the agent: ", err))
		}
		h.completions = append(h.completions, func() { done(result, nil) })
	}
}

func (h *harness) SendRequest(request *message.Message, isRetry bool) {
	if request.GetTicket() != nil {
		h.ticketRequest = request
		return
	}
	if vote := request.GetVote(); vote != nil {
		h.events = append(h.events, fmt.Sprintf("T%d voted", vote.Attempt.Nonce))
		return
	}
	if resolve := request.GetResolve(); resolve != nil {
		h.events = append(h.events, fmt.Sprintf("T%d resolved on shard %d", resolve.Attempt.Nonce, request.Shard))
		return
	}
	for _, query := range request.GetStatus().GetQueries() {
		kind := "queried"
		if query.ShouldAbort {
			kind = "aborted"
		}
		if !isRetry {
			h.events = append(h.events, fmt.Sprintf("T%d %s", query.Attempt.Nonce, kind))
		}
	}
	if h.holdsQueries {
		h.heldQueries = append(h.heldQueries, request)
		return
	}
	h.completions = append(h.completions, func() { h.agent.Receive(0, newStatusReply(request)) })
}

// newStatusReply answers as the status agent of writers that never send Commit.
func newStatusReply(request *message.Message) *message.Message {
	reply := &message.StatusReply{}
	for _, query := range request.GetStatus().GetQueries() {
		outcome := &message.Outcome{}
		if query.ShouldAbort {
			outcome.State = message.Outcome_ABORTED
		}
		reply.Outcomes = append(reply.Outcomes, outcome)
	}
	return &message.Message{RequestId: request.RequestId, Body: &message.Message_StatusReply{StatusReply: reply}}
}

func (h *harness) SendReply(to Address, reply *message.Message) {
	h.lastReply = reply
	h.events = append(h.events, fmt.Sprintf("T%d %s", to, describeReply(reply)))
}

func describeReply(reply *message.Message) string {
	switch failure := reply.GetFailure(); {
	case failure.GetInheritedStartTimeUs() != 0:
		return fmt.Sprint("inherits from T", failure.InheritedStartTimeUs)
	case failure.GetBlocksOlder() && failure.WaitsForOlder:
		return "must yield"
	case failure.GetBlocksOlder():
		return "wounded"
	case failure.GetReason() == message.Failure_IN_PROGRESS && failure.WaitsForOlder:
		return "waits for older"
	case failure.GetReason() == message.Failure_IN_PROGRESS:
		return "waits"
	case failure != nil:
		return failure.Reason.String()
	case reply.GetPrepareReply().GetFailedCondition() != nil:
		return "condition failed"
	case reply.GetPrepareReply() != nil:
		return "prepared"
	case reply.GetReadReply().GetIsReserved():
		return "granted"
	}
	return "answered"
}

// runUntilIdle checks the invariants after each Flush.
func (h *harness) runUntilIdle() {
	for isIdle := false; !isIdle; isIdle = len(h.completions) == 0 && h.flushAt > h.now {
		completions := h.completions
		h.completions = nil
		for _, complete := range completions {
			complete()
		}
		h.flushAt = h.agent.Flush()
		h.agent.assertInvariants()
	}
}

func (h *harness) advanceTime(duration time.Duration) {
	end := h.now + duration
	for h.runUntilIdle(); h.now < end; h.runUntilIdle() {
		h.now = min(h.flushAt, end)
	}
}

// step is one input of the agent, and the events that must follow it, in order.
type step struct {
	run      func(*harness)
	expected []string
}

func (s step) expect(events ...string) step { return step{s.run, events} }

type scriptCase struct {
	name         string
	steps        []step
	adjustConfig func(*Config)
}

// runScripts also requires that no lock, guard, attempt or request outlives its timeout.
func runScripts(t *testing.T, cases []scriptCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			h := newHarness(c.adjustConfig)
			for index, s := range c.steps {
				h.events = nil
				s.run(h)
				require.Equal(t, s.expected, h.events, "step %d", index)
			}
			h.requireCleanup(t)
		})
	}
}

func (h *harness) requireCleanup(t *testing.T) {
	h.advanceTime(time.Minute)
	require.NoError(t, h.agent.Err())
	require.Zero(t, h.agent.requests.length)
	require.Zero(t, h.agent.attempts.length)
	require.Empty(t, h.agent.locks.reservations)
}

func advanceTime(duration time.Duration) step {
	return step{run: func(h *harness) { h.advanceTime(duration) }}
}

// transaction is the priority of a transaction, the nonce of its attempts and the address of its writer.
type transaction uint64

const (
	t1 transaction = iota + 1
	t2
	t3
	t4
	t5
)

func (t transaction) getAttempt(number uint32) *record.AttemptRef {
	id := record.NewID(testTimeMs, 0, uint64(t)<<40).MoveToShard(1, testShardCount)
	return record.Attempt{ID: id, Number: number, Nonce: uint64(t)}.Encode()
}

func (t transaction) sendMessage(m *message.Message) step {
	return step{run: func(h *harness) {
		h.queueMessage(t, m)
		h.runUntilIdle()
	}}
}

// newPrepare returns a Prepare of testKey. Each element is a condition, an operation, or a function that changes the request.
func (t transaction) newPrepare(elements ...any) *message.Message {
	key := &message.KeyPrepare{Key: testKey}
	request := &message.PrepareRequest{Attempt: t.getAttempt(1), StartTimeUs: uint64(t), Keys: []*message.KeyPrepare{key}}
	for _, element := range elements {
		switch element := element.(type) {
		case *record.Condition:
			key.Conditions = append(key.Conditions, element)
		case *record.Operation:
			key.Operations = append(key.Operations, element)
		default:
			element.(func(*message.PrepareRequest))(request)
		}
	}
	return &message.Message{Body: &message.Message_Prepare{Prepare: request}}
}

func (t transaction) sendPrepare(elements ...any) step {
	return t.sendMessage(t.newPrepare(elements...))
}

// newRead returns a closure's Read of names, or of all of testKey if there are none.
func (t transaction) newRead(mode message.KeyRead_LockMode, names ...string) *message.Message {
	key := &message.KeyRead{Key: testKey, LockMode: mode, Names: names}
	if len(names) > 0 {
		key.Selection = message.KeyRead_NAMES
	}
	reserver := &message.Reserver{Attempt: t.getAttempt(1), StartTimeUs: uint64(t), TimeoutMs: 10_000, LocksContendedKeys: true}
	return &message.Message{Body: &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{key}, Reserver: reserver}}}
}

func (t transaction) sendRead(mode message.KeyRead_LockMode, names ...string) step {
	return t.sendMessage(t.newRead(mode, names...))
}

func (t transaction) sendExclusiveRead(adjustRequest func(*message.ReadRequest)) step {
	m := t.newRead(message.KeyRead_EXCLUSIVE)
	adjustRequest(m.GetRead())
	return t.sendMessage(m)
}

func (t transaction) newResolve(commitTs hlc.Timestamp, keepsReservations bool) *message.Message {
	resolve := &message.Resolve{Attempt: t.getAttempt(1), CommitTs: commitTs, KeepsReservations: keepsReservations}
	return &message.Message{Body: &message.Message_Resolve{Resolve: resolve}}
}

func (t transaction) sendCommit() step {
	return step{run: func(h *harness) { t.sendMessage(t.newResolve(h.agent.clock.Read()+1, false)).run(h) }}
}

func (t transaction) sendRetraction() step { return t.sendMessage(t.newResolve(0, false)) }

func setField(name string) *record.Operation {
	return &record.Operation{Kind: record.Operation_SET_FIELD, Name: name}
}

func deleteField(name string) *record.Operation {
	return &record.Operation{Kind: record.Operation_DELETE_FIELD, Name: name}
}

func requireAbsent(name string) *record.Condition {
	return &record.Condition{Kind: record.Condition_FIELD_ABSENT, Name: name}
}

func markClosure(request *message.PrepareRequest) { request.IsClosure = true }
