package agenthost

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// maxActiveBulkBytes is how much bulk data a small request may find ahead of it in the log and on the Raft links.
	// It is halved while small requests arrive, and until sharingTimeout after the last one.
	maxActiveBulkBytes = 2 << 20
	sharingTimeout     = 100 * time.Millisecond
	// bulkLease is how long an unanswered request counts as active, unless the store is slow. It may be waiting for another shard.
	bulkLease = 250 * time.Millisecond
	// maxOverdueDuration exceeds the longest timeout of a Prepare in an agent.
	maxOverdueDuration = 40 * time.Second
	// storePollInterval is how often a waiting request checks whether the store has room.
	storePollInterval = 5 * time.Millisecond
)

// bulkQueue admits the large Prepares of a Host for one store server, a few at a time. Every node takes the oldest
// transaction first, so the Prepares of one transaction run together, and finish before its versions time out.
// While the node also has small requests, an answered Prepare stays active for a pause, in which the log is theirs.
// Its methods are safe for concurrent use.
type bulkQueue struct {
	host *Host
	task *eventloop.Task
	// quota counts the waiting requests of all queues of the Host.
	quota *memory.Quota
	// startedCount is the length of started.
	startedCount atomic.Int32
	// hasSmallRequest is set by a small Read or Prepare, and cleared when it has extended sharedUntil.
	hasSmallRequest atomic.Bool
	// isInUse is false if no request is reserved or waiting.
	isInUse atomic.Bool

	mutex sync.Mutex
	// waiting is ordered by transaction ID. started has the active requests, and the unanswered ones whose lease has ended.
	waiting, started []*bulkRequest
	activeBytes      int
	waitingBytes     int64
	latency          bulkLatency
	sharedUntil      time.Time
	reservations     []reservation
	reservedBytes    int64
	shortageUntil    time.Time
	// oldestID is the oldest transaction that has been refused since oldestSince. It counts until oldestUntil.
	// priorityID has last exceeded the capacity.
	oldestID, priorityID     record.ID
	oldestSince, oldestUntil time.Time
	// recentBytes counts the Prepares that have succeeded, and recentRefusals the refusals.
	recentBytes, recentRefusals decayingSum
}

func newBulkQueue(h *Host) *bulkQueue {
	q := &bulkQueue{host: h, quota: h.config.MemoryPool.GetQuota(memory.WaitingPrepares)}
	q.task, q.latency.isOutsideStore = h.config.Loop.NewTask(eventloop.Apply, q.admitRequests), h.config.StoreServerCount > 0
	return q
}

func (h *Host) getBulkQueue(shard uint32) *bulkQueue {
	return h.bulkQueues[shard%uint32(len(h.bulkQueues))]
}

func (q *bulkQueue) addWaitingBytes(sizeBytes int) {
	q.waitingBytes += int64(sizeBytes)
	q.quota.AddBytes(int64(sizeBytes))
}

type bulkRequest struct {
	from      agent.Address
	requestID uint64
	// message is nil unless the request is waiting.
	message                           *message.Message
	sizeBytes                         int
	arrivedAt, startedAt, leaseEndsAt time.Time
	isActive, isAnswered              bool
}

func (r *bulkRequest) getAttempt() record.Attempt { return r.message.GetPrepare().Attempt.Decode() }

func compareBulkRequests(a, b *bulkRequest) int { return a.getAttempt().ID.Compare(b.getAttempt().ID) }

func findBulkRequest(requests []*bulkRequest, from agent.Address, requestID uint64) int {
	return slices.IndexFunc(requests, func(r *bulkRequest) bool {
		return r.from == from && r.requestID == requestID && !r.isAnswered
	})
}

// addRequest queues prepare, or returns the reply that says why not. isOverdue means that it is a copy of a request whose
// lease has ended. Only the agent knows what that waits for, and needs no capacity to say so.
func (q *bulkQueue) addRequest(from agent.Address, prepare *message.Message, sizeBytes int) (refusal *message.Message, isOverdue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	startedIndex := findBulkRequest(q.started, from, prepare.RequestId)
	//mutation:C14.overdueCopy false
	if startedIndex >= 0 && !q.started[startedIndex].isActive {
		return nil, true
	}
	if max(findBulkRequest(q.waiting, from, prepare.RequestId), startedIndex) >= 0 {
		return newRefusal(prepare, &message.Failure{Reason: message.Failure_IN_PROGRESS, BlockingShard: prepare.Shard}), false
	}
	added := &bulkRequest{from: from, requestID: prepare.RequestId, message: prepare, sizeBytes: sizeBytes, arrivedAt: time.Now()}
	index, _ := slices.BinarySearchFunc(q.waiting, added, compareBulkRequests)
	if !q.acceptsPrepare(prepare, index < (len(q.waiting)+1)/2) {
		return q.newCapacityRefusal(prepare, added.getAttempt().ID, added.arrivedAt), false
	}
	q.isInUse.Store(true)
	q.waiting = slices.Insert(q.waiting, index, added)
	q.addWaitingBytes(sizeBytes)
	q.task.Schedule()
	return nil, false
}

