package agenthost

import (
	"fmt"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file implements the node's part of C14.

const (
	// reservationLease is how long capacity stays reserved for a Prepare that does not arrive, in addition to the latency of a slow node.
	reservationLease = time.Second
	// maxQueueDuration is the time in which the queue should execute what it has granted. A Prepare that waits much longer than
	// the others of its transaction lets their versions time out. Unless the store is slow, the queue always grants minGrantedBytes.
	maxQueueDuration = 400 * time.Millisecond
	minGrantedBytes  = 2 * maxActiveBulkBytes
	// priorityDelay exceeds the longest delay between two requests of a waiting writer.
	priorityDelay = time.Second
	// With retryDelayMsPerRefusal, 20 waiting writers ask about 50 times per second, and 1,000 about 400 times.
	retryDelayMsPerRefusal = 20
	// unreservedFactor multiplies that amount for the Prepares without a reservation, until shortageDuration after a refusal.
	unreservedFactor, shortageDuration = 2, time.Second
)

// reservation is a part of the capacity of a bulkQueue, for one Prepare that its writer has not sent yet.
type reservation struct {
	id          record.ID
	shard       uint32
	sizeBytes   int64
	leaseEndsAt time.Time
}

// decayingSum estimates the sum of the values that were added within maxQueueDuration.
type decayingSum struct {
	value     float64
	updatedAt time.Time
}

func (s *decayingSum) getValue(now time.Time) float64 {
	return s.value * math.Exp(-float64(now.Sub(s.updatedAt))/float64(maxQueueDuration))
}

func (s *decayingSum) addValue(value float64, now time.Time) {
	s.value, s.updatedAt = s.getValue(now)+value, now
}

// reserveCapacity grants the reservation in request, or returns the refusal. A copy renews the reservation.
func (q *bulkQueue) reserveCapacity(request *message.Message) *message.Message {
	requested := request.GetStatus().Reservation
	q.mutex.Lock()
	defer q.mutex.Unlock()
	id, now := requested.Attempt.Decode().ID, time.Now()
	q.takeReservation(id, request.Shard, now)
	pool := q.host.config.MemoryPool
	isFull := pool.GetQuota(memory.SmallRequests).IsFull() || pool.GetQuota(memory.LargeRequests).IsFull()
	if isFull || !q.canGrant(id, 1, now) && !q.takePriority(id, now) {
		q.shortageUntil = now.Add(shortageDuration)
		return q.newCapacityRefusal(request, id, now)
	}
	sizeBytes := min(max(int64(requested.SizeBytes), message.MinReservedBytes), q.quota.GetLimit()/2)
	leaseEndsAt := now.Add(reservationLease + time.Duration(q.latency.reportedMs.Load())*time.Millisecond)
	q.reservations = append(q.reservations, reservation{id, request.Shard, sizeBytes, leaseEndsAt})
	q.addReservedBytes(sizeBytes)
	q.task.ScheduleWithin(leaseEndsAt.Sub(now))
	q.isInUse.Store(true)
	return nil
}

func (q *bulkQueue) addReservedBytes(sizeBytes int64) {
	q.reservedBytes += sizeBytes
	q.host.reservedBytes.Add(sizeBytes)
}

// expireReservations returns the memory of the expired reservations to all queues, also if this one receives no further request.
func (q *bulkQueue) expireReservations(now time.Time) {
	q.takeReservation(record.ID{}, math.MaxUint32, now) // No reservation has that shard.
	if len(q.reservations) > 0 {
		q.task.ScheduleWithin(q.reservations[0].leaseEndsAt.Sub(now))
	}
}

// takePriority reports whether id, for which there is no capacity, may exceed it. That is so for one transaction at a time, once it has
// been the oldest refused one for priorityDelay. Otherwise one with many busy nodes would never find capacity on all of them at once.
func (q *bulkQueue) takePriority(id record.ID, now time.Time) bool {
	switch isKnown := now.Before(q.oldestUntil); {
	case !isKnown || id.Compare(q.oldestID) < 0:
		q.oldestID, q.oldestSince = id, now
	case id != q.oldestID:
		return false
	}
	q.oldestUntil = now.Add(priorityDelay)
	//mutation:C14.oldest true
	if now.Sub(q.oldestSince) < priorityDelay || q.hasTransaction(q.priorityID) || !q.hasCapacity(true) {
		return false
	}
	q.priorityID = id
	return true
}

// acceptsPrepare decides on a large Prepare. isOld means that it would be in the first half of the queue.
func (q *bulkQueue) acceptsPrepare(prepare *message.Message, isOld bool) bool {
	id, now := prepare.GetPrepare().Attempt.Decode().ID, time.Now()
	if id == q.oldestID {
		q.oldestUntil = time.Time{}
	}
	switch {
	case q.takeReservation(id, prepare.Shard, now):
		return true
	case !prepare.GetPrepare().CanReserve: // A refusal fails its call, or wastes the work of other nodes.
		return q.hasCapacity(isOld || q.hasTransaction(id))
	case q.latency.reportedMs.Load() != 0: // Its attempt would time out.
		return false
	case now.Before(q.shortageUntil):
		return q.canGrant(id, 1, now)
	default:
		return q.canGrant(id, unreservedFactor, now)
	}
}

// canGrant reports whether the queue takes a further Prepare of id. It takes all of a transaction that it has begun to take.
func (q *bulkQueue) canGrant(id record.ID, factor float64, now time.Time) bool {
	if q.hasTransaction(id) {
		return q.hasCapacity(true)
	}
	minBytes := float64(q.latency.scaleBytes(minGrantedBytes))
	//mutation:C14.queueDuration true 2 of 2
	return q.hasCapacity(false) && float64(q.waitingBytes+q.reservedBytes) < factor*max(q.recentBytes.getValue(now), minBytes)
}

// newCapacityRefusal slows down the waiting writers when there are many, since their requests would take the time of the node.
// The oldest must keep asking to get its priority.
func (q *bulkQueue) newCapacityRefusal(request *message.Message, id record.ID, now time.Time) *message.Message {
	failure := &message.Failure{
		Reason: message.Failure_OVERLOADED, LacksCapacity: true, BulkLatencyMs: q.latency.reportedMs.Load(),
		Detail: fmt.Sprintf("%d bytes of large writes are waiting on the node", q.waitingBytes+q.reservedBytes),
	}
	if q.recentRefusals.addValue(1, now); id != q.oldestID {
		failure.RetryDelayMs = uint32(q.recentRefusals.getValue(now) * retryDelayMsPerRefusal)
	}
	refusal := newRefusal(request, failure)
	refusal.HasWaited = true // As in observeReply.
	return refusal
}

// hasCapacity keeps half of the memory for the transactions that have priority, and for the queues below an equal share of the other half.
func (q *bulkQueue) hasCapacity(hasPriority bool) bool {
	usedBytes, limitBytes := q.quota.GetUsedBytes()+q.host.reservedBytes.Load(), q.quota.GetLimit()
	isBelowShare := q.waitingBytes+q.reservedBytes < limitBytes/2/int64(len(q.host.bulkQueues))
	return usedBytes < limitBytes/2 || (hasPriority || isBelowShare) && usedBytes < limitBytes
}

// hasTransaction reports whether a Prepare of id is reserved or waiting.
func (q *bulkQueue) hasTransaction(id record.ID) bool {
	return slices.ContainsFunc(q.reservations, func(r reservation) bool { return r.id == id }) ||
		slices.ContainsFunc(q.waiting, func(r *bulkRequest) bool { return r.getAttempt().ID == id })
}

// takeReservation ends the reservation of id for shard, and reports whether there was one. It also ends the expired ones.
func (q *bulkQueue) takeReservation(id record.ID, shard uint32, now time.Time) (isFound bool) {
	q.reservations = slices.DeleteFunc(q.reservations, func(r reservation) bool {
		isTaken := r.id == id && r.shard == shard
		if isFound = isFound || isTaken; isTaken || !r.leaseEndsAt.After(now) {
			q.addReservedBytes(-r.sizeBytes)
			return true
		}
		return false
	})
	return isFound
}

// hasReservation reports whether prepare should join the queue, whatever its size.
func (q *bulkQueue) hasReservation(prepare *message.Message) bool {
	if !q.isInUse.Load() {
		return false
	}
	id := prepare.GetPrepare().Attempt.Decode().ID
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.reservations, func(r reservation) bool { return r.id == id && r.shard == prepare.Shard })
}

// handleRetraction frees the capacity of the attempt that request reports as retracted or aborted. Its writer expects no reply
// to the Prepares. The agent refuses those that arrive later (C8).
func (q *bulkQueue) handleRetraction(request *message.Message) {
	if !q.isInUse.Load() {
		return
	}
	attempt := request.GetResolve().Attempt.Decode()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if request.GetResolve().ReleasesCapacity {
		q.takeReservation(attempt.ID, request.Shard, time.Now())
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(r *bulkRequest) (isRetracted bool) {
		//mutation:C14.drop false
		if r.getAttempt() == attempt {
			q.addWaitingBytes(-r.sizeBytes)
			return true
		}
		return false
	})
}
