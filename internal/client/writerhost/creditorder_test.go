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
		updateWindows := func(update func(*creditWindow)) {
			for _, shard := range shards {
				target, _ := host.findNode(shard)
				target.admission.updateCapacity(startedAt, func() { update(target.window) })
			}
		}
		updateWindows(func(window *creditWindow) {
			window.credits, window.creditedAt = 0, startedAt
			window.congestedUntil.Store(int64(startedAt + time.Minute))
		})
		var calls sync.WaitGroup
		for _, order := range [][]int{shards, {shards[1], shards[0]}} {
			calls.Go(func() {
				nodes, err := host.waitForNodes(t.Context(), order, startedAt, startedAt+time.Minute)
				assert.NoError(t, err)
				returnCredits(nodes)
			})
		}
		synctest.Wait()
		updateWindows(func(window *creditWindow) { window.credits++ })
		calls.Wait()
		require.Equal(t, startedAt, host.getElapsed(), "one credit per node must suffice")
	})
}
