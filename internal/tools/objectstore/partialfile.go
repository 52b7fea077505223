package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

// PartialSuffix ends the name of a file that is not complete.
const PartialSuffix = ".partial"

// PartialFile is an output that gets its name once it is complete and durable. One process has it at a time.
// The lock does not prevent a deletion, after which the name may belong to the file of another process.
type PartialFile struct {
	*os.File
	// FinalPath is the path after Publish.
	FinalPath string
	lock      *flock.Flock
	// identity describes the locked file.
	identity fs.FileInfo
}

// OpenPartialFile opens the partial file of path for writing, after its first offset bytes.
func OpenPartialFile(path string, offset int64) (*PartialFile, error) {
	if _, err := os.Stat(path + PartialSuffix); offset > 0 && err != nil { // The lock would create the file.
		return nil, fmt.Errorf("%w: %w", err, os.ErrInvalid)
	}
	f := &PartialFile{FinalPath: path, lock: flock.New(path + PartialSuffix)}
	err := f.openLocked()
	if err == nil {
		err = f.truncateTo(offset)
	}
	if err != nil {
		f.Release()
		return nil, err
	}
	return f, nil
}

// openLocked also fails if the previous holder has renamed or removed the file between the open and the lock.
func (f *PartialFile) openLocked() error {
	isLocked, err := f.lock.TryLock()
	if err != nil {
		return err
	}
	if !isLocked {
		return fmt.Errorf("%w %s", ErrLocked, f.lock.Path())
	}
	if f.identity, err = f.lock.Stat(); err != nil {
		return err
	}
	if f.File, err = os.OpenFile(f.lock.Path(), os.O_WRONLY, 0); err == nil {
		err = f.CheckName()
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrReplaced) {
		return fmt.Errorf("%w %s", ErrLocked, f.lock.Path())
	}
	return err
}

// CheckName returns an error that matches ErrReplaced if the name of f no longer denotes this file.
func (f *PartialFile) CheckName() error {
	current, err := os.Stat(f.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(f.identity, current) {
		return fmt.Errorf("%w %s", ErrReplaced, f.Name())
	}
	return err
}

func (f *PartialFile) truncateTo(offset int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() < offset {
		return fmt.Errorf("%s has %d bytes, but its checkpoint states %d: %w", f.Name(), info.Size(), offset, os.ErrInvalid)
	}
	if err := f.Truncate(offset); err != nil {
		return err
	}
	_, err = f.Seek(offset, io.SeekStart)
	return err
}

// Publish gives the file its final name.
func (f *PartialFile) Publish() error {
	if err := f.Sync(); err != nil {
		return err
	}
	if err := f.CheckName(); err != nil {
		return err
	}
	written, err := f.Stat()
	if err != nil {
		return err
	}
	if err := atomicfile.Rename(f.Name(), f.FinalPath); err != nil {
		return err
	}
	if current, err := os.Stat(f.FinalPath); err == nil && !mayBeRenamed(written, current) { // It was replaced just before the rename.
		return errors.Join(fmt.Errorf("%w %s", ErrReplaced, f.Name()), atomicfile.Rename(f.FinalPath, f.Name()))
	}
	return nil
}

// mayBeRenamed also accepts an equal size, since a rename changes the inode number on some FUSE file systems.
func mayBeRenamed(before, after fs.FileInfo) bool {
	return os.SameFile(before, after) || before.Size() == after.Size()
}

// Remove deletes the file, unless its name denotes another one.
func (f *PartialFile) Remove() error {
	switch err := f.CheckName(); {
	case errors.Is(err, ErrReplaced):
		return nil
	case err != nil:
		return err
	}
	return os.Remove(f.Name())
}

// Release closes and unlocks the file. That loses nothing that matters: only synced bytes are relied on.
func (f *PartialFile) Release() {
	_ = f.Close()
	_ = f.lock.Close()
}
