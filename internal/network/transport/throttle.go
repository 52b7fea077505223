package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// journal/small-machines.md has the measurements behind these values.
const (
	// The write interval is the time in which the client sends framesPerInterval frames for each call in
	// progress, which is about a sixth of the latency of a call with five keys. Below
	// minWriteInterval there is none.
	framesPerInterval = 1.5
	minWriteInterval  = time.Millisecond
	maxWriteInterval  = 8 * time.Millisecond
	// The interval of a connection is the write interval times a factor: hotGain times the excess of its frame
	// rate, relative to the mean, over coldShare, up to maxHotFactor. The hotter a node is, the more its calls
	// gain from fewer packets. journal/hot-nodes.md has the measurements.
	coldShare    = 0.75
	hotGain      = 3
	maxHotFactor = 4.0
	// frameGapSmoothing is the number of frames over which the rate of a connection is averaged.
	frameGapSmoothing = 64
	// A deferred frame waits for up to deferralIntervals write intervals, and at most maxDeferral.
	deferralIntervals = 10
	maxDeferral       = 50 * time.Millisecond
	// throttleSamplePeriod is the period over which the write interval is computed.
	throttleSamplePeriod = 100 * time.Millisecond
)

// throttle saves packets in a busy client of a large cluster, whose concurrent calls rarely share a
// node. It spaces the writes to each connection, the more so the higher its frame rate is, and it holds
// a deferred frame until another one goes to the same node.
type throttle struct {
	// writeInterval is a time.Duration. It is 0 while the throttle is inactive.
	writeInterval atomic.Int64
	// meanFrameGap is the time.Duration between two frames on the average connection.
	meanFrameGap atomic.Int64
	// See Coalescer.GetLoad.
	frameRate, latencyPerFrame atomic.Int64
	timer                      *time.Timer

	mutex sync.Mutex
	held  []heldQueue
	// The sums cover the calls of addSample since sampleTime.
	sampleTime                     time.Time
	sampleCount, frameSum, callSum int
}

// heldQueue is obsolete unless dueTime equals that of connection.
type heldQueue struct {
	connection *Connection
	dueTime    time.Time
}

// frameMeter keeps a moving average of the time between the frames of a connection.
type frameMeter struct {
	frameTime time.Time
	gap       time.Duration
}

// addFrame returns the factor on the write interval of the connection.
func (m *frameMeter) addFrame(now time.Time, meanGap time.Duration) (hotFactor float64) {
	if m.frameTime.IsZero() {
		m.gap = meanGap
	}
	m.gap += (min(now.Sub(m.frameTime), 8*meanGap) - m.gap) / frameGapSmoothing
	m.frameTime = now
	return min(max(float64(meanGap)/float64(max(m.gap, 1))-coldShare, 0)*hotGain, maxHotFactor)
}

func newThrottle() *throttle {
	t := &throttle{}
	t.timer = time.AfterFunc(time.Hour, func() { t.flushDue(time.Now()) })
	t.timer.Stop()
	return t
}

// addSample records frameCount frames that were sent with callCount calls in progress.
func (t *throttle) addSample(now time.Time, frameCount, callCount, connectionCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sampleCount, t.frameSum, t.callSum = t.sampleCount+1, t.frameSum+frameCount, t.callSum+callCount
	elapsed := now.Sub(t.sampleTime)
	if elapsed < throttleSamplePeriod {
		return
	}
	meanCallCount := float64(t.callSum) / float64(t.sampleCount)
	latencyPerFrame := meanCallCount / float64(max(t.frameSum, 1)) * float64(elapsed)
	interval := min(time.Duration(framesPerInterval*latencyPerFrame), maxWriteInterval)
	if interval < minWriteInterval || elapsed > 2*throttleSamplePeriod {
		interval = 0
	}
	t.meanFrameGap.Store(int64(elapsed) * int64(connectionCount) / int64(max(t.frameSum, 1)))
	t.frameRate.Store(int64(float64(t.frameSum) / elapsed.Seconds()))
	t.latencyPerFrame.Store(int64(latencyPerFrame))
	t.writeInterval.Store(int64(interval))
	t.sampleTime, t.sampleCount, t.frameSum, t.callSum = now, 0, 0, 0
}

// clearInterval lets the next frames pass. Those that are held leave with them, or when they are due.
func (t *throttle) clearInterval() {
	if t.writeInterval.Load() != 0 {
		t.writeInterval.Store(0)
	}
}

// holdQueue reports whether the throttle will write the queue of connection, to which a frame has
// been added. The queue was empty or held before that. The caller holds the mutex of connection.
func (t *throttle) holdQueue(connection *Connection, isDeferred bool) bool {
	interval := time.Duration(t.writeInterval.Load())
	if interval == 0 {
		return false
	}
	now := time.Now()
	hotFactor := connection.frameMeter.addFrame(now, time.Duration(t.meanFrameGap.Load()))
	dueTime := connection.writeTime.Add(time.Duration(hotFactor * float64(interval)))
	if isDeferred {
		dueTime = now.Add(min(deferralIntervals*interval, maxDeferral))
	}
	if !dueTime.After(now) {
		return false
	}
	if connection.dueTime.IsZero() || dueTime.Before(connection.dueTime) {
		connection.dueTime = dueTime
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.held = append(t.held, heldQueue{connection, dueTime}); len(t.held) == 1 {
			t.timer.Reset(minWriteInterval)
		}
	}
	return true
}

// flushDue writes the queues that are due at now.
func (t *throttle) flushDue(now time.Time) {
	var buffer [64]heldQueue
	due := buffer[:0]
	t.mutex.Lock()
	t.held = slices.DeleteFunc(t.held, func(queue heldQueue) bool {
		if queue.dueTime.After(now) {
			return false
		}
		due = append(due, queue)
		return true
	})
	if len(t.held) > 0 {
		t.timer.Reset(minWriteInterval)
	}
	t.mutex.Unlock()
	for _, queue := range due {
		queue.connection.mutex.Lock()
		isCurrent := queue.connection.dueTime.Equal(queue.dueTime)
		queue.connection.mutex.Unlock()
		if isCurrent {
			queue.connection.flushInline()
		}
	}
}
