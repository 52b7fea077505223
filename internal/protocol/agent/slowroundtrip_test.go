package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

// newHarnessWithRoundTrip returns a harness with an undecided version of t1, whose status shard has stopped answering.
func newHarnessWithRoundTrip(roundTrip time.Duration, prepareElements ...any) *harness {
	h := newHarness(func(config *Config) { config.OrphanTimeout = time.Minute })
	t1.sendPrepare(prepareElements...).run(h)
	h.agent.queryRoundTrip, h.holdsQueries, h.events = roundTrip, true, nil
	return h
}

func TestTimeUntilStatusShardIsUnreachableFollowsAllRoundTrips(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		10 * time.Millisecond:  500 * time.Millisecond,
		120 * time.Millisecond: 1200 * time.Millisecond,
		time.Minute:            3 * time.Second,
	} {
		h := newHarnessWithRoundTrip(roundTrip, putValue("a"))
		t3.sendMessage(t3.newPlainRead(0)).run(h)
		h.advanceTime(expected - time.Millisecond)
		require.NotContains(t, h.events, "T3 BLOCKED", roundTrip)
		h.advanceTime(time.Millisecond)
		t4.sendMessage(t4.newPlainRead(0)).run(h)
		require.Contains(t, h.events, "T4 BLOCKED", roundTrip)
	}
}

func TestSlowStatusShardDoesNotMoveClockToDistantMaxCommitTs(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	h := newHarnessWithRoundTrip(roundTrip, setField("a"), func(request *message.PrepareRequest) { request.Attempt.Number = 7 })
	maxCommitTs := h.lastReply.GetPrepareReply().MaxCommitTs
	t3.sendMessage(t3.newPlainRead(0)).run(h)
	h.advanceTime(9 * roundTrip)
	t2.sendPrepare(setField("b")).run(h)
	h.agent.config.ShardCount = statusOffloadShardCount
	h.advanceTime(2 * roundTrip)
	h.agent.markChanged(h.agent.findKey(testKey))
	h.advanceTime(9*roundTrip - time.Millisecond)
	require.Less(t, h.agent.clock.Read(), maxCommitTs)
	h.advanceTime(h.agent.config.RetryInterval + time.Millisecond)
	require.Greater(t, h.lastReply.GetPrepareReply().GetMinCommitTs(), maxCommitTs)
}
