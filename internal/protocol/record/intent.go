package record

import (
	"encoding/binary"
	"fmt"
)

// The range of the store keys of intent records (G10).
const (
	IntentKeyPrefix = "i"
	IntentKeyEnd    = "j"
)

// GetIntentKey returns the store key of an intent record of the agent with epoch.
func GetIntentKey(epoch, serialNumber uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(IntentKeyPrefix), epoch), serialNumber))
}

// ParseIntentKey is the inverse of GetIntentKey.
func ParseIntentKey(storeKey string) (epoch, serialNumber uint64, err error) {
	if len(storeKey) != len(IntentKeyPrefix)+16 {
		return 0, 0, fmt.Errorf("parse intent key %q: malformed", storeKey)
	}
	numbers := []byte(storeKey[len(IntentKeyPrefix):])
	return binary.BigEndian.Uint64(numbers), binary.BigEndian.Uint64(numbers[8:]), nil
}
