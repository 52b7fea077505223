package storage

import (
	"cmp"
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
	comparison          clockComparison
	// firstLoss belongs to the frame that arrived at comparison.lossTime.
	firstLoss frameTimes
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
	frame.ClockUs, frame.ReceivedClockUs, frame.ArrivalClockUs = readClock().Sub(c.startTime).Microseconds(), c.received.departureUs, c.received.arrivalUs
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

// verifyNumbers returns false if frame shows that this incarnation may have forgotten an earlier one, and ends it unless other peers refute that.
func (inc *incarnation) verifyNumbers(c *frameCounter, frame *receivedFrame) bool {
	clockLoss, err := c.receiveFrame(frame)
	if errors.Is(err, errClockLoss) {
		inc.resolveClockLoss(c, frame.from, clockLoss)
	} else if err != nil {
		inc.stop(err)
	}
	return err == nil
}

// receiveFrame removes the appends if the sender may have forgotten a frame: a resumed leader would assign new entries to indexes that it has used.
func (c *frameCounter) receiveFrame(frame *receivedFrame) (clockLoss time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readClock()
	times := frameTimes{departureUs: frame.ClockUs, arrivalUs: now.Sub(c.startTime).Microseconds()}
	if c.comparison.lossTime.IsZero() && c.computeClockLoss(times) > maxClockLoss {
		c.comparison.lossTime, c.firstLoss = now, times
	}
	switch {
	case frame.ReceivedNumber > c.sentNumber || frame.ConfirmedNumber > c.receivedNumber:
		return 0, fmt.Errorf("%w: node %d has exchanged later frames with it", errMemoryRollback, frame.from)
	case !c.comparison.lossTime.IsZero():
		return c.computeClockLoss(c.firstLoss), errClockLoss
	case frame.Number <= c.receivedNumber || frame.ReceivedNumber < c.confirmedNumber:
		frame.Fragments = nil
		frame.RaftMessages = slices.DeleteFunc(frame.RaftMessages, func(message *storagepb.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgApp
		})
	default:
		c.receivedNumber, c.received = frame.Number, times
		if frame.ReceivedNumber > c.confirmedNumber {
			c.confirmedNumber, c.confirmed = frame.ReceivedNumber, frameTimes{departureUs: frame.ReceivedClockUs, arrivalUs: frame.ArrivalClockUs}
			c.comparison.lastTime = c.startTime.Add(time.Duration(frame.ReceivedClockUs) * time.Microsecond)
			c.comparison.firstTime = cmp.Or(c.comparison.firstTime, c.comparison.lastTime)
		}
	}
	return 0, nil
}
