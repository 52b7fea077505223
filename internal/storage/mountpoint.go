package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	return errors.Join(fmt.Errorf("path %s no longer leads to the directory with which the node started: mount that volume again, or restart the node on another one", d.path), expectedErr)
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

// pinnedFS runs checkMount before each operation that modifies a file by its path.
type pinnedFS struct {
	vfs.FS
	directory *dataDirectory
}

func (f pinnedFS) Unwrap() vfs.FS { return f.FS }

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
