package engine

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	manifestNameFormat = "MANIFEST-shard-%d"
	// manifestVersion is the format version of a manifest and of the table files that it lists.
	manifestVersion = 1
	maxFileBytes    = 1 << 30
)

var errMalformedManifest = errors.New("malformed manifest")

// createManifest stores an empty manifest unless the shard has one. A table file without a manifest thus shows damage.
func (s *Shard) createManifest() error {
	if s.hasManifest.Load() {
		return s.engine.getFailure()
	}
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if s.hasManifest.Load() {
		return nil
	}
	return s.replaceManifestFile(new(s.getManifest()))
}

func (s *Shard) writeManifest(contents *manifest) error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	// The names of the new table files must be durable first.
	if err := s.engine.syncDirectory(s.engine.options.Directory); err != nil {
		return err
	}
	return s.replaceManifestFile(contents)
}

func (s *Shard) replaceManifestFile(contents *manifest) error {
	e := s.engine
	if err := e.getFailure(); err != nil {
		return err
	}
	path := e.getPath(fmt.Sprintf(manifestNameFormat, s.number))
	if err := e.writeFile(path+".new", s.encodeManifest(contents)); err != nil {
		return err
	}
	if err := e.recordFailure(e.fs.Rename(path+".new", path)); err != nil {
		return err
	}
	defer s.hasManifest.Store(true)
	return e.syncDirectory(e.options.Directory)
}

func (e *Engine) writeFile(path string, data []byte) error {
	file, err := e.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return e.recordFailure(err)
}

func (s *Shard) encodeManifest(contents *manifest) []byte {
	stored := &storagepb.Manifest{State: contents.state, PurgeTimeMs: contents.purgeTime.UnixMilli()}
	for _, run := range contents.runs {
		storedRun := &storagepb.SortedRun{Level: run.level, BaseState: run.baseState}
		for _, file := range run.files {
			storedRun.Files = append(storedRun.Files, file.TableFile)
		}
		stored.Runs = append(stored.Runs, storedRun)
	}
	body, _ := stored.MarshalVT() // It cannot fail.
	return appendChecksum(append([]byte{manifestVersion}, body...), 0, s.number)
}

func (s *Shard) readManifest(name string) (manifest, error) {
	e := s.engine
	file, err := e.fs.Open(e.getPath(name))
	if err != nil {
		return manifest{}, e.recordFailure(err)
	}
	data, err := io.ReadAll(file)
	if err := e.recordFailure(errors.Join(err, file.Close())); err != nil {
		return manifest{}, err
	}
	contents, err := s.decodeManifest(data)
	if errors.Is(err, ErrUnsupportedFormat) {
		return contents, e.recordFailure(fmt.Errorf("file %s: %w", name, err))
	} else if err != nil {
		return contents, e.recordCorruption(fmt.Errorf("file %s: %w", name, err))
	}
	return contents, nil
}

func (s *Shard) decodeManifest(data []byte) (manifest, error) {
	data, err := verifyChecksum(data, s.number)
	if err != nil {
		return manifest{}, err
	}
	if data[0] != manifestVersion {
		return manifest{}, fmt.Errorf("%w: version %d, supported version %d", ErrUnsupportedFormat, data[0], manifestVersion)
	}
	stored := &storagepb.Manifest{}
	if err := stored.UnmarshalVT(data[1:]); err != nil {
		return manifest{}, err
	}
	// The result is on the monotonic clock, and not in the future.
	contents := manifest{state: stored.State, purgeTime: time.Now().Add(-max(time.Since(time.UnixMilli(stored.PurgeTimeMs)), 0))}
	for _, run := range stored.Runs {
		var files []*tableFile
		for _, file := range run.Files {
			hasEmptyKey := len(file.LastKeys) == 0 || slices.ContainsFunc(file.LastKeys, func(key []byte) bool { return len(key) == 0 })
			if hasEmptyKey || min(file.BlockBytes, file.IndexBytes) <= 0 || max(file.BlockBytes, file.IndexBytes) > maxFileBytes {
				return manifest{}, errMalformedManifest
			}
			files = append(files, s.newTableFile(file))
		}
		if len(files) == 0 {
			return manifest{}, errMalformedManifest
		}
		contents.runs = append(contents.runs, newSortedRun(run.Level, run.BaseState, files))
	}
	return contents, nil
}
