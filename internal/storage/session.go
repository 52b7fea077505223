package storage

import (
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/linkquality"
	"jubilee.example/jubilee/internal/storage/replication"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// frameTargetBytes is the payload size at which a frame is sent before the loop iteration ends.
	frameTargetBytes = 4 << 20
	// maxRetainedFrameBytes bounds the buffer that a session keeps between frames.
	maxRetainedFrameBytes = 1 << 20
	// maxFrameIntervalTicks keeps the frame numbers between two followers advancing. Those frames coincide with heartbeats.
	maxFrameIntervalTicks = 6 * heartbeatTicks
	// maxQueueTicks is the time for which appends may delay a heartbeat. See replication.SendWindow.
	maxQueueTicks = 4
	// clockVerificationTicks allows for a round trip between two followers.
	clockVerificationTicks = 3 * maxFrameIntervalTicks
)

// peerSession exchanges frames with one peer, and fences the messages of earlier incarnations of both
// nodes. It guarantees:
//
//   - An accepted frame was sent after this incarnation started, because it names this incarnation.
//   - Once an incarnation of the peer is accepted, no earlier one is accepted again. A new one must
//     echo the current epoch, which was created when its predecessor was accepted, and which an
//     incarnation that had ended by then cannot know. One that still runs, as when a node is started
//     twice, is refused because it is established, and must recover again as a new incarnation.
type peerSession struct {
	incarnation *incarnation
	peer        NodeID
	epoch       uint64
	// peerIncarnation is the accepted incarnation, or zero.
	peerIncarnation uint64
	// counter belongs to peerIncarnation. It is nil if that is zero.
	counter *rollback.FrameCounter
	// isEstablished is true once a report or a Raft message has arrived from some incarnation of the peer.
	isEstablished bool
	// refusedIncarnation is the last incarnation of a lost peer whose refusal was logged.
	refusedIncarnation uint64
	// keepAliveTick is the last tick at which a quiescent replica may have the peer as a member.
	keepAliveTick uint64
	// isHealthy means that the peer answers over a stable link, and is neither slow, hot nor catching up.
	isHealthy    bool
	grace        electionGrace
	serviceTimes peerServiceTimes
	fragmentState
	// largeFrameTick is the tick of the last received frame of half the least window. It is safe for concurrent use.
	largeFrameTick atomic.Uint64

	// mutex guards the remaining fields outside the control task.
	mutex sync.Mutex
	// peerEpoch is the latest known epoch of peerIncarnation.
	peerEpoch        uint64
	peerLoad         nodeLoad
	peerHasSlowReads bool
	link             linkquality.Link
	// receiveTick is the tick of the last accepted frame, and refusalTick that of the last one without isEligible.
	receiveTick, refusalTick uint64
	// contactTick is the last tick at which a frame has shown that the peer has received a new one, with confirmedNumber.
	contactTick, confirmedNumber uint64
	// frame collects the output of the current loop iteration. It is nil if there is none.
	frame       *storagepb.Frame
	frameBytes  int
	frameBuffer []byte
	window      replication.SendWindow
	// unacknowledgedBytes is the size of the peer's frames since the last frame to it.
	unacknowledgedBytes int64
}

// getSession creates the session if necessary. Sessions are never removed, because their epochs must not repeat.
func (inc *incarnation) getSession(peer NodeID) *peerSession {
	if inc.sessions[peer] == nil {
		inc.sessions[peer] = &peerSession{incarnation: inc, peer: peer}
		inc.links.AddLink(&inc.sessions[peer].link)
	}
	return inc.sessions[peer]
}

