package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/golang/snappy"

	"jubilee.example/jubilee/internal/storage/directio"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// defaultFileBytes is the size at which a file of the oldest run ends. Its index is cached as a unit, and a merge keeps it or not.
	defaultFileBytes = 16 << 20
	// writeBufferBytes is the size of a write, and writebackBytes that of the steps in which the disk receives a file.
	writeBufferBytes = 256 << 10
	writebackBytes   = 512 << 10
	// A sequence of blocks that do not shrink by an eighth suspends compression for 1/compressionBackoffDivisor of its
	// length, and for at most maxUncompressedBlockCount blocks.
	compressionBackoffDivisor = 8
	maxUncompressedBlockCount = 64
)

// runWriter writes the files of one sorted run. Its methods fail the engine on an I/O error.
type runWriter struct {
	shard *Shard
	job   *backgroundJob
	// isOldest selects compression and the smaller filter. Most records of a newer run are rewritten soon.
	isOldest bool
	// level and baseState are those of the sortedRun.
	level     uint32
	baseState []byte

	files []*tableFile
	// run is set by takeRuns.
	run *sortedRun
	// createdNames lists the files that discardFiles removes.
	createdNames []string
	lastKey      []byte
	// addedBytes is the size of the added records before compression.
	addedBytes int64

	// current and handle are nil between two files. current.BlockBytes is the offset of buffer in the file.
	current *storagepb.TableFile
	handle  vfs.File
	index   indexBuilder
	// The payload of the open block is buffer[blockStart:].
	buffer, compressed           []byte
	blockStart, uncompressedDebt int
	// uncompressedCount is the number of blocks since the last compressed one.
	uncompressedCount int
}

// addRecord copies record. Keys must be added in ascending order.
func (w *runWriter) addRecord(record Record) error {
	key := record.GetKey()
	if key <= string(w.lastKey) {
		return fmt.Errorf("keys of a run of shard %d are empty or not in ascending order", w.shard.number)
	}
	if length := len(w.buffer) - w.blockStart; length > 0 && length+len(record) > targetBlockBytes {
		if err := w.finishFullBlock(); err != nil {
			return err
		}
	}
	if w.current == nil {
		if err := w.startFile(key); err != nil {
			return err
		}
	} else if key[0] != w.lastKey[0] {
		w.current.LastKeys = append(w.current.LastKeys, bytes.Clone(w.lastKey))
	}
	if len(w.buffer) == w.blockStart {
		w.index.startBlock(w.lastKey, key)
	}
	w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(record))), record...)
	w.index.hashes, w.lastKey = append(w.index.hashes, hashForFilter(key)), append(w.lastKey[:0], key...)
	w.current.HasDeletions = w.current.HasDeletions || record.GetVersion() == 0
	w.addedBytes += int64(len(record))
	return nil
}

