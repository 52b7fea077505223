package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/smallfile"
)

// After a reboot, a log cannot show that it is complete: its end may be damaged, or it may be another directory or an image.
// So a replica with a TrustedPosition also syncs its sync record to Config.RecordDirectory. Every log write of a shard updates
// or deletes that record before anything in it is acknowledged, so a record that exists covers all acknowledgments of this machine.
// journal/bug-damaged-log-tail-loses-write.md has the argument.

// durableSlotCount is the number of files, which are overwritten in turn, so that a torn write leaves the previous records.
const durableSlotCount = 2

// stagingName is a path in the state directory that release 0.5.0 deletes at each start. That release updates no durable record,
// so an empty file there is the record marker: it shows that no such start has followed the last one of this release.
const stagingName = "staging"

func (d *dataDirectory) hasRecordMarker() bool {
	info, err := d.fs.Stat(d.getPath(stateName, stagingName))
	return err == nil && !info.IsDir()
}

// durableRecordFiles holds those records. The files exist only while there is one.
type durableRecordFiles struct {
	// mutex excludes repairFiles from recordWrites. Only the log writer modifies records.
	mutex  sync.Mutex
	config *Config
	// isUnavailable means that no records are kept. It is safe for concurrent use.
	isUnavailable atomic.Bool
	records       map[uint32]recovery.SyncRecord
	// sequenceNumber is the checksum seed of the latest file.
	sequenceNumber uint64
	files          [durableSlotCount]vfs.File
	buffer         []byte
}

func (f *durableRecordFiles) getPath(slot uint64) string {
	return f.config.RecordFS.PathJoin(f.config.RecordDirectory, fmt.Sprintf("%s.record-%d", formatRecordName(f.config), slot))
}

// loadRecords fails if a file cannot be read, because it would be outdated when it becomes readable.
func (f *durableRecordFiles) loadRecords(config *Config) error {
	f.config, f.records = config, map[uint32]recovery.SyncRecord{}
	if f.isUnavailable.Store(config.RecordDirectory == ""); f.isUnavailable.Load() {
		return nil
	}
	var err error
	//mutation:durable.loadedSync true 1 of 2
	if f.records, f.sequenceNumber, err = f.readLatestFile(); err != nil || f.sequenceNumber == 0 {
		return err
	}
	// A killed process may not have synced it, and the next write overwrites the other file.
	file, err := config.RecordFS.Open(f.getPath(f.sequenceNumber % durableSlotCount))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// readLatestFile opens the files by their paths, so it returns what the next incarnation would load.
func (f *durableRecordFiles) readLatestFile() (latest map[uint32]recovery.SyncRecord, latestNumber uint64, err error) {
	latest = map[uint32]recovery.SyncRecord{}
	for slot := range uint64(durableSlotCount) {
		data, err := smallfile.ReadFile(f.config.RecordFS, f.getPath(slot))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, 0, fmt.Errorf("read the durable sync records: %w", err)
		}
		//mutation:durable.latestSlot replace sequenceNumber > latestNumber => true
		if records, sequenceNumber, trailer := decodeSyncRecords(data); trailer != nil && sequenceNumber > latestNumber {
			latest, latestNumber = records, sequenceNumber
		}
	}
	return latest, latestNumber, nil
}

// isAffectedBy reports whether writes may change a record.
func (f *durableRecordFiles) isAffectedBy(writes []logWrite) bool {
	return !f.isUnavailable.Load() && (len(f.records) > 0 || slices.ContainsFunc(writes, func(write logWrite) bool { return write.hasTrustedPosition }))
}

// recordWrites follows the sync of writes. It deletes files that it cannot update, and then keeps no records until the next
// incarnation. It fails only if an outdated file remains.
func (f *durableRecordFiles) recordWrites(writes []logWrite) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isModified := false
	for _, write := range writes {
		//mutation:durable.passiveWrite false
		if write.isPassive {
			continue
		}
		previous, hasPrevious := f.records[write.replica.shard]
		if write.hasTrustedPosition && write.record != (recovery.SyncRecord{}) {
			f.records[write.replica.shard], isModified = write.record, isModified || write.record != previous
		} else if hasPrevious {
			//mutation:durable.deletion skip
			delete(f.records, write.replica.shard)
			isModified = true
		}
	}
	if !isModified || f.isUnavailable.Load() {
		return nil
	}
	if len(f.records) == 0 {
		return f.discardFiles(nil)
	}
	err := f.writeRecords()
	//mutation:durable.readBack false
	if err == nil {
		err = f.rewriteIfChanged()
	}
	if err != nil {
		return f.discardFiles(err)
	}
	return nil
}