// addMessage is safe for concurrent use by partitions.
func (s *peerSession) addMessage(message *storagepb.RaftMessage) {
	sizeBytes := messageOverheadBytes
	for _, entry := range message.Entries {
		sizeBytes += entryOverheadBytes + len(entry.Data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// dropAppendsBeforePurge takes the departure of a frame for the time at which its appends to an empty log were made.
	if raftpb.MessageType(message.Type) == raftpb.MsgApp && message.Index > 0 {
		if isAdmitted := s.window.OfferAppend(message, sizeBytes); !isAdmitted {
			return
		}
	}
	s.appendMessage(message, sizeBytes)
}

func (s *peerSession) appendMessage(message *storagepb.RaftMessage, sizeBytes int) {
	frame := s.getFrame(sizeBytes)
	frame.RaftMessages = append(frame.RaftMessages, message)
}

// advanceWindow runs under the mutex for each accepted frame. It sends the appends for which that makes room, and
// acknowledges the peer's appends before they fill its window, even if the disk is slow.
func (s *peerSession) advanceWindow(frame *receivedFrame) {
	s.window.AcknowledgeFrames(frame.ReceivedNumber, s.link.GetShortestRoundTrip()+maxQueueTicks*s.incarnation.config.TickInterval)
	for message, sizeBytes := s.window.TakeAppend(); message != nil; message, sizeBytes = s.window.TakeAppend() {
		s.appendMessage(message, sizeBytes)
	}
	if frame.sizeBytes >= replication.MinWindowBytes/2 {
		s.largeFrameTick.Store(s.incarnation.tickCount)
	}
	//mutation:sendWindow.earlyAcknowledgment false
	if s.unacknowledgedBytes += frame.sizeBytes; s.unacknowledgedBytes >= replication.MinWindowBytes/2 {
		s.getFrame(0)
	}
}

// needsFragments reports whether an append with entries would delay heartbeats even if it were alone on the link.
// It is safe for concurrent use by partitions.
func (s *peerSession) needsFragments(entries []*raftpb.Entry) bool {
	sizeBytes := getEntriesBytes(entries)
	if sizeBytes <= maxAppendBytes || len(entries) > 1 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return sizeBytes > s.window.GetSize()
}

// getFrame returns the frame to which the caller adds a payload of about payloadBytes.
func (s *peerSession) getFrame(payloadBytes int) *storagepb.Frame {
	if s.frameBytes >= frameTargetBytes {
		s.flushFrame()
	}
	if s.frame == nil {
		s.frame = &storagepb.Frame{}
	}
	s.frameBytes += payloadBytes
	return s.frame
}

func (s *peerSession) flushFrame() {
	if s.frame != nil {
		if s.counter != nil {
			s.counter.NumberFrame(s.frame)
		}
		s.window.RecordFrame(s.frame.Number, s.frameBytes)
		s.unacknowledgedBytes = 0
		s.sendFrame(s.frame, &storagepb.Endpoint{Incarnation: s.peerIncarnation, Epoch: s.peerEpoch})
		s.frame, s.frameBytes = nil, 0
	}
}

func (s *peerSession) sendFrame(frame *storagepb.Frame, recipient *storagepb.Endpoint) {
	frame.Sender = &storagepb.Endpoint{Incarnation: s.incarnation.id, Epoch: s.epoch, IsEstablished: s.isEstablished}
	frame.Recipient = recipient
	inc := s.incarnation
	s.reportLoad(frame)
	s.frameBuffer = encodeFrame(s.frameBuffer, frame)
	if inc.config.Network.Send(s.peer, s.frameBuffer); cap(s.frameBuffer) > maxRetainedFrameBytes {
		s.frameBuffer = nil
	}
}

// acceptFrame reports whether the payload of frame may be used. If not, it answers with an empty
// frame, from which a live sender learns this incarnation and its epoch.
func (s *peerSession) acceptFrame(frame *storagepb.Frame) bool {
	inc := s.incarnation
	switch isForThisIncarnation := frame.Recipient.GetIncarnation() == inc.id; {
	case isForThisIncarnation && frame.Recipient.IsSuperseded:
		inc.stop(fmt.Errorf("node %d has accepted another process as this node, which may be running twice", s.peer))
		return false
	case isForThisIncarnation && frame.Recipient.Epoch > s.epoch:
		inc.stop(fmt.Errorf("%w: it has accepted a later incarnation of node %d", rollback.ErrMemoryRollback, s.peer))
		return false
	case isForThisIncarnation && frame.Sender.Incarnation == s.peerIncarnation:
		s.peerEpoch = max(s.peerEpoch, frame.Sender.Epoch)
	case isForThisIncarnation && frame.Recipient.Epoch == s.epoch:
		if s.peerIncarnation != 0 && frame.Sender.IsEstablished {
			s.sendFrame(&storagepb.Frame{}, &storagepb.Endpoint{Incarnation: frame.Sender.Incarnation, IsSuperseded: true})
			return false
		}
		// What Raft produced from its knowledge of the old incarnation must not reach the new one.
		for _, p := range inc.partitions {
			p.processReplicas()
		}
		s.flushFrame()
		//mutation:sendWindow.peerRestart skip
		s.window = replication.SendWindow{}
		s.resetFragments()
		s.link.ForgetStalls()
		s.epoch++
		s.contactTick, s.confirmedNumber = inc.tickCount, 0
		s.peerIncarnation, s.peerEpoch = frame.Sender.Incarnation, frame.Sender.Epoch
		s.counter = inc.memoryMonitor.ReplaceCounter(s.peer, s.peerIncarnation)
		s.getFrame(0) // Lets the peer accept this incarnation.
		for _, r := range inc.replicas {
			r.handlePeerRestart(s.peer)
		}
	case frame.Sender.Incarnation == s.peerIncarnation && frame.Sender.Epoch < s.peerEpoch:
		s.getFrame(0) // Its later epoch stops a sender that has resumed from a snapshot.
		return false
	default:
		s.sendFrame(&storagepb.Frame{}, frame.Sender)
		return false
	}
	if s.isEstablished = s.isEstablished || len(frame.Reports)+len(frame.RaftMessages) > 0; s.isEstablished {
		s.counter.IsEstablished.Store(true)
	}
	return true
}
