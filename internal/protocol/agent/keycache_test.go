package agent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOnlyKeysThatAreCostlyToLoadUseTheWholeCache(t *testing.T) {
	const keyCount = 20
	countRetainedKeys := func(entryCount int, runs ...*record.ChunkRun) int {
		a := &keyCache{executionContext: &executionContext{config: Config{CacheBytes: 200 << 10}}}
		for index := range keyCount {
			state := item.New(nil)
			for name := range entryCount {
				state.SetEntry(&record.Entry{Name: fmt.Sprint(name), HasField: true})
			}
			k := &keyState{key: fmt.Sprint(index), base: item.NewBase(state, 1, 0), storedRuns: runs}
			a.keys.addValue(k.hash, k)
			a.addIdleKey(k)
		}
		a.evictKeys()
		return a.keys.length
	}
	require.Equal(t, 1, countRetainedKeys(maxPlainEntryCount))
	require.Equal(t, keyCount, countRetainedKeys(maxPlainEntryCount+1))
	require.Equal(t, keyCount, countRetainedKeys(1, &record.ChunkRun{}))
}
