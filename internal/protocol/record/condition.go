package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
)

// IsOnEntry reports whether c concerns only the entry c.Name, not the whole item.
func (c *Condition) IsOnEntry() bool {
	return c.Kind >= Condition_FIELD_EQUALS && c.Kind != Condition_RANGE_EQUALS
}

// IsSatisfied evaluates c on an item. version is 0 if the item is absent, and entry is the item's
// entry c.Name, or nil if it has none. RANGE_EQUALS needs more entries, and is false.
func (c *Condition) IsSatisfied(version uint64, entry *Entry) bool {
	switch c.Kind {
	case Condition_VERSION_EQUALS:
		return version == c.Version
	case Condition_KEY_EXISTS:
		return version != 0
	case Condition_KEY_ABSENT:
		return version == 0
	case Condition_FIELD_EQUALS:
		return entry.GetHasField() && bytes.Equal(entry.Field, c.Value)
	case Condition_FIELD_EXISTS:
		return entry.GetHasField()
	case Condition_FIELD_ABSENT:
		return !entry.GetHasField()
	case Condition_COUNTER_EQUALS:
		return entry.GetHasCounter() && entry.Counter == c.Counter
	case Condition_COUNTER_ABSENT:
		return !entry.GetHasCounter()
	case Condition_ENTRY_EXISTS:
		//mutation:R6.nextEntry true
		return entry != nil
	case Condition_COUNTER_IN_RANGE:
		return c.Counter <= entry.GetCounter() && entry.GetCounter() <= c.MaxCounter
	default:
		return false
	}
}

// HashEntries returns the digest of a RANGE_EQUALS condition.
func HashEntries(entries iter.Seq[*Entry]) []byte {
	hash := sha256.New()
	var header []byte
	for entry := range entries {
		header = append(binary.AppendUvarint(header[:0], uint64(len(entry.Name))), entry.Name...)
		header = append(header, encodeBoolean(entry.HasField), encodeBoolean(entry.HasCounter))
		header = binary.AppendUvarint(binary.AppendVarint(header, entry.Counter), uint64(len(entry.Field)))
		hash.Write(header)
		hash.Write(entry.Field)
	}
	return hash.Sum(nil)
}

func encodeBoolean(value bool) byte {
	if value {
		return 1
	}
	return 0
}
