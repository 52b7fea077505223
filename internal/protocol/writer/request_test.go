package writer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestSilentStatusShardRetractsEarlyAndPreparesNothing(t *testing.T) {
	h := newHarness(t)
	first := h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
	h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")[2:])
	h.advanceTime(h.writer.config.MinTimeout + h.writer.config.DownTimeout)
	require.Len(t, h.takeMessages("Retract 1"), 1)

	second := h.startCommit(CommitRequest{Writes: newPuts(1, 0)})
	h.startRead(1)
	h.replyRead(h.expectMessages("Read 1")[0], 5, 10)
	h.advanceTime(time.Second)
	probes := h.sent
	require.Len(t, h.takeMessages("Probe 0"), len(probes), "only the shared probe is sent to a down shard")

	h.writer.Cancel(second, context.Canceled)
	require.ErrorIs(t, second.Err, ErrNotCommitted)
	require.ErrorContains(t, second.Err, "shard 0")
	h.replyOutcome(probes[0], &message.Outcome{State: message.Outcome_EXPIRED})
	h.replyOutcome(h.expectMessages("Status 0")[0], &message.Outcome{})
	h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0", "Prepare 1"))
	h.replyOutcome(h.expectMessages("Commit 0")[0], newCommittedOutcome(50))
	require.NoError(t, first.Err)
	h.requireIdle()
}

// markShardOneDown returns after a read of shard 1 has timed out.
func (h *harness) markShardOneDown() {
	read := h.startRead(1)
	h.advanceTime(2 * testTimeout)
	require.ErrorIs(h.t, read.Err, ErrShardUnavailable)
	h.requireIdle()
	h.sent = nil
}

func TestRetryOfCommittedIDNeedsOnlyTheStatusShard(t *testing.T) {
	h := newHarness(t)
	h.markShardOneDown()
	commit := h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(1, 2)})
	query := h.expectMessages("Status 0", "Probe 1")[0]
	h.replyOutcome(query, &message.Outcome{State: message.Outcome_ABORTED, CommitTs: 70, Digest: commit.plan.digest})
	require.Equal(t, CommitResult{ID: newTestID(0), CommitTs: 70}, commit.Result)
}

func TestParkedRequestsAreBounded(t *testing.T) {
	h := newHarness(t)
	h.writer.config.MaxParkedRequests = 1
	h.markShardOneDown()
	parked, refused := h.startRead(1), h.startRead(1)
	h.advanceTime(0)
	require.False(t, parked.isDone)
	require.ErrorIs(t, refused.Err, ErrShardUnavailable)
}

// runSlowCommits runs commits one after another against agents that answer the first copy of each
// request after latency. It returns the number of messages of the last commit.
func runSlowCommits(h *harness, latency time.Duration, commitCount int) (messageCount int) {
	repliesByTime := make(map[time.Duration][]*message.Message)
	for range commitCount {
		commit := h.startCommit(CommitRequest{Writes: newPuts(0)})
		for messageCount = 0; !commit.isDone; h.advanceTime(time.Millisecond) {
			messageCount += len(h.sent)
			repliesByTime[h.now+latency], h.sent = h.sent, nil
			for _, request := range repliesByTime[h.now] {
				if request.GetCommit() != nil {
					h.replyOutcome(request, newCommittedOutcome(50))
				} else if request.GetStatus() != nil {
					h.replyOutcome(request, &message.Outcome{})
				}
			}
			h.acceptFirstRound(repliesByTime[h.now])
		}
		require.NoError(h.t, commit.Err)
		messageCount, h.sent = messageCount+len(h.sent), nil
	}
	return messageCount
}

func TestSlowAgentsCauseNoLastingRetransmissions(t *testing.T) {
	for _, latency := range []time.Duration{80 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
		h := newHarness(t)
		t.Logf("latency %s: the first commit sent %d messages", latency, runSlowCommits(h, latency, 1))
		require.Equal(t, 3, runSlowCommits(h, latency, 2), "Begin, Prepare and Commit")
	}
}

func TestLostConnectionAndWrongOwnerRetransmitAtOnce(t *testing.T) {
	h := newHarness(t)
	h.startRead(0, 1)
	round := h.expectMessages("Read 0", "Read 1")
	h.replyFailure(round[0], &message.Failure{Reason: message.Failure_NOT_OWNER})
	h.advanceTime(0)
	require.True(t, isCopyOf(h.expectMessages("Read 0", "Probe 0")[0], round[0]))
	h.writer.HandleConnectionLoss([]int{1, 2})
	h.advanceTime(0)
	h.expectMessages("Read 1", "Probe 1")
}

