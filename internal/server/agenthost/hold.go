package agenthost

import (
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// holdQueue delays the requests and the NOT_OWNER replies of a shard whose leader is changing. Senders
// would otherwise poll the replicas, and then treat the shard as down. journal/handover.md has the measurements.
type holdQueue struct {
	mutex      sync.Mutex
	events     []event
	sizeBytes  int
	isReleased bool
}

// HoldRequests queues the requests for shard until an agent of it becomes ready, until ReleaseRequests, or for
// Config.HoldTimeout. It has no effect if they are held already. Requests beyond the shard's share of the budget are not held.
func (h *Host) HoldRequests(shard int) {
	if queue := new(holdQueue); h.holds[shard].CompareAndSwap(nil, queue) {
		time.AfterFunc(h.config.HoldTimeout, func() { h.releaseQueue(shard, queue) })
	}
}

// ReleaseRequests passes the held requests for shard to its agent, or refuses them with the current leader hint.
func (h *Host) ReleaseRequests(shard int) { h.releaseQueue(shard, h.holds[shard].Load()) }

// holdMessage queues m, which is a request from address or its NOT_OWNER reply, and reports whether it did.
func (h *Host) holdMessage(address agent.Address, m *message.Message) bool {
	return h.holdEvent(event{from: address, message: m, arrivedAt: time.Since(h.startTime)})
}

func (h *Host) holdEvent(held event) bool {
	m := held.message
	queue := h.holds[m.Shard].Load()
	if queue == nil {
		return false
	}
	sizeBytes := agent.GetDecodedBytes(m, m.SizeVT())
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isReleased || queue.sizeBytes >= int(h.budget.quotas[0].GetMaxBytes())/h.config.ExpectedAgentCount {
		return false
	}
	queue.events, queue.sizeBytes = append(queue.events, held), queue.sizeBytes+sizeBytes+agent.ItemOverheadBytes
	return true
}

func (h *Host) releaseQueue(shard int, queue *holdQueue) {
	if queue == nil || !h.holds[shard].CompareAndSwap(queue, nil) {
		return
	}
	queue.mutex.Lock()
	events := queue.events
	queue.events, queue.isReleased = nil, true
	queue.mutex.Unlock()
	for _, held := range events {
		if message.IsReply(held.message) {
			h.routeReply(held.from, h.newNotOwnerRefusal(held.message))
		} else {
			if notOwner := h.newNotOwnerRefusal(held.message); notOwner != nil {
				h.getBulkQueue(notOwner.Shard).endRequest(held.from, notOwner) // It would otherwise count as its own retransmission.
			}
			h.routeReply(held.from, h.postEvent(held))
		}
	}
}
