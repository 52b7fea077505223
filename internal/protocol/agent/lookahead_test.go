package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

func TestValidityLookaheadIncludesRoundTrip(t *testing.T) {
	for _, c := range []struct {
		isClosure           bool
		roundTrip, expected time.Duration
	}{
		{false, 4 * time.Millisecond, 14 * time.Millisecond},
		{false, time.Second, 25 * time.Millisecond},
		{true, 4 * time.Millisecond, 10 * time.Millisecond},
	} {
		h := newHarness(nil)
		h.agent.writeLatency, h.agent.queryRoundTrip = 10*time.Millisecond, c.roundTrip
		read := t1.newRead(noLock)
		if !c.isClosure {
			read.GetRead().Reserver = nil
		}
		t1.sendMessage(read).run(h)
		lookahead := h.lastReply.GetReadReply().ValidUntilTs - h.agent.clock.Read()
		require.InEpsilon(t, hlc.ConvertDuration(c.expected), lookahead, 0.01, "%+v", c)
	}
}