// repairFiles runs periodically, for a node that writes nothing. It fails like recordWrites.
func (f *durableRecordFiles) repairFiles() error {
	if !f.mutex.TryLock() {
		return nil // The next call follows the write.
	}
	defer f.mutex.Unlock()
	if len(f.records) == 0 || f.isUnavailable.Load() {
		return nil
	}
	if err := f.rewriteIfChanged(); err != nil {
		return f.discardFiles(err)
	}
	return nil
}

// rewriteIfChanged detects files that another program has deleted, replaced or overwritten.
func (f *durableRecordFiles) rewriteIfChanged() error {
	records, sequenceNumber, err := f.readLatestFile()
	if err != nil || (sequenceNumber == f.sequenceNumber && maps.Equal(records, f.records)) {
		return err
	}
	f.config.Logger.Warn("another program has changed the record files; writing them again", "path", f.config.RecordDirectory)
	f.closeFiles()
	//mutation:durable.foreignSequence skip
	f.sequenceNumber = max(f.sequenceNumber, sequenceNumber)
	return f.writeRecords()
}

// discardFiles also ends the recording until the next incarnation, unless cause is nil.
func (f *durableRecordFiles) discardFiles(cause error) error {
	if cause != nil {
		f.config.Logger.Warn("cannot write to the record directory; after a reboot, the replicas will wait for all other voters",
			"path", f.config.RecordDirectory, "error", cause.Error())
	}
	//mutation:durable.outdatedFile replace f.deleteFiles() => error(nil)
	if err := f.deleteFiles(); err != nil {
		return fmt.Errorf("delete the outdated durable sync records: %w", err)
	}
	f.isUnavailable.Store(cause != nil) // The log writer skips the files from here on, so none may remain.
	return nil
}

func (f *durableRecordFiles) writeRecords() error {
	f.sequenceNumber++
	slot, fileSystem := f.sequenceNumber%durableSlotCount, f.config.RecordFS
	if f.files[slot] == nil {
		file, err := fileSystem.OpenReadWrite(f.getPath(slot), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.files[slot] = file
		if err := dirsync.SyncDirectory(fileSystem, f.config.RecordDirectory); err != nil {
			return err
		}
	}
	f.buffer = encodeSyncRecords(f.buffer, f.records, f.sequenceNumber)
	_, err := f.files[slot].WriteAt(f.buffer, 0)
	//mutation:durable.sync replace f.files[slot].SyncData() => error(nil)
	return cmp.Or(err, f.files[slot].SyncData())
}

// deleteFiles succeeds without files even if the directory is read-only or missing.
func (f *durableRecordFiles) deleteFiles() error {
	f.closeFiles()
	fileSystem := f.config.RecordFS
	for slot := range uint64(durableSlotCount) {
		if _, err := fileSystem.Stat(f.getPath(slot)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := cmp.Or(fileSystem.Remove(f.getPath(slot)), dirsync.SyncDirectory(fileSystem, f.config.RecordDirectory)); err != nil {
			return err
		}
	}
	return nil
}

func (f *durableRecordFiles) closeFiles() {
	for slot, file := range f.files {
		if file != nil {
			_ = file.Close() // Every write has been synced.
			f.files[slot] = nil
		}
	}
}

// loadDurableRecords verifies the disk of each replica. It runs before the Raft loop.
func (inc *incarnation) loadDurableRecords() error {
	if err := inc.durableRecords.loadRecords(inc.config); err != nil {
		return err
	}
	if directory := inc.node.directory; inc.config.RecordDirectory != "" && !directory.hasRecordMarker() {
		if err := inc.revokeOutdatedRecords(); err != nil {
			return err
		}
		// After a failure, as on a full disk, the next start revokes the records again.
		if directory.createEmptyFile(directory.fs.PathJoin(stateName, stagingName)) == nil {
			_ = dirsync.SyncDirectory(directory.fs, directory.getPath(stateName))
		}
	}
	records := map[uint32]recovery.SyncRecord{}
	for shard, record := range inc.durableRecords.records {
		record.IsDetectionOnly = true // Two voters must also exclude an image of the whole machine.
		records[shard] = record
	}
	return inc.verifyDisks(records)
}

// revokeOutdatedRecords spares the records that the log does not reach, since those may be of another, intact directory.
func (inc *incarnation) revokeOutdatedRecords() error {
	f, isModified := &inc.durableRecords, false
	for shard, record := range f.records {
		//mutation:durable.previousRelease false
		if r := inc.replicas[shard]; r != nil && r.log.last.Index > 0 && !r.log.last.IsBefore(record.Last) {
			f.records[shard], isModified = record.RevokeProof(), true
		}
	}
	//mutation:durable.storedRevocation true
	if !isModified {
		return nil
	}
	if err := f.writeRecords(); err != nil {
		return f.discardFiles(err)
	}
	return nil
}
