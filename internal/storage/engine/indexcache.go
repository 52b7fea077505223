package engine

import (
	"sync"
	"sync/atomic"
)

// indexCache bounds the memory of the indexes that lookups and scans have loaded. It evicts at random, because a
// lookup then records nothing.
type indexCache struct {
	capacityBytes int64
	usedBytes     atomic.Int64

	mutex sync.Mutex
	files map[*tableFile]struct{}
}

// GetIndexBytes returns the memory that the indexes of table files use.
func (e *Engine) GetIndexBytes() int64 { return e.indexes.usedBytes.Load() }

func (c *indexCache) addIndex(file *tableFile, index *fileIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(file)
	for victim := range c.files {
		if c.usedBytes.Load()+file.IndexBytes <= c.capacityBytes {
			break
		}
		c.removeLocked(victim)
	}
	c.files[file] = struct{}{}
	c.usedBytes.Add(file.IndexBytes)
	file.cachedIndex.Store(index)
}

func (c *indexCache) removeIndex(file *tableFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(file)
}

func (c *indexCache) removeLocked(file *tableFile) {
	if file.cachedIndex.Swap(nil) != nil {
		delete(c.files, file)
		c.usedBytes.Add(-file.IndexBytes)
	}
}
