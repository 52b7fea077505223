package feed

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// Partition selects the shards whose number modulo Count is Index. The zero value selects all.
type Partition struct{ Index, Count uint16 }

func (p Partition) getCount() uint16 { return max(p.Count, 1) }

func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Index, p.getCount()) }

func (p Partition) listShards(shardCount int) (shards []int) {
	for shard := int(p.Index); shard < shardCount; shard += int(p.getCount()) {
		shards = append(shards, shard)
	}
	return shards
}

// includes reports whether p has every shard of other, with any shard count.
func (p Partition) includes(other Partition) bool {
	return other.getCount()%p.getCount() == 0 && other.Index%p.getCount() == p.Index
}

// Equals compares the shards of two partitions.
func (p Partition) Equals(other Partition) bool { return p.includes(other) && other.includes(p) }

// Cursor is a position in a feed (F10).
type Cursor struct {
	CursorHeader
	// SnapshotKey is the last key of SnapshotShard that is before the position.
	SnapshotKey string
	// Witness is zero in a cursor of release 0.5.0, and in the text of one within a snapshot.
	Witness Witness
	// RemainingChangeCount, unless it is 0, puts the position before that many last operations of the transaction at Timestamp (F16).
	// A Reader ignores it. Its text has another format version, which release 0.5.0 refuses.
	RemainingChangeCount uint32
}

// Witness identifies the history from which a Cursor has come (F13).
//
// Its text takes the place of SnapshotKey. Release 0.5.0 accepts that, and copies it to its later cursors, so it has a checksum of the header.
type Witness struct {
	// Owner is the low half of the random ID of an agent of the partition's first shard, whose ceiling had reached the timestamp.
	Owner uint32
	// PartitionDigest is a hash of the history IDs of the partition's shards.
	PartitionDigest uint32
}

// CursorHeader holds the fields of a Cursor that have a fixed size.
type CursorHeader struct {
	FeedID uint64
	// HistoryDigest is a hash of the history IDs of all shards.
	HistoryDigest uint64
	// Timestamp is that of the last transaction before the position, or of the snapshot.
	Timestamp hlc.Timestamp
	Partition Partition
	// IsInSnapshot means that the position precedes the rest of the snapshot, from SnapshotShard on.
	IsInSnapshot  bool
	SnapshotShard uint16
}

const (
	cursorFormatVersion = 1
	// partFormatVersion ends with RemainingChangeCount.
	partFormatVersion = 2
	cursorHeaderBytes = 1 + 3*8 + 2*2 + 1 + 2
	// These keep a cursor outside a snapshot below 64 characters.
	witnessChecksumBytes = 3
	witnessBytes         = witnessChecksumBytes + 2*4
)

// String returns the text that ParseCursor accepts. It begins with a letter.
func (c Cursor) String() string {
	var buffer [64]byte
	encoded := append(buffer[:0], cursorFormatVersion)
	if c.RemainingChangeCount != 0 {
		encoded[0] = partFormatVersion
	}
	for _, number := range [...]uint64{c.FeedID, c.HistoryDigest, c.Timestamp} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(encoded, c.Partition.Index), c.Partition.Count)
	encoded = append(encoded, 0)
	if c.IsInSnapshot {
		encoded[len(encoded)-1] = 1
	}
	encoded = binary.BigEndian.AppendUint16(encoded, c.SnapshotShard)
	if !c.IsInSnapshot && c.Witness != (Witness{}) {
		encoded = binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))[:cursorHeaderBytes+witnessChecksumBytes]
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, c.Witness.Owner), c.Witness.PartitionDigest)
	} else {
		encoded = append(encoded, c.SnapshotKey...)
	}
	if c.RemainingChangeCount != 0 {
		encoded = binary.BigEndian.AppendUint32(encoded, c.RemainingChangeCount)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (cursor Cursor, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(encoded) >= cursorHeaderBytes+crc32.Size {
		_, err = binary.Decode(encoded[1:], binary.BigEndian, &cursor.CursorHeader)
		tail := encoded[cursorHeaderBytes : len(encoded)-crc32.Size]
		if countOffset := len(tail) - 4; encoded[0] == partFormatVersion && countOffset >= 0 && !cursor.IsInSnapshot {
			tail, cursor.RemainingChangeCount = tail[:countOffset], binary.BigEndian.Uint32(tail[countOffset:])
		}
		cursor.SnapshotKey = string(tail)
	}
	if err != nil || cursor.String() != text { // This compares the format version and the checksum.
		return Cursor{}, fmt.Errorf("%w: cursor %.100q is malformed or truncated", ErrInvalidArgument, text)
	}
	if tail := []byte(cursor.SnapshotKey); !cursor.IsInSnapshot && len(tail) == witnessBytes {
		cursor.SnapshotKey, tail = "", tail[witnessChecksumBytes:]
		cursor.Witness = Witness{binary.BigEndian.Uint32(tail), binary.BigEndian.Uint32(tail[4:])}
		if cursor.String() != text {
			cursor.Witness = Witness{}
		}
	}
	return cursor, nil
}
