package faultfs

import (
	"errors"
	"io"
	"maps"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4096

// cachedPages holds, by offset, the durable content of each page of a file whose cached content may differ from it.
type cachedPages struct {
	// dirty has the pages that the next sync writes.
	dirty map[int64][]byte
	// lost has the pages that a failed sync has marked clean, and that no later sync has written.
	lost map[int64][]byte
}

func (m *mount) wrapFile(file vfs.File, path string, isNew bool) *writableFile {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isNew || m.pagesByPath[path] == nil {
		m.pagesByPath[path] = &cachedPages{dirty: map[int64][]byte{}, lost: map[int64][]byte{}}
	}
	return &writableFile{File: file, mount: m, path: path, pages: m.pagesByPath[path]}
}

// Rename also moves the cached pages of oldName, or of the files below it.
func (m *mount) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.MemFS.Rename(oldName, newName); err != nil {
		return err
	}
	renamed := map[string]*cachedPages{}
	for path, pages := range m.pagesByPath {
		if path == oldName || strings.HasPrefix(path, oldName+"/") {
			renamed[newName+path[len(oldName):]] = pages
			delete(m.pagesByPath, path)
		}
	}
	delete(m.pagesByPath, newName)
	maps.Copy(m.pagesByPath, renamed)
	return nil
}

func (m *mount) loseDirtyPages(path string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pages := m.pagesByPath[path]; pages != nil {
		maps.Copy(pages.lost, pages.dirty)
		clear(pages.dirty)
	}
}

// inheritLostPages keeps the lost pages of previous readable but not durable in m, its clone with all unsynced data.
func (m *mount) inheritLostPages(previous *mount) (err error) {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	for path, pages := range previous.pagesByPath {
		if _, statErr := m.Stat(path); statErr != nil || len(pages.lost) == 0 {
			continue
		}
		file, openErr := m.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if openErr != nil {
			return openErr
		}
		wrapped := m.wrapFile(file, path, true)
		wrapped.pages.lost = maps.Clone(pages.lost)
		err = errors.Join(err, wrapped.Sync(), wrapped.Close())
	}
	return err
}

// markDirty precedes a write of the range from startOffset to endOffset. The caller holds the mutex of the mount.
func (f *writableFile) markDirty(startOffset, endOffset, fileBytes int64) error {
	for offset := startOffset / pageBytes * pageBytes; offset < endOffset; offset += pageBytes {
		if _, isDirty := f.pages.dirty[offset]; isDirty {
			continue
		}
		content, isLost := f.pages.lost[offset]
		if !isLost && offset < fileBytes {
			content = make([]byte, min(pageBytes, fileBytes-offset))
			if _, err := f.ReadAt(content, offset); err != nil {
				return err
			}
		}
		f.pages.dirty[offset] = content
	}
	return nil
}

// Sync omits the lost pages. MemFS syncs whole files, so those pages have their durable content during the call.
func (f *writableFile) Sync() error {
	f.mount.mutex.Lock()
	defer f.mount.mutex.Unlock()
	for offset := range f.pages.dirty {
		delete(f.pages.lost, offset)
	}
	clear(f.pages.dirty)
	cached, err := f.swapPages(f.pages.lost)
	syncErr := f.File.Sync()
	_, restoreErr := f.swapPages(cached)
	return errors.Join(err, syncErr, restoreErr)
}

func (f *writableFile) SyncData() error { return f.Sync() }

// swapPages writes contentByOffset, padded with zeros, and returns the previous contents. The file keeps its size.
func (f *writableFile) swapPages(contentByOffset map[int64][]byte) (map[int64][]byte, error) {
	previous := map[int64][]byte{}
	for offset, content := range contentByOffset {
		current, padded := make([]byte, pageBytes), make([]byte, pageBytes)
		count, err := f.ReadAt(current, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return previous, err
		} else if count == 0 {
			continue
		}
		previous[offset] = current[:count]
		copy(padded, content)
		if _, err := f.File.WriteAt(padded[:count], offset); err != nil {
			return previous, err
		}
	}
	return previous, nil
}
