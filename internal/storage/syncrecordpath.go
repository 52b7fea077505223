package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

// syncRecordPathName is the file of the data directory that holds the syncRecordFile.path of the last start.
const syncRecordPathName = "sync-record-path"

// replaceFormerPath deletes the records that the node has left in another runtime directory. They are no longer updated,
// so they would prove an old copy of the disk current. It deletes only a file with this data directory's checksum.
func (f *syncRecordFile) replaceFormerPath(directory *dataDirectory) error {
	formerPath, err := readFile(directory.fs, directory.getPath(syncRecordPathName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	former := syncRecordFile{config: f.config, path: string(formerPath), checksumSeed: f.checksumSeed}
	if former.path == f.path {
		return nil
	}
	if former.path != "" && former.readRecords() != nil {
		if err := f.config.RuntimeFS.Remove(former.path); err != nil {
			return fmt.Errorf("delete the sync records of the former runtime directory: %w", err)
		}
	}
	return writeFile(directory.fs, directory.getPath(syncRecordPathName), []byte(f.path))
}

// writeFile syncs the file and its directory.
func writeFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), dirsync.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

// replaceFile is an atomic writeFile. buildContent gets the new file.
func replaceFile(fileSystem vfs.FS, path string, buildContent func(vfs.File) []byte) error {
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(buildContent(file))
	resetLateModificationTime(fileSystem, path+".tmp")
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(path+".tmp"))
	}
	return errors.Join(fileSystem.Rename(path+".tmp", path), dirsync.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(file)
}