func TestElectionRetractsWithoutWaitingForAProbe(t *testing.T) {
	h := newHarness(t)
	h.advanceTime(time.Second)
	h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
	h.acceptFirstRound(round[2:])
	for range maxRedirectCount {
		h.replyFailure(round[0], &message.Failure{Reason: message.Failure_NOT_OWNER})
		h.advanceTime(h.writer.config.MinTimeout / 4)
	}
	require.Len(t, h.takeMessages("Retract 1"), 1)
}

func TestBacklogOfAnOutageResumesGradually(t *testing.T) {
	const readCount = 200
	h := newHarness(t)
	h.markShardOneDown()
	for range readCount {
		h.startRead(1)
	}
	h.replyOutcome(h.expectMessages("Probe 1")[0], &message.Outcome{State: message.Outcome_EXPIRED})
	resumedIDs := map[uint64]bool{}
	countResumed := func(duration time.Duration) int {
		for range duration / time.Millisecond {
			h.advanceTime(time.Millisecond)
			for _, request := range h.takeMessages("Read 1") {
				resumedIDs[request.RequestId] = true
				h.replyRead(request, 5, 10)
			}
		}
		return len(resumedIDs)
	}
	require.Less(t, countResumed(20*time.Millisecond), readCount/4)
	require.Equal(t, readCount, countResumed(testTimeout/2))
}

func TestRequestThatWaitedIsNoLatencySample(t *testing.T) {
	h := newHarness(t)
	statusObserver, waitingObserver := h.observeShard(0), h.observeShard(1)
	h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
	h.advanceTime(5 * time.Millisecond)
	h.sendReply(round[2], &message.Message{HasWaited: true, Body: &message.Message_PrepareReply{PrepareReply: &message.PrepareReply{MinCommitTs: 9}}})
	h.advanceTime(20 * time.Millisecond)
	h.acceptFirstRound(round[:1])
	h.advanceTime(5 * time.Millisecond)
	h.acceptFirstRound(round[1:2])
	require.Equal(t, []time.Duration{25 * time.Millisecond, 30 * time.Millisecond}, statusObserver.latencies)
	require.Equal(t, []time.Duration{0}, waitingObserver.latencies)
}

// FuzzReceive sends one reply to every request of a read and a commit, twice over. Each operation
// must end by its deadline, with no panic and no invalid token.
func FuzzReceive(f *testing.F) {
	state := &message.KeyState{Exists: true, Version: 1, Entries: []*record.Entry{{Name: "b"}, {Name: "a"}}}
	for _, seed := range []*message.Message{
		{},
		{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{}}},
		{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{States: []*message.KeyState{state, {}}}}},
		{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{States: []*message.KeyState{{}}, MinSnapshotTs: hlc.Infinity}}},
		{Body: &message.Message_PrepareReply{PrepareReply: &message.PrepareReply{MinCommitTs: 1, HotKeyIndexes: []uint32{7}}}},
		{Body: &message.Message_PrepareReply{PrepareReply: &message.PrepareReply{MinCommitTs: 1, BusyKeyIndexes: []uint32{7}}}},
		{Body: &message.Message_PrepareReply{PrepareReply: &message.PrepareReply{FailedCondition: &message.FailedCondition{KeyIndex: 1}}}},
		{Body: &message.Message_PrepareReply{PrepareReply: newFailedPrepare(hlc.Infinity)}},
		{Body: &message.Message_PrepareReply{PrepareReply: newFailedPrepare(1)}},
		{Body: &message.Message_Outcome{Outcome: newCommittedOutcome(hlc.Infinity)}},
		{Body: &message.Message_Outcome{Outcome: newAbortedOutcome(record.FinalAttemptNumber - 1)}},
		{Body: &message.Message_StatusReply{StatusReply: &message.StatusReply{}}},
		{Body: &message.Message_Failure{Failure: &message.Failure{Reason: message.Failure_ID_FROM_FUTURE, ClusterTimeMs: -1}}},
	} {
		encoded, err := seed.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reply := &message.Message{}
		if reply.UnmarshalVT(encoded) != nil {
			return
		}
		h := newHarness(t)
		read, generated := h.startRead(0, 1), h.startCommit(newConditionalRequest(record.ID{}))
		supplied := h.startCommit(newConditionalRequest(newTestID(0)))
		h.startOperation(NewOutcomeQuery(h.session, newTestID(1), true))
		for range 2 {
			for _, request := range h.sent {
				h.sendReply(request, reply)
			}
		}
		h.advanceTime(2 * testTimeout)
		require.True(t, read.isDone && generated.isDone && supplied.isDone)
		require.LessOrEqual(t, h.session.GetToken(), hlc.MaxValid)
		h.requireIdle()
	})
}

