// Package smallfile reads and durably writes whole files, on a real or simulated file system.
package smallfile

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

// WriteFile syncs the file and its directory.
func WriteFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), dirsync.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// ReplaceFile is an atomic WriteFile. writeContent gets the new file.
func ReplaceFile(fileSystem vfs.FS, path string, writeContent func(file vfs.File, temporaryPath string) error) error {
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = writeContent(file, path+".tmp")
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(path+".tmp"))
	}
	return errors.Join(fileSystem.Rename(path+".tmp", path), dirsync.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// ReadFile returns the contents of the file.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(file)
}
