package agenthost

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
	memorystore "jubilee.example/jubilee/kv/memory"
)

const (
	clientAddress = agent.Address(42)
	leaderHint    = 7
	fakeEpoch     = 5
	// testBudgetBytes is exhausted by 10 small messages.
	testBudgetBytes = 10 * agent.ItemOverheadBytes
)

// fakeAgent answers each request at its next Flush. The clock of a reply is the number of that Flush.
type fakeAgent struct {
	agent.Environment
	supervisor         *supervisor
	replies            chan *message.Message // Those that the agent received.
	pending            []func()
	flushCount         uint64
	deadline           time.Duration
	taskWait           time.Duration
	activeRequestCount int
	resolvedState      *record.ResolvedState
	err                error
}

func (a *fakeAgent) Receive(from agent.Address, m *message.Message) {
	if m.GetOutcome() != nil || m.GetFailure() != nil {
		a.replies <- m
		return
	}
	a.pending = append(a.pending, func() {
		a.SendReply(from, &message.Message{Shard: m.Shard, RequestId: m.RequestId, Clock: a.flushCount, Body: newOutcomeBody()})
	})
}

func (a *fakeAgent) Flush() time.Duration {
	a.flushCount++
	if a.GetElapsed() < a.deadline {
		return a.deadline
	}
	for _, respond := range a.pending {
		respond()
	}
	a.pending = nil
	return noDeadline
}

func (a *fakeAgent) GetActiveRequestCount() int { return a.activeRequestCount }

func (a *fakeAgent) GetTaskWait(time.Duration) time.Duration { return a.taskWait }

func (a *fakeAgent) GetBacklog() agent.Backlog {
	return agent.Backlog{len(a.pending) * agent.ItemOverheadBytes}
}

func (a *fakeAgent) IsReady() bool                                   { return true }
func (a *fakeAgent) StopServing()                                    {}
func (a *fakeAgent) ExpectHandover() time.Duration                   { return 0 }
func (a *fakeAgent) PrefetchLookups(agent.Address, *message.Message) {}
func (a *fakeAgent) Err() error                                      { return a.err }
func (a *fakeAgent) GetResolvedState() *record.ResolvedState         { return a.resolvedState }
func (a *fakeAgent) GetStatistics() agent.Statistics                 { return agent.Statistics{Epoch: fakeEpoch} }

// runOnLoop runs action as an event of the agent, and waits for it.
func (a *fakeAgent) runOnLoop(t *testing.T, action func()) {
	isDone := make(chan struct{})
	a.supervisor.postCall(func() {
		action()
		close(isDone)
	})
	transporttest.Receive(t, isDone)
}

// blockLoop stops the agent's loop until the returned function is called.
func (a *fakeAgent) blockLoop(t *testing.T) (unblock func()) {
	release := make(chan struct{}, 1)
	unblock = func() { release <- struct{}{} }
	t.Cleanup(func() { close(release) })
	isBlocked := make(chan struct{})
	a.supervisor.postCall(func() {
		close(isBlocked)
		<-release
	})
	transporttest.Receive(t, isBlocked)
	return unblock
}

// hostFixture is a Host of fakeAgents. It is also the Host's Outbox and Store.
type hostFixture struct {
	*Host
	kv.Store
	t                 *testing.T
	bulk              *bulkQueue // That of shard 0.
	createdAgents     chan *fakeAgent
	requests, replies chan *message.Message
	completions       chan func([]kv.Result, error)
	isShard0CutOff    atomic.Bool
}

func newHostFixture(t *testing.T) *hostFixture { return newFixtureWithServers(t, 0) }

func newFixtureWithServers(t *testing.T, storeServerCount int) *hostFixture {
	f := &hostFixture{
		t: t, createdAgents: make(chan *fakeAgent, 16), completions: make(chan func([]kv.Result, error), 16),
		requests: make(chan *message.Message, 64), replies: make(chan *message.Message, 64),
	}
	f.Host = New(Config{
		Store: f, ShardCount: 4, IDRetention: time.Minute, Loop: eventloop.New(tuning.Values{}), MemoryPool: newTestPool(),
		Outbox:           f,
		NodeID:           1,
		StoreServerCount: storeServerCount,
		GetLeaderHint:    func(int) uint32 { return leaderHint },
		IsShardCutOff:    func(shard int) bool { return shard == 0 && f.isShard0CutOff.Load() },
		NewAgent: func(_ agent.Config, environment agent.Environment) StateMachine {
			created := &fakeAgent{Environment: environment, supervisor: environment.(*supervisor), replies: make(chan *message.Message, 16)}
			f.createdAgents <- created
			return created
		},
	})
	f.bulk = f.getBulkQueue(0)
	t.Cleanup(f.config.Loop.Close)
	return f
}

