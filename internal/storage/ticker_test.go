package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksAreGroupedOnlyWhileIdle(t *testing.T) {
	inc := &incarnation{config: &Config{TickInterval: 50 * time.Millisecond}, tickCount: 100}
	leader := &replicaPeer{session: &session{peer: 2}, heardTick: 98}
	inc.replicas = map[uint32]*replica{0: {leader: 2, peers: []*replicaPeer{leader}, recovery: recovery{isCaughtUp: true}}}
	requireTickCount := func(expectedCount int) {
		t.Helper()
		interval := time.Duration(expectedCount) * inc.config.TickInterval
		for now := time.Unix(1, 0); now.Unix() == 1; now = now.Add(7 * time.Millisecond) {
			delay, tickCount := inc.planTicks(now)
			require.Equal(t, expectedCount, tickCount)
			require.InDelta(t, interval, delay, float64(interval/2))
			require.Equal(t, now.Add(delay).Truncate(interval), now.Add(delay))
		}
	}
	requireTickCount(heartbeatTicks)
	inc.pacer.operationRate = 2 * maxIdleOperationRate
	requireTickCount(1)
	inc.pacer.operationRate, leader.heardTick = 0, 90
	requireTickCount(1)
}
