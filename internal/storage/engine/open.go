package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/storage/space"
)

// Open reads the manifests. It changes no file, so that the caller can verify the contents first.
// Only GetState, HasState and VerifyTables may precede StartWriting.
func Open(options Options) (*Engine, error) {
	options.fileBytes = cmp.Or(options.fileBytes, defaultFileBytes)
	options.Space = cmp.Or(options.Space, space.NewAllocator(space.Options{FS: options.FS, Directory: options.Directory}))
	e := &Engine{
		options: options, fs: options.FS, shards: map[uint32]*Shard{}, pebbleStates: map[uint32][]byte{}, obsoleteFiles: map[*tableFile]struct{}{},
		indexes:     indexCache{capacityBytes: options.IndexCacheBytes, files: map[*tableFile]struct{}{}},
		handles:     handleCache{capacity: options.MaxOpenFiles, handles: map[*sharedHandle]struct{}{}},
		mergePermit: make(chan struct{}, 1), mergeSignal: make(chan struct{}, 1), removalSignal: make(chan struct{}, 1),
	}
	e.lifetime, e.stop = context.WithCancel(context.Background())
	if err := e.loadDirectory(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

func (e *Engine) listDirectory() ([]string, error) {
	names, err := e.fs.List(e.options.Directory)
	slices.Sort(names)
	return names, e.recordFailure(err)
}

func (e *Engine) loadDirectory() error {
	if err := e.recordFailure(e.fs.MkdirAll(e.options.Directory, 0o700)); err != nil {
		return err
	}
	names, err := e.listDirectory()
	if err != nil {
		return err
	}
	for _, name := range names { // The manifests sort first.
		var shardNumber uint32
		var fileNumber uint64
		if _, err := fmt.Sscanf(name, manifestNameFormat+"\n", &shardNumber); err == nil {
			if err := e.getShard(shardNumber).loadFiles(name, names); err != nil {
				return err
			}
		} else if _, err := fmt.Sscanf(name, tableNameFormat+"\n", &shardNumber, &fileNumber); err == nil {
			if !e.getShard(shardNumber).hasManifest.Load() {
				return e.recordCorruption(fmt.Errorf("file %s has no manifest", name))
			}
			e.lastFileNumber.Store(max(e.lastFileNumber.Load(), fileNumber))
		}
	}
	if needsConversion(names) {
		return e.visitPebbleShards(func(s pebbleShard) error {
			e.pebbleStates[s.number] = s.storedState
			return nil
		})
	}
	return nil
}

// loadFiles reads the manifest of the shard. names lists the directory in ascending order.
func (s *Shard) loadFiles(manifestName string, names []string) error {
	contents, err := s.readManifest(manifestName)
	if err != nil {
		return err
	}
	for file := range contents.iterateFiles {
		if _, exists := slices.BinarySearch(names, file.getName()); !exists {
			return s.engine.recordCorruption(fmt.Errorf("file %s is missing", file.getName()))
		}
	}
	s.setFiles(newFileSet(contents))
	s.hasManifest.Store(true)
	return nil
}

// GetState returns the state in the files of a shard, or nil.
func (e *Engine) GetState(number uint32) []byte {
	if state := e.pebbleStates[number]; state != nil {
		return state
	}
	return e.getShard(number).getManifest().state
}

// HasState reports whether the files of any shard have a state.
func (e *Engine) HasState() bool {
	return slices.ContainsFunc(e.listShards(), func(shard *Shard) bool { return e.GetState(shard.number) != nil })
}

// StartWriting converts the files of an earlier release, deletes the files that no manifest lists, and starts the background work.
func (e *Engine) StartWriting() error {
	names, err := e.listDirectory()
	if err != nil {
		return err
	}
	if needsConversion(names) {
		e.pebbleStates = nil
		if err := e.visitPebbleShards(pebbleShard.convertShard); err != nil {
			return err
		}
		if err := e.writeFile(e.getPath(convertedMarkerName), nil); err != nil {
			return err
		}
	}
	// The previous process may have died before it synced the rename of a manifest.
	if err := errors.Join(e.syncDirectory(e.options.Directory), e.syncDirectory(e.fs.PathDir(e.options.Directory))); err != nil {
		return e.getFailure()
	}
	isUsed := map[string]bool{convertedMarkerName: true}
	for _, shard := range e.shards {
		isUsed[fmt.Sprintf(manifestNameFormat, shard.number)] = true
		for file := range shard.files.iterateFiles {
			isUsed[file.getName()] = true
		}
	}
	for _, name := range names {
		if !isUsed[name] && e.recordFailure(e.fs.RemoveAll(e.getPath(name))) != nil {
			return e.getFailure()
		}
	}
	if !e.options.DisablesMerges {
		e.workers.Go(e.runMerger)
	}
	e.workers.Go(e.runRemover)
	return nil
}
