package agenthost

import (
	"fmt"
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
	// bulkLease is how long an unanswered request counts as active. It may be waiting for a lock or another shard.
	bulkLease = 250 * time.Millisecond
	// storePollInterval is how often a waiting request checks whether the store has room.
	storePollInterval = 5 * time.Millisecond
)

// bulkQueue admits the large Prepares of all shards of a Host, a few at a time. Every node takes the oldest
// transaction first, so the Prepares of one transaction run together, and finish before its versions time out.
// While the node also has small requests, an answered Prepare stays active for a pause, in which the log is theirs.
// Its methods are safe for concurrent use.
type bulkQueue struct {
	host *Host
	task *eventloop.Task
	// quota counts the waiting requests.
	quota *memory.Quota
	// activeCount is the length of active.
	activeCount atomic.Int32
	// hasSmallRequest is set by a small Read or Prepare, and cleared when it has extended sharedUntil.
	hasSmallRequest atomic.Bool
	// isInUse is false if no request is reserved or waiting.
	isInUse atomic.Bool

	mutex sync.Mutex
	// waiting is ordered by transaction ID.
	waiting, active []*bulkRequest
	activeBytes     int
	sharedUntil     time.Time
	reservations    []reservation
	reservedBytes   int64
	shortageUntil   time.Time
	// recentBytes is the result of getRecentBytes at lastStartAt.
	recentBytes float64
	lastStartAt time.Time
}

type bulkRequest struct {
	from agent.Address
	// message is nil after the reply.
	message     *message.Message
	sizeBytes   int
	leaseEndsAt time.Time
}

func (r *bulkRequest) getAttempt() record.Attempt { return r.message.GetPrepare().Attempt.Decode() }

func compareBulkRequests(a, b *bulkRequest) int { return a.getAttempt().ID.Compare(b.getAttempt().ID) }

func findBulkRequest(requests []*bulkRequest, from agent.Address, requestID uint64) int {
	return slices.IndexFunc(requests, func(r *bulkRequest) bool {
		return r.from == from && r.message != nil && r.message.RequestId == requestID
	})
}

// addRequest queues prepare, or returns the reply that says why not.
func (q *bulkQueue) addRequest(from agent.Address, prepare *message.Message, sizeBytes int) *message.Message {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if max(findBulkRequest(q.waiting, from, prepare.RequestId), findBulkRequest(q.active, from, prepare.RequestId)) >= 0 {
		return newRefusal(prepare, &message.Failure{Reason: message.Failure_IN_PROGRESS, BlockingShard: prepare.Shard})
	}
	added := &bulkRequest{from: from, message: prepare, sizeBytes: sizeBytes}
	index, _ := slices.BinarySearchFunc(q.waiting, added, compareBulkRequests)
	if !q.acceptsPrepare(prepare, index < (len(q.waiting)+1)/2) {
		return q.newCapacityRefusal(prepare)
	}
	q.isInUse.Store(true)
	q.waiting = slices.Insert(q.waiting, index, added)
	q.quota.AddBytes(int64(sizeBytes))
	q.task.Schedule()
	return nil
}

func (q *bulkQueue) newCapacityRefusal(request *message.Message) *message.Message {
	detail := fmt.Sprintf("%d bytes of large writes are waiting on the node", q.quota.GetUsedBytes()+q.reservedBytes)
	return newRefusal(request, &message.Failure{Reason: message.Failure_OVERLOADED, LacksCapacity: true, Detail: detail})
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
		if refusal := q.host.postToAgent(r.from, r.message, r.sizeBytes); refusal != nil {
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
	q.active = slices.DeleteFunc(q.active, func(r *bulkRequest) (hasEnded bool) {
		if hasEnded = !r.leaseEndsAt.After(now); hasEnded {
			q.activeBytes -= r.sizeBytes
		}
		return hasEnded
	})
	// An expired lease says nothing about the store. Each write that waits for it holds several copies of its key's values.
	if len(q.waiting) > 0 && q.host.config.MemoryPool.GetQuota(memory.StoreRequests).IsFull() {
		limitBytes = 0
		q.task.ScheduleWithin(storePollInterval)
	}
	for len(q.waiting) > 0 && q.activeBytes < limitBytes {
		r := q.waiting[0]
		r.leaseEndsAt = now.Add(bulkLease)
		q.waiting, q.active, admitted = slices.Delete(q.waiting, 0, 1), append(q.active, r), append(admitted, *r)
		q.activeBytes += r.sizeBytes
		q.recentBytes, q.lastStartAt = q.getRecentBytes(now)+float64(r.sizeBytes), now
		q.quota.AddBytes(-int64(r.sizeBytes))
	}
	q.activeCount.Store(int32(len(q.active)))
	q.isInUse.Store(len(q.waiting)+len(q.reservations) > 0)
	for _, r := range q.active {
		q.task.ScheduleWithin(r.leaseEndsAt.Sub(now))
	}
	return admitted
}

// observeReply must see each reply before it is sent. The latency of a bulk request is no reason for its
// client to delay small ones, so the reply reports a wait.
func (q *bulkQueue) observeReply(to agent.Address, reply *message.Message) {
	if q.endRequest(to, reply.RequestId) {
		reply.HasWaited = true
	}
}

func (q *bulkQueue) endRequest(from agent.Address, requestID uint64) (wasActive bool) {
	if q.activeCount.Load() == 0 {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := findBulkRequest(q.active, from, requestID)
	if index >= 0 {
		r, now, pause := q.active[index], time.Now(), time.Duration(0)
		if q.isShared(now) {
			pause = bulk.GetPause(bulkLease - r.leaseEndsAt.Sub(now))
		}
		r.message, r.leaseEndsAt = nil, now.Add(pause)
		q.task.Schedule()
	}
	return index >= 0
}
