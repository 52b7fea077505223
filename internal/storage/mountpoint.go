package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// When a volume is detached, its path leads to the mount point. A node that rebuilt there would acknowledge writes that the
// return of the volume hides. So a process uses only the directory that it has opened, unless that has been deleted.

// pinDirectory records the directory to which the path leads. The open handle prevents the reuse of its inode number.
func (d *dataDirectory) pinDirectory() error {
	if vfs.Root(d.fs) != vfs.Default {
		return nil // A file system in memory has no mounts.
	}
	handle, err := os.Open(d.path)
	if err != nil {
		return err
	}
	info, err := handle.Stat()
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	d.unpinDirectory()
	d.pinMutex.Lock()
	defer d.pinMutex.Unlock()
	d.handle, d.pinnedInfo = handle, info
	return nil
}

func (d *dataDirectory) unpinDirectory() {
	d.pinMutex.Lock()
	defer d.pinMutex.Unlock()
	if d.handle != nil {
		_ = d.handle.Close()
		d.handle = nil
	}
}

// checkMount returns an error if the pinned directory exists, but the path does not lead to it.
func (d *dataDirectory) checkMount() error {
	d.pinMutex.RLock()
	defer d.pinMutex.RUnlock()
	if d.pinnedInfo == nil {
		return nil
	}
	expected, expectedErr := d.pinnedInfo, error(nil)
	if d.handle != nil {
		expected, expectedErr = d.handle.Stat()
	}
	actual, err := os.Stat(d.path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case expectedErr == nil && (os.SameFile(expected, actual) || isUnlinked(expected)):
		return nil
	}
	return errors.Join(d.newMountError(), expectedErr)
}

func (d *dataDirectory) newMountError() error {
	return fmt.Errorf("path %s no longer leads to the directory with which the node started: mount that volume again, or restart the node on another one", d.path)
}

// checkLookup compares actual and lookupErr, the result of resolving path, with the file that the pinned handle leads to.
// Unlike checkMount, it detects a detachment that has already ended. It returns lookupErr if both agree.
func (d *dataDirectory) checkLookup(path string, actual fs.FileInfo, lookupErr error) error {
	if lookupErr != nil && !errors.Is(lookupErr, fs.ErrNotExist) {
		return lookupErr
	}
	expected, exists := d.statPinnedFile(path)
	if !exists {
		return cmp.Or(d.checkMount(), lookupErr)
	}
	if lookupErr != nil {
		return d.newMountError()
	}
	if status, isKnown := actual.Sys().(*syscall.Stat_t); isKnown && (status.Dev != expected.Dev || status.Ino != expected.Ino) {
		return d.newMountError()
	}
	return nil
}

func (d *dataDirectory) statPinnedFile(path string) (status unix.Stat_t, exists bool) {
	d.pinMutex.RLock()
	defer d.pinMutex.RUnlock()
	relativePath, err := filepath.Rel(d.path, path)
	exists = d.handle != nil && err == nil && filepath.IsLocal(relativePath) && unix.Fstatat(int(d.handle.Fd()), relativePath, &status, 0) == nil
	return status, exists
}

func isUnlinked(info fs.FileInfo) bool {
	status, isKnown := info.Sys().(*syscall.Stat_t)
	return isKnown && status.Nlink == 0
}

// CheckDirectory returns an error unless Config.DataDirectory leads to the node's own directory, and that has its identity file.
// It must precede each write of the caller's own files there.
func (n *Node) CheckDirectory() error {
	d := n.directory
	if err := d.checkMount(); err != nil {
		return err
	}
	_, err := d.fs.Stat(d.getPath(formatIdentity(FormatVersion, &n.config)))
	return err
}

// pinnedFS runs checkMount before each operation that modifies a file by its path. It runs checkLookup after each
// that reads one, because a missing or foreign file would count as corruption.
type pinnedFS struct {
	vfs.FS
	directory *dataDirectory
}

func (f pinnedFS) Unwrap() vfs.FS { return f.FS }

func (f pinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, f.directory.checkLookup(name, nil, err)
	}
	info, err := file.Stat()
	if err := f.directory.checkLookup(name, info, err); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f pinnedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.directory.checkLookup(name, info, err)
}

func (f pinnedFS) List(name string) ([]string, error) {
	if err := f.directory.checkMount(); err != nil {
		return nil, err
	}
	names, err := f.FS.List(name)
	if err != nil {
		return nil, f.directory.checkLookup(name, nil, err)
	}
	return names, f.directory.checkMount()
}

func (f pinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.directory.checkMount(); err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

func (f pinnedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.directory.checkMount(); err != nil {
		return nil, err
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func (f pinnedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.directory.checkMount(); err != nil {
		return nil, err
	}
	return f.FS.ReuseForWrite(oldName, newName, category)
}

func (f pinnedFS) Link(oldName, newName string) error {
	if err := f.directory.checkMount(); err != nil {
		return err
	}
	return f.FS.Link(oldName, newName)
}

func (f pinnedFS) Rename(oldName, newName string) error {
	if err := f.directory.checkMount(); err != nil {
		return err
	}
	return f.FS.Rename(oldName, newName)
}

func (f pinnedFS) Remove(name string) error {
	if err := f.directory.checkMount(); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

func (f pinnedFS) RemoveAll(name string) error {
	if err := f.directory.checkMount(); err != nil {
		return err
	}
	return f.FS.RemoveAll(name)
}

func (f pinnedFS) MkdirAll(name string, mode os.FileMode) error {
	if err := f.directory.checkMount(); err != nil {
		return err
	}
	return f.FS.MkdirAll(name, mode)
}
