package writerhost

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestStalledCallsDoNotThrottleOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, stalledCallCount = 2000, 5000
		m := newModel(t, 6, 1)
		m.hasUniqueKeys = true // No call waits for a key of a stalled commit.
		m.offerLoad(rate, time.Second, nil)
		target := m.nodes[0]
		target.diskDelay.Store(int64(2 * defaultTimeout))
		for index, callCount := 0, 0; callCount < stalledCallCount; index++ {
			if key := fmt.Sprint("stalled/", index); m.getLeader(record.GetKeyShard(key, m.placement.GetShardCount())) == 1 {
				callCount++
				m.group.Go(func() { assert.Error(t, m.clients[0].runCall(map[string]bool{key: true}, false)) })
				synctest.Wait()
			}
		}
		_, others := m.offerLoad(rate, time.Second, target)
		time.Sleep(5 * modelStoreDelay) // The last commit needs that long.
		others.mutex.Lock()
		completedCount := len(others.latencies)
		others.mutex.Unlock()
		m.group.Wait()
		t.Log(others)
		assert.Equal(t, 1.0, others.getDoneShare())
		assert.Len(t, others.latencies, completedCount, "no backlog remains at the end of the load")
		time.Sleep(2 * defaultTimeout) // The delayed store requests end.
	})
}
