// Package atomicfile replaces files atomically and durably, and creates directories durably.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// Write replaces the file at path, with mode 0600. Writers of one path may run concurrently only if
// content is empty.
func Write(path string, content []byte) error {
	temporaryPath := path
	if len(content) > 0 { // An empty file has no partial state.
		temporaryPath += ".tmp"
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return Rename(temporaryPath, path)
}

// Rename renames a file within its directory, and syncs that directory.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory is os.MkdirAll with mode 0700, and makes the directory survive a power loss. It syncs
// every ancestor, because an interrupted earlier call or the user may have just created any of them.
func CreateDirectory(path string) error { return createDirectory(path, SyncDirectory) }

func createDirectory(path string, syncDirectory func(string) error) (err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if path, err = filepath.Abs(path); err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		err = syncDirectory(path)
	}
	// Such an ancestor belongs to another user or to a read-only file system, so it has no new entry.
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}
