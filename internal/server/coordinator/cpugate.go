package coordinator

import (
	"os"
	"sync"
	"time"
)

const (
	// maxProbeAge is the scheduling delay above which new calls wait.
	maxProbeAge = 10 * time.Millisecond
	// minProbeInterval bounds the cost of probes.
	minProbeInterval = 5 * time.Millisecond
)

// cpuGate makes new calls wait, in arrival order, while the CPUs are saturated. They would otherwise queue
// in the network poller and the scheduler, for an unknown time and ahead of the replies to earlier calls.
// The gate measures those queues with a probe, which is a byte that it sends itself through a pipe.
// It is safe for concurrent use.
//
// While calls wait, either a probe is in flight or a released call is about to release the next.
type cpuGate struct {
	probeWriter *os.File

	mutex           sync.Mutex
	isProbeInFlight bool
	probeSentAt     time.Duration
	waiters         []gateWaiter
}

type gateWaiter struct {
	arrivedAt time.Duration
	released  chan struct{}
}

// startProbing must precede the first call. After g.probeWriter is closed, the gate stays open.
func (g *cpuGate) startProbing() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	g.probeWriter = writer
	go func() {
		defer reader.Close()
		for buffer := []byte{0}; ; g.receiveProbe() {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	return nil
}

// getDelay returns how long the oldest call has waited.
func (g *cpuGate) getDelay(now time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.waiters) == 0 {
		return 0
	}
	return now - g.waiters[0].arrivedAt
}

// measureProbeAge returns the current scheduling delay, for a call that does not wait at the gate.
func (g *cpuGate) measureProbeAge(now time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.probeScheduler(); !g.isProbeInFlight {
		return 0
	}
	return now - g.probeSentAt
}

func (g *cpuGate) waitForCPU() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.waiters) == 0 && g.probeScheduler() {
		return
	}
	waiter := gateWaiter{getElapsed(), make(chan struct{})}
	g.waiters = append(g.waiters, waiter)
	g.mutex.Unlock()
	<-waiter.released
	g.mutex.Lock()
	g.releaseOldest() // One at a time, so that calls start only as fast as they get a CPU.
}

func (g *cpuGate) receiveProbe() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isProbeInFlight = false
	g.releaseOldest()
}

func (g *cpuGate) releaseOldest() {
	if len(g.waiters) > 0 && g.probeScheduler() {
		close(g.waiters[0].released)
		g.waiters = g.waiters[1:]
	}
}

// probeScheduler sends a probe if one is due, and reports whether a call may start.
func (g *cpuGate) probeScheduler() bool {
	now := getElapsed()
	if g.isProbeInFlight {
		return now-g.probeSentAt <= maxProbeAge
	}
	if now-g.probeSentAt >= minProbeInterval {
		_, err := g.probeWriter.Write([]byte{0})
		g.isProbeInFlight, g.probeSentAt = err == nil, now
	}
	return true
}
