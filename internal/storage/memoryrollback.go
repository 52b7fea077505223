package storage

import (
	"fmt"
	"sort"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A leader that resumes from a snapshot of its memory appends other entries at positions that it has used, which Raft takes for
// equal ones. A peer that has restarted has no frame numbers to show that, so it has the leader verify its last entry of that
// term before it joins, or else before it sends it an append. docs/recovery.md has the argument.

// computeChecksum returns 0 if the log has no entry at this position, or a large one that is only on disk.
func (l *replicaLog) computeChecksum(at position) uint64 {
	if term, err := l.Term(at.Index); err != nil || term != at.Term || at.Index <= l.truncated.Index {
		return 0
	}
	if firstTailIndex := l.getFirstTailIndex(); at.Index >= firstTailIndex {
		return xxhash.Sum64(l.tail[at.Index-firstTailIndex].Data)
	}
	if sizeBytes, err := l.disk.GetEntryBytes(l.group, at.Index); err != nil || sizeBytes >= len(l.placeholderData) {
		return 0
	}
	entries, err := l.disk.ReadEntries(l.group, at.Index, at.Index+1, 0)
	if err != nil {
		panic(logReadError{err})
	}
	return xxhash.Sum64(entries[0].Data)
}

func (l *replicaLog) newSample(at position) *storagepb.LogSample {
	return &storagepb.LogSample{Position: encodePosition(at), Checksum: l.computeChecksum(at)}
}

// findTermEnd returns the last position of term that the log knows, if any.
func (l *replicaLog) findTermEnd(term uint64) (end position, isFound bool) {
	laterCount := sort.Search(int(l.last.Index-l.truncated.Index), func(offset int) bool {
		entryTerm, _ := l.Term(l.last.Index - uint64(offset))
		return entryTerm <= term
	})
	end.Index = l.last.Index - uint64(laterCount)
	end.Term, _ = l.Term(end.Index)
	return end, end.Term == term
}

// getLogSample returns the sample for a request to node id. It is nil once the replica has joined Raft, unless isSampleUnverified.
func (r *replica) getLogSample(id NodeID) *storagepb.LogSample {
	peer := r.findPeer(id)
	if peer == nil || (r.raft != nil && !peer.isSampleUnverified) {
		return nil
	}
	if peer.logSample == nil {
		peer.logSample = r.log.newSample(r.log.last)
	}
	return peer.logSample
}

// requestSampleVerification repeats the request and returns true if peer has led a term whose last entry in this log it has not verified.
func (r *replica) requestSampleVerification(peer *replicaPeer, report *storagepb.StateReport) bool {
	if report.LedTerm == 0 {
		return false
	}
	end, isFound := r.log.findTermEnd(report.LedTerm)
	if !isFound || end == decodePosition(report.VerifiedSample) {
		return false
	}
	peer.logSample = r.log.newSample(end)
	r.requestReport(peer.session)
	return true
}

// verifySample ends the incarnation and returns false if peer has an entry of ledTerm that this replica does not remember.
func (r *replica) verifySample(peer *replicaPeer, sample *storagepb.LogSample) bool {
	at := decodePosition(sample.GetPosition())
	if r.ledTerm == 0 || at.Term != r.ledTerm || r.log.last.Term != r.ledTerm {
		return true
	}
	if at.Index <= r.log.last.Index {
		if sample.Checksum == 0 {
			return true
		}
		if checksum := r.log.computeChecksum(at); checksum == 0 || checksum == sample.Checksum {
			return true
		}
	}
	r.incarnation.stop(fmt.Errorf("%w: it has forgotten entry %d of shard %d, which node %d holds", errMemoryRollback, at.Index, r.shard, peer.session.peer))
	return false
}

// recordMemoryRollback makes the next incarnation treat each log as an old copy, with no useful bound of its acknowledgments.
// It runs after the log writer has ended. The recorded term is below that of any later history.
func (inc *incarnation) recordMemoryRollback() error {
	for shard, r := range inc.replicas {
		r.recovery.rollbackFloor = position{Term: max(r.log.term, r.configuration.HistoryId) + minForcedGenerationStep/2}
		inc.syncRecords.setRecord(shard, syncRecord{last: r.recovery.rollbackFloor, isDetectionOnly: true})
	}
	_ = inc.syncRecords.saveRecords() // The records are needed only if the log write fails.
	var updates []raftlog.Update
	for _, r := range inc.replicas {
		update, err := r.newRollbackUpdate()
		if err != nil {
			return err
		}
		updates = append(updates, update)
	}
	return inc.log.Write(updates, true)
}

// newRollbackUpdate stores the rollbackFloor, and removes the uncommitted entries of a leader, which may be from after the snapshot.
func (r *replica) newRollbackUpdate() (update raftlog.Update, err error) {
	update = raftlog.Update{Group: r.log.group, Metadata: r.encodeMetadata()}
	switch state, _ := r.log.disk.GetState(update.Group); {
	case r.ledTerm == 0 || state.LastIndex <= r.commitIndex:
	case r.commitIndex <= state.Truncated.Index:
		update.Reset = &state.Truncated
	default: // An append replaces all later entries.
		update.Entries, err = r.log.disk.ReadEntries(update.Group, r.commitIndex, r.commitIndex+1, 0)
	}
	return update, err
}
