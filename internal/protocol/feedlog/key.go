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
	feedID, firstTs, epoch, serialNumber, lastTs uint64
	// offset is approximately the size of the segments of the feed on this shard, up to the end of this one's last transaction.
	// Release 0.5.0 has written that of the earlier segments.
	offset uint64
}

const segmentKeyBytes = len(SegmentKeyPrefix) + 6*8

func (k segmentKey) formatStoreKey() string {
	return formatKey(SegmentKeyPrefix, k.feedID, k.firstTs, k.epoch, k.serialNumber, k.lastTs, k.offset)
}

func formatKey(prefix string, numbers ...uint64) string {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return string(key)
}

// parseSegmentKey stops the agent and returns false if storeKey is malformed.
func (l *Log) parseSegmentKey(storeKey string) (key segmentKey, isValid bool) {
	numbers := [...]*uint64{&key.feedID, &key.firstTs, &key.epoch, &key.serialNumber, &key.lastTs, &key.offset}
	encoded := []byte(storeKey[len(SegmentKeyPrefix):])
	if len(storeKey) != segmentKeyBytes {
		l.environment.StopAgent(fmt.Errorf("parse segment key %q: malformed", storeKey))
		return key, false
	}
	for index, number := range numbers {
		*number = binary.BigEndian.Uint64(encoded[8*index:])
	}
	return key, true
}