// observeSmallRequest rarely writes, since all receivers call it.
func (q *bulkQueue) observeSmallRequest() {
	if !q.hasSmallRequest.Load() {
		q.hasSmallRequest.Store(true)
	}
}

func (q *bulkQueue) isShared(now time.Time) bool {
	if q.hasSmallRequest.Swap(false) {
		q.sharedUntil = now.Add(sharingTimeout)
	}
	return now.Before(q.sharedUntil)
}

// admitRequests is the task of the queue.
func (q *bulkQueue) admitRequests() {
	for _, r := range q.takeAdmissible() {
		if refusal := q.host.postToAgent(event{from: r.from, message: r.message, arrivedAt: r.arrivedAt.Sub(q.host.startTime)}, r.sizeBytes); refusal != nil {
			q.observeReply(r.from, refusal)
			q.host.config.Outbox.SendReply(r.from, refusal)
		}
	}
}

func (q *bulkQueue) takeAdmissible() (admitted []bulkRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, limitBytes := time.Now(), maxActiveBulkBytes
	if q.isShared(now) {
		limitBytes /= 2
	}
	limitBytes = q.latency.scaleBytes(limitBytes)
	q.expireReservations(now)
	q.started = slices.DeleteFunc(q.started, func(r *bulkRequest) bool {
		if r.isActive && !r.leaseEndsAt.After(now) {
			r.isActive, q.activeBytes = false, q.activeBytes-r.sizeBytes
			r.leaseEndsAt = now.Add(maxOverdueDuration)
		}
		return !r.isActive && (r.isAnswered || !r.leaseEndsAt.After(now))
	})
	// An expired lease says nothing about the store. Each write that waits for it holds several copies of its key's values.
	if len(q.waiting) > 0 && q.host.config.MemoryPool.GetQuota(memory.StoreRequests).IsFull() {
		limitBytes = 0
		q.task.ScheduleWithin(storePollInterval)
	}
	for len(q.waiting) > 0 && q.activeBytes < limitBytes {
		r := q.waiting[0]
		r.isActive, r.startedAt, r.leaseEndsAt = true, now, now.Add(q.latency.getLease())
		q.waiting, q.started, admitted = slices.Delete(q.waiting, 0, 1), append(q.started, r), append(admitted, *r)
		r.message, q.activeBytes = nil, q.activeBytes+r.sizeBytes
		q.addWaitingBytes(-r.sizeBytes)
	}
	q.startedCount.Store(int32(len(q.started)))
	q.isInUse.Store(len(q.waiting)+len(q.reservations) > 0)
	for _, r := range q.started {
		q.task.ScheduleWithin(r.leaseEndsAt.Sub(now))
	}
	return admitted
}

// observeReply must see each reply before it is sent. The latency of a bulk request is no reason for its
// client to delay small ones, so the reply reports a wait.
func (q *bulkQueue) observeReply(to agent.Address, reply *message.Message) {
	if status, latencyMs := reply.GetStatusReply(), q.latency.reportedMs.Load(); status != nil && latencyMs != 0 {
		status.BulkLatencyMs = latencyMs
	}
	if q.endRequest(to, reply) {
		reply.HasWaited = true
	}
}

// endRequest ends the lease of the request that reply answers, if that is a started one. IN_PROGRESS reports a wait, after
// which the agent keeps the request.
func (q *bulkQueue) endRequest(from agent.Address, reply *message.Message) (wasStarted bool) {
	if q.startedCount.Load() == 0 {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := findBulkRequest(q.started, from, reply.RequestId)
	if index < 0 {
		return false
	}
	r, now := q.started[index], time.Now()
	if r.isActive {
		if r.leaseEndsAt = now; q.isShared(now) {
			r.leaseEndsAt = now.Add(bulk.GetPause(now.Sub(r.startedAt)))
		}
	}
	r.isAnswered = reply.GetFailure().GetReason() != message.Failure_IN_PROGRESS
	if q.latency.observeResult(r, reply, now); reply.GetFailure() == nil {
		q.recentBytes.addValue(float64(r.sizeBytes), now)
	}
	q.task.Schedule()
	return true
}
