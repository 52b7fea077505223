package storage

import (
	"math"
	"time"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// maxRoundTrip caps a sample, so that one long stall does not outweigh all others.
	maxRoundTrip = 250 * time.Millisecond
	// minRoundTripSamples is the number of samples below which there is no estimate.
	minRoundTripSamples = 8
	maxDelayRepeats     = 2
	// baselineSmoothing is the number of estimates over which the baseline follows a longer round trip.
	baselineSmoothing = 64
)

// roundTripMeter measures the round trips between two Raft loops, from the timestamps that each frame
// carries and echoes. They include the wait for a processor on both nodes, but no disk. Times are
// microseconds since the start of the incarnation that took them.
type roundTripMeter struct {
	// peerTime is the timestamp of the peer's last frame, or zero. Every frame echoes it, so the peer also
	// measures a stall that begins while none of its frames is unanswered.
	peerTime, receiveTime uint64
	isEchoed              bool
	// baseline is the least recent sample, in seconds. delay is the last result of takeDelay.
	baseline    float64
	delay       time.Duration
	repeatCount int
	// The remaining fields cover the samples since takeDelay, in seconds.
	count, sum, squareSum, minimum float64
}

// stampFrame adds to the echo the time for which this node has held it.
func (m *roundTripMeter) stampFrame(frame *storagepb.Frame, now uint64) {
	if frame.SendTimeUs = now; m.peerTime != 0 {
		frame.EchoTimeUs, m.isEchoed = m.peerTime+now-m.receiveTime, true
	}
}

func (m *roundTripMeter) observeFrame(frame *storagepb.Frame, now uint64) {
	if m.peerTime == 0 || m.isEchoed { // Of several frames, the first has waited longest.
		m.peerTime, m.receiveTime, m.isEchoed = frame.SendTimeUs, now, false
	}
	if frame.EchoTimeUs == 0 || frame.EchoTimeUs > now {
		return
	}
	sample := min(time.Duration(now-frame.EchoTimeUs)*time.Microsecond, maxRoundTrip).Seconds()
	if m.count == 0 || sample < m.minimum {
		m.minimum = sample
	}
	m.count, m.sum, m.squareSum = m.count+1, m.sum+sample, m.squareSum+sample*sample
}

// takeDelay returns the root mean square of the samples' excess over the baseline, which weights stalls and
// ignores distance, and discards the samples. With too few, it repeats its last result, and then returns zero.
func (m *roundTripMeter) takeDelay() time.Duration {
	if m.count >= minRoundTripSamples {
		if m.delay == 0 {
			m.baseline = m.minimum
		}
		m.baseline = min(m.minimum, m.baseline+(m.minimum-m.baseline)/baselineSmoothing)
		meanSquare := (m.squareSum-2*m.baseline*m.sum)/m.count + m.baseline*m.baseline
		m.delay = max(time.Duration(math.Sqrt(max(meanSquare, 0))*float64(time.Second)), time.Microsecond)
	} else if m.repeatCount++; m.repeatCount <= maxDelayRepeats {
		return m.delay
	} else {
		m.delay = 0
	}
	m.count, m.sum, m.squareSum, m.repeatCount = 0, 0, 0, 0
	return m.delay
}
