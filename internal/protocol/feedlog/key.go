package feedlog

import (
	"encoding/binary"
	"fmt"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// The ranges of the store keys of segments and of prepare records.
const (
	SegmentKeyPrefix = "f"
	segmentKeyEnd    = "g"
	PrepareKeyPrefix = "g"
)

// maxSegmentSpan, about 1 s, bounds the difference between the timestamps of one segment. It is part of the format (F6).
const maxSegmentSpan hlc.Timestamp = 1 << 33

// segmentKey is the decoded store key of a segment. The segments of a feed are in the order of firstTs.
type segmentKey struct {
	feedID, firstTs, epoch, serialNumber uint64
}

func formatKey(prefix string, numbers ...uint64) string {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return string(key)
}

// parseKey is the inverse of formatKey, for a prefix of one byte.
func parseKey(storeKey string, numbers ...*uint64) error {
	if len(storeKey) != 1+8*len(numbers) {
		return fmt.Errorf("store key %q of a feed has %d bytes, expected %d", storeKey, len(storeKey), 1+8*len(numbers))
	}
	for index, number := range numbers {
		*number = binary.BigEndian.Uint64([]byte(storeKey[1+8*index:]))
	}
	return nil
}

func parseSegmentKey(storeKey string) (key segmentKey, err error) {
	err = parseKey(storeKey, &key.feedID, &key.firstTs, &key.epoch, &key.serialNumber)
	return key, err
}
