package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/kv"
)

// maxStagedFileBytes bounds the index and the bloom filter that a SnapshotWriter holds in memory.
const maxStagedFileBytes = 64 << 20

// SnapshotReader reads a shard as of one Commit.
type SnapshotReader struct {
	// State is the state stored by that Commit, or nil if there was none.
	State []byte

	shard    *Shard
	iterator *pebble.Iterator
}

// NewSnapshotReader starts reading the committed contents of the shard.
func (s *Shard) NewSnapshotReader() (*SnapshotReader, error) {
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

// ReadPage returns the next entries, and stops after the entry that reaches maxBytes.
func (r *SnapshotReader) ReadPage(maxBytes int) (kv.ScanResult, error) {
	return r.shard.readPage(r.iterator, math.MaxInt, maxBytes)
}

// Close releases the files that the reader pins.
func (r *SnapshotReader) Close() error { return r.iterator.Close() }

// SnapshotWriter stages the new contents of a shard in table files.
type SnapshotWriter struct {
	shard       *Shard
	paths       []string
	table       *sstable.Writer
	tableBytes  int
	lastKey     []byte
	valueBuffer []byte
}

// NewSnapshotWriter starts staging a snapshot whose state is state.
func (s *Shard) NewSnapshotWriter(state []byte) (*SnapshotWriter, error) {
	writer := &SnapshotWriter{shard: s}
	if err := writer.writeRecord(appendKey(nil, s.number, stateTag, ""), state); err != nil {
		writer.Discard()
		return nil, err
	}
	return writer, nil
}

// AddEntry stages one key. Keys must be added in ascending order.
func (w *SnapshotWriter) AddEntry(key []byte, version kv.Version, value []byte) error {
	w.valueBuffer = appendValue(w.valueBuffer[:0], version, value)
	return w.writeRecord(appendKey(nil, w.shard.number, dataTag, key), w.valueBuffer)
}

func (w *SnapshotWriter) writeRecord(key, value []byte) error {
	if bytes.Compare(key, w.lastKey) <= 0 {
		return fmt.Errorf("keys in the snapshot of shard %d are not in ascending order", w.shard.number)
	}
	w.lastKey = key
	engine := w.shard.engine
	if w.table == nil {
		path := engine.fs.PathJoin(engine.options.StagingDirectory, fmt.Sprintf("%d.sst", engine.stagedCount.Add(1)))
		file, err := engine.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return engine.recordFailure(err)
		}
		w.paths = append(w.paths, path)
		options := engine.pebbleOptions.MakeWriterOptions(0, engine.database.TableFormat())
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	err := w.table.Set(key, value)
	if w.tableBytes += len(key) + len(value); err == nil && w.tableBytes >= maxStagedFileBytes {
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
// has staged. A crash leaves either all of the old contents or all of the new. The shard must have no
// uncommitted writes.
func (s *Shard) InstallSnapshot(writer *SnapshotWriter) error {
	if err := writer.finishFile(); err != nil {
		return err
	}
	s.cache.removeAll()
	span := pebble.KeyRange{Start: appendKey(nil, s.number, stateTag, ""), End: appendKey(nil, s.number, endTag, "")}
	_, err := s.engine.database.IngestAndExcise(context.Background(), writer.paths, nil, nil, span)
	writer.paths = nil
	return s.engine.recordFailure(errors.Join(err, s.closeIterator()))
}
