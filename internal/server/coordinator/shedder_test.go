package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// queueModel is one CPU behind a FIFO queue, in simulated time.
type queueModel struct {
	shedder
	now, idleAt time.Duration
}

const modelCallCost, modelRefusalCost = 200 * time.Microsecond, 20 * time.Microsecond

// offerLoad returns the admitted calls as a share of the peak, the number of refusals and the longest wait.
func (m *queueModel) offerLoad(peakFactor float64, duration time.Duration) (goodput float64, refusalCount int, maxDelay time.Duration) {
	for endsAt := m.now + duration; m.now < endsAt; m.now += time.Duration(float64(modelCallCost) / peakFactor) {
		m.idleAt = max(m.idleAt, m.now)
		if maxDelay = max(maxDelay, m.idleAt-m.now); m.shouldRefuseCall(m.idleAt, m.idleAt-m.now) {
			m.idleAt += modelRefusalCost
			refusalCount++
		} else {
			m.idleAt += modelCallCost
			goodput += modelCallCost.Seconds() / duration.Seconds()
		}
	}
	return goodput, refusalCount, maxDelay
}

func TestShedderRefusesOnlySustainedExcess(t *testing.T) {
	model := &queueModel{now: time.Hour}
	_, refusalCount, _ := model.offerLoad(100, 3*time.Millisecond)
	require.Zero(t, refusalCount, "a burst of 1,500 calls")
	model.offerLoad(0.1, 2*time.Second)

	model.offerLoad(2, 2*time.Second)
	goodput, _, maxDelay := model.offerLoad(2, 20*time.Second)
	require.InDelta(t, 0.88, goodput, 0.02)
	require.Less(t, maxDelay, toleratedDelay+targetDelay)

	model.offerLoad(0.9, 100*time.Millisecond)
	_, refusalCount, _ = model.offerLoad(0.9, time.Second)
	require.Zero(t, refusalCount)
}

func TestShedderLetsCallersInClosedLoopProgress(t *testing.T) {
	var s shedder
	now := time.Hour
	countAdmitted := func(delay, duration time.Duration) (count int) {
		for endsAt := now + duration; now < endsAt; now += time.Millisecond {
			if !s.shouldRefuseCall(now, delay) {
				count++
			}
		}
		return count
	}
	countAdmitted(time.Second, time.Second)
	require.InDelta(t, 1000/(maxConsecutiveRefusals+1), countAdmitted(time.Second, time.Second), 1)
	countAdmitted(toleratedDelay/2, retestInterval)
	require.Equal(t, 1000, countAdmitted(toleratedDelay/2, time.Second))
}
