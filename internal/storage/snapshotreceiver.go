package storage

import (
	"cmp"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/catchup"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// Each round of a transfer ends in a committed state, which the receiver installs as a snapshot of its own. So a
// replica whose link is slower than the writes holds a whole copy. journal/bug-slow-rebuild-never-ends.md has the argument.

// snapshotRound is what Raft needs to know of a round.
type snapshotRound struct {
	state  *storagepb.ShardState
	sample *storagepb.LogSample
}

func (s *snapshotRound) getIndex() uint64 { return s.state.GetApplied().GetIndex() }

// incomingSnapshot is the latest transfer that an applier has seen.
type incomingSnapshot struct {
	shard                uint32
	term, transferNumber uint64
	round                snapshotRound
	roundNumber          int
	isIncremental        bool
	// writer is nil, and chunkCount zero, unless the transfer is in progress.
	writer     *engine.SnapshotWriter
	chunkCount uint64
	// startTime and chunkTime are when the first and the latest chunk arrived.
	startTime, chunkTime time.Time
}

// snapshotReceiver stages the incoming snapshots of one replica, on the goroutine of its applier.
type snapshotReceiver struct {
	applier   *applier
	incoming  incomingSnapshot
	admission snapshotAdmission
	// The staging counts differ while incoming has a writer. They are safe for concurrent use.
	startedStagingCount, endedStagingCount atomic.Uint64
}

// isStaging may be called by the Raft loop while the applier's goroutine is idle.
func (s *snapshotReceiver) isStaging() bool { return s.incoming.writer != nil }

// handleChunk runs on the Raft loop, and stages a chunk on the applier. A snapshot is committed state, so the engine
// installs it whether or not Raft still needs it, and Raft learns of it afterwards.
func (s *snapshotReceiver) handleChunk(peer *replicaPeer, chunk *storagepb.SnapshotChunk) {
	r := s.applier.replica
	if r.raft == nil || r.queuedChunkBytes >= maxWindowBytes || chunk.Term < r.log.term || r.conflicts.reportConflict(peer, r.conflicts.compareSample(peer, chunk.LogSample)) {
		return
	}
	sizeBytes := messageOverheadBytes + chunk.SizeVT()
	if r.queuedChunkBytes += sizeBytes; r.isVoter {
		r.incarnation.catchUpTick = r.incarnation.tickCount
	}
	inc, senderIncarnation := r.incarnation, peer.session.peerIncarnation
	r.applier.tasks.pushItem(func() error {
		ack, installed, err := s.stageChunk(chunk)
		if err != nil {
			return err
		}
		inc.events.pushItem(func() {
			r.queuedChunkBytes -= sizeBytes
			if r.isDeleted || peer.session.peerIncarnation != senderIncarnation {
				return
			}
			if ack.IsComplete {
				installed = snapshotRound{chunk.State, chunk.LogSample}
			}
			//mutation:snapshot.earlierRound and ack.IsComplete
			if installed.state != nil {
				r.conflicts.snapshotSample = installed.sample
				r.stepRaft(&raftpb.Message{
					Type: raftpb.MsgSnap.Enum(), From: &peer.session.peer, To: &inc.config.NodeID, Term: &chunk.Term,
					Snapshot: r.log.newSnapshot(installed.state.GetApplied().DecodePosition()),
				})
			}
			frame := peer.session.getFrame(messageOverheadBytes)
			frame.SnapshotAcks = append(frame.SnapshotAcks, ack)
		})
		return nil
	})
}

// stageChunk also returns the previous round if chunk has ended it.
func (s *snapshotReceiver) stageChunk(chunk *storagepb.SnapshotChunk) (ack *storagepb.SnapshotAck, previous snapshotRound, err error) {
	a := s.applier
	ack = &storagepb.SnapshotAck{Shard: chunk.Shard, TransferNumber: chunk.TransferNumber, AppliedIndex: a.appliedIndex.Load()}
	incoming, round := &s.incoming, snapshotRound{chunk.State, chunk.LogSample}
	order := cmp.Or(cmp.Compare(chunk.Term, incoming.term), cmp.Compare(chunk.TransferNumber, incoming.transferNumber))
	//mutation:snapshot.repeatedChunk false
	if order == 0 && chunk.SequenceNumber < incoming.chunkCount { // Its round may be installed, but the transfer is not complete.
		ack.ChunkCount = incoming.chunkCount
		return ack, previous, nil
	}
	if ack.IsComplete = round.getIndex() <= a.appliedIndex.Load(); ack.IsComplete || order < 0 {
		return ack, previous, nil
	}
	if order > 0 {
		s.discardIncoming()
		s.startedStagingCount.Add(1)
		writer := a.store.NewSnapshotWriter(encodeMessage(chunk.State))
		*incoming = incomingSnapshot{shard: chunk.Shard, term: chunk.Term, transferNumber: chunk.TransferNumber, round: round, writer: writer, startTime: time.Now()}
	}
	if incoming.writer == nil || chunk.SequenceNumber != incoming.chunkCount {
		ack.ChunkCount = incoming.chunkCount
		return ack, previous, nil
	}
	if round.getIndex() != incoming.round.getIndex() {
		if previous, err = incoming.round, s.installRound(); err != nil {
			return nil, previous, err
		}
		incoming.round, incoming.roundNumber = round, incoming.roundNumber+1
	}
	if previous.state != nil || chunk.IsIncremental && !incoming.isIncremental {
		incoming.writer.Discard()
		incoming.writer, incoming.isIncremental = a.store.NewIncrementalWriter(encodeMessage(chunk.State)), true
	}
	if incoming.chunkTime = time.Now(); a.replica.isMovePaused() || a.mayPredatePurge(chunk) || !s.admission.admitChunk(incoming, chunk) {
		s.discardIncoming()
		return ack, previous, nil
	}
	for _, record := range chunk.Records {
		if err := incoming.writer.AddEntry(record.Key, kv.Version(record.Version), record.Value); err != nil {
			return nil, previous, err
		}
	}
	incoming.chunkCount++
	if !chunk.IsUrgent {
		_, delay := a.replica.incarnation.node.catchUpPacer.ReserveBytes(catchup.Incoming, getLimitedBytes(chunk.SizeVT(), incoming.roundNumber))
		ack.DelayNanoseconds = int64(delay)
	}
	if ack.ChunkCount, ack.IsComplete = incoming.chunkCount, chunk.IsLast; chunk.IsLast {
		defer s.discardIncoming()
		err = s.installRound()
	}
	return ack, previous, err
}

// installRound requires that the current round is whole. The applier has discarded it if the log has reached its index.
func (s *snapshotReceiver) installRound() error {
	a := s.applier
	incoming, node := &s.incoming, a.replica.incarnation.node
	index := incoming.round.getIndex()
	if err := a.store.InstallSnapshot(incoming.writer); err != nil {
		return err
	}
	a.configuration, s.admission.overflowBytes = incoming.round.state.Configuration, 0
	a.appliedIndex.Store(index)
	node.installedSnapshotCount.Add(1)
	node.config.Logger.Info("installed a snapshot", "shard_id", incoming.shard, "applied_index", index,
		"is_incremental", incoming.isIncremental, "round_number", incoming.roundNumber+1)
	return nil
}

// discardIncoming ends the incoming transfer, if there is one, and releases its files and its reservation.
func (s *snapshotReceiver) discardIncoming() {
	if !s.isStaging() {
		return
	}
	s.incoming.writer.Discard()
	s.endedStagingCount.Add(1)
	s.admission.releaseSpace()
	s.incoming.writer, s.incoming.chunkCount = nil, 0
}

// reclaimIdleSnapshot runs on each tick of the Raft loop, because a sender does not announce that it has abandoned a transfer.
func (s *snapshotReceiver) reclaimIdleSnapshot() {
	a := s.applier
	r, inc := a.replica, a.replica.incarnation
	if r.queuedApplyCount > 0 || r.queuedChunkBytes > 0 || !s.isStaging() {
		return
	}
	r.queuedChunkBytes += messageOverheadBytes // The Raft loop must not read s.incoming meanwhile.
	a.tasks.pushItem(func() error {
		hasTimedOut := time.Since(s.incoming.chunkTime) > stagingTimeoutTicks*inc.config.TickInterval
		mustYield := hasTimedOut && (inc.isSpaceLow() || a.activePurgeCount.Load() > 0 || inc.node.isAnySnapshotRefused())
		isAdmitted := !r.isMovePaused() && !mustYield && s.admission.admitChunk(&s.incoming, nil)
		if !isAdmitted {
			s.discardIncoming()
		}
		inc.events.pushItem(func() { r.queuedChunkBytes -= messageOverheadBytes })
		return nil
	})
}
