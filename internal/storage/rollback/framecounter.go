package rollback

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A process that resumes from a snapshot of its memory keeps its incarnation, but has forgotten frames that its peers
// remember. docs/internals/rollback-detection.md has the argument.

// A node's clock may fall behind that of a peer by MaxClockLoss and 1/clockDriftDivisor of the time between two frames.
const (
	MaxClockLoss      = 500 * time.Millisecond
	clockDriftDivisor = 1000
)

// FrameCounter holds the next values of the numbers in a storagepb.Frame. It is safe for concurrent use.
type FrameCounter struct {
	peer, peerIncarnation uint64
	// IsEstablished is a copy of that of the session.
	IsEstablished atomic.Bool

	mutex sync.Mutex
	CounterState
	gaps       frameGaps
	comparison clockComparison
	// firstLoss belongs to the frame that arrived at comparison.lossTime.
	firstLoss frameTimes
}

// CounterState is what a FrameCounter has sent and received.
type CounterState struct {
	// StartTime is the zero of this node's clock values.
	StartTime                                   time.Time
	sentNumber, receivedNumber, confirmedNumber uint64
	// received and confirmed belong to the frames with receivedNumber and confirmedNumber.
	received, confirmed frameTimes
}

// EditState lets a simulation restore a snapshot of memory, or shift the clock.
func (c *FrameCounter) EditState(edit func(*CounterState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(&c.CounterState)
}

// frameTimes holds the sender's clock at the departure of a frame, and the recipient's at its arrival.
type frameTimes struct{ departureUs, arrivalUs int64 }

// computeClockLoss returns a lower bound of the time that the peer's clock has counted and this node's has not. The peer's interval
// from the arrival of the confirmed frame to the departure of next lies within this node's interval, whatever the delays.
func (c *FrameCounter) computeClockLoss(next frameTimes) time.Duration {
	if c.confirmedNumber == 0 {
		return 0
	}
	peerUs, ownUs := next.departureUs-c.confirmed.arrivalUs, next.arrivalUs-c.confirmed.departureUs
	return time.Duration(peerUs-ownUs-ownUs/clockDriftDivisor) * time.Microsecond
}

// NumberFrame sets the numbers and clock values of an outgoing frame.
func (c *FrameCounter) NumberFrame(frame *storagepb.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sentNumber++
	frame.Number, frame.ReceivedNumber, frame.ConfirmedNumber = c.sentNumber, c.receivedNumber, c.confirmedNumber
	frame.ClockUs, frame.ReceivedClockUs, frame.ArrivalClockUs = ReadClock().Sub(c.StartTime).Microseconds(), c.received.departureUs, c.received.arrivalUs
}

// receiveFrame removes the appends if the sender may have forgotten a frame: a resumed leader would assign new entries to indexes that it has used.
func (c *FrameCounter) receiveFrame(frame *storagepb.Frame) (clockLoss time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := ReadClock()
	times := frameTimes{departureUs: frame.ClockUs, arrivalUs: now.Sub(c.StartTime).Microseconds()}
	if c.comparison.lossTime.IsZero() && c.computeClockLoss(times) > MaxClockLoss {
		c.comparison.lossTime, c.firstLoss = now, times
	}
	switch {
	case frame.ReceivedNumber > c.sentNumber || frame.ConfirmedNumber > c.receivedNumber:
		return 0, fmt.Errorf("%w: node %d has exchanged later frames with it", ErrMemoryRollback, c.peer)
	case !c.comparison.lossTime.IsZero():
		return c.computeClockLoss(c.firstLoss), ErrClockLoss
	case frame.Number <= c.receivedNumber || frame.ReceivedNumber < c.confirmedNumber:
		isAccepted := c.gaps.fillGap(frame, now)
		if isAccepted {
			break
		}
		frame.Fragments = nil
		frame.RaftMessages = slices.DeleteFunc(frame.RaftMessages, func(message *storagepb.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgApp
		})
	default:
		c.gaps.addGap(frameNumbers{c.receivedNumber, c.confirmedNumber}, frameNumbers{frame.Number, frame.ReceivedNumber}, now)
		c.receivedNumber, c.received = frame.Number, times
		if frame.ReceivedNumber > c.confirmedNumber {
			c.confirmedNumber, c.confirmed = frame.ReceivedNumber, frameTimes{departureUs: frame.ReceivedClockUs, arrivalUs: frame.ArrivalClockUs}
			c.comparison.lastTime = c.StartTime.Add(time.Duration(frame.ReceivedClockUs) * time.Microsecond)
			c.comparison.firstTime = cmp.Or(c.comparison.firstTime, c.comparison.lastTime)
		}
	}
	return 0, nil
}
