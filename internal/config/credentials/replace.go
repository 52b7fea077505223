package credentials

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

// stagingDirectoryName holds complete files that replaceFiles has yet to move into the credentials directory.
// Its name is fixed, so callers that change that directory must hold its directorylock.
const stagingDirectoryName = ".rotation"

// replaceFile durably replaces one file, and returns its name.
func replaceFile(directory, name string, content []byte) ([]string, error) {
	return []string{name}, atomicfile.Write(filepath.Join(directory, name), content)
}

// replaceFiles durably replaces each file by a rename, and returns the sorted names. All are written first, so that a
// certificate and its key disagree only between two renames, and installStagedFiles can complete an interrupted call.
func (f fileSet) replaceFiles(directory string) ([]string, error) {
	if err := installStagedFiles(directory); err != nil {
		return nil, err
	}
	stagingPath := filepath.Join(directory, stagingDirectoryName)
	temporaryPath := stagingPath + ".tmp"
	defer os.RemoveAll(temporaryPath)
	if err := errors.Join(os.RemoveAll(temporaryPath), os.Mkdir(temporaryPath, 0o700)); err != nil {
		return nil, err
	}
	if err := f.writeFiles(temporaryPath, 0o600); err != nil {
		return nil, err
	}
	if err := atomicfile.Rename(temporaryPath, stagingPath); err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(f)), installStagedFiles(directory)
}

func installStagedFiles(directory string) error {
	stagingPath := filepath.Join(directory, stagingDirectoryName)
	entries, err := os.ReadDir(stagingPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(stagingPath, entry.Name()), filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(stagingPath), atomicfile.SyncDirectory(directory))
}
