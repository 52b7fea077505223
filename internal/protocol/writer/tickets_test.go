package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

// ticketReply describes a ReadReply whose readTs is 10. A positive originTs is above the reader's watermark.
type ticketReply struct{ originTs, issuer, originTicket, knownTicket uint64 }

func (h *harness) replyWithTickets(request *message.Message, reply ticketReply) {
	bounds := sequencer.Bounds{Sequencer: reply.issuer, OriginTicket: reply.originTicket, KnownTicket: reply.knownTicket}
	h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
		States:        slices.Repeat([]*message.KeyState{{Exists: true, Version: 20}}, len(request.GetRead().Keys)),
		MinSnapshotTs: 20, ValidUntilTs: max(20, request.GetRead().SnapshotTs), ReadTs: 10,
		OriginTs: reply.originTs, TicketBounds: bounds.EncodeBounds(),
	}}})
}

func TestTicketsDecideSecondRound(t *testing.T) {
	for name, test := range map[string]struct {
		replies  [2]ticketReply
		expected []string
	}{
		"covered":                {[2]ticketReply{{0, 1, 1, 50}, {5, 1, 50, 50}}, nil},
		"uncovered":              {[2]ticketReply{{0, 1, 1, 49}, {5, 1, 50, 50}}, []string{"ReadAt 0"}},
		"second highest origin":  {[2]ticketReply{{5, 1, 40, 50}, {5, 1, 50, 39}}, []string{"ReadAt 1"}},
		"own write before Read":  {[2]ticketReply{{0, 1, 1, 50}, {5, 1, 50, 49}}, nil},
		"own write during Read":  {[2]ticketReply{{0, 1, 1, 50}, {15, 1, 50, 49}}, []string{"ReadAt 1"}},
		"no origin ticket":       {[2]ticketReply{{0, 1, 1, 50}, {5, 1, 0, 50}}, []string{"Read 0"}},
		"two sequencers":         {[2]ticketReply{{0, 2, 1, 50}, {5, 1, 50, 50}}, []string{"Read 0"}},
		"agent without a ticket": {[2]ticketReply{{}, {5, 1, 50, 50}}, []string{"Read 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			read := h.startRead(0, 1)
			for shard, request := range h.expectMessages("Read 0", "Read 1") {
				h.replyWithTickets(request, test.replies[shard])
			}
			h.expectMessages(test.expected...)
			require.Equal(t, test.expected == nil, read.isDone)
		})
	}
}

func TestValidationFollowsReadAtThatDoesNotCover(t *testing.T) {
	h := newHarness(t)
	h.startRead(0, 1)
	round, uncovered := h.expectMessages("Read 0", "Read 1"), ticketReply{0, 1, 1, 49}
	h.replyWithTickets(round[0], uncovered)
	h.replyWithTickets(round[1], ticketReply{5, 1, 50, 50})
	h.replyWithTickets(h.expectMessages("ReadAt 0")[0], uncovered)
	h.expectMessages("Read 0")
}

// The reply at the token says nothing of the writes between the snapshot and the token, which may have restored the field.
func TestTokenCheckDoesNotRaiseKnownTicket(t *testing.T) {
	h := newHarness(t)
	transaction := newTestTransaction(h, TransactionOptions{IsReadOnly: true})
	h.extendSnapshot(transaction, 0)
	h.replyWithTickets(h.expectMessages("Read 0")[0], ticketReply{0, 1, 1, 30})
	h.session.RaiseToken(100)
	transaction.nestedTs.Store(100)
	h.extendSnapshot(transaction, 0)
	h.replyWithTickets(h.expectMessages("ReadAt 0")[0], ticketReply{0, 1, 1, 200})
	h.extendSnapshot(transaction, 1)
	h.replyWithTickets(h.expectMessages("Read 1")[0], ticketReply{5, 1, 50, 200})
	h.expectMessages("ReadAt 0")
}

func TestCommitKeepsRequiredSequencer(t *testing.T) {
	h := newHarness(t)
	h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
	require.True(t, round[1].GetPrepare().AcceptsSequencer)
	h.replyPrepare(round[1], &message.PrepareReply{MinCommitTs: 10, RequiredSequencer: 7})
	h.acceptFirstRound(round)
	require.EqualValues(t, 7, h.expectMessages("Commit 0")[0].GetCommit().RequiredSequencer)
}

