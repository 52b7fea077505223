package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// answerReads answers readCount concurrent reads of each of shards after latency.
func (h *harness) answerReads(latency time.Duration, readCount int, shards ...int) {
	h.sent = nil
	for range readCount {
		for _, shard := range shards {
			h.startRead(shard)
		}
	}
	requests := h.sent
	h.now, h.sent = h.now+latency, nil
	for _, request := range requests {
		h.replyRead(request, 5, 10)
	}
}

func TestGeneralSlowdownCausesNoCopiesToANodeWithoutSamples(t *testing.T) {
	const latency = 900 * time.Millisecond
	h := newHarness(t)
	h.answerReads(time.Millisecond, 10, 0, 1, 2, 3)
	h.answerReads(latency, 2, 0, 1, 2)
	h.startCommit(CommitRequest{Writes: newPuts(3)})
	require.EqualValues(t, 2*latency.Milliseconds(), h.expectMessages("Begin 3", "Prepare 3")[1].GetPrepare().ExpectedDurationMs)
	h.advanceTime(3 * latency)
	h.expectMessages()
	h.advanceTime(latency + time.Millisecond)
	require.NotEmpty(t, h.takeMessages("Prepare 3"))
}

func TestOneSlowNodeOrAnOldSlowdownIsNoGeneralSlowdown(t *testing.T) {
	const latency = 2 * time.Second
	h := newHarness(t)
	for range 5 {
		h.answerReads(time.Millisecond, 1, 1, 2, 3)
		h.answerReads(latency, 1, 0)
		require.LessOrEqual(t, h.writer.getTimeout(3), h.writer.config.MaxTimeout)
	}
	h.answerReads(latency, 4, 0, 1)
	require.Greater(t, h.writer.getTimeout(3), latency)
	h.now += 3 * latency
	h.writer.RunTimers()
	require.LessOrEqual(t, h.writer.getTimeout(3), h.writer.config.MaxTimeout)
}
