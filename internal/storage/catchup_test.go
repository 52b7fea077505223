package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// simulateCatchUp returns the bytes that a follower with an unlimited backlog receives in tickCount ticks.
// The leader appends one entry of appendBytes in every appendTicks, and the follower answers a tick later.
func simulateCatchUp(l *catchUpLimiter, tickCount, shareBytes, appendTicks, appendBytes int) (totalBytes int) {
	readBytes := max(appendBytes, 1000)
	for tick := range tickCount {
		if tick%appendTicks == 0 {
			l.countAppend(appendBytes)
		}
		for l.handleTick(shareBytes); l.admitRead(); totalBytes += readBytes {
			l.countRead(readBytes)
		}
	}
	return totalBytes
}

func TestCatchUpIsBoundedAndFasterThanTheAppends(t *testing.T) {
	const tickCount, shareBytes = 1000, 100_000
	for _, appendBytes := range []int{0, 200, 200_000, 16 << 20} {
		for _, appendTicks := range []int{1, 10} {
			actual := simulateCatchUp(&catchUpLimiter{isEnabled: true}, tickCount, shareBytes, appendTicks, appendBytes)
			appendedBytes := tickCount / appendTicks * appendBytes
			require.LessOrEqual(t, actual, catchUpFactor*appendedBytes+tickCount*shareBytes+max(appendBytes, 1000))
			require.Greater(t, actual, appendedBytes*5/4+tickCount*shareBytes*9/10, "entries of %d bytes every %d ticks", appendBytes, appendTicks)
		}
	}
}

func TestCatchUpCreditDoesNotAccumulate(t *testing.T) {
	const appendBytes = 100_000
	l := &catchUpLimiter{isEnabled: true}
	for range 1000 {
		l.countAppend(appendBytes)
		l.handleTick(appendBytes)
	}
	require.LessOrEqual(t, simulateCatchUp(l, 1, 0, 1, 0), creditDecayTicks*catchUpFactor*appendBytes)
}

func TestCatchUpIsLimitedOnlyOnABusyNodeWithACurrentFollower(t *testing.T) {
	c := startCluster(t, 1, slowDownElections)
	c.createKeys(0, "key", 1)
	isLimited := func(operationRate float64) bool {
		inc, result := c.getNode(1).current.Load(), make(chan bool)
		inc.events.pushItem(func() {
			limiter := &inc.replicas[0].log.catchUp
			limiter.admitRead()
			inc.meter.operationRate, limiter.creditBytes = operationRate, -1<<30
			inc.refillCatchUpLimiters()
			result <- !limiter.admitRead()
		})
		return <-result
	}
	c.waitUntil("the limit applies", func() bool { return isLimited(float64(c.getNode(1).config.Tuning.CatchUpLimitRate)) })
	require.False(t, isLimited(float64(c.getNode(1).config.Tuning.CatchUpLimitRate)-1))
	c.isolateNode(2)
	c.isolateNode(3)
	c.waitUntil("the limit is lifted", func() bool { return !isLimited(float64(c.getNode(1).config.Tuning.CatchUpLimitRate)) })
}
