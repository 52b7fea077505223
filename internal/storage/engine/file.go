package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/directio"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const tableNameFormat = "shard-%d-%d.sst"

// tableFile is one immutable file of a shard. Its methods fail the engine before they return an error.
type tableFile struct {
	firstKey, lastKey string
	// cachedIndex is nil unless the index is in the engine's indexCache.
	cachedIndex atomic.Pointer[fileIndex]

	*storagepb.TableFile
	shard *Shard
	// verificationTime is when this process wrote or last verified the file. It belongs to the verifier.
	verificationTime time.Time
	// referenceCount is the number of file sets that contain the file.
	referenceCount             atomic.Int64
	sharedHandle, directHandle sharedHandle
}

func (s *Shard) newTableFile(stored *storagepb.TableFile) *tableFile {
	f := &tableFile{TableFile: stored, shard: s, firstKey: string(stored.FirstKey), lastKey: string(stored.LastKeys[len(stored.LastKeys)-1])}
	f.sharedHandle.file, f.directHandle.file, f.directHandle.isDirect = f, f, true
	return f
}

func (f *tableFile) getName() string     { return fmt.Sprintf(tableNameFormat, f.shard.number, f.Number) }
func (f *tableFile) getSizeBytes() int64 { return f.BlockBytes + f.IndexBytes }

func (f *tableFile) recordCorruption(offset int64, err error) error {
	return f.shard.engine.recordCorruption(fmt.Errorf("file %s, offset %d: %w", f.getName(), offset, err))
}

// fileReader is an open table file with its index.
type fileReader struct {
	*tableFile
	handle fileHandle
	index  *fileIndex
}

func (f *tableFile) openHandle() (vfs.File, error) {
	e := f.shard.engine
	// The kernel's own readahead can take 16 MiB per file. A small page cache evicts those pages before they are used.
	handle, err := e.fs.Open(e.getPath(f.getName()), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.recordCorruption(0, err)
	} else if err != nil {
		return nil, e.recordFailure(err)
	}
	return handle, nil
}

// openReader returns a reader whose handle the caller must close. It leaves the caches unchanged.
func (f *tableFile) openReader(isDirect bool) (fileReader, error) {
	handle, err := f.openHandle()
	if err != nil {
		return fileReader{}, err
	}
	if isDirect {
		handle = directio.WrapFile(handle)
	}
	reader := fileReader{tableFile: f, handle: handle}
	if reader.index, err = reader.readIndex(); err != nil {
		return fileReader{}, errors.Join(err, handle.Close())
	}
	return reader, nil
}

// getSharedReader returns a reader that is valid while the caller has a reference to the file.
func (f *tableFile) getSharedReader() (reader fileReader, err error) {
	if reader = (fileReader{f, &f.sharedHandle, f.cachedIndex.Load()}); reader.index == nil {
		if reader.index, err = reader.readIndex(); err == nil {
			f.shard.engine.indexes.addIndex(f, reader.index)
		}
	}
	return reader, err
}

// closeSharedReader requires that no reader uses the file any more.
func (f *tableFile) closeSharedReader() {
	f.shard.engine.indexes.removeIndex(f)
	_, _ = f.sharedHandle.Close(), f.directHandle.Close() // They cannot fail.
}

func (r fileReader) readFully(buffer []byte, offset int64) error {
	switch count, err := r.handle.ReadAt(buffer, offset); {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return r.recordCorruption(offset, io.ErrUnexpectedEOF)
	default:
		return r.shard.engine.recordFailure(err)
	}
}

func (r fileReader) readIndex() (*fileIndex, error) {
	data := make([]byte, r.IndexBytes)
	if err := r.readFully(data, r.BlockBytes); err != nil {
		return nil, err
	}
	var index fileIndex
	data, err := verifyChecksum(data, getChecksumSeed(r.Number, r.BlockBytes))
	if err == nil {
		index, err = decodeIndex(data, r.BlockBytes)
	}
	if err != nil {
		return nil, r.recordCorruption(r.BlockBytes, err)
	}
	return &index, nil
}

// blockBuffer holds a range of one file, and the memory to decompress a block.
type blockBuffer struct {
	file          *tableFile
	offset        int64
	data, scratch []byte
}

var blockBuffers = sync.Pool{New: func() any { return &blockBuffer{} }}

// isLarge reports that a large value has made b too large to keep.
func (b *blockBuffer) isLarge() bool { return max(cap(b.data), cap(b.scratch)) > maxReadBytes }

func (b *blockBuffer) releaseBuffer() {
	if b.file = nil; !b.isLarge() {
		blockBuffers.Put(b)
	}
}

// readBlock returns the payload of a block, which is valid until the next use of buffer. Unless buffer has the
// block, it reads at least minReadBytes.
func (r fileReader) readBlock(block int, buffer *blockBuffer, minReadBytes int64) ([]byte, error) {
	start, end := r.index.getBlockEnd(block-1), r.index.getBlockEnd(block)
	if buffer.file != r.tableFile || start < buffer.offset || end > buffer.offset+int64(len(buffer.data)) {
		length := max(end-start, min(minReadBytes, r.BlockBytes-start))
		if int64(cap(buffer.data)) < length {
			buffer.data = make([]byte, max(length, min(2*targetBlockBytes, r.BlockBytes)))
		}
		buffer.file, buffer.offset, buffer.data = nil, start, buffer.data[:length]
		if err := r.readFully(buffer.data, start); err != nil {
			return nil, err
		}
		buffer.file = r.tableFile
	}
	payload, err := decodeBlock(buffer.data[start-buffer.offset:end-buffer.offset], getChecksumSeed(r.Number, start), &buffer.scratch)
	if err != nil {
		return nil, r.recordCorruption(start, err)
	}
	return payload, nil
}
