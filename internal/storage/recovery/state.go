package recovery

import (
	"cmp"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// State is what a replica knows of the completeness of its own log. EncodeMetadata has the part that is stored.
type State struct {
	// Floor is that of the latest Decision to join.
	Floor Position
	// IsCaughtUp means that the log on disk has reached Floor.
	IsCaughtUp bool
	// IsDiskCurrent means that a SyncRecord has proved that the disk has everything that the replica has acknowledged.
	IsDiskCurrent bool
	// IsDiskVerified means the same for the acknowledgments of this machine, provided that the record has not been restored.
	IsDiskVerified bool
	// RebuildFloor is the floor of a replica that had lost its data. It is stored before the first entry of the
	// rebuild, so that a restart does not take a partial log for a complete one.
	RebuildFloor Position
	// RollbackFloor is set if the disk is proved old. No committed entry that the replica has acknowledged is beyond it.
	RollbackFloor Position
	// PreviousCommitIndex is that of a SyncRecord that matches the log.
	PreviousCommitIndex uint64
	// CopiedHistoryID is nil, or the history in which the replica was opened from copied files.
	CopiedHistoryID *uint64
	// ClaimCount counts the disk claims of peers that the replica has stored.
	ClaimCount uint32
	// lostCommitIndex is that of the SyncRecord that has set RollbackFloor.
	lostCommitIndex uint64
}

// DecodeState is the inverse of EncodeMetadata, for a replica of the history with historyID.
func DecodeState(metadata *storagepb.ReplicaMetadata, historyID uint64) State {
	s := State{RebuildFloor: metadata.RebuildFloor.DecodePosition(), RollbackFloor: metadata.RollbackFloor.DecodePosition(), ClaimCount: metadata.ClaimCount}
	if metadata.IsUnconfirmedCopy {
		s.CopiedHistoryID = &historyID
	}
	return s
}

// EncodeMetadata returns the configuration and the fields of s that must outlast a restart.
func (s *State) EncodeMetadata(log Log) *storagepb.ReplicaMetadata {
	return &storagepb.ReplicaMetadata{
		Committed: log.Configuration, IsUnconfirmedCopy: s.IsUnconfirmedCopy(log), ClaimCount: s.ClaimCount,
		RebuildFloor: storagepb.EncodePosition(s.RebuildFloor), RollbackFloor: storagepb.EncodePosition(s.RollbackFloor),
	}
}

// NewReport returns the fields of a report that follow from s and log.
func (s *State) NewReport(log Log) *Report {
	rollbackFloor, lostCommitIndex := s.getRollback(log)
	return &Report{
		Generation: log.Configuration.Generation, Term: log.Term, Last: storagepb.EncodePosition(log.Last),
		IsCaughtUp: s.IsCaughtUp, IsDiskCurrent: s.IsDiskCurrent, IsDiskUnverified: !s.IsDiskVerified,
		IsIncomplete: s.IsIncomplete(log), IsUnconfirmedCopy: s.IsUnconfirmedCopy(log),
		RollbackFloor: storagepb.EncodePosition(rollbackFloor), LostCommitIndex: lostCommitIndex,
	}
}

// IsIncomplete reports whether the replica knows that log may lack entries that it has acknowledged, and has no bound of them.
func (s *State) IsIncomplete(log Log) bool {
	c := log.Configuration
	//mutation:five.lostCreator false 2,3 of 3
	needsEveryVoter := c.HasTwoVoters() || (c.IsUnanimous && !c.IsJoint())
	switch {
	case log.IsVoter && needsEveryVoter && log.Last.IsBefore(c.Position.DecodePosition()):
		return true // That entry needed the acknowledgment of this voter.
	case s.IsCaughtUp:
		return false
	case log.Last.Index == 0 && (log.Term < max(c.HistoryId, 1) || c.Position.GetIndex() > 0):
		return true // An empty log with a term is intact during the first election.
	default:
		return log.Last.IsBefore(s.RebuildFloor)
	}
}

// IsRolledBack reports whether log ends before RollbackFloor. A later history voids that floor.
func (s *State) IsRolledBack(log Log) bool {
	return !s.IsCaughtUp && s.RollbackFloor.Term >= log.Configuration.HistoryId && log.Last.IsBefore(s.RollbackFloor)
}

// getRollback returns zeros unless IsRolledBack.
func (s *State) getRollback(log Log) (floor Position, lostCommitIndex uint64) {
	if !s.IsRolledBack(log) {
		return Position{}, 0
	}
	return s.RollbackFloor, s.lostCommitIndex
}

// HasLostData reports whether the replica must be rebuilt.
func (s *State) HasLostData(log Log) bool { return s.IsIncomplete(log) || s.IsRolledBack(log) }

// IsUnconfirmedCopy reports whether the files are copies, and the replica has neither caught up nor entered a later history.
func (s *State) IsUnconfirmedCopy(log Log) bool {
	return s.CopiedHistoryID != nil && *s.CopiedHistoryID == log.Configuration.HistoryId && !s.IsCaughtUp
}

// RecordMemoryRollback marks log as an old copy with no useful bound of its acknowledgments. The recorded term is
// merely below that of any later history.
func (s *State) RecordMemoryRollback(log Log) {
	s.RollbackFloor = Position{Term: max(log.Term, log.Configuration.HistoryId) + MinHistoryStep/2}
}

// RecordDiscardedEntries marks log as an old copy that may lack committed entries through last.
func (s *State) RecordDiscardedEntries(log Log, last Position) {
	floor, _ := s.getRollback(log)
	s.RollbackFloor = floor.SelectLater(last)
}

// SyncRecord is the state of a log after a sync, which is kept outside the disk. The zero value means no record.
type SyncRecord struct {
	Generation, Term uint64
	Last             Position
	// CommitIndex is a lower bound of the shard's commit index.
	CommitIndex uint64
	// ClaimCount is State.ClaimCount.
	ClaimCount uint32
	// IsDetectionOnly means that the record can prove a disk old, but never current.
	IsDetectionOnly bool
	// IsIncomplete means that the node may have acknowledged entries beyond Last, on another disk and before its first record.
	IsIncomplete bool
}

// IsOfLaterHistory reports whether log has entries, and belongs to a history before that of record.
func (record SyncRecord) IsOfLaterHistory(log Log) bool {
	return log.Last.Index > 0 && isOfLaterHistory(record.Last, log.Term)
}

// RevokeProof returns a record that can prove a disk old, but neither proves it current nor overrides the detection of copies.
func (record SyncRecord) RevokeProof() SyncRecord {
	//mutation:origin.image false
	record.IsDetectionOnly = true
	//mutation:origin.copy false
	record.IsIncomplete = true
	return record
}

// NewSyncRecord describes log. Only one of two voters needs a proof that its disk is current, and has one if its log
// has everything that it has ever acknowledged.
func (s *State) NewSyncRecord(log Log, commitIndex uint64, hasJoined bool) SyncRecord {
	rollbackFloor, lostCommitIndex := s.getRollback(log)
	//mutation:record.abandonedCommit false
	if isOfLaterHistory(rollbackFloor, log.Term) {
		commitIndex = 0 // The record describes that history, which reuses the indexes of this log.
	}
	isComplete := s.IsCaughtUp || s.IsDiskCurrent || (hasJoined && !log.Last.IsBefore(s.Floor))
	return SyncRecord{
		Generation: log.Configuration.Generation, Term: log.Term, Last: cmp.Or(rollbackFloor, log.Last), ClaimCount: s.ClaimCount,
		CommitIndex: max(commitIndex, lostCommitIndex), IsIncomplete: !isComplete && !s.IsDiskVerified,
		IsDetectionOnly: !isComplete || !log.IsVoter || !log.Configuration.HasTwoVoters(),
	}
}

// VerifyDisk compares a log that has just been read from the disk with the record of the previous incarnation.
func (s *State) VerifyDisk(log Log, record SyncRecord) {
	switch c := log.Configuration; {
	case record == SyncRecord{}:
	case !log.Last.IsBefore(record.Last):
		// One of two voters records its vote before any entry of that term. So a later entry was written on another machine.
		isRecordCurrent := !record.IsDetectionOnly && record.Generation >= c.HistoryId && log.Last.Term <= record.Term
		hasRecordedState := c.Generation >= record.Generation && log.Term >= record.Term
		s.IsDiskCurrent = isRecordCurrent && hasRecordedState
		//mutation:durable.incomplete true 2 of 4
		//mutation:durable.vote true 3 of 4
		//mutation:durable.claim true 4 of 4
		s.IsDiskVerified = s.IsDiskVerified || (!record.IsIncomplete && hasRecordedState && s.ClaimCount >= record.ClaimCount)
		if log.Last == record.Last && c.Generation == record.Generation {
			s.PreviousCommitIndex = min(record.CommitIndex, record.Last.Index)
		}
	case !record.Last.IsBefore(s.RollbackFloor):
		s.RollbackFloor, s.lostCommitIndex = record.Last, record.CommitIndex
	}
}
