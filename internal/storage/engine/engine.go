// Package engine stores the applied state of a node's shards. Each shard has a write-back table in front of sorted
// runs of immutable files, which its manifest lists. There is no write-ahead log: a crash returns each shard to the
// state of its last Flush.
//
// # Invariants
//
//   - A file and its name are durable before a manifest lists it. It is deleted only after a durable manifest excludes it.
//   - A manifest is replaced by a rename, so an invalid one is damaged and never torn.
//   - After the first I/O error or corruption, no manifest changes.
package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
	"jubilee.example/jubilee/internal/storage/space"
)

var (
	// ErrCorrupt classifies a failure that reopening cannot repair: the stored bytes are invalid.
	ErrCorrupt = errors.New("engine data is corrupt")
	// ErrUnsupportedFormat means that an intact manifest has a format version that this build cannot read.
	ErrUnsupportedFormat = errors.New("unsupported engine format")
)

// Options configures an Engine.
type Options struct {
	FS        vfs.FS
	Directory string
	// IndexCacheBytes bounds the memory for the indexes of table files.
	IndexCacheBytes int64
	// MaxOpenFiles bounds the table files that stay open for lookups and scans. A merge opens one more for each run.
	MaxOpenFiles int
	// PurgeInterval is the time within which a deleted or replaced value leaves the files. It must be positive.
	PurgeInterval time.Duration
	// MinDirectBytes is the size of all files from which their reads and writes bypass the page cache. 0 means never.
	MinDirectBytes int64
	// Space limits the disk space of merges. If it is nil, the engine is the only writer of the disk.
	Space  *space.Allocator
	Logger *slog.Logger
	// IsRecovering, unless it is nil, delays the first merge while it returns true, by at most maxRecoveryDelay.
	IsRecovering func() bool
	// DisablesMerges suits a short use whose files are then discarded.
	DisablesMerges bool
	// OnFailure is called once, with the first I/O error or corruption. It must not block. The engine must then be closed.
	OnFailure func(error)

	// fileBytes replaces defaultFileBytes.
	fileBytes int64
}

// Engine is the database of one node. Its methods are safe for concurrent use.
type Engine struct {
	options Options
	fs      vfs.FS
	failure atomic.Pointer[error]
	// lifetime ends when the engine fails or is closed.
	lifetime context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup

	// pebbleStates holds the states of the shards that StartWriting will convert.
	pebbleStates map[uint32][]byte

	indexes indexCache
	handles handleCache
	budget  backgroundBudget
	// diskBytes is the sum of Shard.GetDiskBytes.
	diskBytes atomic.Int64
	// isFlushUrgent means that a table has been nearly full since the last flush.
	isFlushUrgent  atomic.Bool
	flushedBytes   atomic.Int64
	lastFileNumber atomic.Uint64
	// Each channel has room for one element.
	mergePermit, mergeSignal, removalSignal chan struct{}

	// mutex guards the remaining fields. It is never held during I/O.
	mutex  sync.Mutex
	shards map[uint32]*Shard
	// obsoleteFiles exist, but are in no manifest.
	obsoleteFiles map[*tableFile]struct{}
}

func (e *Engine) listShards() []*Shard {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Values(e.shards))
}

// GetDiskBytes returns the size of the files in use.
func (e *Engine) GetDiskBytes() int64 { return e.diskBytes.Load() }

// GetDiskBytes returns the size of the files in use.
func (s *Shard) GetDiskBytes() int64 { return sumRunBytes(s.getManifest().runs) }

// BypassesPageCache reports whether the files exceed MinDirectBytes.
func (e *Engine) BypassesPageCache() bool {
	return e.options.MinDirectBytes > 0 && e.GetDiskBytes() > e.options.MinDirectBytes
}

// Close closes the engine without a flush. All other calls must have returned, and all snapshot readers must be closed.
func (e *Engine) Close() error {
	e.stop()
	e.workers.Wait()
	for _, shard := range e.shards {
		for file := range shard.files.iterateFiles {
			file.closeSharedReader()
		}
	}
	for file := range e.obsoleteFiles {
		file.closeSharedReader()
	}
	return nil
}

func (e *Engine) getPath(name string) string { return e.fs.PathJoin(e.options.Directory, name) }

func (e *Engine) syncDirectory(path string) error {
	return e.recordFailure(dirsync.SyncDirectory(e.fs, path))
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (e *Engine) getFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure records err unless it is nil, and returns the engine's first failure, if any.
func (e *Engine) recordFailure(err error) error {
	if err != nil {
		failure := fmt.Errorf("engine in %s: %w", e.options.Directory, err)
		if e.failure.CompareAndSwap(nil, &failure) {
			e.options.OnFailure(failure)
			e.stop()
		}
	}
	return e.getFailure()
}

// recordCorruption is recordFailure for an error that the contents of a file caused.
func (e *Engine) recordCorruption(err error) error {
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return e.recordFailure(err)
}
