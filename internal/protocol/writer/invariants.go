package writer

import (
	"fmt"
	"slices"
)

// assertInvariants panics if the state between two calls of the Writer is inconsistent.
func (w *Writer) assertInvariants() {
	requestCount, parkedCount := 0, 0
	for index, t := range w.tasks {
		assertTrue(t.heapIndex == index && !t.isDone, "tasks holds running tasks at their heapIndex", t.operation)
		assertTrue(t.timerAt <= min(t.wakeAt, t.call.Deadline), "timerAt covers wakeAt and the deadline", t.operation)
		liveCount, awaitsResume := 0, t.admission == admissionRequested
		if t.isBlocked {
			parkedCount++
		}
		for _, r := range t.requests {
			assertTrue(w.requests.findRequest(r.message.RequestId) == r, "requests has every request of a task", t.operation)
			if r.isLive {
				liveCount++
				assertTrue(r.isParked || r.isResumed && awaitsResume || r.retransmitAt != Never && t.timerAt <= r.retransmitAt, "a live request is parked or has a timer", t.operation)
			}
			if r.isParked {
				parkedCount++
			}
		}
		requestCount += len(t.requests)
		assertTrue(liveCount == t.liveCount, "liveCount counts the live requests", t.operation)
		read, _ := t.operation.(*Read)
		awaitsRefresh := w.watermarkRefresh != nil && slices.Contains(w.watermarkRefresh.waiters, read)
		c, isCommit := t.operation.(*Commit)
		awaitsRead := isCommit && c.refusalCheck != nil && !c.refusalCheck.isDone
		assertTrue(liveCount > 0 || t.wakeAt != Never || awaitsResume || awaitsRefresh || awaitsRead, "a task awaits a reply, Resume, watermarks or a read, or sleeps", t.operation)
		if isCommit {
			c.assertInvariants()
		}
	}
	assertTrue(requestCount == w.requests.length && parkedCount == w.parkedCount, "requests and parkedCount match the tasks", w)
}

func (c *Commit) assertInvariants() {
	for _, r := range c.requests {
		isRevocation := c.phase == phaseCommitting && c.delegation != nil && r.message.GetStatus() != nil
		assertTrue(isRevocation || (r.message.GetCommit() != nil) == (c.phase == phaseCommitting), "only phaseCommitting has a Commit request, and no other", c)
	}
	assertTrue(!c.mayCommit() || c.isPrepared && c.failure == nil, "an attempt that may commit is not retracted (C8)", c)
	assertTrue(!c.isPrepared || c.phase == phasePreparing || c.phase == phaseCommitting || c.phase == phaseProbingKey, "an abandoned attempt is retracted (C8)", c)
}

func assertTrue(holds bool, invariant string, subject any) {
	if !holds {
		panic(fmt.Sprintf("a %T violates an invariant: %s", subject, invariant))
	}
}
