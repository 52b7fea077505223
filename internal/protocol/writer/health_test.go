package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

// countProbes advances the time by duration, and answers each probe of shard 1 with failure, unless that is nil.
func (h *harness) countProbes(duration time.Duration, failure *message.Failure) (probeCount int) {
	for range duration / time.Millisecond {
		for _, request := range h.takeMessages("Probe 1") {
			if probeCount++; failure != nil {
				h.replyFailure(request, failure)
			}
		}
		h.advanceTime(time.Millisecond)
	}
	return probeCount
}

func (h *harness) startOutage(readCount int) {
	for range readCount {
		h.startRead(1)
	}
	h.writer.markShardDown(1)
	h.writer.startProbe(1)
}

func TestProbesOfASmallClientSlowDownAfterAFailover(t *testing.T) {
	for name, failure := range map[string]*message.Failure{
		"silence": nil, "no leader": {Reason: message.Failure_NOT_OWNER}, "constant hint": {Reason: message.Failure_NOT_OWNER, OwnerNode: 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.startOutage(2)
			firstCount := h.countProbes(time.Second, failure)
			h.countProbes(time.Second, failure)
			laterCount := h.countProbes(6*time.Second, failure)
			t.Log(firstCount, laterCount)
			require.GreaterOrEqual(t, firstCount, 4)
			require.InDelta(t, 7, laterCount, 3)
		})
	}
}

func TestProbesOfABusyClientStayFrequent(t *testing.T) {
	h, failure := newHarness(t), &message.Failure{Reason: message.Failure_NOT_OWNER}
	h.startOutage(160)
	h.countProbes(2*time.Second, failure)
	require.GreaterOrEqual(t, h.countProbes(time.Second, failure), 8)
}

func TestProbeOfALongOutageFollowsANewHintWithoutBackoff(t *testing.T) {
	h := newHarness(t)
	h.startOutage(1)
	h.countProbes(3*time.Second, &message.Failure{Reason: message.Failure_NOT_OWNER})
	for h.countProbes(time.Millisecond, &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: 2}) == 0 {
		require.Less(t, h.now, testTimeout)
	}
	require.Equal(t, 1, h.countProbes(200*time.Millisecond, nil))
}
