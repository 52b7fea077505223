package storage

import (
	"cmp"
	"context"
	"errors"
	"sort"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A replica that has restarted has no frame numbers to show that its leader has resumed from a snapshot of its memory. So before it
// joins, it has the leader verify the furthest entry of that term in any log. docs/internals/rollback-detection.md has the argument.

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

// completeReport adds the samples that answer request.
func (d *conflictDetector) completeReport(report *recovery.Report, request *storagepb.ConfigurationNotice) {
	report.LedTerm, report.LastSample = d.ledTerm, d.newSample(d.replica.log.last)
	report.VerifiedSample = cmp.Or(request.LedTermSample, request.LastSample).GetPosition()
	peerLast := request.LastSample.GetPosition().DecodePosition()
	if end, isFound := d.replica.log.findTermEnd(peerLast.Term); isFound {
		report.CommonSample = d.newSample(position{Index: min(end.Index, peerLast.Index), Term: end.Term})
	}
}

// findFurthestSample returns the last entry of term in this log or at the end of a reported one, or nil.
func (d *conflictDetector) findFurthestSample(leader *replicaPeer, term uint64) (furthest *storagepb.LogSample) {
	r := d.replica
	if end, isFound := r.log.findTermEnd(term); isFound {
		furthest = d.newSample(end)
	}
	for _, peer := range r.peers {
		sample := r.recovery.getReport(peer).GetLastSample()
		if peer != leader && sample.GetPosition().GetTerm() == term && sample.Position.Index > furthest.GetPosition().GetIndex() {
			furthest = sample
		}
	}
	return furthest
}

// requestSampleVerification reports whether a peer that has led has yet to verify its ledTermSample. That is selected once, so
// that it does not follow a growing log.
func (d *conflictDetector) requestSampleVerification() (isPending bool) {
	r := d.replica
	for _, peer := range r.peers {
		report := r.recovery.getReport(peer)
		if report.GetLedTerm() == 0 {
			continue
		}
		isNewTerm := peer.ledTermSample.GetPosition().GetTerm() != report.LedTerm
		if isNewTerm {
			peer.ledTermSample = d.findFurthestSample(peer, report.LedTerm)
		}
		if peer.ledTermSample != nil && peer.ledTermSample.Position.DecodePosition() != report.VerifiedSample.DecodePosition() {
			if isPending = true; isNewTerm {
				r.recovery.requestReport(peer.session)
			}
		}
	}
	return isPending
}

// hasForgottenEntry reports whether a sample through end, which conflicts at conflictIndex or 0, has an entry that this
// incarnation has appended and does not remember.
func (d *conflictDetector) hasForgottenEntry(end position, conflictIndex uint64) bool {
	return d.ledTerm != 0 && end.Term == d.ledTerm && d.replica.log.last.Term == d.ledTerm && (conflictIndex != 0 || end.Index > d.replica.log.last.Index)
}

// recordRollback makes the next incarnation treat each log with a conflict as an old copy. After rollback.ErrMemoryRollback all logs are,
// with no useful bound of their acknowledgments: the recorded term is merely below that of any later history. It runs after
// the log writer has ended.
func (inc *incarnation) recordRollback() error {
	var updates []raftlog.Update
	for shard, r := range inc.replicas {
		switch {
		case errors.Is(context.Cause(inc.lifetime), rollback.ErrMemoryRollback):
			r.recovery.RecordMemoryRollback(r.describeLog())
		case r.conflicts.conflict != nil:
			r.recovery.RecordDiscardedEntries(r.describeLog(), r.conflicts.conflict.rollbackFloor)
		default:
			continue
		}
		inc.syncRecords.setRecord(shard, recovery.SyncRecord{Last: r.recovery.RollbackFloor, IsDetectionOnly: true})
		update, err := r.conflicts.newRollbackUpdate()
		if err != nil {
			return err
		}
		updates = append(updates, update)
	}
	if len(updates) == 0 {
		return nil
	}
	_ = inc.syncRecords.saveRecords() // The log write stores the same floors.
	return inc.log.Write(updates, true)
}

// newRollbackUpdate stores the rollbackFloor, and removes the entries of a conflict.
func (d *conflictDetector) newRollbackUpdate() (update raftlog.Update, err error) {
	r := d.replica
	if update.Group = r.log.group; d.conflict != nil {
		keptIndex := max(d.conflict.matchedIndex, d.getKnownCommitIndex())
		switch state, _ := r.log.disk.GetState(update.Group); {
		case state.LastIndex <= keptIndex:
		case keptIndex <= state.Truncated.Index:
			update.Reset = &state.Truncated
		default: // An append replaces all later entries.
			update.Entries, err = r.log.disk.ReadEntries(update.Group, keptIndex, keptIndex+1, 0)
		}
		if d.authoredTerm = 0; r.membership.proposed.GetPosition().GetIndex() > keptIndex {
			r.membership.proposed = nil // Another entry will have its position.
		}
	}
	update.Metadata = r.encodeMetadata()
	return update, err
}

func (inc *incarnation) startPauseDetection() {
	inc.memoryMonitor.LastRunTime.Store(new(rollback.ReadClock()))
	inc.startWorker(func() error {
		inc.memoryMonitor.UpdateRunTime(inc.lifetime)
		return nil
	})
}