func (f *hostFixture) SendRequest(request *message.Message, _ bool)      { f.requests <- request }
func (f *hostFixture) SendReply(_ agent.Address, reply *message.Message) { f.replies <- reply }

func (f *hostFixture) Submit(_ int, _ kv.Batch, done func([]kv.Result, error)) { f.completions <- done }

func (f *hostFixture) startFakeAgent(shard int) *fakeAgent {
	f.StartAgent(shard)
	return transporttest.Receive(f.t, f.createdAgents)
}

// deliverOne returns the reason of the refusal, or REASON_UNSPECIFIED.
func (f *hostFixture) deliverOne(m *message.Message) message.Failure_Reason {
	for _, refusal := range f.Deliver(clientAddress, []*message.Message{m}) {
		return refusal.GetFailure().Reason
	}
	return message.Failure_REASON_UNSPECIFIED
}

// waitForLoops returns the statuses after every loop has finished its current iteration.
func (f *hostFixture) waitForLoops() (statuses []AgentStatus) {
	for range 2 {
		var err error
		statuses, err = f.GetStatuses(f.t.Context())
		require.NoError(f.t, err)
	}
	return statuses
}

func newOutcomeBody() *message.Message_Outcome {
	return &message.Message_Outcome{Outcome: &message.Outcome{}}
}

func newRead(shard uint32, requestID uint64, key string) *message.Message {
	request := &message.ReadRequest{Keys: []*message.KeyRead{{Key: key}}}
	return &message.Message{Shard: shard, RequestId: requestID, Body: &message.Message_Read{Read: request}}
}

func TestShardWithoutAgentIsRefused(t *testing.T) {
	f := newHostFixture(t)
	f.startFakeAgent(1)
	f.StartAgent(1)
	f.StopAgent(1)
	f.StopAgent(1)
	resolve := &message.Message{Shard: 1, Body: &message.Message_Resolve{Resolve: &message.Resolve{}}}
	refusals := f.Deliver(clientAddress, []*message.Message{newRead(1, 11, "k"), resolve, newRead(4, 12, "k")})
	require.Len(t, refusals, 2)
	require.Equal(t, uint64(11), refusals[0].RequestId)
	require.Equal(t, &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: leaderHint}, refusals[0].GetFailure())
	require.Equal(t, message.Failure_INVALID, refusals[1].GetFailure().Reason)
	require.Empty(t, f.waitForLoops())
	require.Empty(t, f.createdAgents)
}

func TestExhaustedBudgetRefusesNewWorkOnly(t *testing.T) {
	f := newHostFixture(t)
	a := f.startFakeAgent(0)
	isCompleted := make(chan struct{})
	a.runOnLoop(t, func() { a.Submit(kv.Batch{}, func([]kv.Result, error) { close(isCompleted) }) })
	unblock := a.blockLoop(t)
	commit := &message.Message{Body: &message.Message_Commit{Commit: &message.CommitRequest{}}}
	for _, request := range []*message.Message{newRead(0, 1, "k"), commit} {
		for range 10 {
			require.Zero(t, f.deliverOne(request))
		}
		require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(request))
	}
	transporttest.Receive(t, f.completions)(nil, nil)
	unblock()
	transporttest.Receive(t, isCompleted)
	flushNumber := transporttest.Receive(t, f.replies).Clock
	for range 19 {
		require.Equal(t, flushNumber, transporttest.Receive(t, f.replies).Clock, "one Flush serves all queued events")
	}

	// The task releases the budget when it ends, which is after the replies. An immediate blockLoop could delay that.
	require.Eventually(t, func() bool { return f.budget.messageCount.Load() == 0 }, time.Minute, time.Millisecond)
	a.blockLoop(t)
	require.Zero(t, f.deliverOne(newRead(0, 2, string(make([]byte, testBudgetBytes)))))
	require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newRead(0, 3, "k")))
}

