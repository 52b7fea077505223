package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/rollback"
)

// A sync record vouches for a disk only if it cannot have been rolled back with that disk. Any record can prove a disk old,
// since the node has once synced what it states. journal/bug-sync-record-on-disk-vouches.md has the argument.

// isSimulated means that the file is in the memory of a test, and has no attributes.
func (f *syncRecordFile) isSimulated() bool { return vfs.Root(f.config.RuntimeFS) != vfs.Default }

func (f *syncRecordFile) checkOrigin(directory *dataDirectory) error {
	if f.isSimulated() {
		return nil
	}
	return rollback.CheckOrigin(f.path, directory.getBirthTimeFile())
}

// revokeRestorableProofs applies RevokeProof to records, which were read from the file, unless checkOrigin succeeds.
func (f *syncRecordFile) revokeRestorableProofs(records map[uint32]recovery.SyncRecord, directory *dataDirectory) {
	logger := f.config.Logger
	if !f.isSimulated() && !rollback.IsInMemory(f.config.RuntimeDirectory) {
		logger.Warn("the runtime directory is not on tmpfs or ramfs; a restart of two replicas will wait for the third",
			"path", f.config.RuntimeDirectory)
	}
	if err := f.checkOrigin(directory); err != nil && len(records) > 0 {
		logger.Info("the sync records do not prove that the disk is current", "path", f.path, "reason", err)
		for shard, record := range records {
			//mutation:origin.detection replace record => recovery.SyncRecord{Term: record.Term}
			records[shard] = record.RevokeProof()
		}
	}
}
