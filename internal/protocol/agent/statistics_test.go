package agent

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOnlyFrequentFieldWritesInALargeClusterOffloadStatusKeys(t *testing.T) {
	hasHighFieldWriteRate := func(shardCount, writeCount int, kinds ...record.Operation_Kind) bool {
		a, key := &Agent{executionContext: executionContext{config: Config{ShardCount: shardCount}}}, &keyState{}
		for range writeCount {
			key.writeRate.countEvent(a.now)
		}
		var operations []*record.Operation
		for _, kind := range kinds {
			operations = append(operations, &record.Operation{Kind: kind})
		}
		return a.hasHighFieldWriteRate(key, operations)
	}
	assert.True(t, hasHighFieldWriteRate(statusOffloadShardCount, statusOffloadWritesPerSecond, record.Operation_SET_FIELD, record.Operation_DELETE_FIELD))
	assert.False(t, hasHighFieldWriteRate(statusOffloadShardCount-1, statusOffloadWritesPerSecond, record.Operation_SET_FIELD))
	assert.False(t, hasHighFieldWriteRate(statusOffloadShardCount, statusOffloadWritesPerSecond-1, record.Operation_SET_FIELD))
	assert.False(t, hasHighFieldWriteRate(statusOffloadShardCount, statusOffloadWritesPerSecond, record.Operation_SET_FIELD, record.Operation_PUT))
	assert.False(t, hasHighFieldWriteRate(statusOffloadShardCount, statusOffloadWritesPerSecond, record.Operation_ADD_COUNTER))
	assert.False(t, hasHighFieldWriteRate(statusOffloadShardCount, statusOffloadWritesPerSecond), "a condition alone")
}