func TestBudgetCoversRequestsInProgressAndSparesOtherShards(t *testing.T) {
	f := newHostFixture(t)
	busy, other := f.startFakeAgent(0), f.startFakeAgent(1)
	busy.runOnLoop(t, func() { busy.deadline = time.Hour })
	for range 10 {
		require.Zero(t, f.deliverOne(newRead(0, 1, "k")))
	}
	busy.runOnLoop(t, func() {})
	require.Equal(t, message.Failure_OVERLOADED, f.deliverOne(newRead(0, 2, "k")))
	other.runOnLoop(t, func() { other.deadline = time.Hour })
	require.Zero(t, f.deliverOne(newRead(1, 3, "k")), "another shard")
	require.Zero(t, f.deliverOne(newRead(0, 4, string(make([]byte, agent.MaxSmallItemBytes)))), "another size class")
	f.StopAgent(0)
	f.StopAgent(1)
	require.Eventually(t, func() bool { return f.budget.quotas[0].GetUsedBytes() == 0 && f.budget.quotas[1].GetUsedBytes() == 0 }, time.Minute, time.Millisecond)
}

func TestAgentsAreFlushedAtTheirDeadlines(t *testing.T) {
	f := newHostFixture(t)
	agents := []*fakeAgent{f.startFakeAgent(0), f.startFakeAgent(1), f.startFakeAgent(2)}
	for shard, delay := range []time.Duration{time.Hour, 60 * time.Millisecond, 30 * time.Millisecond} {
		a := agents[shard]
		a.runOnLoop(t, func() {
			a.deadline = a.GetElapsed() + delay
			a.Receive(clientAddress, newRead(uint32(shard), 1, "k"))
		})
	}
	require.ElementsMatch(t, []uint32{1, 2}, []uint32{transporttest.Receive(t, f.replies).Shard, transporttest.Receive(t, f.replies).Shard})
}

func TestRepliesReachTheRequestingAgent(t *testing.T) {
	f := newHostFixture(t)
	first, second := f.startFakeAgent(0), f.startFakeAgent(1)
	first.runOnLoop(t, func() { first.SendRequest(newRead(1, 100, "local"), false) })
	require.Equal(t, uint64(100), transporttest.Receive(t, first.replies).RequestId)
	require.Empty(t, f.requests)
	require.Empty(t, f.replies)

	second.runOnLoop(t, func() { second.SendRequest(newRead(3, 200, "remote"), false) })
	require.Equal(t, uint64(200), transporttest.Receive(t, f.requests).RequestId)
	f.deliverOne(&message.Message{Shard: 3, RequestId: 999, Body: newOutcomeBody()})
	f.deliverOne(&message.Message{Shard: 3, RequestId: 200, Body: newOutcomeBody()})
	require.Equal(t, uint64(200), transporttest.Receive(t, second.replies).RequestId)
	f.waitForLoops()
	require.Empty(t, first.replies)
}

func TestStoppedAgentIsReplacedWithoutItsCompletions(t *testing.T) {
	f := newHostFixture(t)
	a := f.startFakeAgent(0)
	errDeposed := errors.New("deposed")
	for replacementCount := 1; replacementCount <= 3; replacementCount++ {
		old := a
		old.runOnLoop(t, func() {
			old.Submit(kv.Batch{}, func([]kv.Result, error) { t.Error("a discarded agent received a completion") })
			old.err = errDeposed
		})
		a = transporttest.Receive(t, f.createdAgents)
		transporttest.Receive(t, f.completions)(nil, nil)
		expected := AgentStatus{IsReady: true, ReplacementCount: replacementCount, LastError: errDeposed, Statistics: a.GetStatistics()}
		require.Equal(t, []AgentStatus{expected}, f.waitForLoops())
	}
	require.Equal(t, 4*minReplacementDelay, a.supervisor.replacementDelay)
	require.Zero(t, f.deliverOne(newRead(0, 1, "k")))
	require.NotNil(t, transporttest.Receive(t, f.replies).GetOutcome())
}

