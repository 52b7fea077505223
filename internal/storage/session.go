package storage

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// maxInboxBytes bounds the frames that wait for the Raft loop. Further ones are dropped.
	maxInboxBytes = 256 << 20
	// frameOverheadBytes is what a waiting frame counts in addition to its encoded size.
	frameOverheadBytes = 512
	// frameTargetBytes is the payload size at which a frame is sent before the loop iteration ends.
	frameTargetBytes = 4 << 20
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
	// peerIncarnation is the accepted incarnation, or zero. peerEpoch is its latest known epoch.
	peerIncarnation, peerEpoch uint64
	// isEstablished is storagepb.Endpoint.IsEstablished.
	isEstablished bool
	// refusedIncarnation is the last incarnation of a lost peer whose refusal was logged.
	refusedIncarnation uint64
	peerLoad           nodeLoad
	roundTrips         roundTripMeter
	// receiveTick is the tick of the last accepted frame, and refusalTick that of the last one without isEligible.
	receiveTick, refusalTick uint64
	fragmentState

	// frame collects the output of the current loop iteration. It is nil if there is none.
	frame      *storagepb.Frame
	frameBytes int
	// Unless isFrameUrgent, frame may outlast the iteration. See lazyfollower.go.
	isFrameUrgent bool
	delayedSince  time.Time
}

// getSession creates the session if necessary. Sessions are never removed, because their epochs must not repeat.
func (inc *incarnation) getSession(peer NodeID) *peerSession {
	if inc.sessions[peer] == nil {
		inc.sessions[peer] = &peerSession{incarnation: inc, peer: peer}
	}
	return inc.sessions[peer]
}

// getFrame returns the frame to which the caller adds a payload of about payloadBytes.
func (s *peerSession) getFrame(payloadBytes int) *storagepb.Frame {
	return s.growFrame(payloadBytes, true)
}

func (s *peerSession) growFrame(payloadBytes int, isUrgent bool) *storagepb.Frame {
	if s.frameBytes >= frameTargetBytes {
		s.flushFrame()
	}
	if s.frame == nil {
		s.frame = &storagepb.Frame{}
	}
	s.frameBytes, s.isFrameUrgent = s.frameBytes+payloadBytes, s.isFrameUrgent || isUrgent
	return s.frame
}

func (s *peerSession) flushFrame() {
	if s.frame != nil {
		s.sendFrame(s.frame, &storagepb.Endpoint{Incarnation: s.peerIncarnation, Epoch: s.peerEpoch})
		s.frame, s.frameBytes, s.isFrameUrgent, s.delayedSince = nil, 0, false, time.Time{}
	}
}

func (s *peerSession) sendFrame(frame *storagepb.Frame, recipient *storagepb.Endpoint) {
	frame.Sender = &storagepb.Endpoint{Incarnation: s.incarnation.id, Epoch: s.epoch, IsEstablished: s.isEstablished}
	frame.Recipient = recipient
	inc := s.incarnation
	s.reportLoad(frame)
	inc.frameBuffer = encodeFrame(inc.frameBuffer, frame)
	inc.config.Network.Send(s.peer, inc.frameBuffer)
}

// acceptFrame reports whether the payload of frame may be used. If not, it answers with an empty
// frame, from which a live sender learns this incarnation and its epoch.
func (s *peerSession) acceptFrame(frame *storagepb.Frame) bool {
	inc := s.incarnation
	switch isForThisIncarnation := frame.Recipient.GetIncarnation() == inc.id; {
	case isForThisIncarnation && frame.Recipient.IsSuperseded:
		inc.stop(fmt.Errorf("node %d has accepted another process as this node, which may be running twice", s.peer))
		return false
	case isForThisIncarnation && frame.Sender.Incarnation == s.peerIncarnation:
		s.peerEpoch = max(s.peerEpoch, frame.Sender.Epoch)
	case isForThisIncarnation && frame.Recipient.Epoch == s.epoch:
		if s.peerIncarnation != 0 && frame.Sender.IsEstablished {
			s.sendFrame(&storagepb.Frame{}, &storagepb.Endpoint{Incarnation: frame.Sender.Incarnation, IsSuperseded: true})
			return false
		}
		// What Raft produced from its knowledge of the old incarnation must not reach the new one.
		inc.processReplicas()
		s.flushFrame()
		s.resetFragments()
		s.epoch++
		s.peerIncarnation, s.peerEpoch = frame.Sender.Incarnation, frame.Sender.Epoch
		s.getFrame(0) // Lets the peer accept this incarnation.
		for _, r := range inc.replicas {
			r.handlePeerRestart(s.peer)
		}
	default:
		s.sendFrame(&storagepb.Frame{}, frame.Sender)
		return false
	}
	s.isEstablished = s.isEstablished || len(frame.Reports)+len(frame.RaftMessages) > 0
	return true
}

