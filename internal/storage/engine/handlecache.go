package engine

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/directio"
)

// fileHandle is the part of vfs.File that readers use.
type fileHandle interface {
	ReadAt(buffer []byte, offset int64) (int, error)
	Prefetch(offset, length int64) error
	Close() error
}

// handleCache bounds the file descriptors of lookups and scans. It closes idle ones at random.
type handleCache struct {
	capacity int

	mutex   sync.Mutex
	handles map[*sharedHandle]struct{}
}

// sharedHandle is a fileHandle that opens its file whenever it is used while closed.
type sharedHandle struct {
	file *tableFile
	// isDirect reserves the handle for a DirectBatch.
	isDirect bool
	// mutex is held shared during a use of opened.
	mutex  sync.RWMutex
	opened vfs.File
}

func (h *sharedHandle) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := h.lockOpenFile(); err != nil {
		return 0, err
	}
	defer h.mutex.RUnlock()
	return h.opened.ReadAt(buffer, offset)
}

func (h *sharedHandle) Prefetch(offset, length int64) error {
	if err := h.lockOpenFile(); err != nil {
		return err
	}
	defer h.mutex.RUnlock()
	return h.opened.Prefetch(offset, length)
}

// lockOpenFile holds the mutex shared when it returns nil.
func (h *sharedHandle) lockOpenFile() error {
	for h.mutex.RLock(); h.opened == nil; h.mutex.RLock() {
		h.mutex.RUnlock()
		opened, err := h.file.openHandle()
		if err != nil {
			return err
		}
		if h.isDirect && opened.Fd() != vfs.InvalidFd {
			directio.SetEnabled(opened.Fd(), true)
		}
		h.adoptFile(opened)
	}
	return nil
}

// tryLockOpenFile never waits, so a goroutine can lock several handles in any order.
func (h *sharedHandle) tryLockOpenFile() bool {
	if !h.mutex.TryRLock() {
		return false
	}
	if h.opened == nil {
		h.mutex.RUnlock()
		return false
	}
	return true
}

func (h *sharedHandle) adoptFile(opened vfs.File) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c := &h.file.shard.engine.handles
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(h)
	for victim := range c.handles {
		if len(c.handles) < c.capacity {
			break
		}
		if victim.mutex.TryLock() {
			c.closeLocked(victim)
			victim.mutex.Unlock()
		}
	}
	h.opened, c.handles[h] = opened, struct{}{}
}

func (h *sharedHandle) Close() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c := &h.file.shard.engine.handles
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(h)
	return nil
}

// closeLocked requires both mutexes.
func (c *handleCache) closeLocked(h *sharedHandle) {
	if h.opened != nil {
		_ = h.opened.Close() // It was only read.
		h.opened = nil
		delete(c.handles, h)
	}
}
