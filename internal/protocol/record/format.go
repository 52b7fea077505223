// Package record defines the stored formats of the transaction protocol, and pure functions on them.
package record

import (
	"encoding/binary"
	"fmt"
	"math"
)

// The first byte of every stored value is its format version. FormatVersion is the highest.
const (
	baseFormatVersion = 1
	FormatVersion     = 2
)

// Store keys begin with one byte that gives the type of the record. The keys of a type are in the
// range [prefix, end). Package placement uses the key "m", and package lease the key "l".
const (
	ChunkKeyPrefix  = "c"
	ChunkKeyEnd     = "d"
	DataKeyPrefix   = "d"
	DataKeyEnd      = "e"
	ShardKey        = "s"
	StatusKeyPrefix = "t"
	StatusKeyEnd    = "u"
)

// Record is one of Data, Chunk, Status and Shard.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Encode returns the stored value of r.
func Encode(r Record) []byte {
	_, value := EncodeWithHeadroom(r, 0)
	return value
}

// EncodeWithHeadroom also returns headroomBytes that directly precede the value, for kv.Operation.
func EncodeWithHeadroom(r Record, headroomBytes int) (headroom, value []byte) {
	buffer := make([]byte, headroomBytes+1+r.SizeVT())
	headroom, value = buffer[:headroomBytes], buffer[headroomBytes:]
	value[0] = selectFormatVersion(r)
	if _, err := r.MarshalToSizedBufferVT(value[1:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", r, err))
	}
	return headroom, value
}

// selectFormatVersion returns the lowest version whose readers understand r. Those of version 1 would
// remove the marked versions that a shard record lists (G6, G11).
func selectFormatVersion(r Record) byte {
	shard, _ := r.(*Shard)
	for _, entry := range shard.GetResolvedState().GetUnresolvedVersions() {
		if entry.Key == "" {
			return FormatVersion
		}
	}
	return baseFormatVersion
}

// Decode parses a stored value into r, which keeps no reference to value.
func Decode(value []byte, r Record) error { return decodeValue(value, r, r.UnmarshalVT) }

// DecodeShared is Decode without copies: the strings and byte slices of data refer to value, which must never change.
func DecodeShared(value []byte, data *Data) error {
	return decodeValue(value, data, data.UnmarshalVTUnsafe)
}

// DecodeSharedBlock is DecodeShared for a ChangeBlock.
func DecodeSharedBlock(value []byte, block *ChangeBlock) error {
	return decodeValue(value, block, block.UnmarshalVTUnsafe)
}

func decodeValue(value []byte, r Record, unmarshal func([]byte) error) error {
	if len(value) == 0 {
		return fmt.Errorf("decode %T: value is empty", r)
	}
	if value[0] < baseFormatVersion || value[0] > FormatVersion {
		return fmt.Errorf("decode %T: format version %d is outside the supported versions %d to %d", r, value[0], baseFormatVersion, FormatVersion)
	}
	if err := unmarshal(value[1:]); err != nil {
		return fmt.Errorf("decode %T: %w", r, err)
	}
	return nil
}

// GetDataKey returns the store key of the data record of key.
func GetDataKey(key string) string { return DataKeyPrefix + key }

// GetDataKeyRange returns the store keys [start, end) of the data records whose keys begin with keyPrefix.
func GetDataKeyRange(keyPrefix string) (start, end string) {
	start = GetDataKey(keyPrefix)
	endBytes := []byte(start)
	for endBytes[len(endBytes)-1] == math.MaxUint8 {
		endBytes = endBytes[:len(endBytes)-1]
	}
	endBytes[len(endBytes)-1]++
	return start, string(endBytes)
}

// GetStatusKey returns the store key of the status record of id. Status keys sort by ID age.
func GetStatusKey(id ID) string {
	bytes := id.UUID()
	//mutation:T3.statusKey before clear(bytes[6:])
	return StatusKeyPrefix + string(bytes[:])
}

// GetStatusKeyTimeMs returns the time of the ID in storeKey, which starts with StatusKeyPrefix.
func GetStatusKeyTimeMs(storeKey string) int64 {
	var high [8]byte
	copy(high[:], storeKey[len(StatusKeyPrefix):])
	return int64(binary.BigEndian.Uint64(high[:]) >> 16)
}

// ChunkID identifies one immutable chunk of the item Key.
type ChunkID struct {
	Key                 string
	Epoch, SerialNumber uint64
	Index               uint32
}

const chunkSuffixBytes = 8 + 8 + 4

// GetChunkKey returns the store key of a chunk. The chunks of one run are adjacent, in index order.
func GetChunkKey(id ChunkID) string {
	key := binary.BigEndian.AppendUint16([]byte(ChunkKeyPrefix), uint16(len(id.Key)))
	key = binary.BigEndian.AppendUint64(append(key, id.Key...), id.Epoch)
	key = binary.BigEndian.AppendUint64(key, id.SerialNumber)
	return string(binary.BigEndian.AppendUint32(key, id.Index))
}

// ParseChunkKey is the inverse of GetChunkKey.
func ParseChunkKey(storeKey string) (ChunkID, error) {
	const headerBytes = len(ChunkKeyPrefix) + 2
	suffixOffset := len(storeKey) - chunkSuffixBytes
	if suffixOffset >= headerBytes {
		suffix := []byte(storeKey[suffixOffset:])
		id := ChunkID{
			Key:          storeKey[headerBytes:suffixOffset],
			Epoch:        binary.BigEndian.Uint64(suffix),
			SerialNumber: binary.BigEndian.Uint64(suffix[8:]),
			Index:        binary.BigEndian.Uint32(suffix[16:]),
		}
		if GetChunkKey(id) == storeKey {
			return id, nil
		}
	}
	return ChunkID{}, fmt.Errorf("parse chunk key %q: malformed", storeKey)
}
