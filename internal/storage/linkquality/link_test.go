package linkquality

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayIgnoresDistanceClockOffsetAndHoldingTime(t *testing.T) {
	const offsetUs, distanceUs, holdingUs = 9_000_000, 20_000, 70_000
	local, remote := &Link{monitor: newMonitor()}, &Link{monitor: newMonitor()}
	now := uint64(1)
	exchangeFrames := func(count int, stallUs uint64) {
		for range count {
			request := local.NewHeader(now)
			now += distanceUs + stallUs
			remote.ObserveHeader(request, now+offsetUs)
			now += holdingUs
			reply := remote.NewHeader(now + offsetUs)
			now += distanceUs
			local.ObserveHeader(reply, now)
		}
	}
	exchangeFrames(minRoundTripSamples-1, 0)
	require.Zero(t, local.TakeDelay())

	exchangeFrames(100, 0)
	delay := local.TakeDelay()
	require.Positive(t, delay)
	require.Less(t, delay, 10*time.Microsecond)

	exchangeFrames(75, 0)
	exchangeFrames(25, 40_000)
	require.InEpsilon(t, 20*time.Millisecond, local.TakeDelay(), 0.001)

	// A standing queue delays every sample. The result lasts while a stalled peer yields too few.
	exchangeFrames(100, 40_000)
	for range 1 + maxDelayRepeats {
		require.InEpsilon(t, 40*time.Millisecond, local.TakeDelay(), 0.02)
	}
	require.Zero(t, local.TakeDelay())
}
