package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Raft takes two entries with one position for equal, but a leader that resumes from a snapshot of its memory reuses positions.
// So each message on which Raft matches two logs carries checksums. docs/internals/rollback-detection.md has the argument.

// maxSampleEntries exceeds the number of entries that a leader appends without an acknowledgment.
const maxSampleEntries = 2 * maxProposalsInFlight

var errLogConflict = errors.New("the log has entries of a leader that has resumed from a snapshot of its memory")

// conflictDetector exchanges and compares the samples of one replica.
type conflictDetector struct {
	replica *replica
	// ledTerm is the last term in which this incarnation has led, or 0 once it has received a later leader's append.
	ledTerm uint64
	// authoredTerm is the last term in which any incarnation has appended as the leader, or 0 if those entries are discarded.
	authoredTerm uint64
	// snapshotSample is the sample of the last snapshot that Raft has been given.
	snapshotSample *storagepb.LogSample
	// conflict is nil unless the replica has ended the incarnation to discard entries.
	conflict *logConflict
}

// logConflict describes the entries that a replica discards when its incarnation ends.
type logConflict struct {
	// matchedIndex is the last entry that is known to precede the conflict, or 0.
	matchedIndex uint64
	// rollbackFloor bounds the discarded entries that may be committed.
	rollbackFloor position
}

// getChecksum returns the CRC-32C of the data of an entry, without I/O.
func (l *replicaLog) getChecksum(at position) (checksum uint32, isKnown bool) {
	if end, checksums := l.truncatedSample.GetPosition().DecodePosition(), l.truncatedSample.GetChecksums(); at.Term == end.Term && end.Index-at.Index < uint64(len(checksums)) {
		return checksums[end.Index-at.Index], true
	}
	switch term, err := l.Term(at.Index); {
	case err != nil || term != at.Term || at.Index <= l.truncated.Index:
		return 0, false
	case at.Index >= l.getFirstTailIndex():
		return crc32.Checksum(l.tail[at.Index-l.getFirstTailIndex()].Data, castagnoli), true
	}
	checksum, err := l.disk.GetEntryChecksum(l.group, at.Index)
	return checksum, err == nil
}

// newSample describes the last entries through end that have its term.
func (d *conflictDetector) newSample(end position) *storagepb.LogSample {
	sample := &storagepb.LogSample{Position: storagepb.EncodePosition(end), AuthoritativeIndex: d.getKnownCommitIndex()}
	for at := end; at.Index > 0 && len(sample.Checksums) < maxSampleEntries; at.Index-- {
		checksum, isKnown := d.replica.log.getChecksum(at)
		if !isKnown {
			break
		}
		sample.Checksums = append(sample.Checksums, checksum)
	}
	return sample
}

// newLeaderSample is newSample for a follower, whose uncommitted entries an elected leader replaces.
func (d *conflictDetector) newLeaderSample(end position) *storagepb.LogSample {
	sample := d.newSample(end)
	sample.AuthoritativeIndex = end.Index
	return sample
}

// getKnownCommitIndex includes what the previous incarnation knew.
func (d *conflictDetector) getKnownCommitIndex() uint64 {
	return max(d.replica.getCommitIndex(), d.replica.recovery.PreviousCommitIndex)
}

// recordSampleMetadata adds metadata to an update that starts a term of this leader, or moves the start of the log.
func (d *conflictDetector) recordSampleMetadata(update *raftlog.Update) {
	r := d.replica
	previousTerm, previousSample := d.authoredTerm, r.log.truncatedSample
	if d.authoredTerm = max(d.authoredTerm, d.ledTerm); update.Truncate != nil {
		r.log.truncatedSample = d.newSample(*update.Truncate)
	} else if update.Reset != nil {
		r.log.truncatedSample = d.snapshotSample
	}
	if !r.isDeleted && (d.authoredTerm != previousTerm || r.log.truncatedSample != previousSample) {
		update.Metadata = r.encodeMetadata()
	}
}

// attachSample adds nothing to an append within the leader's own term, which the frame numbers protect.
func (d *conflictDetector) attachSample(message *storagepb.RaftMessage) {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp:
		if message.LogTerm != message.Term {
			message.LogSample = d.newLeaderSample(position{Index: message.Index, Term: message.LogTerm})
		}
	case raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !message.Reject {
			message.LogSample = d.newSample(d.replica.log.last)
		}
	}
}

