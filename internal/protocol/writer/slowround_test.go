package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestExpiredGuardIsRenewedOnceWithoutTheOtherShards(t *testing.T) {
	for name, test := range map[string]struct {
		writeMaxTs, renewedMaxTs uint64
		expected                 []string
	}{
		"renewed":       {1000, 900, []string{"Commit 0"}},
		"expired again": {1000, 150, []string{"Retract 0", "Retract 1", "Begin 0", "Prepare 0", "Prepare 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.startCommit(CommitRequest{Writes: newPuts(0), Conditions: []Condition{{Key: findKey(1), Kind: record.Condition_KEY_ABSENT}}})
			round := h.expectMessages("Begin 0", "Prepare 0", "Prepare 1")
			h.replyOutcome(round[0], &message.Outcome{})
			h.replyPrepare(round[2], &message.PrepareReply{MinCommitTs: 10, MaxCommitTs: 50})
			h.replyPrepare(round[1], &message.PrepareReply{MinCommitTs: 100, MaxCommitTs: test.writeMaxTs})
			renewal := h.expectMessages("Prepare 1")[0]
			require.Equal(t, round[2].GetPrepare().Attempt, renewal.GetPrepare().Attempt)
			h.replyPrepare(renewal, &message.PrepareReply{MinCommitTs: 200, MaxCommitTs: test.renewedMaxTs})
			if commit := h.expectMessages(test.expected...)[0].GetCommit(); commit != nil {
				require.Equal(t, [2]uint64{200, 900}, [2]uint64{commit.MinCommitTs, commit.MaxCommitTs})
			}
		})
	}
}

func TestWaitInAgentLengthensTimeoutsAtOnce(t *testing.T) {
	const wait = 400 * time.Millisecond
	h := newHarness(t)
	h.startRead(0)
	request := h.expectMessages("Read 0")[0]
	h.now += wait
	reply := &message.ReadReply{States: []*message.KeyState{{}}}
	h.sendReply(request, &message.Message{Body: &message.Message_ReadReply{ReadReply: reply}, HasWaited: true, ServiceTimeMs: uint32(wait.Milliseconds())})

	h.startCommit(CommitRequest{Writes: newPuts(0)})
	require.Equal(t, uint32(2*wait.Milliseconds()), h.expectMessages("Begin 0", "Prepare 0")[1].GetPrepare().ExpectedDurationMs)
	h.advanceTime(wait * 5 / 4)
	h.expectMessages()
	h.advanceTime(wait / 2)
	require.NotEmpty(t, h.takeMessages("Prepare 0"))
}