func TestResolvedStateIsPublishedWithoutKeys(t *testing.T) {
	f := newHostFixture(t)
	a, other := f.startFakeAgent(0), f.startFakeAgent(1)
	require.Nil(t, other.Environment.GetResolvedState(0))
	require.Nil(t, other.Environment.GetResolvedState(4))
	attempt := &record.AttemptRef{Number: 3}
	a.runOnLoop(t, func() {
		a.resolvedState = &record.ResolvedState{ResolvedTs: 9, UnresolvedVersions: []*record.UnresolvedVersion{{Key: "k", Attempt: attempt, PrepareTs: 8}}}
	})
	f.waitForLoops()
	require.Equal(t, []*record.UnresolvedVersion{{Attempt: attempt, PrepareTs: 8}}, other.Environment.GetResolvedState(0).UnresolvedVersions)
	a.runOnLoop(t, func() { a.resolvedState = &record.ResolvedState{ResolvedTs: 9} })
	f.waitForLoops()
	expected := &record.ResolvedStateCopy{Version: record.ResolvedStateVersion{Epoch: fakeEpoch, Sequence: 2}, ResolvedState: &record.ResolvedState{ResolvedTs: 9}}
	require.Equal(t, expected, f.GetResolvedStateTable().Get(0))
}

func TestCutOffShardExchangesNothing(t *testing.T) {
	f := newHostFixture(t)
	cutOff, other := f.startFakeAgent(0), f.startFakeAgent(1)
	f.isShard0CutOff.Store(true)
	require.Zero(t, f.deliverOne(newRead(0, 1, "k")))
	other.runOnLoop(t, func() { other.SendRequest(newRead(0, 2, "k"), false) })
	cutOff.runOnLoop(t, func() {
		cutOff.SendRequest(newRead(3, 3, "k"), false)
		cutOff.Receive(clientAddress, newRead(0, 4, "k"))
		cutOff.resolvedState = &record.ResolvedState{ResolvedTs: 9}
	})
	f.waitForLoops()
	require.Zero(t, len(f.requests)+len(f.replies)+len(other.replies))
	require.Nil(t, f.GetResolvedStateTable().Get(0))

	f.isShard0CutOff.Store(false)
	f.deliverOne(newRead(0, 5, "k"))
	require.Equal(t, uint64(5), transporttest.Receive(t, f.replies).RequestId)
	f.waitForLoops()
	require.NotNil(t, f.GetResolvedStateTable().Get(0))
}

func TestRequesterTableKeepsTwoGenerations(t *testing.T) {
	var table requesterTable
	for generation := range 3 {
		table.addRequester(uint64(16*generation), generation, time.Duration(generation)*requesterGenerationDuration)
	}
	_, hasOldest := table.findRequester(0)
	shard, hasPrevious := table.findRequester(16)
	require.Equal(t, []any{false, true, 1}, []any{hasOldest, hasPrevious, shard})
}

type replyChannel chan *message.Message

func (c replyChannel) HandleConnectionLoss([]int) {}

func (c replyChannel) ReceiveReplies(replies []*message.Message) {
	for _, reply := range replies {
		c <- reply
	}
}

func TestInProcessRunsRealAgents(t *testing.T) {
	cluster := NewInProcess(Config{Store: memorystore.NewStore(2), ShardCount: 2, IDRetention: time.Minute})
	defer cluster.Close()
	replies := make(replyChannel, 1)
	connection := cluster.Connect(replies)
	defer connection.Close()
	transporttest.WaitUntil(t, "the agent answers a read", func() bool {
		require.True(t, connection.Send(newRead(uint32(record.GetKeyShard("k", 2)), 1, "k"), false))
		return len(transporttest.Receive(t, replies).GetReadReply().GetStates()) == 1
	})
	transporttest.WaitUntil(t, "the agents have a sequencer", func() bool {
		read := newRead(uint32(record.GetKeyShard("k", 2)), 2, "k")
		read.GetRead().RequestsTickets = true
		require.True(t, connection.Send(read, false))
		return transporttest.Receive(t, replies).GetReadReply().GetTicketBounds() != nil
	})
}

func TestKeyCachesShareOneBound(t *testing.T) {
	const agentCount = 100
	cacheBytes := make(chan int, agentCount)
	cluster := NewInProcess(Config{
		Store: memorystore.NewStore(agentCount), ShardCount: agentCount, IDRetention: time.Minute,
		NewAgent: func(config agent.Config, environment agent.Environment) StateMachine {
			cacheBytes <- config.CacheBytes
			return agent.New(config, environment)
		},
	})
	defer cluster.Close()
	require.InEpsilon(t, defaultCacheBytes, agentCount*transporttest.Receive(t, cacheBytes), 0.01)
}

func newTestPool() *memory.Pool {
	return memory.NewPool(8<<30).FixLimit(memory.SmallRequests, testBudgetBytes).FixLimit(memory.LargeRequests, testBudgetBytes)
}
