package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestHoldTimeOfAttemptIsBounded(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		h := newHarness(nil)
		t1.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.HoldMs = 1 << 30 }).run(h)
		expected := h.agent.config.MaxHoldTime
		if isRenewed {
			expected = 2*expected + h.agent.config.CommitWindow
		}
		for len(h.listReceivers("aborted")) == 0 && h.now < time.Minute {
			if h.advanceTime(100 * time.Millisecond); isRenewed {
				t1.sendMessage(&message.Message{Body: &message.Message_Renewal{Renewal: &message.Renewal{Attempt: t1.getAttempt(1)}}}).run(h)
			}
		}
		require.InDelta(t, expected.Seconds(), h.now.Seconds(), 0.5, "isRenewed %t", isRenewed)
	}
}
