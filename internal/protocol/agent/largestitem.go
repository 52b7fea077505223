package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// largestItemWindow is the minimum time for which a write is reported. The maximum is twice as long.
const largestItemWindow = 5 * time.Minute

// ItemUsage describes an item after a write.
type ItemUsage struct {
	Key string
	// Ratio is the greater of its size over record.MaxItemBytes and its entry count over record.MaxItemEntries.
	Ratio float64
}

// largestItemTracker keeps the highest ItemUsage of the current and of the previous window.
type largestItemTracker struct {
	windowIndex       time.Duration
	current, previous ItemUsage
}

func (t *largestItemTracker) advanceWindow(now time.Duration) {
	switch index := now / largestItemWindow; index {
	case t.windowIndex:
	case t.windowIndex + 1:
		*t = largestItemTracker{windowIndex: index, previous: t.current}
	default:
		*t = largestItemTracker{windowIndex: index}
	}
}

// recordWrite takes the state of key after a committed write, which is nil after a deletion.
func (t *largestItemTracker) recordWrite(key string, state *item.Item, now time.Duration) {
	t.advanceWindow(now)
	sizeBytes := state.GetValueBytes() + state.SumEntryBytes()
	ratio := max(float64(sizeBytes)/record.MaxItemBytes, float64(state.CountEntries())/record.MaxItemEntries)
	if ratio > t.current.Ratio {
		t.current = ItemUsage{Key: key, Ratio: ratio}
	}
}

// getLargestItem returns the zero value if no item with content was written in either window.
func (t *largestItemTracker) getLargestItem(now time.Duration) ItemUsage {
	if t.advanceWindow(now); t.previous.Ratio > t.current.Ratio {
		return t.previous
	}
	return t.current
}
