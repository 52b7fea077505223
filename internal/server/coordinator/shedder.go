package coordinator

import (
	"sync"
	"time"
)

const (
	// Shedding starts once input has waited for more than toleratedDelay throughout burstDuration and
	// burstCallCount calls. A stall, a burst or a moderate number of concurrent callers is thus not refused.
	burstCallCount = 1000
	toleratedDelay = 100 * time.Millisecond
	burstDuration  = 300 * time.Millisecond
	// It then holds the wait near targetDelay, and ends after recoveryDuration without a longer wait.
	targetDelay      = 10 * time.Millisecond
	recoveryDuration = 300 * time.Millisecond
	// Callers in a closed loop can stay above targetDelay forever. So shedding pauses retestInterval after the
	// last late call, and resumes at once if the wait passes toleratedDelay again within resumeDuration.
	retestInterval = 5 * time.Second
	resumeDuration = time.Second
	// maxConsecutiveRefusals lets callers progress that repeat each refused call at once, and so never let the queue drain.
	maxConsecutiveRefusals = 15
)

var processStartTime = time.Now()

func getElapsed() time.Duration { return time.Since(processStartTime) }

// shedder refuses calls that arrive faster than the CPUs execute them. Such calls queue before any
// handler runs, where the budget cannot count them. It is safe for concurrent use.
type shedder struct {
	mutex sync.Mutex
	// Calls were late from firstLateAt to lastLateAt.
	firstLateAt, lastLateAt, sheddingEndsAt time.Duration
	lateCount, refusalCount                 int
}

// shouldRefuseCall takes the time for which the call has waited in the queue of s.
func (s *shedder) shouldRefuseCall(now, delay time.Duration) bool {
	if delay <= targetDelay {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delay > toleratedDelay {
		if now-s.lastLateAt > 2*toleratedDelay { // The age of each probe starts from 0, which leaves gaps of toleratedDelay.
			s.firstLateAt, s.lateCount = now, 0
		}
		s.lastLateAt, s.lateCount = now, s.lateCount+1
		isSustained := now-s.firstLateAt > burstDuration && s.lateCount > burstCallCount
		if isSustained || s.sheddingEndsAt != 0 && now-s.sheddingEndsAt < resumeDuration {
			s.sheddingEndsAt = now
		}
	}
	if now > s.sheddingEndsAt {
		return false
	}
	s.sheddingEndsAt, s.refusalCount = min(now+recoveryDuration, s.lastLateAt+retestInterval), (s.refusalCount+1)%(maxConsecutiveRefusals+1)
	return s.refusalCount != 0
}
