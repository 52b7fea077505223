package agenthost

import (
	"fmt"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// minWidePayloadBytes is the size from which AdmitPayload counts the elements of a message.
const minWidePayloadBytes = 256 << 10

// AdmitPayload precedes the decoding of a message. A Prepare of many small operations takes ten times its size once it is decoded, and is
// wide if that exceeds the whole queue of large Prepares. Only one such is decoded at a time, and none while another waits or runs.
// If there is no refusal, the caller calls release after Deliver, unless it is nil.
func (h *Host) AdmitPayload(from agent.Address, payload []byte) (release func(), refusal *message.Message) {
	if len(payload) < minWidePayloadBytes {
		return nil, nil
	}
	waiting, running := h.config.MemoryPool.GetQuota(memory.WaitingPrepares), h.config.MemoryPool.GetQuota(memory.LargeRequests)
	elementCount := message.CountPrepareElements(payload)
	decodedBytes := int64(agent.AddElementOverhead(len(payload), elementCount))
	if decodedBytes-int64(len(payload)) <= waiting.GetMaxBytes() {
		return nil, nil
	}
	if h.isDecodingWidePrepare.CompareAndSwap(false, true) {
		if waiting.GetUsedBytes()+running.GetUsedBytes() <= waiting.GetMaxBytes()+running.GetMaxBytes() {
			return func() { h.isDecodingWidePrepare.Store(false) }, nil
		}
		h.isDecodingWidePrepare.Store(false)
	}
	prepare := message.DecodeHeader(payload)
	prepare.Body = &message.Message_Prepare{Prepare: &message.PrepareRequest{}}
	switch {
	case int(prepare.Shard) >= len(h.supervisors):
		return nil, newRefusal(prepare, &message.Failure{Reason: message.Failure_INVALID, Detail: fmt.Sprintf("shard %d does not exist", prepare.Shard)})
	case h.supervisors[prepare.Shard].Load() == nil:
		return nil, h.newNotOwnerRefusal(prepare)
	case h.getBulkQueue(prepare.Shard).hasRequest(from, prepare.RequestId): // A refusal would make the writer retract the original.
		return nil, newRefusal(prepare, &message.Failure{Reason: message.Failure_IN_PROGRESS, BlockingShard: prepare.Shard})
	}
	detail := fmt.Sprintf("the node has no memory for %d operations and conditions while other large writes are in progress", elementCount)
	refusal = newRefusal(prepare, &message.Failure{Reason: message.Failure_OVERLOADED, LacksCapacity: true, Detail: detail})
	refusal.HasWaited = true // As in observeReply.
	return nil, refusal
}

// hasRequest reports whether a request is waiting, or has started and is unanswered.
func (q *bulkQueue) hasRequest(from agent.Address, requestID uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return max(findBulkRequest(q.waiting, from, requestID), findBulkRequest(q.started, from, requestID)) >= 0
}
