package engine

import (
	"sync"

	"jubilee.example/jubilee/kv"
)

// cacheEntryOverheadBytes approximates the map slot and the allocation headers of one entry.
const cacheEntryOverheadBytes = 96

// record is the state of one key. A cached record may lack its value.
type record struct {
	version  kv.Version
	value    []byte
	hasValue bool
}

// keyCache holds the current state of recently used keys in two generations. When the young
// generation reaches half of the capacity it replaces the old one, which is dropped.
type keyCache struct {
	generationBytes int

	mutex      sync.Mutex
	young, old map[string]record
	youngBytes int
}

func (c *keyCache) getRecord(key string) (record, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, ok := c.young[key]
	if !ok {
		if found, ok = c.old[key]; ok {
			c.insertLocked(key, found)
		}
	}
	return found, ok
}

func (c *keyCache) putRecord(key string, state record) {
	if len(state.value) > c.generationBytes/4 {
		state = record{version: state.version}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, ok := c.young[key]; ok {
		c.youngBytes -= cacheEntryOverheadBytes + len(key) + len(previous.value)
	}
	c.insertLocked(key, state)
}

func (c *keyCache) insertLocked(key string, state record) {
	if c.young == nil {
		c.young = make(map[string]record, len(c.old))
	}
	c.young[key] = state
	c.youngBytes += cacheEntryOverheadBytes + len(key) + len(state.value)
	if c.youngBytes > c.generationBytes {
		c.young, c.old, c.youngBytes = nil, c.young, 0
	}
}

func (c *keyCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.young, c.old, c.youngBytes = nil, nil, 0
}
