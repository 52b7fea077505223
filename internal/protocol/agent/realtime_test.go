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
