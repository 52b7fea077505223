package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func TestDelayIgnoresDistanceClockOffsetAndHoldingTime(t *testing.T) {
	const offsetUs, distanceUs, holdingUs = 9_000_000, 20_000, 70_000
	var local, remote roundTripMeter
	now := uint64(1)
	exchangeFrames := func(count int, stallUs uint64) {
		for range count {
			var request, reply storagepb.Frame
			local.stampFrame(&request, now)
			now += distanceUs + stallUs
			remote.observeFrame(&request, now+offsetUs)
			now += holdingUs
			remote.stampFrame(&reply, now+offsetUs)
			now += distanceUs
			local.observeFrame(&reply, now)
		}
	}
	exchangeFrames(minRoundTripSamples-1, 0)
	require.Zero(t, local.takeDelay())

	exchangeFrames(100, 0)
	delay := local.takeDelay()
	require.Positive(t, delay)
	require.Less(t, delay, 10*time.Microsecond)

	exchangeFrames(75, 0)
	exchangeFrames(25, 40_000)
	require.InEpsilon(t, 20*time.Millisecond, local.takeDelay(), 0.001)

	// A standing queue delays every sample. The result lasts while a stalled peer yields too few.
	exchangeFrames(100, 40_000)
	for range 1 + maxDelayRepeats {
		require.InEpsilon(t, 40*time.Millisecond, local.takeDelay(), 0.02)
	}
	require.Zero(t, local.takeDelay())
}
