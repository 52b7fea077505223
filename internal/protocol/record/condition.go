package record

import "bytes"

// IsOnEntry reports whether c concerns only the entry c.Name, not the whole item.
func (c *Condition) IsOnEntry() bool { return c.Kind >= Condition_FIELD_EQUALS }

// IsSatisfied evaluates c on an item. version is 0 if the item is absent, and entry is the item's
// entry c.Name, or nil if it has none.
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
	default:
		return false
	}
}
