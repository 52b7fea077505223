package objectstore

import (
	"fmt"
	"os"

	"github.com/gofrs/flock"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

// PartialSuffix ends the name of a file that is not complete.
const PartialSuffix = ".partial"

// PartialFile is an output that gets its name once it is complete and durable. One process has it at a time.
type PartialFile struct {
	*os.File
	// FinalPath is the path after Publish.
	FinalPath string
	lock      *flock.Flock
}

// OpenPartialFile opens the partial file of path for appending, after its first offset bytes.
func OpenPartialFile(path string, offset int64) (*PartialFile, error) {
	f := &PartialFile{FinalPath: path, lock: flock.New(path + PartialSuffix)}
	err := f.acquireLock()
	if err == nil {
		f.File, err = os.OpenFile(f.lock.Path(), os.O_WRONLY|os.O_APPEND, 0)
	}
	if err == nil {
		err = f.truncateTo(offset)
	}
	if err != nil {
		f.Release()
		return nil, err
	}
	return f, nil
}

// acquireLock also fails if the previous holder has renamed or removed the file between the open and the lock.
func (f *PartialFile) acquireLock() error {
	isLocked, err := f.lock.TryLock()
	if err != nil {
		return err
	}
	locked, lockedErr := f.lock.Stat()
	current, currentErr := os.Stat(f.lock.Path())
	if !isLocked || lockedErr != nil || currentErr != nil || !os.SameFile(locked, current) {
		return fmt.Errorf("%w %s", ErrLocked, f.lock.Path())
	}
	return nil
}

func (f *PartialFile) truncateTo(offset int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() < offset {
		return fmt.Errorf("%s has %d bytes, but its checkpoint states %d: %w", f.Name(), info.Size(), offset, os.ErrInvalid)
	}
	return f.Truncate(offset)
}

// Publish gives the file its final name.
func (f *PartialFile) Publish() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return atomicfile.Rename(f.Name(), f.FinalPath)
}

// Release closes and unlocks the file. That loses nothing that matters: only synced bytes are relied on.
func (f *PartialFile) Release() {
	_ = f.Close()
	_ = f.lock.Close()
}
