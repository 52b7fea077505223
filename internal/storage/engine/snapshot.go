package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/kv"
)

// maxStagedFileBytes bounds the index and the bloom filter that a SnapshotWriter holds in memory.
const maxStagedFileBytes = 64 << 20

// SnapshotReader reads a shard as of one Apply.
type SnapshotReader struct {
	// State is the state stored by that Apply, or nil if there was none.
	State []byte

	shard    *Shard
	iterator *pebble.Iterator
}

// NewSnapshotReader flushes the shard and starts reading its files.
func (s *Shard) NewSnapshotReader() (*SnapshotReader, error) {
	if err := s.Flush(); err != nil {
		return nil, err
	}
	stateKey := appendKey(nil, s.number, stateTag, "")
	iterator, err := s.engine.database.NewIter(&pebble.IterOptions{LowerBound: stateKey, UpperBound: appendKey(nil, s.number, endTag, "")})
	if err != nil {
		return nil, s.engine.recordFailure(err)
	}
	reader := &SnapshotReader{shard: s, iterator: iterator}
	if iterator.First() && bytes.Equal(iterator.Key(), stateKey) {
		reader.State = bytes.Clone(iterator.Value())
	}
	if iterator.Valid() && reader.State != nil {
		iterator.Next()
	}
	if err := iterator.Error(); err != nil {
		return nil, s.engine.recordCorruption(iterator.Close())
	}
	return reader, nil
}

// GetState returns the state that Apply or InstallSnapshot stored last, or nil.
func (s *Shard) GetState() ([]byte, error) {
	reader, err := s.NewSnapshotReader()
	if err != nil {
		return nil, err
	}
	return reader.State, reader.Close()
}

// ReadPage returns the next entries, and stops after the entry that reaches maxBytes.
func (r *SnapshotReader) ReadPage(maxBytes int) (kv.ScanResult, error) {
	var page kv.ScanResult
	for pageBytes := 0; r.iterator.Valid() && pageBytes < maxBytes; r.iterator.Next() {
		stored, err := r.shard.decodeValue(r.iterator)
		if err != nil {
			return kv.ScanResult{}, err
		}
		key := r.iterator.Key()
		page.Entries = append(page.Entries, kv.Entry{Key: string(key[prefixBytes:]), Value: bytes.Clone(stored.Value), Version: stored.Version})
		pageBytes += len(key) + versionBytes + len(stored.Value)
	}
	page.HasMore = r.iterator.Valid()
	return page, r.shard.engine.recordCorruption(r.iterator.Error())
}

// Close releases the files that the reader pins.
func (r *SnapshotReader) Close() error { return r.iterator.Close() }

// SnapshotWriter stages contents of a shard in table files.
type SnapshotWriter struct {
	shard *Shard
	// level selects the options of the files.
	level      int
	paths      []string
	table      *sstable.Writer
	tableBytes int

	lastKey, keyBuffer, valueBuffer []byte
}

// NewSnapshotWriter starts staging a snapshot whose state is state.
func (s *Shard) NewSnapshotWriter(state []byte) (*SnapshotWriter, error) {
	return s.newTableWriter(state, len(s.engine.pebbleOptions.Levels)-1)
}

func (s *Shard) newTableWriter(state []byte, level int) (*SnapshotWriter, error) {
	writer := &SnapshotWriter{shard: s, level: level}
	if err := writeRecord(writer, stateTag, "", state, false); err != nil {
		writer.Discard()
		return nil, err
	}
	return writer, nil
}

// AddEntry stages one key. Keys must be added in ascending order.
func (w *SnapshotWriter) AddEntry(key []byte, version kv.Version, value []byte) error {
	if len(key) == 0 {
		return fmt.Errorf("snapshot of shard %d has an empty key", w.shard.number)
	}
	w.valueBuffer = append(binary.LittleEndian.AppendUint64(w.valueBuffer[:0], uint64(version)), value...)
	return writeRecord(w, dataTag, key, w.valueBuffer, false)
}

func writeRecord[K string | []byte](w *SnapshotWriter, tag byte, key K, value []byte, isDeletion bool) error {
	storedKey := appendKey(w.keyBuffer[:0], w.shard.number, tag, key)
	if bytes.Compare(storedKey, w.lastKey) <= 0 {
		return fmt.Errorf("keys in the snapshot of shard %d are not in ascending order", w.shard.number)
	}
	w.lastKey, w.keyBuffer = storedKey, w.lastKey
	engine := w.shard.engine
	if w.table == nil {
		path := engine.fs.PathJoin(engine.options.StagingDirectory, fmt.Sprintf("%d.sst", engine.stagedCount.Add(1)))
		file, err := engine.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return engine.recordFailure(err)
		}
		w.paths = append(w.paths, path)
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: engine.pebbleOptions.BytesPerSync})
		options := engine.pebbleOptions.MakeWriterOptions(w.level, engine.database.TableFormat())
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	var err error
	if isDeletion {
		err = w.table.Delete(storedKey)
	} else {
		err = w.table.Set(storedKey, value)
	}
	if w.tableBytes += len(storedKey) + len(value); err == nil && w.tableBytes >= maxStagedFileBytes {
		return w.finishFile()
	}
	return engine.recordFailure(err)
}

// finishFile completes and syncs the current file.
func (w *SnapshotWriter) finishFile() error {
	var err error
	if w.table != nil {
		err = w.table.Close()
		w.table, w.tableBytes = nil, 0
	}
	return w.shard.engine.recordFailure(err)
}

// Discard deletes the staged files that were not installed. Open deletes any that remain.
func (w *SnapshotWriter) Discard() {
	_ = w.finishFile()
	for _, path := range w.paths {
		_ = w.shard.engine.fs.Remove(path)
	}
	w.paths = nil
}

// InstallSnapshot durably replaces the contents and the state of the shard by those that writer
// has staged. A crash leaves either all of the old contents or all of the new.
func (s *Shard) InstallSnapshot(writer *SnapshotWriter) error {
	if err := writer.finishFile(); err != nil {
		return err
	}
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.generationMutex.Lock()
	defer s.generationMutex.Unlock()
	span := pebble.KeyRange{Start: appendKey(nil, s.number, stateTag, ""), End: appendKey(nil, s.number, endTag, "")}
	_, err := s.engine.database.IngestAndExcise(context.Background(), writer.paths, nil, nil, span)
	writer.paths = nil
	if err := s.engine.recordFailure(err); err != nil {
		return err
	}
	return s.resetMemory()
}

// GetState returns the state in the files of a shard, or nil.
func (e *Engine) GetState(number uint32) ([]byte, error) {
	shard, err := e.OpenShard(number, 0)
	if err != nil {
		return nil, err
	}
	return shard.GetState()
}
