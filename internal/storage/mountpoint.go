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
	d.handle, d.pinnedInfo = handle, info
	return nil
}

func (d *dataDirectory) unpinDirectory() {
	if d.handle != nil {
		_ = d.handle.Close()
		d.handle = nil
	}
}

// checkMount returns an error if the pinned directory exists, but the path does not lead to it.
func (d *dataDirectory) checkMount() error {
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
