package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The configuration of a history outlasts its data, in placement tables and on nodes with empty disks. So that configuration
// alone only fences a replica of an earlier history. Such a superseded replica keeps its log, and accepts no Raft message or
// report, as in a partition. It is replaced once a node states that it has the later history's data, or an operator forces
// a still later history, which can start from this log.

// isSuperseded is true from the moment at which the node learns of the later history, before any reconciliation.
func (h *historyGuard) isSuperseded() bool {
	r := h.replica
	laterID := r.hosted.configuration.HistoryId
	return laterID > max(r.configuration.HistoryId, r.hosted.confirmedHistoryID, r.log.last.Term) && r.log.last.Index > 0
}

// hasHistoryData returns ConfigurationNotice.HasHistoryData for s.configuration.
func (s *hostedShard) hasHistoryData() bool {
	r := s.replica.Load()
	return r != nil && s.configuration.HistoryId > 0 && r.configuration.HistoryId == s.configuration.HistoryId &&
		(r.log.last.Index > 0 || slices.Contains(r.configuration.BootstrapIncarnations, r.incarnation.id))
}

// confirmHistory lets the history with historyID replace a superseded replica.
func (inc *incarnation) confirmHistory(hosted *hostedShard, historyID uint64) {
	if historyID > hosted.confirmedHistoryID {
		hosted.confirmedHistoryID = historyID
		inc.reconcileReplica(hosted)
	}
}

// searchForLaterHistory sends the replica's own configuration to the members of the later one, who answer with a notice.
func (h *historyGuard) searchForLaterHistory() {
	r := h.replica
	inc := r.incarnation
	for _, member := range r.hosted.configuration.Members {
		if member.Node != inc.config.NodeID {
			s := inc.getSession(member.Node)
			s.sendNotice(r.hosted) // A node with an empty disk must not adopt the earlier configuration.
			frame := s.getFrame(messageOverheadBytes)
			frame.Notices = append(frame.Notices, &storagepb.ConfigurationNotice{Shard: r.shard, Configuration: r.configuration})
		}
	}
}

// newSupersededStatus describes a replica that has lost all data of the later history.
func (h *historyGuard) newSupersededStatus() ShardStatus {
	r := h.replica
	return ShardStatus{
		Shard: int(r.shard), Role: RoleRecovering, Term: r.log.term, LastTerm: r.log.last.Term, LastIndex: r.log.last.Index, IsIncomplete: true, IsQuorumIncomplete: true,
		Configuration: r.description, SupersedingConfiguration: new(describeConfiguration(r.hosted.configuration)),
		LacksKnownCommit: r.knownCommits.lacksKnownCommit(),
	}
}