func TestResolveReportsAnAbortThatNoRequiredOrderCaused(t *testing.T) {
	for _, hasOtherCause := range []bool{false, true} {
		h := newHarness(t)
		h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
		h.acceptFirstRound(h.expectMessages("Begin 0", "Prepare 0", "Prepare 1"))
		h.replyOutcome(h.expectMessages("Commit 0")[0], &message.Outcome{State: message.Outcome_ABORTED, HasOtherAbortCause: hasOtherCause})
		round := h.expectMessages("Retract 0", "Retract 1", "Begin 0", "Prepare 0", "Prepare 1")
		require.Equal(t, hasOtherCause, round[1].GetResolve().IsRetraction)
	}
}

func TestTwoRequiredSequencersCauseUnorderedRetry(t *testing.T) {
	h := newHarness(t)
	h.startCommit(CommitRequest{Writes: newPuts(0, 1)})
	round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
	h.replyPrepare(round[1], &message.PrepareReply{MinCommitTs: 10, RequiredSequencer: 7})
	h.replyPrepare(round[2], &message.PrepareReply{MinCommitTs: 10, RequiredSequencer: 8})
	round = h.expectMessages("Retract 0", "Retract 1", "Begin 0", "Prepare 0", "Prepare 1")
	require.False(t, round[3].GetPrepare().AcceptsSequencer)
}

func TestWriterUsesNoTicketsBeforeFinalization(t *testing.T) {
	h := newHarness(t)
	h.writer.config.VersionGate = &version.Gate{}
	h.startRead(0)
	require.False(t, h.expectMessages("Read 0")[0].GetRead().RequestsTickets)
	h.startCommit(CommitRequest{Writes: newPuts(0)})
	round := h.expectMessages("Begin 0", "Prepare 0")
	require.False(t, round[1].GetPrepare().AcceptsSequencer)
	h.acceptFirstRound(round)
	require.False(t, h.expectMessages("Commit 0")[0].GetCommit().HasOriginBeforeBegin)
}

func TestSlowRoundsWithoutOrderedCommitsEndAsWithoutTickets(t *testing.T) {
	for name, test := range map[string]struct {
		roundDuration  time.Duration
		isOrdering     bool
		expectedRounds int
	}{
		"near":             {20 * time.Millisecond, false, 10},
		"distant":          {300 * time.Millisecond, false, 4},
		"distant, ordered": {300 * time.Millisecond, true, 10},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.writer.config.MinTimeout = time.Second
			read := h.startRead(0, 1)
			for round := uint64(1); h.sent[0].GetRead().SyncMember == nil; round++ {
				requests := h.sent
				h.advanceTime(test.roundDuration)
				h.sent = nil
				for _, request := range requests { // Each reply has a write whose origin no other reply covers.
					bounds := sequencer.Bounds{Sequencer: 1, OriginTicket: 100 * round, KnownTicket: 1}
					h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
						States: []*message.KeyState{{Exists: true, Version: 20}}, MinSnapshotTs: 20, ValidUntilTs: 20, ReadTs: 20,
						OriginTs: round, TicketBounds: bounds.EncodeBounds(), IsOrdering: test.isOrdering,
					}}})
				}
			}
			require.Equal(t, test.expectedRounds, read.Result.RoundCount)
		})
	}
}

func TestReadIsSynchronizedLaterJustAfterTicketsHaveStopped(t *testing.T) {
	const roundDuration = maxTicketGap / 5
	for gap, expectedRounds := range map[time.Duration]int{0: 6, 2 * maxTicketGap: 4} {
		h := newHarness(t)
		h.writer.config.MinTimeout = time.Second
		replyToAll := func(reply *message.ReadReply) {
			requests := h.sent
			h.sent, reply.States = nil, []*message.KeyState{{}}
			for _, request := range requests {
				h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: reply}})
			}
		}
		h.startRead(0)
		replyToAll(&message.ReadReply{IsOrdering: true})
		h.advanceTime(gap)
		read := h.startRead(0, 1)
		for round := uint64(1); h.sent[0].GetRead().SyncMember == nil; round++ {
			h.advanceTime(roundDuration)
			replyToAll(&message.ReadReply{ReadTs: 20, OriginTs: round})
		}
		require.Equal(t, expectedRounds, read.Result.RoundCount, gap)
	}
}
