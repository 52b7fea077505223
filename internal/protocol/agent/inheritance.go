package agent

import "jubilee.example/jubilee/internal/protocol/message"

// This file holds priority inheritance (Q8). A write that an older read waits for on one shard often waits for the lock of
// that read on another. The read has cost nothing yet, so the write goes first. journal/lock-inheritance.md has the measurements.

// hasPriorityOver reports whether the attempt has inherited a priority at least as high as that of other.
func (s *attemptState) hasPriorityOver(other priority) bool {
	return s.inheritedStartTimeUs != 0 && s.inheritedStartTimeUs <= other.startTimeUs
}

// passPriority tells the writer of holder that the older lock l waits for one of its versions.
func (t *lockTable) passPriority(l *lock, holder *attemptState) {
	if !holder.hasPriorityOver(l.priority) && holder.writer != (requestKey{}) {
		holder.inheritedStartTimeUs = max(l.startTimeUs, 1)
		t.sendFailure(holder.writer, &message.Failure{Reason: message.Failure_IN_PROGRESS, InheritedStartTimeUs: holder.inheritedStartTimeUs})
	}
}

func (a *Agent) handleInheritance(inheritance *message.Inheritance) {
	attempt := a.findAttempt(inheritance.GetAttempt().Decode())
	if attempt != nil && inheritance.GetIsBegun() {
		a.recordBegin(attempt)
	}
	if attempt == nil || inheritance.GetStartTimeUs() == 0 || attempt.hasPriorityOver(priority{startTimeUs: inheritance.GetStartTimeUs()}) {
		return
	}
	a.countPath(pathPriorityInherited)
	attempt.inheritedStartTimeUs = inheritance.GetStartTimeUs()
	for _, r := range attempt.prepares {
		for index := range r.keys {
			r.keys[index].resetPredecessor()
		}
		a.wakeTask(&r.task)
	}
}
