package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A process that resumes from a snapshot of its memory keeps its incarnation, but has forgotten frames that its peers
// remember. docs/recovery.md has the argument.

// maxFrameIntervalTicks keeps the numbers between two followers advancing. Those frames coincide with heartbeats.
const maxFrameIntervalTicks = 6 * heartbeatTicks

// A node's clock may fall behind that of a peer by maxClockLoss and 1/clockDriftDivisor of the time between two frames.
const (
	maxClockLoss      = 500 * time.Millisecond
	clockDriftDivisor = 1000
)

var (
	errMemoryRollback = errors.New("this process has resumed from an old snapshot of its memory")
	errClockLoss      = errors.New("this machine has been suspended, or has resumed from a snapshot of its memory")
)

// frameCounter holds the next values of the numbers in a storagepb.Frame. It is safe for concurrent use.
type frameCounter struct {
	// peerIncarnation and isEstablished are copies of those of the session.
	peerIncarnation uint64
	isEstablished   atomic.Bool

	mutex                                       sync.Mutex
	sentNumber, receivedNumber, confirmedNumber uint64
	// startTime is the zero of this node's clock values.
	startTime time.Time
	// received and confirmed belong to the frames with receivedNumber and confirmedNumber.
	received, confirmed frameTimes
}

// frameTimes holds the sender's clock at the departure of a frame, and the recipient's at its arrival.
type frameTimes struct{ departureUs, arrivalUs int64 }

// computeClockLoss returns a lower bound of the time that the peer's clock has counted and this node's has not. The peer's interval
// from the arrival of the confirmed frame to the departure of next lies within this node's interval, whatever the delays.
func (c *frameCounter) computeClockLoss(next frameTimes) time.Duration {
	if c.confirmedNumber == 0 {
		return 0
	}
	peerUs, ownUs := next.departureUs-c.confirmed.arrivalUs, next.arrivalUs-c.confirmed.departureUs
	return time.Duration(peerUs-ownUs-ownUs/clockDriftDivisor) * time.Microsecond
}

func (c *frameCounter) numberFrame(frame *storagepb.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sentNumber++
	frame.Number, frame.ReceivedNumber, frame.ConfirmedNumber = c.sentNumber, c.receivedNumber, c.confirmedNumber
	frame.ClockUs, frame.ReceivedClockUs, frame.ArrivalClockUs = time.Since(c.startTime).Microseconds(), c.received.departureUs, c.received.arrivalUs
}

// findCounter returns nil unless frame is from the accepted incarnation of its sender to this one. It is safe for concurrent use.
func (inc *incarnation) findCounter(frame *receivedFrame) *frameCounter {
	value, _ := inc.frameCounters.Load(frame.from)
	counter, _ := value.(*frameCounter)
	if counter == nil || counter.peerIncarnation != frame.Sender.Incarnation || frame.Recipient.GetIncarnation() != inc.id || frame.Recipient.IsSuperseded {
		return nil
	}
	return counter
}

// verifyNumbers ends the incarnation and returns false if frame shows that it may have forgotten an earlier one. If the sender may
// have forgotten one, it removes the appends: a resumed leader would assign new entries to indexes that it has used.
func (inc *incarnation) verifyNumbers(c *frameCounter, frame *receivedFrame) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	times := frameTimes{departureUs: frame.ClockUs, arrivalUs: time.Since(c.startTime).Microseconds()}
	switch clockLoss := c.computeClockLoss(times); {
	case frame.ReceivedNumber > c.sentNumber || frame.ConfirmedNumber > c.receivedNumber:
		inc.stop(fmt.Errorf("%w: node %d has exchanged later frames with it", errMemoryRollback, frame.from))
		return false
	case clockLoss > maxClockLoss:
		inc.stop(fmt.Errorf("%w: its clock has lost %v against that of node %d", errClockLoss, clockLoss, frame.from))
		return false
	case frame.Number <= c.receivedNumber || frame.ReceivedNumber < c.confirmedNumber:
		frame.Fragments = nil
		frame.RaftMessages = slices.DeleteFunc(frame.RaftMessages, func(message *storagepb.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgApp
		})
	default:
		c.receivedNumber, c.confirmedNumber = frame.Number, frame.ReceivedNumber
		c.received, c.confirmed = times, frameTimes{departureUs: frame.ReceivedClockUs, arrivalUs: frame.ArrivalClockUs}
	}
	return true
}
