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
	// The delay between two rounds of reservations doubles between these bounds, unless a node requests more.
	minCapacityDelay, maxCapacityDelay = 10 * time.Millisecond, 500 * time.Millisecond
)

// capacityWait is the state of a Commit that has reserved capacity, or waits for it.
type capacityWait struct {
	// refusal is the latest one, and refusalCount their number.
	refusal      error
	refusalCount int
	// retryDelay is the one that the latest refusal has requested.
	retryDelay time.Duration
	// mayHoldCapacity means that a node may have a reservation that no Prepare has followed. isGranted means that all have one.
	mayHoldCapacity, isGranted bool
	// isAttemptGranted means that the current attempt has started with those reservations.
	isAttemptGranted bool
	// bulkLatencyMs is the largest that a node has reported since the start of the latest round of reservations.
	bulkLatencyMs uint32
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
	if c.capacity != nil {
		c.capacity.isAttemptGranted = c.capacity.isGranted
	}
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
	c.capacity.mayHoldCapacity, c.capacity.bulkLatencyMs = true, 0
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

// describeCapacity returns those fields of the Prepares. Once an attempt has its reservations or repeats a Prepare, nodes
// have spent capacity on it. They then accept it even if a reservation has expired during a slow upload.
func (c *Commit) describeCapacity(isRepeated bool) (canReserve bool, bulkLatencyMs uint32) {
	isAccepted := isRepeated
	if c.capacity != nil {
		isAccepted, bulkLatencyMs = isRepeated || c.capacity.isAttemptGranted, c.capacity.bulkLatencyMs
	}
	//mutation:C14.accepted true 1 of 2
	return !isAccepted && c.isLarge(), bulkLatencyMs
}

func (c *Commit) recordShortage(bulkLatencyMs uint32) {
	c.writer.capacityShortageUntil, c.capacity.bulkLatencyMs = c.writer.now+capacityShortageDuration, max(c.capacity.bulkLatencyMs, bulkLatencyMs)
}

// handleCapacityRefusal notes a refusal for lack of capacity, and returns its error.
func (c *Commit) handleCapacityRefusal(r *request, failure *message.Failure) error {
	if c.capacity == nil {
		c.capacity = &capacityWait{}
	}
	c.recordShortage(failure.BulkLatencyMs)
	c.capacity.refusal, c.capacity.retryDelay = r.convertRefusal(failure), time.Duration(failure.RetryDelayMs)*time.Millisecond
	return c.capacity.refusal
}

// handleReservationFailure gives up the round, except for the query of the ID, whose outcome takes priority.
func (c *Commit) handleReservationFailure(r *request, failure *message.Failure) {
	if failure.Reason == message.Failure_PERMISSION_DENIED {
		c.finishRefused(r.convertRefusal(failure))
		return
	}
	if failure.Reason != message.Failure_OVERLOADED || r.index == statusIndex {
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
		for _, r := range c.requests {
			if r.index == probeIndex && r.bulkLatencyMs != 0 { // A slow node refuses every Prepare that has no reservation.
				c.recordShortage(r.bulkLatencyMs)
			}
		}
		c.capacity.isGranted = true
		c.startAttempt()
	default:
		c.waitForCapacity()
	}
}

// waitForCapacity follows the refusal in c.failure. It reports that instead once the call would have too little time left
// for an attempt: a quarter of its timeout, or up to three quarters with slow nodes.
func (c *Commit) waitForCapacity() {
	w := c.writer
	delay := doubleDuration(minCapacityDelay, c.capacity.refusalCount, maxCapacityDelay)
	maxWait, attemptDuration := (c.call.Deadline-c.startedAt)/4*3, 2*time.Duration(c.capacity.bulkLatencyMs)*time.Millisecond
	lastRoundAt := max(min(c.startedAt+maxWait, c.call.Deadline-attemptDuration), c.call.Deadline-maxWait)
	if w.now+delay/2 > lastRoundAt {
		c.finishRefused(c.failure)
		return
	}
	w.countPath("C14 commit waited for capacity")
	c.capacity.refusalCount++
	c.failure = nil // A cancellation reports its own cause.
	c.enterPhase(phaseBackingOff)
	delay = max(delay, c.capacity.retryDelay)
	c.sleepUntil(min(w.now+delay/2+w.drawDuration(delay/2), lastRoundAt))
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