// reserveInbox is safe for concurrent use.
func (inc *incarnation) reserveInbox(sizeBytes int64) bool {
	if inc.inboxBytes.Add(sizeBytes) > maxInboxBytes {
		inc.inboxBytes.Add(-sizeBytes)
		return false
	}
	return true
}

// enqueueFrame is safe for concurrent use.
func (inc *incarnation) enqueueFrame(from NodeID, frame *storagepb.Frame, encodedBytes int) {
	sizeBytes := int64(encodedBytes + frameOverheadBytes)
	if !inc.reserveInbox(sizeBytes) {
		return
	}
	inc.events.pushItem(func() {
		inc.inboxBytes.Add(-sizeBytes)
		if s := inc.getSession(from); s.acceptFrame(frame) {
			inc.dispatchFrame(s, frame)
		}
	})
}

// findReplicaPeer returns a nil peer unless both nodes have a replica of shard.
func (inc *incarnation) findReplicaPeer(s *peerSession, shard uint32) (*replica, *replicaPeer) {
	if r := inc.replicas[shard]; r != nil {
		return r, r.findPeer(s.peer)
	}
	return nil, nil
}

// admitMessage returns the recipient and the sender of a message, or a nil peer if it must be dropped. If
// the cause is a difference in configuration, it starts an exchange of them.
func (inc *incarnation) admitMessage(s *peerSession, shard uint32, generation uint64, requiresVoter bool) (*replica, *replicaPeer) {
	switch r, peer := inc.findReplicaPeer(s, shard); {
	case peer != nil && peer.isLost:
	case peer != nil && r.acceptsGeneration(peer, generation) && (peer.isVoter || !requiresVoter):
		return r, peer
	case int(shard) < len(inc.node.shards):
		s.sendNotice(inc.node.shards[shard])
	}
	return nil, nil
}

func (inc *incarnation) dispatchFrame(s *peerSession, frame *storagepb.Frame) {
	s.receiveTick = inc.tickCount
	s.observeLoad(frame)
	for _, fragment := range frame.Fragments {
		s.handleFragment(fragment)
	}
	for _, ack := range frame.FragmentAcks {
		s.handleFragmentAck(ack)
	}
	inc.dispatchPayload(s, frame)
}

// dispatchPayload delivers the messages of frame to their shards.
func (inc *incarnation) dispatchPayload(s *peerSession, frame *storagepb.Frame) {
	for _, notice := range frame.Notices {
		if int(notice.Shard) < len(inc.node.shards) {
			inc.handleNotice(s, inc.node.shards[notice.Shard], notice)
		}
	}
	for _, report := range frame.Reports {
		if r := inc.replicas[report.Shard]; r != nil {
			r.handleReport(s.peer, report)
		}
	}
	for _, message := range frame.RaftMessages {
		if r, peer := inc.admitMessage(s, message.Shard, message.Generation, isVoterOnly(raftpb.MessageType(message.Type))); peer != nil {
			r.handleRaftMessage(peer, message)
		}
	}
	for _, chunk := range frame.SnapshotChunks {
		if r, peer := inc.admitMessage(s, chunk.Shard, chunk.Generation, true); peer != nil {
			r.handleSnapshotChunk(peer, chunk)
		}
	}
	for _, ack := range frame.SnapshotAcks {
		if _, peer := inc.findReplicaPeer(s, ack.Shard); peer != nil && !peer.isLost {
			peer.handleSnapshotAck(ack)
		}
	}
}
