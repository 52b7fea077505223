package coordinator

import (
	"os"
	"sync"
	"sync/atomic"
)

const (
	// batchCallsPerCPU is the work of a few milliseconds.
	batchCallsPerCPU = 64
	// maxQueuedBatchCount bounds the wait to about 100 ms. A burst or a closed loop of that many calls is not refused.
	maxQueuedBatchCount = 16
)

// cpuGate starts calls in batches, in arrival order, and each batch only when the CPUs have run out of other work. An
// excess would otherwise queue in the scheduler, where nothing bounds it, and delay refusals and the replies of storage
// nodes. The runtime polls the network when it has no runnable goroutine, so the gate sends itself a byte through a pipe
// after each batch, and waits for that probe. It is safe for concurrent use.
type cpuGate struct {
	batchCallCount int
	// probeRequests has an element or a probe in flight whenever the current batch is full.
	probeRequests chan struct{}
	// refusedCount counts the calls that the library has refused since the last probe.
	refusedCount atomic.Int64

	mutex sync.Mutex
	// current is the batch whose calls may start. Only the last of current and queued has room.
	current callBatch
	queued  []callBatch
	// isClusterOverloaded limits queued to one batch, since most calls would only wait for their refusal.
	isClusterOverloaded bool
}

type callBatch struct {
	callCount int
	released  chan struct{}
}

func newCPUGate(cpuCount int) *cpuGate {
	g := &cpuGate{batchCallCount: batchCallsPerCPU * cpuCount, probeRequests: make(chan struct{}, 1), current: callBatch{released: make(chan struct{})}}
	close(g.current.released)
	return g
}

// joinQueue returns a channel that is closed when a new call may start, or nil if the queue is full.
func (g *cpuGate) joinQueue() <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.current.callCount < g.batchCallCount {
		g.current.callCount++
		g.probeIfFull()
		return g.current.released
	}
	if len(g.queued) == 0 || g.queued[len(g.queued)-1].callCount == g.batchCallCount {
		if len(g.queued) == maxQueuedBatchCount || len(g.queued) > 0 && g.isClusterOverloaded {
			return nil
		}
		g.queued = append(g.queued, callBatch{released: make(chan struct{})})
	}
	last := &g.queued[len(g.queued)-1]
	last.callCount++
	return last.released
}

func (g *cpuGate) probeIfFull() {
	if g.current.callCount == g.batchCallCount {
		g.probeRequests <- struct{}{}
	}
}

// releaseBatch follows each probe.
func (g *cpuGate) releaseBatch() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClusterOverloaded = g.refusedCount.Swap(0) > int64(g.batchCallCount/2)
	if g.current.callCount = 0; len(g.queued) > 0 {
		g.current, g.queued = g.queued[0], g.queued[1:]
		close(g.current.released)
		g.probeIfFull()
	}
}

// startProbing must precede the first call, and stopProbing follow the last.
func (g *cpuGate) startProbing() (stopProbing func(), err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	stopped := make(chan struct{})
	go func() {
		defer reader.Close()
		defer writer.Close()
		for {
			select {
			case <-g.probeRequests:
				waitForPoller(reader, writer)
				g.releaseBatch()
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }, nil
}

// waitForPoller passes a byte through a pipe. A plain read would find it without the poller. After an error it does not wait.
func waitForPoller(reader, writer *os.File) {
	rawReader, err := reader.SyscallConn()
	if err != nil {
		return
	}
	probe, isSent := []byte{0}, false
	_ = rawReader.Read(func(uintptr) (isDone bool) {
		if isSent {
			return true
		}
		_, err := writer.Write(probe)
		isSent = err == nil
		return !isSent
	})
	if isSent {
		_, _ = reader.Read(probe)
	}
}