// findConflict returns the first index at which the log has another entry than sample, and the last equal one before it. Either may be 0.
func (l *replicaLog) findConflict(sample *storagepb.LogSample) (conflictIndex, matchedIndex uint64) {
	end := sample.GetPosition().DecodePosition()
	for offset, expected := range slices.Backward(sample.GetChecksums()) {
		index := end.Index - uint64(offset)
		if checksum, isKnown := l.getChecksum(position{Index: index, Term: end.Term}); isKnown && checksum != expected {
			return index, matchedIndex
		} else if isKnown {
			matchedIndex = index
		}
	}
	return 0, matchedIndex
}

// compareSample returns the first index at which the log conflicts with a sample from peer, or 0. It ends the incarnation if
// this replica must give up its entries.
func (d *conflictDetector) compareSample(peer *replicaPeer, sample *storagepb.LogSample) (conflictIndex uint64) {
	r := d.replica
	end, cause := sample.GetPosition().DecodePosition(), errLogConflict
	conflictIndex, matchedIndex := r.log.findConflict(sample)
	switch {
	case d.hasForgottenEntry(end, conflictIndex):
		cause = rollback.ErrMemoryRollback
	case conflictIndex <= d.getKnownCommitIndex() || d.conflict != nil:
		return conflictIndex
	case conflictIndex <= sample.AuthoritativeIndex:
		d.conflict = &logConflict{matchedIndex: matchedIndex, rollbackFloor: position{Index: conflictIndex, Term: end.Term}}
	case end.Term == d.authoredTerm && peer.isVoter: // If these entries are committed, the third voter has them too.
		d.conflict = &logConflict{matchedIndex: matchedIndex, rollbackFloor: r.log.last}
	default:
		return conflictIndex
	}
	r.incarnation.stop(fmt.Errorf("%w: node %d knows other entries of shard %d through index %d", cause, peer.session.peer, r.shard, end.Index))
	return conflictIndex
}

// findAppendConflict is compareSample for the entries of earlier terms that Raft would skip, because the log has their positions.
func (d *conflictDetector) findAppendConflict(peer *replicaPeer, message *storagepb.RaftMessage) (conflictIndex uint64) {
	for offset, entry := range message.Entries {
		at := position{Index: message.Index + 1 + uint64(offset), Term: entry.Term}
		if conflictIndex != 0 || at.Term == message.Term || at.Index > d.replica.log.last.Index {
			break
		}
		conflictIndex = d.compareSample(peer, &storagepb.LogSample{
			Position: storagepb.EncodePosition(at), Checksums: []uint32{crc32.Checksum(entry.Data, castagnoli)}, AuthoritativeIndex: at.Index,
		})
	}
	return conflictIndex
}

// matchesMessage reports whether Raft may use a message that has a sample.
func (d *conflictDetector) matchesMessage(peer *replicaPeer, message *storagepb.RaftMessage) bool {
	if message.Term < d.replica.log.term {
		return true // Raft only answers with its term.
	}
	conflictIndex := d.compareSample(peer, message.LogSample)
	if conflictIndex == 0 {
		conflictIndex = d.findAppendConflict(peer, message)
	}
	// The candidate's first append will replace the voter's entries.
	isVoteOverruled := !isVoterOnly(raftpb.MessageType(message.Type)) && conflictIndex <= d.getKnownCommitIndex() && conflictIndex > message.LogSample.AuthoritativeIndex
	return isVoteOverruled || !d.reportConflict(peer, conflictIndex)
}

// reportConflict returns whether conflictIndex is set, and logs once if this replica cannot resolve the conflict.
func (d *conflictDetector) reportConflict(peer *replicaPeer, conflictIndex uint64) bool {
	r := d.replica
	if conflictIndex != 0 && !peer.isConflictLogged && r.incarnation.lifetime.Err() == nil {
		peer.isConflictLogged = true
		r.incarnation.config.Logger.Error("two replicas have conflicting logs, since a node has resumed from a snapshot of its memory; "+
			"if the shard stays down or degraded, move aside the data directory of the node whose writes you give up",
			"shard_id", r.shard, "peer_node", peer.session.peer, "conflict_index", conflictIndex, "last_index", r.log.last.Index)
	}
	return conflictIndex != 0
}
