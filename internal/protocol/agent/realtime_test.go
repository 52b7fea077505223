package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

func TestOnlyValidationsAndConditionsRenewOriginTs(t *testing.T) {
	for name, test := range map[string]struct {
		elements  []any
		isRenewed bool
	}{
		"retransmission": {[]any{setField("a")}, false},
		"condition":      {[]any{setField("a"), requireAbsent("b")}, true},
		"validation":     {[]any{setField("a"), func(request *message.PrepareRequest) { request.IsValidation = true }}, true},
	} {
		h := newHarness(nil)
		prepareAndGetOriginTs := func() uint64 {
			t1.sendPrepare(test.elements...).run(h)
			h.advanceTime(time.Millisecond)
			return h.agent.pinKey(testKey).undecided[0].OriginTs
		}
		firstOriginTs := prepareAndGetOriginTs()
		require.Equal(t, test.isRenewed, prepareAndGetOriginTs() > firstOriginTs, name)
	}
}

func TestReadOfOtherFieldReportsOriginOfVersion(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(setField("a")).run(h)
	originTs := h.agent.findKey(testKey).undecided[0].OriginTs
	t1.sendCommit().run(h)
	t2.sendRead(noLock, "b").run(h)
	require.Equal(t, originTs, h.lastReply.GetReadReply().OriginTs)
}

func TestConditionReportsOriginOfUnfoldedWrite(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(deleteField("b")).run(h)
	t2.sendPrepare(deleteField("a"), deleteField("b")).run(h)
	h.advanceTime(time.Millisecond)
	t2.sendCommit().run(h)
	t3.sendPrepare(requireAbsent("a")).run(h)
	require.Equal(t, h.agent.findKey(testKey).committed[0].OriginTs, h.lastReply.GetPrepareReply().OriginTs)
}
