package agent

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOnlyFrequentFieldWritesInALargeClusterMakeABusyList(t *testing.T) {
	isBusyList := func(shardCount, writeCount int, kinds ...record.Operation_Kind) bool {
		a, key := &Agent{config: Config{ShardCount: shardCount}}, &keyState{}
		for range writeCount {
			key.writeRate.countEvent(a.now)
		}
		var operations []*record.Operation
		for _, kind := range kinds {
			operations = append(operations, &record.Operation{Kind: kind})
		}
		return a.isBusyList(key, operations)
	}
	assert.True(t, isBusyList(busyListShardCount, busyListWritesPerSecond, record.Operation_SET_FIELD, record.Operation_DELETE_FIELD))
	assert.False(t, isBusyList(busyListShardCount-1, busyListWritesPerSecond, record.Operation_SET_FIELD))
	assert.False(t, isBusyList(busyListShardCount, busyListWritesPerSecond-1, record.Operation_SET_FIELD))
	assert.False(t, isBusyList(busyListShardCount, busyListWritesPerSecond, record.Operation_SET_FIELD, record.Operation_PUT))
	assert.False(t, isBusyList(busyListShardCount, busyListWritesPerSecond, record.Operation_ADD_COUNTER))
	assert.False(t, isBusyList(busyListShardCount, busyListWritesPerSecond), "a condition alone")
}
