package agent

import "jubilee.example/jubilee/internal/protocol/message"

const (
	// MaxSmallItemBytes separates the two size classes of a Backlog.
	MaxSmallItemBytes = 64 << 10
	// ItemOverheadBytes is the cost of the state and the work of an item, in addition to its size.
	ItemOverheadBytes = 1 << 10
	// elementOverheadBytes is the memory of a decoded operation, condition or selected name beyond its encoded size, which
	// can be a tenth of that. ItemOverheadBytes covers the first freeElementCount.
	elementOverheadBytes, freeElementCount = 128, 32
)

// GetDecodedBytes estimates the memory of m, whose SizeVT is encodedBytes.
func GetDecodedBytes(m *message.Message, encodedBytes int) int {
	elementCount := 0
	for _, key := range m.GetPrepare().GetKeys() {
		elementCount += len(key.GetOperations()) + len(key.GetConditions())
	}
	for _, key := range m.GetRead().GetKeys() {
		elementCount += len(key.GetNames())
	}
	return AddElementOverhead(encodedBytes, elementCount)
}

// AddElementOverhead is GetDecodedBytes for a message that has not been decoded.
func AddElementOverhead(encodedBytes, elementCount int) int {
	return encodedBytes + max(elementCount-freeElementCount, 0)*elementOverheadBytes
}

// Backlog sums the costs of items by size class. One large item may exceed the bound on a
// backlog, and must not cause the refusal of small ones.
type Backlog [CountIndex + 1]int

// CountIndex is the index of the number of items in a Backlog.
const CountIndex = 2

// GetSizeClass returns the index of an item in a Backlog.
func GetSizeClass(itemBytes int) int {
	if itemBytes > MaxSmallItemBytes {
		return 1
	}
	return 0
}

// AddItem counts an item.
func (b *Backlog) AddItem(itemBytes int) { b.changeItemCount(itemBytes, 1) }

// RemoveItem undoes AddItem.
func (b *Backlog) RemoveItem(itemBytes int) { b.changeItemCount(itemBytes, -1) }

func (b *Backlog) changeItemCount(itemBytes, change int) {
	b[GetSizeClass(itemBytes)] += change * (itemBytes + ItemOverheadBytes)
	b[CountIndex] += change
}

// GetActiveRequestCount returns the number of requests in progress, less one for each queued lock. Lock queues have their own bound (Q6).
func (a *Agent) GetActiveRequestCount() int { return max(a.requests.length-a.locks.queuedCount, 0) }

// GetBacklog returns the requests in progress. The host bounds their bytes.
func (a *Agent) GetBacklog() Backlog { return a.pendingBytes }
