package engine

import (
	"encoding/binary"
	"fmt"

	"jubilee.example/jubilee/internal/storage/delta"
	"jubilee.example/jubilee/kv"
)

// A patch is a Record whose value is a delta against the record that the files hold for its key. A follower thus applies
// a write to an uncached key without a disk read, and needs none if the next write discards the old value. Patches
// exist only in the table: a lookup, a scan and a flush complete them from the files.
//
// Its value is the version of the base, the length of the completed value, and the delta.
const (
	patchFlag        = 1 << 15 // In the length of the key.
	patchHeaderBytes = versionBytes + 4
	// MaxPatchedBytes bounds the value that a patch may stand for, and thus the memory of a flush.
	MaxPatchedBytes = 16 << 10
)

// IsPatch reports whether r is a patch, which only a LookupSet with AcceptsPatches receives.
func (r Record) IsPatch() bool { return len(r) > 0 && binary.LittleEndian.Uint16(r)&patchFlag != 0 }

// AllocatePatch is AllocateRecord for a patch. The key must not be in the table.
func (b *RecordBuffer) AllocatePatch(key string, version, baseVersion kv.Version, valueBytes int, encoded []byte) Record {
	patch := b.AllocateRecord(key, version, patchHeaderBytes+len(encoded))
	binary.LittleEndian.PutUint16(patch, uint16(len(key))|patchFlag)
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(patch, uint64(baseVersion)), uint32(valueBytes)), encoded...)
}

func (r Record) decodePatch() (baseVersion kv.Version, valueBytes int, encoded []byte) {
	value := r.GetResult().Value
	return kv.Version(binary.LittleEndian.Uint64(value)), int(binary.LittleEndian.Uint32(value[versionBytes:])), value[patchHeaderBytes:]
}

// GetKnownSuffix returns the end of the value that is known without the files, and its offset. Unless r is a patch, that is all of it.
func (r Record) GetKnownSuffix() (suffix []byte, offset int) {
	if !r.IsPatch() {
		return r.GetResult().Value, 0
	}
	_, valueBytes, encoded := r.decodePatch()
	suffix = delta.FindSuffix(encoded)
	return suffix, valueBytes - len(suffix)
}

// completePatch returns the record that patch stands for. stored is the key's record in files that were current when
// patch was in the table, and so is its base or, after a flush, the result.
func (s *Shard) completePatch(patch, stored Record) (record Record, err error) {
	switch baseVersion, valueBytes, encoded := patch.decodePatch(); stored.GetVersion() {
	case patch.GetVersion():
		return stored, nil
	case baseVersion:
		record, err = delta.AppendTarget(NewRecord(patch.GetKey(), patch.GetVersion(), valueBytes), stored.GetResult().Value, 0, encoded, valueBytes)
	default:
		err = fmt.Errorf("delta needs version %d of its key, but the files have version %d", baseVersion, stored.GetVersion())
	}
	if err != nil {
		return nil, s.engine.recordCorruption(fmt.Errorf("shard %d, version %d: %w", s.number, patch.GetVersion(), err))
	}
	return record, nil
}
