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
