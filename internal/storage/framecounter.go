package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A process that resumes from a snapshot of its memory keeps its incarnation, but has forgotten frames that its peers
// remember. docs/recovery.md has the argument.

// maxFrameIntervalTicks keeps the numbers between two followers advancing. Those frames coincide with heartbeats.
const maxFrameIntervalTicks = 6 * heartbeatTicks

var errMemoryRollback = errors.New("this process has resumed from an old snapshot of its memory")

// frameCounter holds the next values of the numbers in a storagepb.Frame. It is safe for concurrent use.
type frameCounter struct {
	// peerIncarnation and isEstablished are copies of those of the session.
	peerIncarnation uint64
	isEstablished   atomic.Bool

	mutex                                       sync.Mutex
	sentNumber, receivedNumber, confirmedNumber uint64
}

func (c *frameCounter) numberFrame(frame *storagepb.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sentNumber++
	frame.Number, frame.ReceivedNumber, frame.ConfirmedNumber = c.sentNumber, c.receivedNumber, c.confirmedNumber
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

// verifyNumbers ends the incarnation and returns false if frame shows that it has forgotten an earlier one. If the sender may
// have forgotten one, it removes the appends: a resumed leader would assign new entries to indexes that it has used.
func (inc *incarnation) verifyNumbers(c *frameCounter, frame *receivedFrame) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case frame.ReceivedNumber > c.sentNumber || frame.ConfirmedNumber > c.receivedNumber:
		inc.stop(fmt.Errorf("%w: node %d has exchanged later frames with it", errMemoryRollback, frame.from))
		return false
	case frame.Number <= c.receivedNumber || frame.ReceivedNumber < c.confirmedNumber:
		frame.Fragments = nil
		frame.RaftMessages = slices.DeleteFunc(frame.RaftMessages, func(message *storagepb.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgApp
		})
	default:
		c.receivedNumber, c.confirmedNumber = frame.Number, frame.ReceivedNumber
	}
	return true
}
