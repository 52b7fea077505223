package storage

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// frameOverheadBytes is what a waiting frame counts in addition to its encoded size.
	frameOverheadBytes = 512
)

// receivedFrame is a frame that counts toward inboxBytes.
type receivedFrame struct {
	*storagepb.Frame
	from      NodeID
	sizeBytes int64
}

// reserveInbox fails once the inbox exceeds its limit by slackBytes. It is safe for concurrent use.
func (inc *incarnation) reserveInbox(sizeBytes, slackBytes int64) bool {
	if inc.inboxBytes.GetUsedBytes() >= inc.inboxBytes.GetLimit()+slackBytes {
		return false
	}
	inc.inboxBytes.AddBytes(sizeBytes)
	return true
}

// enqueueFrame passes appends, heartbeats and their responses to the partitions, and the rest of the frame to the
// control task. It is safe for concurrent use.
func (inc *incarnation) enqueueFrame(from NodeID, decoded *storagepb.Frame, encodedBytes int) {
	var counter *rollback.FrameCounter
	if decoded.Recipient.GetIncarnation() == inc.id && !decoded.Recipient.IsSuperseded {
		counter = inc.memoryMonitor.FindCounter(from, decoded.Sender.Incarnation)
	}
	isUsable, err := inc.memoryMonitor.VerifyFrame(counter, decoded)
	if err != nil {
		inc.stop(err)
	}
	frame := &receivedFrame{Frame: decoded, from: from, sizeBytes: int64(encodedBytes + frameOverheadBytes)}
	// The slack exceeds the reservation for one large entry, so that cannot exclude its own fragments.
	if !isUsable || !inc.reserveInbox(frame.sizeBytes, MaxMessageBytes) {
		return
	}
	inc.dropAppendsBeforePurge(decoded)
	var messages []*storagepb.RaftMessage
	if counter != nil && counter.IsEstablished.Load() {
		messages, frame.RaftMessages = frame.RaftMessages, nil
		messages = slices.DeleteFunc(messages, func(message *storagepb.RaftMessage) bool {
			isRare := inc.findPartition(message) == nil
			if isRare {
				frame.RaftMessages = append(frame.RaftMessages, message)
			}
			return isRare
		})
	}
	needsControl := len(messages) == 0 || hasPayload(frame.Frame)
	if needsControl {
		inc.controlFrameCount.Add(1)
		inc.events.pushItem(func() { inc.handleControlFrame(frame) })
	}
	var targets partitionSet
	for index, message := range messages {
		// A replica that has just been deleted has no partition, and any can drop its message.
		p := targets.addPartition(cmp.Or(inc.findPartition(message), inc.partitions[0]))
		p.messages.pushLazily(receivedMessage{message: message, frame: frame, handlesHeader: index == 0 && !needsControl})
	}
	targets.scheduleAll()
}

func hasPayload(frame *storagepb.Frame) bool {
	return len(frame.RaftMessages)+len(frame.Notices)+len(frame.Reports)+len(frame.SnapshotChunks)+len(frame.SnapshotAcks)+
		len(frame.Fragments)+len(frame.FragmentAcks) > 0
}

// findPartition returns nil if message is for the control task. It is safe for concurrent use.
func (inc *incarnation) findPartition(message *storagepb.RaftMessage) *partition {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if shards := inc.node.shards; int(message.Shard) < len(shards) {
			if r := shards[message.Shard].replica.Load(); r != nil && r.incarnation == inc {
				return r.partition
			}
		}
	}
	return nil
}

func (inc *incarnation) handleControlFrame(frame *receivedFrame) {
	inc.controlFrameCount.Add(-1)
	inc.inboxBytes.AddBytes(-frame.sizeBytes)
	s := inc.getSession(frame.from)
	if !s.acceptFrame(frame.Frame) {
		return
	}
	s.observeHeader(frame)
	for _, fragment := range frame.Fragments {
		s.handleFragment(fragment)
	}
	for _, ack := range frame.FragmentAcks {
		s.handleFragmentAck(ack)
	}
	inc.dispatchPayload(s, frame.Frame)
}

// handleMessage drops a message whose sender has been superseded, or whose replica has been deleted, since its arrival.
func (p *partition) handleMessage(received receivedMessage) {
	inc, frame := p.incarnation, received.frame
	s := inc.sessions[frame.from]
	isAccepted := s.peerIncarnation == frame.Sender.Incarnation
	if received.handlesHeader {
		if inc.inboxBytes.AddBytes(-frame.sizeBytes); isAccepted {
			s.observeHeader(frame)
		}
	}
	if isAccepted && inc.findPartition(received.message) == p {
		inc.dispatchMessage(s, received.message)
	}
}

// observeHeader is safe for concurrent use by partitions.
func (s *peerSession) observeHeader(frame *receivedFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peerEpoch, s.receiveTick = max(s.peerEpoch, frame.Sender.Epoch), s.incarnation.getCurrentTick()
	if frame.ReceivedNumber > s.confirmedNumber {
		s.contactTick, s.confirmedNumber = s.receiveTick, frame.ReceivedNumber
	}
	s.observeLoad(frame.Frame)
	s.advanceWindow(frame)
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
	case peer != nil && (peer.isLost || r.history.isLogUnverified(peer)):
	case peer != nil && !r.history.isSuperseded() && r.membership.acceptsGeneration(peer, generation) && (peer.isVoter || !requiresVoter):
		return r, peer
	case int(shard) < len(inc.node.shards):
		inc.runExclusively(func() { s.sendNotice(inc.node.shards[shard]) })
	}
	return nil, nil
}

func (inc *incarnation) dispatchMessage(s *peerSession, message *storagepb.RaftMessage) {
	if r, peer := inc.admitMessage(s, message.Shard, message.Generation, isVoterOnly(raftpb.MessageType(message.Type))); peer != nil {
		r.handleRaftMessage(peer, message)
	}
}

// dispatchPayload delivers the messages of frame to their shards.
func (inc *incarnation) dispatchPayload(s *peerSession, frame *storagepb.Frame) {
	for _, notice := range frame.Notices {
		if int(notice.Shard) < len(inc.node.shards) {
			inc.handleNotice(s, inc.node.shards[notice.Shard], notice)
		}
	}
	for _, report := range frame.Reports {
		if r := inc.replicas[report.Shard]; r != nil && !r.history.isSuperseded() {
			r.recovery.handleReport(s.peer, report)
		}
	}
	for _, message := range frame.RaftMessages {
		inc.dispatchMessage(s, message)
	}
	for _, chunk := range frame.SnapshotChunks {
		if r, peer := inc.admitMessage(s, chunk.Shard, chunk.Generation, true); peer != nil {
			r.applier.receiver.handleChunk(peer, chunk)
		}
	}
	for _, ack := range frame.SnapshotAcks {
		if _, peer := inc.findReplicaPeer(s, ack.Shard); peer != nil && !peer.isLost {
			peer.handleSnapshotAck(ack)
		}
	}
}
