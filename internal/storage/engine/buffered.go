package engine

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes is the size of the writes to a table file. Pebble makes a system call for each block.
const tableBufferBytes = 128 << 10

// bufferedFS buffers the writes to table files, which are not read before they are synced.
type bufferedFS struct{ vfs.FS }

func (f bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return bufferedFile{File: file, writer: bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }
func (f bufferedFile) Sync() error                    { return errors.Join(f.writer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return errors.Join(f.writer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.writer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.writer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
