package backup

import (
	"sync"
	"time"
)

// pointAge measures the age of the latest restore point. It uses the host's wall clock only until a shard has replied.
// It is safe for concurrent use.
type pointAge struct {
	mutex sync.Mutex
	// markTime is the Time of the latest point's mark, or zero.
	markTime time.Time
	// observedAt is a local time since which there is no later point. It bounds the age if the cluster time steps back.
	observedAt time.Time
	// clusterTime is that of the reply at the local time probedAt.
	clusterTime, probedAt time.Time
}

func newPointAge() *pointAge {
	now := time.Now()
	return &pointAge{observedAt: now, clusterTime: now, probedAt: now}
}

func (a *pointAge) getAge() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.markTime.IsZero() {
		return time.Since(a.observedAt)
	}
	return max(time.Since(a.observedAt), a.clusterTime.Add(time.Since(a.probedAt)).Sub(a.markTime))
}

func (a *pointAge) setClusterTime(clusterTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.clusterTime, a.probedAt = clusterTime, time.Now()
}

func (a *pointAge) setMarkTime(markTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !markTime.Equal(a.markTime) {
		a.markTime, a.observedAt = markTime, time.Now()
	}
}

// raiseAge makes the age at least minAge until the next point.
func (a *pointAge) raiseAge(minAge time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.observedAt = time.Now().Add(-max(time.Since(a.observedAt), minAge))
}
