package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/storage/dirsync"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/smallfile"
)

// After a reboot, a log cannot show that it is complete: its end may be damaged, or it may be another directory or an image.
// So a replica with a TrustedPosition also syncs its sync record to Config.RecordDirectory. Every log write of a shard updates
// or deletes that record before it is acknowledged, so a record that exists covers all acknowledgments of this machine.
// journal/bug-damaged-log-tail-loses-write.md has the argument.

// durableSlotCount is the number of files, which are overwritten in turn, so that a torn write leaves the previous records.
const durableSlotCount = 2

// durableRecordFiles holds those records. The files exist only while there is one. It belongs to the log writer.
type durableRecordFiles struct {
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
	for slot := range uint64(durableSlotCount) {
		data, err := smallfile.ReadFile(config.RecordFS, f.getPath(slot))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read the durable sync records: %w", err)
		}
		//mutation:durable.latestSlot replace sequenceNumber > f.sequenceNumber => true
		if records, sequenceNumber, trailer := decodeSyncRecords(data); trailer != nil && sequenceNumber > f.sequenceNumber {
			f.records, f.sequenceNumber = records, sequenceNumber
		}
	}
	return nil
}

// isAffectedBy reports whether writes may change a record.
func (f *durableRecordFiles) isAffectedBy(writes []logWrite) bool {
	return !f.isUnavailable.Load() && (len(f.records) > 0 || slices.ContainsFunc(writes, func(write logWrite) bool { return write.hasTrustedPosition }))
}

// recordWrites follows the sync of writes. It deletes files that it cannot update, and then keeps no records until the next
// incarnation. It fails only if an outdated file remains.
func (f *durableRecordFiles) recordWrites(writes []logWrite) error {
	isModified := false
	for _, write := range writes {
		previous, hasPrevious := f.records[write.replica.shard]
		if write.hasTrustedPosition && write.record != (recovery.SyncRecord{}) {
			f.records[write.replica.shard], isModified = write.record, isModified || write.record != previous
		} else if hasPrevious {
			//mutation:durable.deletion skip
			delete(f.records, write.replica.shard)
			isModified = true
		}
	}
	if !isModified {
		return nil
	}
	if len(f.records) > 0 {
		err := f.writeRecords()
		if err == nil {
			return nil
		}
		f.isUnavailable.Store(true)
		f.config.Logger.Warn("cannot write to the record directory; after a reboot, the replicas will wait for all other voters",
			"path", f.config.RecordDirectory, "error", err)
	}
	//mutation:durable.outdatedFile replace f.deleteFiles() => error(nil)
	if err := f.deleteFiles(); err != nil {
		return fmt.Errorf("delete the outdated durable sync records: %w", err)
	}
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
	records := map[uint32]recovery.SyncRecord{}
	for shard, record := range inc.durableRecords.records {
		record.IsDetectionOnly = true // Two voters must also exclude an image of the whole machine.
		records[shard] = record
	}
	return inc.verifyDisks(records)
}
