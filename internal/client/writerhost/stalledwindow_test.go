package writerhost

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/record"
)

// findKeys returns count keys whose shards the nodes nodeIDs lead, in turn.
func (m *model) findKeys(prefix string, count int, nodeIDs ...uint32) map[string]bool {
	keys := map[string]bool{}
	for index := 0; len(keys) < count; index++ {
		if key := fmt.Sprint(prefix, index); m.getLeader(record.GetKeyShard(key, m.placement.GetShardCount())) == nodeIDs[len(keys)%len(nodeIDs)] {
			keys[key] = true
		}
	}
	return keys
}

func TestOneSlowCallDoesNotFillTheWindowOfASmallClient(t *testing.T) {
	for name, runSlowCall := range map[string]func(*model) error{
		"large commit": func(m *model) error { return m.clients[0].commitLargeValues("file", make([]byte, 1<<20), 1, 2) },
		"wide commit":  func(m *model) error { return m.clients[0].runCall(m.findKeys("wide/", 60, 1, 2, 3), true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, 6, 40)
				m.hasUniqueKeys = true
				m.offerLoad(500, 3*time.Second, nil)
				m.group.Wait()
				for _, slow := range m.nodes[:3] {
					slow.diskDelay.Store(int64(400 * time.Millisecond))
				}
				m.group.Go(func() { assert.NoError(t, runSlowCall(m)) })
				healthy := &callGroup{}
				for index := range 60 {
					time.Sleep(10 * time.Millisecond)
					keys, startTime := m.findKeys(fmt.Sprint("card/", index, "/"), 1, uint32(4+index%3)), time.Now()
					m.group.Go(func() {
						err := m.clients[0].runCall(keys, false)
						healthy.addResult(time.Since(startTime), err)
					})
				}
				m.group.Wait()
				assert.Equal(t, 1.0, healthy.getDoneShare())
				assert.Less(t, getPercentile(healthy.latencies, 99), 50*time.Millisecond, healthy)
			})
		})
	}
}
