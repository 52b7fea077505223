// Package dirsync makes the changes of a directory durable, on a real or simulated file system.
package dirsync

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the earlier creations, renames and deletions in the directory path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
