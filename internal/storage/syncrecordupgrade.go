package storage

import (
	"errors"
	"io/fs"

	"jubilee.example/jubilee/internal/storage/dirsync"
)

const (
	// firstVersionWithRecords is the only earlier format version that has sync records.
	firstVersionWithRecords = 4
	// upgradeMarkerName exists from before the identity is renamed until the sync records have the new checksum seed.
	upgradeMarkerName = "sync-records-v4"
)

// startSyncRecordUpgrade deletes the records of a reverted upgrade, so that either seed is valid while the marker exists.
// They prove that the directory is a copy, and the other nodes may not have been reverted.
func (d *dataDirectory) startSyncRecordUpgrade(config *Config, version int) error {
	if f := newSyncRecordFile(config); f.path != "" && f.readRecords() != nil {
		if err := runTasks([]func() error{d.getBirthTimeFile().RecordCopy, func() error { return config.RuntimeFS.Remove(f.path) }}); err != nil {
			return err
		}
	}
	if version != firstVersionWithRecords {
		return nil
	}
	return d.createEmptyFile(upgradeMarkerName)
}

// selectChecksumSeed selects the earlier seed during an upgrade that has not rewritten the records yet.
func (f *syncRecordFile) selectChecksumSeed(d *dataDirectory) (isUpgrading bool, err error) {
	if _, err = d.fs.Stat(d.getPath(upgradeMarkerName)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if f.path == "" || f.readRecords() == nil {
		f.checksumSeed = computeChecksumSeed(f.config, firstVersionWithRecords)
	}
	return true, err
}

func (d *dataDirectory) finishSyncRecordUpgrade() error {
	return errors.Join(d.fs.Remove(d.getPath(upgradeMarkerName)), dirsync.SyncDirectory(d.fs, d.path))
}
