package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

// partialSuffix ends the name of a file that is not complete.
const partialSuffix = ".partial"

// partialFile is an output that gets its name once it is complete and durable. One process has it at a time.
type partialFile struct {
	*os.File
	path string
	lock *flock.Flock
}

// openPartialFile opens the partial file of path for appending, after its first offset bytes.
func openPartialFile(path string, offset int64) (*partialFile, error) {
	f := &partialFile{path: path, lock: flock.New(path + partialSuffix)}
	isLocked, err := f.lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("%w: another process is writing %s", ErrInvalidInput, f.lock.Path())
	}
	if err == nil {
		f.File, err = os.OpenFile(f.lock.Path(), os.O_WRONLY|os.O_APPEND, 0)
	}
	if err == nil {
		err = f.truncateTo(offset)
	}
	if err != nil {
		f.closeFile()
		return nil, err
	}
	return f, nil
}

func (f *partialFile) truncateTo(offset int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if info.Size() < offset {
		return fmt.Errorf("%w: %s has %d bytes, but its checkpoint states %d", ErrInvalidInput, f.Name(), info.Size(), offset)
	}
	return f.Truncate(offset)
}

// publishFile gives the file its final name.
func (f *partialFile) publishFile() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return atomicfile.Rename(f.Name(), f.path)
}

func (f *partialFile) publishJSON(value any) error {
	if err := json.NewEncoder(f).Encode(value); err != nil {
		return err
	}
	return f.publishFile()
}

// closeFile loses nothing that matters: only synced bytes are relied on.
func (f *partialFile) closeFile() {
	_ = f.Close()
	_ = f.lock.Close()
}

// writeJSONFile replaces the file at path atomically.
func writeJSONFile(path string, value any) error {
	file, err := openPartialFile(path, 0)
	if err != nil {
		return err
	}
	defer file.closeFile()
	return file.publishJSON(value)
}

func readJSONFile(path string, value any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return fmt.Errorf("%w: read %s: %w", ErrInvalidInput, path, err)
	}
	return nil
}

// mayExist reports false only if path is certainly absent.
func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
