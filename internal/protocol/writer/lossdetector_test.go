package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

// retransmitOvertakenRead lets a read time out after a later one was answered, and then answers it with serviceTimeMs.
func (h *harness) retransmitOvertakenRead(serviceTimeMs uint32) {
	h.startRead(0)
	overtaken := h.takeMessages("Read 0")[0]
	h.advanceTime(time.Millisecond)
	h.startRead(0)
	h.advanceTime(time.Millisecond)
	h.replyRead(h.takeMessages("Read 0")[0], 5, 10)
	h.advanceTime(h.writer.getTimeout(0))
	require.True(h.t, slices.ContainsFunc(h.takeMessages("Read 0"), func(m *message.Message) bool { return isCopyOf(m, overtaken) }))
	h.sendReply(overtaken, &message.Message{ServiceTimeMs: serviceTimeMs, Body: &message.Message_ReadReply{ReadReply: &message.ReadReply{
		States: []*message.KeyState{{Exists: true, Version: 5}}, MinSnapshotTs: 5, ValidUntilTs: 10,
	}}})
}

func TestEarlyCopiesFollowOnlyRepeatedLosses(t *testing.T) {
	for name, test := range map[string]struct {
		serviceTimeMs                          uint32
		lossInterval, quietDuration            time.Duration
		isCongested, isOvertaken, expectsHedge bool
	}{
		"repeated losses": {lossInterval: minLossInterval, expectsHedge: true},
		"one burst":       {},
		"slow requests":   {lossInterval: minLossInterval, serviceTimeMs: 50},
		"old losses":      {lossInterval: minLossInterval, quietDuration: lossMemory},
		"congested node":  {lossInterval: minLossInterval, isCongested: true},
		"congested node that answers a later request": {lossInterval: minLossInterval, isCongested: true, isOvertaken: true, expectsHedge: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.writer.config.MaxHedgeCount = 1
			h.retransmitOvertakenRead(test.serviceTimeMs)
			h.advanceTime(test.lossInterval)
			h.retransmitOvertakenRead(test.serviceTimeMs)
			h.advanceTime(test.quietDuration)
			h.observeShard(0).isCongested = test.isCongested
			h.startRead(0)
			h.takeMessages("Read 0")
			if test.isOvertaken {
				h.advanceTime(time.Millisecond)
				h.startRead(0)
				h.replyRead(h.takeMessages("Read 0")[0], 5, 10)
			}
			h.advanceTime(h.writer.config.MinTimeout / 2)
			require.Equal(t, test.expectsHedge, len(h.takeMessages("Read 0")) > 0)
		})
	}
}

func TestLossMemoryDoublesWhileLossesResume(t *testing.T) {
	h := newHarness(t)
	var memories []time.Duration
	h.writer.config.LossDetector.OnLossy = func(memory time.Duration) { memories = append(memories, memory) }
	for _, quietDuration := range []time.Duration{0, minLossInterval, lossMemory, 2 * lossMemory, 5 * lossMemory, minLossInterval} {
		h.advanceTime(quietDuration)
		h.retransmitOvertakenRead(0)
	}
	require.Equal(t, []time.Duration{lossMemory, 2 * lossMemory, 4 * lossMemory, lossMemory}, memories)
}
