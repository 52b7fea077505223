package faultfs

import (
	"bytes"
	"cmp"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mount is the file system of a disk between two crashes. It adds to MemFS the faults that depend
// on the data of an operation, which errorfs does not expose.
type mount struct {
	*vfs.MemFS
	disk *Disk

	// mutex guards lastWrite and pagesByPath. It also excludes CrashClone from the methods of MemFS that
	// acquire its clone lock recursively and would deadlock with it: Lock and Link.
	mutex       sync.Mutex
	lastWrite   write
	pagesByPath map[string]*cachedPages
}

type write struct {
	path   string
	offset int64
	data   []byte
}

func (m *mount) cloneMemory(config vfs.CrashCloneCfg) (*vfs.MemFS, write) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.CrashClone(config), m.lastWrite
}

func (m *mount) Lock(name string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.Lock(name)
}

func (m *mount) Link(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.MemFS.Link(oldName, newName)
}

// ReuseForWrite avoids the method of MemFS, which also acquires the clone lock recursively.
func (m *mount) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return m.OpenReadWrite(newName, category)
}

func (m *mount) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.disk.allocateSpace(m, 0); err != nil {
		return nil, err
	}
	file, err := m.MemFS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return m.wrapFile(file, name, true), nil
}

func (m *mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := m.Stat(name); err != nil {
		return m.Create(name, category)
	}
	file, err := m.MemFS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return m.wrapFile(file, name, false), nil
}

type writableFile struct {
	vfs.File
	mount *mount
	path  string
	pages *cachedPages
	// offset is where the next sequential write starts.
	offset int64
	// appendOffset is the position of File, which only extendFile moves.
	appendOffset int64
}

func (f *writableFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

// WriteAt on a full disk writes the part of data that overwrites existing bytes.
func (f *writableFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	var spaceErr error
	if offset+int64(len(data)) > info.Size() {
		if spaceErr = f.mount.disk.allocateSpace(f.mount, offset+int64(len(data))-info.Size()); spaceErr != nil {
			data = data[:max(0, info.Size()-offset)]
		}
	}
	if len(data) == 0 {
		return 0, spaceErr
	}
	f.mount.mutex.Lock()
	defer f.mount.mutex.Unlock()
	f.mount.lastWrite = write{path: f.path, offset: offset, data: bytes.Clone(data)}
	if err := f.markDirty(offset, offset+int64(len(data)), info.Size()); err != nil {
		return 0, err
	}
	if err := f.extendFile(info.Size(), offset+int64(len(data))); err != nil {
		return 0, err
	}
	count, err := f.File.WriteAt(data, offset)
	return count, cmp.Or(err, spaceErr)
}

// extendFile appends zeros in one call. WriteAt of MemFS would append them one at a time, which takes
// seconds for a large value under the race detector.
func (f *writableFile) extendFile(oldBytes, newBytes int64) error {
	if newBytes <= oldBytes || f.appendOffset != oldBytes {
		return nil
	}
	f.appendOffset = newBytes
	_, err := f.File.Write(make([]byte, newBytes-oldBytes))
	return err
}
