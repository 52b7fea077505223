package engine

import (
	"encoding/binary"
	"unsafe"

	"jubilee.example/jubilee/kv"
)

const (
	keyLengthBytes = 2
	versionBytes   = 8
)

// Record is the state of one key in one allocation without pointers: the length of the key, the
// key, the version and the value. Version 0 means that the key is absent. A record is immutable once
// its value has been appended.
type Record []byte

// absentRecord stands for any key that is known to be absent and is not in the table.
var absentRecord = NewRecord("", 0, 0)

// NewRecord returns a record to which the caller appends a value of valueBytes.
func NewRecord(key string, version kv.Version, valueBytes int) Record {
	return startRecord(make([]byte, 0, keyLengthBytes+len(key)+versionBytes+valueBytes), key, version)
}

// AdoptRecord returns the record that a CAS stores. It uses the memory of the value if that has headroom.
func AdoptRecord(operation *kv.Operation, version kv.Version) Record {
	headroom, value := operation.Headroom, operation.Value
	offset := keyLengthBytes + len(operation.Key) + versionBytes
	if len(headroom) != offset || len(value) == 0 || cap(headroom) < offset+len(value) || &headroom[:offset+1][offset] != &value[0] {
		return append(NewRecord(operation.Key, version, len(value)), value...)
	}
	return startRecord(headroom[:0], operation.Key, version)[:offset+len(value)]
}

func startRecord[K string | []byte](buffer []byte, key K, version kv.Version) Record {
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(key))), key...)
	return binary.LittleEndian.AppendUint64(buffer, uint64(version))
}

func (r Record) getKeyLength() int { return int(binary.LittleEndian.Uint16(r) &^ patchFlag) }

// GetKey returns a string that keeps the whole record in memory.
func (r Record) GetKey() string { return unsafe.String(&r[keyLengthBytes], r.getKeyLength()) }

// getStoredValue returns the version followed by the value.
func (r Record) getStoredValue() []byte { return r[keyLengthBytes+r.getKeyLength():] }

// GetVersion returns the version, or 0 if the key is absent.
func (r Record) GetVersion() kv.Version {
	return kv.Version(binary.LittleEndian.Uint64(r.getStoredValue()))
}

// GetResult returns the result of a read of the key.
func (r Record) GetResult() kv.Result {
	if version := r.GetVersion(); version != 0 {
		return kv.Result{Version: version, Value: r.getStoredValue()[versionBytes:]}
	}
	return kv.Result{}
}

// Retain returns an equal record that does not use the memory of a RecordBuffer.
func (r Record) Retain() Record { return copyRecord(r, nil) }
