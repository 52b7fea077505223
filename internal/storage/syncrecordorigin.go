package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/storage/recovery"
)

// A sync record vouches for a disk only if it cannot have gone back in time with that disk. Any record can prove a disk old,
// since the node has once synced what it states. journal/bug-sync-record-on-disk-vouches.md has the argument.

// isInMemory reports whether path is on tmpfs or ramfs.
func isInMemory(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && (status.Type == unix.TMPFS_MAGIC || uint32(status.Type) == unix.RAMFS_MAGIC)
}

// isSimulated means that the file is in the memory of a test, and has no attributes.
func (f *syncRecordFile) isSimulated() bool { return vfs.Root(f.config.RuntimeFS) != vfs.Default }

// readIdentity returns the attributes of the file that no new file shares. They follow the records in the file.
func (f *syncRecordFile) readIdentity() []byte {
	var status unix.Stat_t
	if f.isSimulated() || unix.Stat(f.path, &status) != nil {
		return nil
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Inode numbers repeat after a reboot, and ramfs has no birth times.
	return fmt.Appendf(nil, "inode %d birth %d boot %s", status.Ino, readFileTimes(f.path).birth.UnixMicro(), bootID)
}

// checkOrigin returns why the file may have been restored together with directory, or nil.
func (f *syncRecordFile) checkOrigin(directory *dataDirectory) error {
	if f.isSimulated() {
		return nil
	}
	var fileStatus, directoryStatus unix.Stat_t
	content, err := os.ReadFile(f.path)
	switch err = errors.Join(err, unix.Stat(f.path, &fileStatus)); {
	case err != nil:
		return err
	//mutation:origin.inMemory false
	case !isInMemory(f.path):
		return errors.New("the file is not on tmpfs or ramfs")
	//mutation:origin.identity replace f.readIdentity() => nil
	case !bytes.Contains(content, f.readIdentity()):
		return errors.New("the file is a copy, or from a release before 0.5.0")
	//mutation:origin.changeTime false
	case fileStatus.Ctim != fileStatus.Mtim:
		return errors.New("the file has been overwritten, or its attributes have changed")
	//mutation:origin.fileSystem false
	case directory.isCopy() && unix.Stat(directory.path, &directoryStatus) == nil && directoryStatus.Dev == fileStatus.Dev:
		return errors.New("the data directory is a copy on the same file system")
	}
	return nil
}

// revokeRestorableProofs applies revokeProof to records, which were read from the file, unless checkOrigin succeeds.
func (f *syncRecordFile) revokeRestorableProofs(records map[uint32]recovery.SyncRecord, directory *dataDirectory) {
	logger := f.config.Logger
	if !f.isSimulated() && !isInMemory(f.config.RuntimeDirectory) {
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
