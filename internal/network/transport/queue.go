package transport

import "jubilee.example/jubilee/internal/base/memory"

// unmeteredQueueBytes of each send queue do not count toward memory.QueuedFrames. Stalled peers then
// cannot stop the small messages to others, and most frames do not touch the shared counter.
const unmeteredQueueBytes = 64 << 10

func (t *Transport) getQueueQuota() *memory.Quota {
	return t.config.MemoryPool.GetQuota(memory.QueuedFrames)
}

func (t *Transport) getLargeQuota() *memory.Quota {
	return t.config.MemoryPool.GetQuota(memory.LargeMessages)
}

// isQueueFull reports whether a queue of queuedBytes must drop a frame with payloadBytes.
func (t *Transport) isQueueFull(channel Channel, queuedBytes, payloadBytes int) bool {
	return queuedBytes >= t.config.MaxQueueBytes ||
		channel != ChannelRaft && queuedBytes+payloadBytes > unmeteredQueueBytes && t.getQueueQuota().IsFull()
}

// accountQueue records that the size of a queue has changed.
func (t *Transport) accountQueue(oldBytes, newBytes int) {
	if change := max(newBytes, unmeteredQueueBytes) - max(oldBytes, unmeteredQueueBytes); change != 0 {
		t.getQueueQuota().AddBytes(int64(change))
	}
}

func (t *Transport) releaseQueue(queue *[]byte) {
	t.accountQueue(len(*queue), 0)
	releaseBuffer(queue)
}
