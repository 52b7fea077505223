package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/message"
)

// isCopyOf reports whether m differs from original only in its timeout.
func isCopyOf(m, original *message.Message) bool {
	return m.Body == original.Body && proto.Equal(m.CopyWithTimeout(original.GetTimeout()), original)
}

func TestEachCopyCarriesTheRemainingTime(t *testing.T) {
	h := newHarness(t)
	h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(1)})
	h.startRead(2)
	firstCopies := h.expectMessages("Begin 0", "Prepare 1", "Read 2")
	h.now = 3 * time.Second
	h.writer.HandleConnectionLoss([]int{0, 1, 2})
	h.advanceTime(0)
	copies := slices.DeleteFunc(h.sent, func(m *message.Message) bool { return m.GetStatus() != nil })
	require.Len(t, copies, 3)
	for index, m := range copies {
		require.Equal(t, testTimeout-3*time.Second, m.GetTimeout(), describeMessage(m))
		require.Equal(t, testTimeout, firstCopies[index].GetTimeout(), "a sent message is immutable")
	}
	h.sent = nil
	h.acceptFirstRound(firstCopies)
	require.Zero(t, h.expectMessages("Commit 0")[0].TimeoutMs)
}

func TestNoRetryIsSentAfterTheDeadline(t *testing.T) {
	h := newHarness(t)
	h.startCommit(CommitRequest{Writes: newPuts(1)})
	prepare := h.takeMessages("Prepare 1")[0]
	h.now = testTimeout // The process has stalled, and handles its input before its timers.
	h.replyFailure(prepare, &message.Failure{Reason: message.Failure_ATTEMPT_DECIDED})
	h.expectMessages("Retract 1")
	h.advanceTime(0)
	h.requireIdle()
}

func TestLaterHistoryLimitChangesNoSentMessage(t *testing.T) {
	h := newHarness(t)
	commit := h.startCommit(CommitRequest{ID: newTestID(0), Writes: newPuts(1)})
	first := h.expectMessages("Begin 0", "Prepare 1")[1]
	commit.session.Evidence.PermitHistories(7)
	h.writer.HandleConnectionLoss([]int{1})
	h.advanceTime(time.Second)
	require.EqualValues(t, 8, h.takeMessages("Prepare 1")[0].HistoryLimit)
	require.Zero(t, first.HistoryLimit)
}
