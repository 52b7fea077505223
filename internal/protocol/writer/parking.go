package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// An operation is parked while it waits for a down shard, or for a key that another shard blocks. It then holds nothing
// that other operations need, apart from its part of MaxParkedRequests: no lock, and no admission by the host.
// It needs a new admission to send a resumed Read or a new attempt.

// ErrTooManyParked is the cause of an operation that ends because it may not be parked.
var ErrTooManyParked = errors.New("too many calls are already waiting for unreachable shards")

// Admission is the host's side of parking. No method may block or call back into the Writer.
type Admission interface {
	// ReleaseAdmission reports that the operation is parked. It is not repeated before Writer.Resume.
	ReleaseAdmission()
	// RequestAdmission reports that the parked operation waits for Writer.Resume. It is not repeated before that.
	// shardSilence is the longest time without a result of a down shard for which it has waited, or 0 if there was none.
	RequestAdmission(shardSilence time.Duration)
}

type admissionState uint8

const (
	admissionHeld admissionState = iota
	admissionReleased
	admissionRequested
)

// isBlockedByShard reports whether the agent of r has failed it because another shard does not answer.
func (r *request) isBlockedByShard(failure *message.Failure) bool {
	return failure.Reason == message.Failure_BLOCKED && !failure.IsLockWait && int(failure.BlockingShard) != r.getShard()
}

// hasParkingRoom reports whether a request may join groupCount others that wait for the same reason. A group leaves
// a quarter of its size free, so that a long outage does not fail the calls that wait briefly for another shard.
func (w *Writer) hasParkingRoom(groupCount int) bool {
	return w.parkedCount+groupCount/4 < w.config.MaxParkedRequests
}

// setBlocked counts a task that polls a blocked key as one parked request.
func (t *task) setBlocked(isBlocked bool) {
	switch w := t.writer; {
	case isBlocked && !t.isBlocked:
		if !w.hasParkingRoom(w.blockedCount) {
			t.refuseParking()
		}
		w.parkedCount++
		w.blockedCount++
	case !isBlocked && t.isBlocked:
		w.parkedCount--
		w.blockedCount--
	}
	t.isBlocked = isBlocked
}

func (t *task) refuseParking() {
	t.isOverParkedLimit = true
	t.scheduleTimer(t.writer.now)
}

// releaseIfParked follows each step of a task, because a reply can bring a further lock.
func (t *task) releaseIfParked() {
	if t.writer.parkedCount == 0 || !t.isBlocked && !slices.ContainsFunc(t.requests, func(r *request) bool { return r.isParked }) {
		return
	}
	switch operation := t.operation.(type) {
	case *Read:
		if operation.reservations != nil {
			t.interruptReservations(operation.reservations)
		}
		if budget := t.writer.config.ReplyBudget; operation.replyBytes > unbudgetedReplyBytes && budget.GetUsedBytes() > budget.GetMaxBytes()/2 {
			t.refuseParking()
		}
	case *Commit:
		if operation.phase == phasePreparing && operation.isPrepared {
			return // handleShardDown has scheduled the retraction.
		}
		if operation.transaction != nil {
			t.interruptReservations(&operation.transaction.reservations)
		}
	}
	if t.admission == admissionHeld && t.call.Admission != nil {
		t.admission = admissionReleased
		t.call.Admission.ReleaseAdmission()
	}
}

// interruptReservations releases locks in a way from which no agent concludes that their keys are mostly read (Q5).
func (t *task) interruptReservations(s *reservations) {
	s.isInterrupted, s.wasParked = true, true
	t.releaseReservations(s, nil)
}

// needsAdmission reports whether the resumed r is a Read, or only stands for the next attempt of its commit. That attempt
// then replaces it: the queries of a backlog would saturate a shard that has just returned.
func (r *request) needsAdmission() bool {
	commit, isCommit := r.task.operation.(*Commit)
	return r.message.GetRead() != nil || isCommit && commit.phase == phaseProbing && commit.blockedKey == nil
}

// requestAdmission reports whether the task is admitted. If not, it must wait for Writer.Resume.
func (t *task) requestAdmission() bool {
	if t.admission == admissionReleased {
		t.admission = admissionRequested
		t.call.Admission.RequestAdmission(t.shardSilence)
	}
	return t.admission == admissionHeld
}

// Resume answers Admission.RequestAdmission, unless operation has ended. refusal is as in Call.
func (w *Writer) Resume(operation Operation, refusal error) {
	if checksInvariants {
		defer w.assertInvariants()
	}
	t := operation.getTask()
	if w.now = w.environment.GetElapsed(); t.isDone {
		return
	}
	if refusal != nil {
		if cause := t.findLongestWait().cause; cause != nil {
			refusal = fmt.Errorf("%w: %w", cause, refusal)
		}
		operation.(admittedOperation).refuseOperation(refusal)
		return
	}
	t.admission = admissionHeld
	if commit, isCommit := operation.(*Commit); isCommit {
		commit.startAttempt()
	} else {
		for _, r := range t.requests {
			if r.isLive && r.isResumed && !r.isParked {
				r.sendCopy(false)
			}
		}
	}
	t.releaseIfParked()
}
