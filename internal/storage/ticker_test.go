package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/replication"
)

func TestNodeIsIdleOnlyWithoutLoadAndWithLiveLeaders(t *testing.T) {
	leader := &replicaPeer{session: &peerSession{peer: 2}, receiveTick: 98}
	follower := &replica{leader: 2, peers: []*replicaPeer{leader}, recovery: recoveryDriver{State: recovery.State{IsCaughtUp: true}}}
	inc := &incarnation{tickCount: 100, replicas: map[uint32]*replica{0: follower}}
	require.True(t, inc.isIdle())
	inc.meter.operationRate = 2 * maxIdleOperationRate
	require.False(t, inc.isIdle())
	inc.meter.operationRate, inc.sessions = 0, map[NodeID]*peerSession{2: leader.session}
	leader.session.window.RecordFrame(1, replication.MinWindowBytes)
	require.False(t, inc.isIdle(), "a large frame is unacknowledged")
	leader.session.window.AcknowledgeFrames(1, time.Second)
	require.True(t, inc.isIdle())
	leader.receiveTick = 90
	require.False(t, inc.isIdle())
}

func TestOnlyGroupedTicksCoincideAcrossNodes(t *testing.T) {
	config := &Config{TickInterval: 50 * time.Millisecond}
	first, second := &incarnation{config: config, id: 1}, &incarnation{config: config, id: uint64(20 * time.Millisecond)}
	for now := time.Unix(1, 0); now.Unix() == 1; now = now.Add(7 * time.Millisecond) {
		require.Equal(t, first.getTickDelay(now, heartbeatTicks), second.getTickDelay(now, heartbeatTicks))
		require.NotEqual(t, first.getTickDelay(now, 1), second.getTickDelay(now, 1))
		require.InDelta(t, config.TickInterval, second.getTickDelay(now, 1), float64(config.TickInterval/2))
	}
}
