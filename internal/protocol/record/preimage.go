package record

import (
	"encoding/binary"
	"fmt"
)

// The range of the store keys of pre-images (S3).
const (
	PreImageKeyPrefix = "p"
	PreImageKeyEnd    = "q"
)

const preImageHeaderBytes = len(PreImageKeyPrefix) + 8

// GetPreImageKey returns the store key of the state of key at snapshotTs. The pre-images of one
// snapshot are adjacent, in key order.
func GetPreImageKey(snapshotTs uint64, key string) string {
	return string(binary.BigEndian.AppendUint64([]byte(PreImageKeyPrefix), snapshotTs)) + key
}

// ParsePreImageKey is the inverse of GetPreImageKey.
func ParsePreImageKey(storeKey string) (snapshotTs uint64, key string, err error) {
	if len(storeKey) <= preImageHeaderBytes {
		return 0, "", fmt.Errorf("parse pre-image key %q: malformed", storeKey)
	}
	return binary.BigEndian.Uint64([]byte(storeKey[len(PreImageKeyPrefix):preImageHeaderBytes])), storeKey[preImageHeaderBytes:], nil
}