func (w *runWriter) startFile(firstKey string) error {
	e := w.shard.engine
	if err := w.shard.createManifest(); err != nil {
		return err
	}
	number := e.lastFileNumber.Add(1)
	name := fmt.Sprintf(tableNameFormat, w.shard.number, number)
	handle, err := e.fs.Create(e.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return e.recordFailure(err)
	}
	if w.job.isDirect {
		w.handle = directio.WrapFile(handle)
	} else {
		w.handle = vfs.NewSyncingFile(handle, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	}
	w.current, w.createdNames = &storagepb.TableFile{Number: number, FirstKey: []byte(firstKey)}, append(w.createdNames, name)
	return nil
}

func (w *runWriter) finishFullBlock() error {
	w.sealBlock()
	if w.current.BlockBytes+int64(len(w.buffer)) >= w.getFileBytes() {
		return w.finishFile()
	}
	if len(w.buffer) < writeBufferBytes {
		return nil
	}
	w.current.BlockBytes += int64(len(w.buffer))
	return w.writeBuffer()
}

// getFileBytes lets most flushes write one file, whose filter a lookup probes without a search.
func (w *runWriter) getFileBytes() int64 {
	if w.isOldest {
		return w.shard.engine.options.fileBytes
	}
	return 4 * w.shard.engine.options.fileBytes
}

func (w *runWriter) sealBlock() {
	payload, codec := w.buffer[w.blockStart:], byte(codecNone)
	if len(payload) == 0 {
		return
	}
	w.uncompressedCount++
	if w.uncompressedDebt--; w.isOldest && w.uncompressedDebt < 0 {
		if w.compressed = snappy.Encode(w.compressed[:cap(w.compressed)], payload); len(w.compressed) < len(payload)/8*7 {
			w.buffer, codec, w.uncompressedCount = append(w.buffer[:w.blockStart], w.compressed...), codecSnappy, 0
		} else {
			w.uncompressedDebt = min(w.uncompressedCount/compressionBackoffDivisor, maxUncompressedBlockCount)
		}
	}
	offset := w.current.BlockBytes
	w.buffer = appendChecksum(append(w.buffer, codec), w.blockStart, getChecksumSeed(w.current.Number, offset+int64(w.blockStart)))
	w.blockStart, w.index.blockEnds = len(w.buffer), append(w.index.blockEnds, int(offset)+len(w.buffer))
}

func (w *runWriter) writeBuffer() error {
	if err := w.job.checkFreeSpace(int64(len(w.buffer))); err != nil {
		return err
	}
	if _, err := w.handle.Write(w.buffer); err != nil {
		return w.shard.engine.recordFailure(err)
	}
	w.buffer, w.blockStart = w.buffer[:0], 0
	return w.job.yieldToRequests()
}

// finishFile completes and syncs the current file, if there is one.
func (w *runWriter) finishFile() error {
	stored := w.current
	if stored == nil {
		return nil
	}
	w.sealBlock()
	bitsPerKey := newerRunBitsPerKey
	if w.isOldest {
		bitsPerKey = oldestRunBitsPerKey
	}
	stored.BlockBytes, stored.LastKeys = stored.BlockBytes+int64(len(w.buffer)), append(stored.LastKeys, bytes.Clone(w.lastKey))
	w.buffer = w.index.appendIndex(w.buffer, getCommonPrefixLength(stored.FirstKey, w.lastKey), bitsPerKey)
	w.buffer = appendChecksum(w.buffer, w.blockStart, getChecksumSeed(stored.Number, stored.BlockBytes))
	stored.IndexBytes = int64(len(w.buffer) - w.blockStart)
	if err := w.writeBuffer(); err != nil {
		return err
	}
	file, err := w.shard.newTableFile(stored), errors.Join(w.handle.Sync(), w.handle.Close())
	file.verificationTime = time.Now()
	w.files, w.current, w.handle = append(w.files, file), nil, nil
	return w.shard.engine.recordFailure(err)
}

// keepFile adds an existing file, whose keys must follow the earlier ones.
func (w *runWriter) keepFile(file *tableFile) error {
	err := w.finishFile()
	w.files, w.lastKey = append(w.files, file), append(w.lastKey[:0], file.lastKey...)
	return err
}

// takeRuns passes the finished files to the caller, as one run or, if there is no file, as none.
func (w *runWriter) takeRuns() []*sortedRun {
	if w.createdNames = nil; len(w.files) == 0 {
		return nil
	}
	w.run = newSortedRun(w.level, w.baseState, w.files)
	return []*sortedRun{w.run}
}

// discardFiles deletes the files that takeRuns has not taken. StartWriting deletes any that remain.
func (w *runWriter) discardFiles() {
	e := w.shard.engine
	if w.handle != nil {
		_ = w.handle.Close()
	}
	for _, name := range w.createdNames {
		_ = e.recordFailure(e.fs.Remove(e.getPath(name)))
	}
	w.current, w.handle, w.createdNames = nil, nil, nil
}
