package storage

import (
	"bytes"
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A frame with a large entry or snapshot chunk would delay the heartbeats of all shards twice: while the Raft
// loop copies it, and while it occupies the connection. So a worker encodes it, it travels in fragments of
// which few are unacknowledged, and a worker of the recipient decodes it. To Raft it is a delayed frame.
// journal/large-records.md has the measurements.
const (
	// fragmentsPerLargeSize is Config.LargeValueBytes divided by the size of a fragment.
	fragmentsPerLargeSize = 16
	maxInflightFragments  = 4
	// fragmentTimeoutTicks is the silence after which either side abandons a large frame.
	fragmentTimeoutTicks = 4 * electionTicks
)

// largeFrame is an element of a session's queue. A replica has at most two in each session.
type largeFrame struct {
	// build runs on a worker. It returns nil if the frame is obsolete.
	build func() (*storagepb.Frame, error)
	// onDone runs on the Raft loop, unless the peer restarts first.
	onDone func(isDelivered bool)

	// data is nil until the frame has been encoded. The fields below describe its transmission.
	data                     []byte
	number                   uint64
	isAcknowledged           []bool
	sentCount, inflightCount int
	// ackTick is the tick of the last acknowledgment.
	ackTick, resendTick uint64
}

// incomingFrame is the latest large frame of a peer.
type incomingFrame struct {
	number uint64
	// fragments is nil unless some are missing. totalBytes is then reserved in inboxBytes.
	fragments                [][]byte
	missingCount, totalBytes int
	fragmentTick             uint64
	// isComplete means that its payload has been dispatched, or was abandoned.
	isComplete bool
}

// fragmentState is the part of a session that carries large frames, one at a time in each direction.
type fragmentState struct {
	// queue starts with the frame that is being encoded or sent.
	queue      []*largeFrame
	frameCount uint64
	incoming   *incomingFrame
}

func (c *Config) getFragmentBytes() int { return c.LargeValueBytes / fragmentsPerLargeSize }

func (s *peerSession) sendLargeFrame(build func() (*storagepb.Frame, error), onDone func(isDelivered bool)) {
	if s.queue = append(s.queue, &largeFrame{build: build, onDone: onDone}); len(s.queue) == 1 {
		s.startEncoding()
	}
}

func (s *peerSession) startEncoding() {
	inc, next := s.incarnation, s.queue[0]
	inc.startWorker(func() error {
		frame, err := next.build()
		var data []byte
		if frame != nil {
			frame.Sender = &storagepb.Endpoint{Incarnation: inc.id}
			data = encodeFrame(nil, frame)
		}
		inc.events.pushItem(func() {
			switch {
			case len(s.queue) == 0 || s.queue[0] != next: // The peer has restarted.
			case data == nil:
				s.finishLargeFrame(false)
			default:
				s.frameCount++
				next.data, next.number, next.ackTick = data, s.frameCount, inc.tickCount
				next.isAcknowledged = make([]bool, (len(data)-1)/inc.config.getFragmentBytes()+1)
				s.fillWindow(next)
			}
		})
		return err
	})
}

func (s *peerSession) finishLargeFrame(isDelivered bool) {
	finished := s.queue[0]
	if s.queue = slices.Delete(s.queue, 0, 1); len(s.queue) > 0 {
		s.startEncoding()
	}
	finished.onDone(isDelivered)
}

// getTransmittedFrame returns nil unless fragments are being sent.
func (s *peerSession) getTransmittedFrame() *largeFrame {
	if len(s.queue) == 0 || s.queue[0].data == nil {
		return nil
	}
	return s.queue[0]
}

func (s *peerSession) fillWindow(sent *largeFrame) {
	for ; sent.inflightCount < maxInflightFragments && sent.sentCount < len(sent.isAcknowledged); sent.sentCount++ {
		sent.inflightCount++
		s.sendFragment(sent, sent.sentCount)
	}
	sent.resendTick = s.incarnation.tickCount + minResendTicks
}

func (s *peerSession) sendFragment(sent *largeFrame, index int) {
	fragmentBytes := s.incarnation.config.getFragmentBytes()
	data := sent.data[index*fragmentBytes : min((index+1)*fragmentBytes, len(sent.data))]
	frame := s.getFrame(messageOverheadBytes + len(data))
	frame.Fragments = append(frame.Fragments, &storagepb.Fragment{FrameNumber: sent.number, Index: uint32(index), TotalBytes: uint32(len(sent.data)), Data: data})
	s.flushFrame() // A frame with the whole window would be acknowledged only as a whole.
}

func (s *peerSession) handleFragmentAck(ack *storagepb.FragmentAck) {
	sent := s.getTransmittedFrame()
	if sent == nil || sent.number != ack.FrameNumber || int(ack.Index) >= sent.sentCount {
		return
	}
	if sent.ackTick = s.incarnation.tickCount; ack.IsComplete {
		s.finishLargeFrame(true)
	} else if !sent.isAcknowledged[ack.Index] {
		sent.isAcknowledged[ack.Index] = true
		sent.inflightCount--
		s.fillWindow(sent)
	}
}

// advanceFragments runs on every tick.
func (s *peerSession) advanceFragments() {
	tick := s.incarnation.tickCount
	if s.incoming != nil && s.incoming.fragments != nil && tick > s.incoming.fragmentTick+fragmentTimeoutTicks {
		s.discardFragments()
	}
	switch sent := s.getTransmittedFrame(); {
	case sent == nil:
	case tick > sent.ackTick+fragmentTimeoutTicks:
		s.finishLargeFrame(false)
	case tick >= sent.resendTick:
		// One fragment at a time, since the others may only be queued on a slow link. If all are
		// acknowledged, the first one asks whether the frame is complete.
		s.sendFragment(sent, max(0, slices.Index(sent.isAcknowledged, false)))
		sent.resendTick = tick + max(minResendTicks, tick-sent.ackTick)
	}
}

// resetFragments forgets the frames from and to the peer's earlier incarnation.
func (s *peerSession) resetFragments() {
	s.discardFragments()
	s.queue, s.incoming = nil, nil
}

// discardFragments abandons an incomplete frame. Its sender treats that as the loss of a delivered one.
func (s *peerSession) discardFragments() {
	if received := s.incoming; received != nil && received.fragments != nil {
		s.incarnation.inboxBytes.AddBytes(-int64(received.totalBytes))
		received.fragments, received.isComplete = nil, true
	}
}

func (s *peerSession) handleFragment(fragment *storagepb.Fragment) {
	inc, totalBytes, fragmentBytes := s.incarnation, int(fragment.TotalBytes), s.incarnation.config.getFragmentBytes()
	if s.incoming == nil || fragment.FrameNumber > s.incoming.number {
		s.discardFragments()
		if totalBytes == 0 || totalBytes > MaxMessageBytes || !inc.reserveInbox(int64(totalBytes), 0) {
			return
		}
		count := (totalBytes-1)/fragmentBytes + 1
		s.incoming = &incomingFrame{number: fragment.FrameNumber, fragments: make([][]byte, count), missingCount: count, totalBytes: totalBytes}
	}
	received, index := s.incoming, int(fragment.Index)
	if fragment.FrameNumber != received.number {
		return
	}
	received.fragmentTick = inc.tickCount
	if index < len(received.fragments) && received.fragments[index] == nil && len(fragment.Data) == min(fragmentBytes, received.totalBytes-index*fragmentBytes) {
		received.fragments[index] = fragment.Data
		if received.missingCount--; received.missingCount == 0 {
			s.startDecoding(received)
		}
	}
	s.acknowledgeFragment(received, fragment.Index)
}

func (s *peerSession) acknowledgeFragment(received *incomingFrame, index uint32) {
	frame := s.getFrame(messageOverheadBytes)
	frame.FragmentAcks = append(frame.FragmentAcks, &storagepb.FragmentAck{FrameNumber: received.number, Index: index, IsComplete: received.isComplete})
}

// startDecoding reports completion only after the dispatch, so that the sender's next append does not overtake the frame.
func (s *peerSession) startDecoding(received *incomingFrame) {
	inc, fragments := s.incarnation, received.fragments
	received.fragments = nil
	inc.startWorker(func() error {
		frame := inc.node.decodeReceivedFrame(s.peer, bytes.Join(fragments, nil))
		inc.events.pushItem(func() {
			if inc.inboxBytes.AddBytes(-int64(received.totalBytes)); s.incoming != received {
				return
			}
			if frame != nil {
				inc.dispatchPayload(s, frame)
			}
			received.isComplete = true
			s.acknowledgeFragment(received, 0)
		})
		return nil
	})
}
