package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func TestPauseFollowsTheOperationRate(t *testing.T) {
	p := pacer{roundLatency: initialRoundLatency}
	now := time.Unix(0, 0)
	runOneSecond := func(requestRate, operationCount int) time.Duration {
		for range 20 {
			for range requestRate / 20 {
				p.countRequest(&request{operations: make([]kv.Operation, operationCount)})
			}
			now = now.Add(time.Second / 20)
			p.updatePause(now)
		}
		return p.pause
	}
	require.Zero(t, runOneSecond(2000, 1))
	require.Zero(t, runOneSecond(200, 1000), "a few large batches")
	require.InEpsilon(t, time.Millisecond, runOneSecond(8000, 1), 0.01)
	require.Equal(t, maxPause, runOneSecond(20000, 4))
	require.Zero(t, runOneSecond(0, 0))
}

func TestPauseNeedsConcurrentRequests(t *testing.T) {
	shard := &hostedShard{requests: requestTable{isAccepting: true}}
	inc := &incarnation{checkpointOrder: []*replica{{hosted: shard}}, pacer: pacer{pause: maxPause, timer: time.NewTimer(time.Hour)}}
	for count := 1; count <= minPendingRequests; count++ {
		require.True(t, shard.requests.addRequest(&request{}))
		inc.pacer.hasStartedRound = true
		inc.startPause()
		require.Equal(t, count == minPendingRequests, inc.pacer.isPaused.Load())
	}
}

func TestLongPauseNeedsASmallMachineSlowRoundsAndLoad(t *testing.T) {
	getPause := func(isSmallMachine bool, latency time.Duration, operationRate float64) time.Duration {
		p := pacer{isSmallMachine: isSmallMachine, operationRate: operationRate}
		for range 20 * latencySmoothing {
			p.addRoundLatency(latency)
		}
		p.updatePause(p.sampleTime)
		require.Equal(t, p.pause == maxLongPause, p.shouldSpaceSyncs.Load())
		return p.pause
	}
	require.Equal(t, maxLongPause, getPause(true, 3*time.Millisecond, 8000))
	require.Equal(t, 4*time.Millisecond, getPause(true, 3*time.Millisecond, 2000))
	require.Zero(t, getPause(true, 3*time.Millisecond, 1000))
	require.InEpsilon(t, 600*time.Microsecond, getPause(true, 300*time.Microsecond, 8000), 0.01)
	require.Zero(t, getPause(false, 200*time.Microsecond, 8000))
	require.Equal(t, maxPause, getPause(false, 200*time.Microsecond, 30000))
	require.Equal(t, time.Millisecond, getPause(false, 3*time.Millisecond, 8000))
}
