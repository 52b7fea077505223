package writerhost

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallsWithOppositeShardOrdersDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 3, 1)
		host, shards := m.clients[0].host, []int{0, 1}
		for m.getLeader(shards[1]) == m.getLeader(0) {
			shards[1]++
		}
		time.Sleep(time.Second) // The host's first requests end.
		startedAt := host.getElapsed()
		var nodes []*node
		for _, shard := range shards {
			target, _ := host.findNode(shard)
			target.limit.Store(1)
			target.AddRequest(0)
			nodes = append(nodes, target)
		}
		var calls sync.WaitGroup
		for _, order := range [][]int{shards, {shards[1], shards[0]}} {
			calls.Go(func() {
				reserved, err := host.reserveCapacity(t.Context(), &admissionState{}, nil, order, startedAt, startedAt+time.Minute)
				assert.NoError(t, err)
				releaseRoom(reserved)
			})
		}
		synctest.Wait()
		for _, target := range nodes {
			target.RemoveRequest(0)
		}
		calls.Wait()
		require.Equal(t, startedAt, host.getElapsed(), "room for one call per node must suffice")
	})
}

func TestOperationsThatHaveNotStartedFillTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newModel(t, 3, 1).clients[0].host
		time.Sleep(time.Second) // The host's first requests end.
		target, _ := host.findNode(0)
		target.limit.Store(requestCost)
		reserveCapacity := func() ([]*node, error) {
			return host.reserveCapacity(t.Context(), &admissionState{}, nil, []int{0}, host.getElapsed(), host.getElapsed()+time.Second)
		}
		reserved, err := reserveCapacity()
		require.NoError(t, err)
		_, err = reserveCapacity()
		require.ErrorIs(t, err, errQueueTimeout)
		releaseRoom(reserved)
		require.Zero(t, target.usedCost.Load())
	})
}

func TestOperationThatEndsWorkPassesAFullClientWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newModel(t, 3, 1).clients[0].host
		host.gate.usedCost.Add(100 * initialLimit)
		host.gate.probeCount.Store(maxProbeCount)
		host.gate.probedAt.Store(int64(time.Hour)) // No reply counts as that of a probe.
		now := host.getElapsed()
		_, err := host.reserveCapacity(t.Context(), &admissionState{}, nil, nil, now, now+time.Second)
		require.NoError(t, err)
		_, err = host.reserveCapacity(t.Context(), &admissionState{}, nil, []int{0}, now, now+time.Second)
		require.ErrorIs(t, err, errQueueTimeout)
	})
}
