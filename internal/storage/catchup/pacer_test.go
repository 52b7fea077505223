package catchup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testMaxRate    = 128 << 20
	normalLatency  = 10 * time.Millisecond
	sampleInterval = 250 * time.Millisecond
)

// transferBytes sends as fast as p permits for duration, and returns the mean rate. getLatency models the node at a rate.
func transferBytes(p *Pacer, duration time.Duration, getLatency func(rate float64) time.Duration) (meanRate float64) {
	const chunkBytes = 64 << 10
	for range duration / sampleInterval {
		var rate float64
		for end := time.Now().Add(sampleInterval); time.Now().Before(end); rate += chunkBytes / sampleInterval.Seconds() {
			_, delay := p.ReserveBytes(Outgoing, chunkBytes)
			time.Sleep(delay)
		}
		p.AddSample(getLatency(rate))
		meanRate += rate * sampleInterval.Seconds() / duration.Seconds()
	}
	return meanRate
}

func newBusyPacer(maxSnapshotRate int64) *Pacer {
	p := NewPacer(maxSnapshotRate)
	p.AddSample(normalLatency)
	return p
}

func getConstantLatency(latency time.Duration) func(float64) time.Duration {
	return func(float64) time.Duration { return latency }
}

func TestRateSettlesAtTheSpareCapacity(t *testing.T) {
	for _, spareRate := range []float64{10 << 20, 40 << 20} {
		synctest.Test(t, func(t *testing.T) {
			getLatency := func(rate float64) time.Duration {
				return time.Duration(float64(normalLatency) * max(rate/spareRate, 1))
			}
			require.InEpsilon(t, spareRate, transferBytes(newBusyPacer(testMaxRate), time.Minute, getLatency), 0.25)
		})
	}
}

func TestHarmlessCatchUpReachesTheConfiguredRate(t *testing.T) {
	for _, maxRate := range []int64{1 << 20, testMaxRate} {
		synctest.Test(t, func(t *testing.T) {
			p := newBusyPacer(maxRate)
			transferBytes(p, 4*time.Second, getConstantLatency(normalLatency))
			require.InEpsilon(t, maxRate, transferBytes(p, time.Second, getConstantLatency(normalLatency)), 0.02)
			require.EqualValues(t, maxLogRate, p.TakeLogRate())
			require.False(t, p.IsLimiting())
			require.GreaterOrEqual(t, p.GetTransferCount(), uint64(4))
		})
	}
}

func TestEachCatchUpStartsSlowlyUnlessTheNodeIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newBusyPacer(testMaxRate)
		for range 2 {
			require.EqualValues(t, 1, p.GetTransferCount())
			require.InEpsilon(t, initialRate, transferBytes(p, sampleInterval, getConstantLatency(normalLatency)), 0.05)
			transferBytes(p, 4*time.Second, getConstantLatency(normalLatency))
			time.Sleep(idleTimeout)
			p.AddSample(normalLatency)
		}
		p.AddSample(0)
		require.InEpsilon(t, testMaxRate, transferBytes(p, time.Second, getConstantLatency(0)), 0.02)
	})
}

func TestLatencyOfAnotherCauseSlowsTheCatchUpOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, getLatency := newBusyPacer(testMaxRate), getConstantLatency(10*normalLatency)
		require.InEpsilon(t, minRate, transferBytes(p, 4*time.Second, getLatency), 0.1)
		transferBytes(p, 8*time.Second, getLatency)
		require.InEpsilon(t, testMaxRate, transferBytes(p, time.Second, getLatency), 0.02)
	})
}
