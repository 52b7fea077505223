// Package engine stores the applied state of a node's shards: a write-back table per shard in front
// of one Pebble database. It has no write-ahead log. A crash returns each shard to the state of its
// last Flush.
package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/base/filelimit"
)

// ErrCorrupt classifies a failure that reopening cannot repair: the stored bytes are invalid.
var ErrCorrupt = errors.New("engine data is corrupt")

// Options configures an Engine.
type Options struct {
	FS vfs.FS
	// Directory holds the database, and StagingDirectory the files that are not yet ingested.
	Directory, StagingDirectory string
	BlockCacheBytes             int64
	// KeyCacheBytes is the total capacity of the shards, which determines the volume of their flushes.
	KeyCacheBytes int64
	Logger        *slog.Logger
	// OnFailure is called once, with the first I/O error or corruption. It must not block. The
	// engine writes nothing afterwards and must be closed.
	OnFailure func(error)
}

// Engine is the database of one node. Its methods are safe for concurrent use.
type Engine struct {
	options       Options
	fs            vfs.FS
	pebbleOptions *pebble.Options
	database      *pebble.DB
	failure       atomic.Pointer[error]
	stagedCount   atomic.Uint64
	// helperCount is the number of goroutines that help callers of Load.
	helperCount atomic.Int64
}

// Open reads the database and changes no file, so that the caller can verify it. Only GetState and
// VerifyTables may precede StartWriting.
func Open(options Options) (*Engine, error) {
	e := &Engine{options: options}
	e.fs = bufferedFS{failStopFS{FS: options.FS, engine: e}}
	e.pebbleOptions = e.newPebbleOptions()
	readOptions := e.pebbleOptions.Clone()
	if names, _ := e.fs.List(options.Directory); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
		readOptions.ReadOnly = true
	} else {
		readOptions.FS = vfs.NewMem()
	}
	if err := e.openDatabase(readOptions); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// StartWriting creates the database if necessary, and deletes the files that it does not use.
func (e *Engine) StartWriting() error {
	staging := e.options.StagingDirectory
	if err := errors.Join(e.Close(), e.fs.RemoveAll(staging), e.fs.MkdirAll(staging, 0o700)); err != nil {
		return e.recordFailure(err)
	}
	return e.openDatabase(e.pebbleOptions)
}

func (e *Engine) openDatabase(options *pebble.Options) (err error) {
	e.database, err = pebble.Open(e.options.Directory, options)
	// An I/O error would have been recorded first, so this one concerns the contents.
	return e.recordCorruption(err)
}

// newPebbleOptions returns the settings that journal/data-beyond-cache.md measures.
func (e *Engine) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                         e.fs,
		Logger:                     pebbleLogger{e.options.Logger},
		MaxOpenFiles:               min(1000, filelimit.GetMaxOpenTables()),
		DisableWAL:                 true,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		CacheSize:                  e.options.BlockCacheBytes,
		MemTableSize:               64 << 10, // Unused: all writes are ingestions.
		L0CompactionThreshold:      20,       // Ten sublevels.
		TargetFileSizes:            [7]int64{16 << 20, 16 << 20},
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              16 * e.options.KeyCacheBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = e.recordCorruption(fmt.Errorf("file %s: %w", info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) {
					_ = e.recordCorruption(err)
				} else if e.getFailure() == nil {
					e.options.Logger.Warn("engine background operation failed", "error", err)
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // Inherited by the other levels, like the block size.
	options.Levels[0].BlockSize = 4 << 10
	// Most records of a flush are overwritten soon, so only compactions compress.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[1].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	// An ingestion that is queued behind the memtables would need the write-ahead log to be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// The shards reach the threshold at about the same time. A second compaction starts only once the first falls behind.
	options.Experimental.L0CompactionConcurrency = 14
	options.Experimental.CompactionDebtConcurrency = uint64(options.LBaseMaxBytes)
	// The kernel's own readahead can take 16 MiB for each input of a compaction. A small page cache evicts
	// those pages before they are used.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	options.EnsureDefaults()
	return options
}

// GetDiskBytes returns the disk space in use.
func (e *Engine) GetDiskBytes() int64 { return int64(e.database.Metrics().DiskSpaceUsage()) }

// Close closes the database without a flush. All snapshot readers must be closed first.
func (e *Engine) Close() (err error) {
	if e.database != nil {
		err, e.database = e.database.Close(), nil
	}
	return err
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

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("engine reported an error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf is reached only by a violation of Pebble's invariants, because failStopFS hides write errors.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
