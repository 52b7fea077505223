package engine

import (
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS freezes the directory at the first I/O error. It reports the error to the engine, and
// discards that mutation and all later ones while telling Pebble that they succeeded.
//
// Pebble terminates the process on a failed manifest write and retries a failed flush forever. With
// this wrapper it can always be closed, and the directory is left as if the process had crashed at
// the error. Every engine operation that promises durability must therefore end with getFailure.
type failStopFS struct {
	vfs.FS
	engine *Engine
}

// runMutation runs operation unless the engine has failed, and records its error.
func (f failStopFS) runMutation(operation func() error) error {
	if f.engine.getFailure() != nil {
		return nil
	}
	if err := f.observeError(operation()); errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// observeError fails the engine if err is an I/O error, and returns err.
func (f failStopFS) observeError(err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		_ = f.engine.recordFailure(err)
	}
	return err
}

func (f failStopFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if f.observeError(err) != nil {
		return nil, err
	}
	return failStopFile{File: file, parent: f}, nil
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble names its current manifest in a marker file. It creates the manifest, creates the marker
	// and removes the previous marker with no directory sync in between, so a power loss could keep a
	// marker without its manifest, or no marker.
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		f.syncParent(name)
		defer f.syncParent(name)
	}
	if f.engine.getFailure() == nil {
		file, err := f.FS.Create(name, category)
		if err == nil {
			return f.wrapFile(file, nil)
		}
		_ = f.engine.recordFailure(err)
	}
	return f.wrapFile(vfs.NewMem().Create("discarded", category))
}

func (f failStopFS) syncParent(name string) {
	directory, err := f.OpenDir(f.PathDir(name))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	_ = f.engine.recordFailure(err)
}

func (f failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) { return f.wrapFile(f.FS.OpenDir(name)) }

func (f failStopFS) Link(oldName, newName string) error {
	return f.runMutation(func() error { return f.FS.Link(oldName, newName) })
}

func (f failStopFS) Remove(name string) error {
	return f.runMutation(func() error { return f.FS.Remove(name) })
}

func (f failStopFS) RemoveAll(name string) error {
	return f.runMutation(func() error { return f.FS.RemoveAll(name) })
}

func (f failStopFS) Rename(oldName, newName string) error {
	return f.runMutation(func() error { return f.FS.Rename(oldName, newName) })
}

func (f failStopFS) MkdirAll(name string, mode fs.FileMode) error {
	return f.runMutation(func() error { return f.FS.MkdirAll(name, mode) })
}

func (f failStopFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	return lock, f.observeError(err)
}

// List reports a directory that it cannot read as empty, which is harmless once mutations are
// discarded. pebble.Open lists its directory after it has started compactions, and an error there
// frees the caches that they use.
func (f failStopFS) List(name string) ([]string, error) {
	names, err := f.FS.List(name)
	if f.observeError(err) != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (f failStopFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.observeError(err)
}

type failStopFile struct {
	vfs.File
	parent failStopFS
}

func (f failStopFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.parent.observeError(err)
}

func (f failStopFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.parent.observeError(err)
}

func (f failStopFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.parent.observeError(err)
}

func (f failStopFile) Write(data []byte) (int, error) {
	return len(data), f.parent.runMutation(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f failStopFile) Sync() error     { return f.parent.runMutation(f.File.Sync) }
func (f failStopFile) SyncData() error { return f.parent.runMutation(f.File.SyncData) }

func (f failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.parent.runMutation(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f failStopFile) Close() error {
	_ = f.parent.observeError(f.File.Close())
	return nil
}
