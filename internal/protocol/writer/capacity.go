package writer

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file implements the writer's part of C14. Once a node has had no capacity for a large Prepare, a large commit reserves
// capacity on all its nodes before it sends any value. So no node works for a transaction that another one refuses.

const (
	// capacityShortageDuration is how long commits reserve capacity after the latest refusal.
	capacityShortageDuration = 10 * time.Second
	// The delay between two rounds of reservations doubles between these bounds.
	minCapacityDelay, maxCapacityDelay = 10 * time.Millisecond, 500 * time.Millisecond
)

// capacityWait is the state of a Commit that has reserved capacity, or waits for it.
type capacityWait struct {
	// refusal is the latest one, and refusalCount their number.
	refusal      error
	refusalCount int
	// mayHoldCapacity means that a node may have a reservation that no Prepare has followed. isGranted means that all have one.
	mayHoldCapacity, isGranted bool
}

// isLarge reports whether the commit reserves capacity during a shortage.
func (c *Commit) isLarge() bool {
	totalBytes, maxBytes := 0, 0
	for index := range c.plan.parts {
		totalBytes, maxBytes = totalBytes+c.plan.parts[index].byteCount, max(maxBytes, c.plan.parts[index].byteCount)
	}
	return totalBytes >= message.MinLargeCommitBytes && maxBytes >= message.MinReservedBytes
}

// takeCapacity reports whether an attempt may start. Otherwise it has started a round of reservations.
func (c *Commit) takeCapacity() bool {
	switch {
	case c.capacity != nil && c.capacity.isGranted:
		c.capacity.isGranted, c.capacity.mayHoldCapacity = false, false
		return true
	//mutation:C14.reserve true 1 of 2
	case c.writer.now >= c.writer.capacityShortageUntil || !c.isLarge():
		return true
	case c.capacity == nil:
		c.capacity = &capacityWait{}
	}
	c.enterPhase(phaseReserving)
	if !c.isGenerated && c.capacity.refusalCount == 0 { // A retry of a committed ID needs no capacity.
		c.sendStatusQuery(record.GetFinalAttempt(c.id), false, statusIndex)
	}
	c.capacity.mayHoldCapacity = true
	for index, shard := range c.plan.shards {
		if sizeBytes := c.plan.parts[index].byteCount; sizeBytes >= message.MinReservedBytes {
			r := &request{index: probeIndex}
			r.message.Body = &message.Message_Status{Status: &message.StatusRequest{
				Queries:     []*message.StatusQuery{{Attempt: c.writer.getProbeAttempt(shard).Encode()}},
				Reservation: &message.CapacityReservation{Attempt: record.Attempt{ID: c.id}.Encode(), SizeBytes: uint32(sizeBytes)},
			}}
			c.sendRequest(r, shard)
		}
	}
	return false
}

// handleCapacityRefusal notes a refusal for lack of capacity, and returns its error.
func (c *Commit) handleCapacityRefusal(r *request, failure *message.Failure) error {
	if c.capacity == nil {
		c.capacity = &capacityWait{}
	}
	c.writer.capacityShortageUntil, c.capacity.refusal = c.writer.now+capacityShortageDuration, r.convertRefusal(failure)
	return c.capacity.refusal
}

// handleReservationFailure gives up the round, except for the query of the ID, whose outcome takes priority.
func (c *Commit) handleReservationFailure(r *request, failure *message.Failure) {
	if !failure.LacksCapacity {
		return
	}
	c.failure = c.handleCapacityRefusal(r, failure)
	for _, other := range c.requests {
		if other.index != statusIndex {
			other.retireRequest()
		}
	}
	c.releaseCapacity()
	c.continueReservation()
}

// continueReservation starts the attempt, or the wait for the next round, once every reply is in.
func (c *Commit) continueReservation() {
	switch {
	case c.liveCount > 0:
	case c.failure == nil:
		c.capacity.isGranted = true
		c.startAttempt()
	default:
		c.waitForCapacity()
	}
}

// waitForCapacity follows the refusal in c.failure. It reports that instead once a quarter of the call's time is left.
func (c *Commit) waitForCapacity() {
	w := c.writer
	delay := doubleDuration(minCapacityDelay, c.capacity.refusalCount, maxCapacityDelay)
	wakeAt := w.now + delay/2 + w.drawDuration(delay/2)
	if wakeAt > c.call.Deadline-(c.call.Deadline-c.startedAt)/4 {
		c.finishRefused(c.failure)
		return
	}
	w.countPath("C14 commit waited for capacity")
	c.capacity.refusalCount++
	c.enterPhase(phaseBackingOff)
	c.sleepUntil(wakeAt)
}

// releaseCapacity ends the reservations that no Prepare will follow. They also expire.
func (c *Commit) releaseCapacity() {
	if c.capacity == nil || !c.capacity.mayHoldCapacity {
		return
	}
	c.capacity.mayHoldCapacity, c.capacity.isGranted = false, false
	var shards []int
	for index, shard := range c.plan.shards {
		if c.plan.parts[index].byteCount >= message.MinReservedBytes {
			shards = append(shards, shard)
		}
	}
	attempt := record.Attempt{ID: c.id, Number: c.attemptNumber + 1, Nonce: c.writer.environment.GetRandom()} // No Prepare has it.
	c.sendResolve(shards, &message.Resolve{Attempt: attempt.Encode(), IsRetraction: true, KeepsReservations: true, ReleasesCapacity: true})
}
