package agent

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

// measureDelayedShare returns the share of the writes of a key that are delayed, while each follows a Read with validationCount.
func measureDelayedShare(validationCount uint32) float64 {
	const writeCount, gap = 3000, 50 * time.Millisecond
	h, delayedCount := newHarness(nil), 0
	t1.sendPrepare(setField("a")).run(h)
	t1.sendCommit().run(h)
	for index := range writeCount {
		read := &message.ReadRequest{Keys: []*message.KeyRead{{Key: testKey}}, ValidationCount: validationCount}
		t1.sendMessage(&message.Message{Body: &message.Message_Read{Read: read}}).run(h)
		writer := t2 + transaction(index)
		h.events = nil
		writer.sendPrepare(setField("a")).run(h)
		if h.advanceTime(5 * time.Millisecond); !slices.Contains(h.events, "T"+strconv.Itoa(int(writer))+" prepared") {
			delayedCount++
		}
		writer.sendRetraction().run(h)
		h.advanceTime(gap)
	}
	return float64(delayedCount) / writeCount
}

func TestReadsDelayOnlyAShareOfTheWrites(t *testing.T) {
	require.Zero(t, measureDelayedShare(9))
	for _, validationCount := range []uint32{10, 13, 1 << 31} {
		require.InDelta(t, 0.11, measureDelayedShare(validationCount), 0.03, "validationCount %d", validationCount)
	}
}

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
