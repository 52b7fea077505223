package writer

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file holds the retries of a slow writer (Q10). They shorten the time for which an attempt holds its keys, so no waiter
// must wait longer for it.

const (
	// minSlowAttemptDuration is just below the longest time that a waiter on a fast shard gives a holder (Q7).
	minSlowAttemptDuration = 500 * time.Millisecond
	// minUploadBytes is the size from which a Prepare is large.
	minUploadBytes = 64 << 10
	// maxUploadTimePerByte corresponds to 1 Mbit/s.
	maxUploadTimePerByte = 8 * time.Microsecond
	// slowAbortsPerDelegation keeps one stall from causing an attempt that cannot be retracted.
	slowAbortsPerDelegation = 2
)

// prepareStage orders the Prepares of a slow upload. Other transactions are more likely to wait for a later stage.
type prepareStage int

const (
	stageLargePuts prepareStage = iota
	stageLarge
	stageSmall
)

func (p *planPart) getStage() prepareStage {
	isUpdate := func(key *message.KeyPrepare) bool {
		return len(key.Conditions) > 0 || key.Operations[0].Kind != record.Operation_PUT
	}
	switch {
	case p.byteCount < minUploadBytes:
		return stageSmall
	case slices.ContainsFunc(p.keys, isUpdate):
		return stageLarge
	}
	return stageLargePuts
}

// updateUploadTimeout must be called before a retry. A retry starts only once all shards answer, so the previous upload has ended.
func (c *Commit) updateUploadTimeout() {
	duration := c.writer.now - c.attemptStartedAt
	if duration >= minSlowAttemptDuration && slices.ContainsFunc(c.plan.parts, func(p planPart) bool { return p.getStage() != stageSmall }) {
		c.uploadTimeout = min(max(c.uploadTimeout, 2*duration), time.Duration(GetWriteBytes(c))*maxUploadTimePerByte, (c.call.Deadline-c.writer.now)/4*3)
	}
}

// sendNextStage sends the first stage of unsentPrepares, which must not be empty.
func (c *Commit) sendNextStage() {
	c.writer.countPath("Q10 stage sent")
	compareStages := func(x, y *request) int {
		return cmp.Compare(c.plan.parts[x.index].getStage(), c.plan.parts[y.index].getStage())
	}
	first := slices.MinFunc(c.unsentPrepares, compareStages)
	c.unsentPrepares = slices.DeleteFunc(c.unsentPrepares, func(r *request) bool {
		if compareStages(r, first) > 0 {
			return false
		}
		if r.byteCount >= minUploadBytes {
			r.uploadTimeout = c.uploadTimeout
		}
		c.sendRequest(r, c.plan.shards[r.index])
		return true
	})
}

// observeAbort must be called when the Commit request finds the attempt aborted.
func (c *Commit) observeAbort() {
	// The orphan timeout is 1 s up to lastUnscaledAttempt, and then doubles up to maxDoublings times (G1).
	const lastUnscaledAttempt, maxDoublings = 3, 4
	duration := c.writer.now - c.attemptStartedAt
	if duration < minSlowAttemptDuration {
		return
	}
	if c.slowAbortCount++; c.uploadTimeout > 0 {
		nextNumber := lastUnscaledAttempt + min(bits.Len64(uint64(duration/time.Second)), maxDoublings)
		c.attemptNumber = max(c.attemptNumber, uint32(nextNumber-1))
	}
}
