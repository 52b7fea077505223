package storage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/rollback"
)

func init() { rollback.ReadClock = time.Now }

func TestFastClockOfOneNodeRestartsNoPeer(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion)
		incarnations := []*incarnation{c.getNode(nodeA).current.Load(), c.getNode(nodeB).current.Load(), c.getNode(nodeC).current.Load()}
		for range 2 {
			advanceClock(t, 10*electionTimeout)
			c.demoteNodeC()
			for _, peer := range incarnations[:2] {
				incarnations[2].memoryMonitor.FindCounter(peer.config.NodeID, peer.id).EditState(func(state *rollback.CounterState) {
					state.StartTime = state.StartTime.Add(-time.Second)
				})
			}
			c.reconnectNode(nodeC)
			c.waitUntil("node C is promoted", func() bool { return len(c.machines[nodeB].getShardStatus(0).Configuration.Voters) == 3 })
		}
		for _, inc := range incarnations {
			require.NoError(t, context.Cause(inc.lifetime))
		}
	})
}
