package writer

import "jubilee.example/jubilee/internal/protocol/message"

// This file releases the shared locks of R9. No commit follows them, so a lost release would delay writers for the rest of the lease.

// releaseCopyCount is the number of copies of a release, which has no reply. Each interval is four times the previous one.
const releaseCopyCount = 5

// oneWayTask is a task that awaits no reply.
type oneWayTask struct{ task }

func (*oneWayTask) handleReply(*request, *message.Message)   {}
func (*oneWayTask) handleFailure(*request, *message.Failure) {}

// repeatedRelease outlives the call that held the locks.
type repeatedRelease struct {
	oneWayTask
	released  reservations
	sentCount int
}

// releaseSharedLocks also clears reservedID, so that no late copy releases the locks of a later run.
func (w *Writer) releaseSharedLocks(s *reservations) {
	if len(s.reservedShards) > 0 {
		w.startTask(&repeatedRelease{released: *s}, Call{Deadline: Never})
	}
	*s = reservations{}
}

func (r *repeatedRelease) startOperation()       { r.wakeUp() }
func (r *repeatedRelease) cancelOperation(error) { r.finishTask() }

func (r *repeatedRelease) wakeUp() {
	released, w := r.released, r.writer
	r.releaseReservations(&released, nil)
	//mutation:R9.releaseCopies true
	if r.sentCount++; r.sentCount == releaseCopyCount {
		r.finishTask()
	} else {
		r.sleepUntil(w.now + w.config.MinTimeout/hedgeDivisor<<(2*(r.sentCount-1)))
	}
}

// lockRelease is the last operation of a read-only closure that holds locks.
type lockRelease struct {
	oneWayTask
	transaction *Transaction
}

// NewLockRelease returns the operation that must end a read-only transaction, or nil if that holds no locks. It ends at once.
func (t *Transaction) NewLockRelease() Operation {
	if !t.hasReservations() {
		return nil
	}
	return &lockRelease{transaction: t}
}

func (l *lockRelease) startOperation() { l.cancelOperation(nil) }

func (l *lockRelease) cancelOperation(error) {
	//mutation:R9.release skip
	l.writer.releaseSharedLocks(&l.transaction.reservations)
	l.finishTask()
}
