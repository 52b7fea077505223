package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"jubilee.example/jubilee/internal/storage/smallfile"
)

// syncRecordPathName is the file of the data directory that holds the syncRecordFile.path of the last start.
const syncRecordPathName = "sync-record-path"

// replaceFormerPath deletes the records that the node has left in another runtime directory. They are no longer updated,
// so they would prove an old copy of the disk current. It deletes only a file with this data directory's checksum.
func (f *syncRecordFile) replaceFormerPath(directory *dataDirectory) error {
	formerPath, err := smallfile.ReadFile(directory.fs, directory.getPath(syncRecordPathName))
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
	return smallfile.WriteFile(directory.fs, directory.getPath(syncRecordPathName), []byte(f.path))
}