func TestClosureWithCallerIDNamesTheShardOfItsFailedRead(t *testing.T) {
	h := newHarness(t)
	transaction, err := NewTransaction(h.writer.config.ShardCount, &Session{}, TransactionOptions{ID: newTestID(0)})
	require.NoError(t, err)
	read := h.extendSnapshot(transaction, 1)
	h.advanceTime(2 * testTimeout)
	rollback := transaction.NewRollback(read.Err)
	h.writer.Start(rollback, Call{CancelCause: context.DeadlineExceeded})
	require.ErrorContains(t, rollback.Err, "shard 1")
}

func TestTimeoutAfterAnOutageNamesTheShardThatWasDown(t *testing.T) {
	h := newHarness(t)
	h.markShardOneDown()
	read := h.startRead(0, 1)
	h.replyOutcome(h.takeMessages("Probe 1")[0], &message.Outcome{State: message.Outcome_EXPIRED})
	h.advanceTime(0)
	h.writer.Cancel(read, context.DeadlineExceeded)
	require.ErrorContains(t, read.Err, "shard 1")
}

func TestDeniedProbeResumesTheParkedRequests(t *testing.T) {
	h := newHarness(t)
	h.markShardOneDown()
	read, denial := h.startRead(1), &message.Failure{Reason: message.Failure_PERMISSION_DENIED}
	h.replyFailure(h.expectMessages("Probe 1")[0], denial)
	h.replyFailure(h.expectMessages("Read 1")[0], denial)
	require.ErrorIs(t, read.Err, ErrPermissionDenied)
	h.requireIdle()
}

func TestDeadlineNamesTheShardThatDelayedTheClosureMost(t *testing.T) {
	h := newHarness(t)
	transaction, err := NewTransaction(testShardCount, h.session, TransactionOptions{})
	require.NoError(t, err)
	h.extendSnapshot(transaction, 1)
	request := h.expectMessages("Read 1")[0]
	h.advanceTime(testTimeout - time.Second)
	h.replyRead(request, 5, 10)
	h.sent = nil

	read, err := transaction.NewRead(newSelections(2), true)
	require.NoError(t, err)
	h.writer.Start(read, Call{Deadline: h.now + 10*time.Millisecond})
	h.replyFailure(h.expectMessages("Read 2")[0], &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: findKey(2), BlockingShard: 3})
	h.advanceTime(10 * time.Millisecond)
	var shardError *ShardError
	require.ErrorAs(t, read.Err, &shardError)
	require.Equal(t, &ShardError{Shard: 1}, shardError)
}

func TestBriefBlockageAfterAnOutageDoesNotHideTheOutage(t *testing.T) {
	h := newHarness(t)
	h.markShardOneDown()
	read := h.startRead(1)
	h.advanceTime(testTimeout / 2)
	probes := h.takeMessages("Probe 1")
	h.replyOutcome(probes[len(probes)-1], &message.Outcome{State: message.Outcome_EXPIRED})
	h.replyFailure(h.expectMessages("Read 1")[0], &message.Failure{Reason: message.Failure_IN_PROGRESS, Key: findKey(1), BlockingShard: 3})
	h.advanceTime(time.Millisecond)
	h.writer.Cancel(read, context.DeadlineExceeded)
	require.ErrorContains(t, read.Err, "no result from shard 1")
}

func TestRequestToANodeThatWasSlowResumesWithinMaxTimeout(t *testing.T) {
	const readCount, timeout = 10, 4 * time.Second
	h, peer := newHarness(t), &Peer{}
	h.writer.config.FindPeer = func(int) (*Peer, time.Duration) { return peer, timeout }
	for range readCount {
		h.startRead(1)
	}
	h.takeMessages("Read 1")
	h.writer.markShardDown(1)
	h.writer.markShardUp(1, nil)
	h.advanceTime(h.writer.config.MaxTimeout)
	require.Len(t, h.takeMessages("Read 1"), readCount)
}

// The host paces that backlog. A new leader has none of the earlier copies, so their replies are not awaited either.
func TestBacklogOfAFailoverResumesAtOnce(t *testing.T) {
	const readCount, outage = 50, 640 * time.Millisecond
	h, peer := newHarness(t), &Peer{}
	h.writer.config.FindPeer = func(int) (*Peer, time.Duration) { return peer, time.Second }
	h.writer.markShardUp(1, nil)
	h.advanceTime(time.Minute) // The shard is healthy, but unused.
	for range readCount {
		h.startRead(1)
	}
	h.writer.markShardDown(1)
	h.advanceTime(outage)
	h.takeMessages("Read 1")
	peer = &Peer{}
	h.writer.markShardUp(1, nil)
	h.advanceTime(outage / 5)
	require.Len(t, h.takeMessages("Read 1"), readCount)
}
