package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// idScan reads one page of the decided IDs that a restore does not expire (S9).
type idScan struct {
	snapshotScan
	reply *message.SnapshotReply
	// pendingIDs have a scanned record that is PENDING, to which a commit CAS may still apply.
	pendingIDs []record.ID
}

func (r *idScan) makeProgress() {
	a, snapshotTs := r.agent, r.body.SnapshotTs
	if !r.requirePin(a.storedShard, snapshotTs) || r.isScanning {
		return
	}
	if r.phase == snapshotListing {
		// From here on, each ID that can commit at or below snapshotTs has a record in the store.
		a.clock.Observe(snapshotTs)
		if a.waitForCeiling(&r.task, snapshotTs) {
			r.startListing()
		}
		return
	}
	r.pendingIDs = slices.DeleteFunc(r.pendingIDs, r.resolvePendingID)
	if len(r.pendingIDs) == 0 && a.waitForOwnershipCheck(&r.task) {
		r.reply.IdHorizonMs = max(r.reply.IdHorizonMs, a.proposedShard.IdHorizonMs) // G7 may have deleted records meanwhile.
		r.finishWithReply(a.wrapSnapshotReply(r.reply))
	}
}

func (r *idScan) startListing() {
	r.reply = &message.SnapshotReply{}
	scan := kv.ScanRequest{End: record.StatusKeyEnd, Limit: int(r.body.Limit)}
	if r.body.StartAfter == "" {
		r.reply.IdHorizonMs = r.agent.environment.GetClusterTimeMs()
		scan.Start = record.GetStatusKey(record.NewID(r.reply.IdHorizonMs, 0, 0))
	} else {
		scan.Start = record.GetStatusKey(record.ConvertUUID(uuid.MustParse(r.body.StartAfter))) + "\x00" // See validateSnapshotIDs.
	}
	r.scanStore(scan, r.addRecords)
}

func (r *idScan) addRecords(page kv.ScanResult) {
	r.phase = snapshotResolving
	for _, entry := range page.Entries {
		var status record.Status
		if !r.agent.decodeRecord(entry.Key, entry.Value, &status) {
			return
		}
		var idBytes uuid.UUID
		copy(idBytes[:], entry.Key[len(record.StatusKeyPrefix):])
		if id := record.ConvertUUID(idBytes); status.State == record.Status_PENDING {
			r.pendingIDs = append(r.pendingIDs, id)
		} else {
			r.addIfDecided(id, &status)
		}
		if page.HasMore {
			r.reply.NextStartAfter = idBytes.String()
		}
	}
}

// resolvePendingID reports whether id is decided, or can commit only above the snapshot (R2). If
// not, the scan is woken when that may have changed.
func (r *idScan) resolvePendingID(id record.ID) bool {
	a := r.agent
	status := a.getStatus(id)
	if !a.waitForStatus(&r.task, status) {
		return false
	}
	//mutation:S9.fence false
	if !a.canGuaranteeUndecided(status, r.body.SnapshotTs) {
		a.writeStatus(&r.task, status, status.copyRecord(record.Status_PENDING))
		return false
	}
	r.addIfDecided(id, status.record)
	return true
}

func (r *idScan) addIfDecided(id record.ID, status *record.Status) {
	isCommitted := status.GetState() == record.Status_COMMITTED && status.CommitTs <= r.body.SnapshotTs
	if isCommitted || status.GetAttemptNumber() == record.FinalAttemptNumber {
		attempt := record.Attempt{ID: id, Number: status.AttemptNumber, Nonce: status.AttemptNonce}
		r.reply.DecidedIds = append(r.reply.DecidedIds, &record.DecidedId{Attempt: attempt.Encode(), CommitTs: status.CommitTs, Digest: status.Digest})
	}
}

// idRestore stores the status records of a backup (S9). They name no written shard, because no version refers to them.
type idRestore struct {
	request
	decidedIDs []*record.DecidedId
}

func (r *idRestore) releaseResources() {}

func (r *idRestore) makeProgress() {
	r.decidedIDs = slices.DeleteFunc(r.decidedIDs, r.storeRecord)
	if len(r.decidedIDs) == 0 && r.agent.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(r.agent.wrapSnapshotReply(&message.SnapshotReply{}))
	}
}

// storeRecord reports whether the outcome is stored. If not, the request is woken when it may be.
func (r *idRestore) storeRecord(decided *record.DecidedId) bool {
	a, attempt := r.agent, decided.Attempt.Decode()
	status, next := a.getStatus(attempt.ID), newStatusRecord(record.Status_ABORTED, attempt)
	if !a.waitForStatus(&r.task, status) {
		return false
	}
	if decided.CommitTs != 0 {
		next.State, next.CommitTs, next.Digest = record.Status_COMMITTED, decided.CommitTs, decided.Digest
	}
	if state := status.record.GetState(); state == record.Status_COMMITTED || state == next.State && status.getAttempt() == attempt {
		return true
	}
	a.writeStatus(&r.task, status, next)
	return false
}

// idExpiry raises importHorizon (S10), and after a loss lossHorizon and lossTs too (S14). It waits until that expires no commit in progress.
type idExpiry struct {
	request
	horizonMs, lossHorizonMs int64
	lossTs                   hlc.Timestamp
	isLoss                   bool
}

func (r *idExpiry) releaseResources() {}

func (r *idExpiry) makeProgress() {
	switch a := r.agent; {
	case r.mayExpireLiveCommit():
		r.hasWaited = true
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
	case a.storedShard.ImportHorizonMs < r.horizonMs || a.storedShard.LossHorizonMs < r.lossHorizonMs || a.storedShard.LossTs < r.lossTs:
		shard := a.proposedShard
		shard.ImportHorizonMs, a.isShardDirty = max(shard.ImportHorizonMs, r.horizonMs), true
		shard.LossHorizonMs, shard.LossTs = max(shard.LossHorizonMs, r.lossHorizonMs), max(shard.LossTs, r.lossTs)
		a.shardWaiters = append(a.shardWaiters, &r.task)
	case a.waitForOwnershipCheck(&r.task):
		r.finishWithReply(a.wrapSnapshotReply(a.describeLoss()))
	}
}

// mayExpireLiveCommit reports whether a client may be committing an ID below horizonMs. The first part of ImportGracePeriod
// covers the IDs that are in transit, and the rest those with a recently used status record.
func (r *idExpiry) mayExpireLiveCommit() bool {
	const transitDivisor = 10
	a := r.agent
	timeMs := a.environment.GetClusterTimeMs()
	if r.isLoss {
		timeMs, _ = a.getLossTimeMs()
	}
	ageMs, graceMs := timeMs-max(r.horizonMs, 1), a.config.ImportGracePeriod.Milliseconds()
	if ageMs < graceMs/transitDivisor || ageMs >= graceMs {
		return ageMs < graceMs
	}
	for status := range a.statuses.iterateValues() {
		if status.isUndecidedBelow(r.horizonMs) {
			return true
		}
	}
	return false
}

// mayBeImported reports whether the ID of a loaded status is undecided here, and an import may have brought its writes (S10).
func (a *Agent) mayBeImported(status *statusState) bool {
	return status.isUndecidedBelow(a.storedShard.ImportHorizonMs)
}

func (s *statusState) isUndecidedBelow(horizonMs int64) bool {
	isDecided := s.record.GetState() == record.Status_COMMITTED || s.record.GetAttemptNumber() == record.FinalAttemptNumber
	return s.id.GetTimeMs() < horizonMs && !isDecided
}

// isSettleRequest reports whether m aborts a whole ID, which an incomplete restore may still have to store as committed.
func isSettleRequest(m *message.Message) bool {
	return slices.ContainsFunc(m.GetStatus().GetQueries(), func(query *message.StatusQuery) bool {
		return query.ShouldAbort && query.Attempt.GetNumber() == record.FinalAttemptNumber
	})
}

func (v *requestValidator) validateSnapshotIDs(body *message.SnapshotRequest) error {
	if body.GetAction() == message.SnapshotRequest_SCAN_IDS && body.StartAfter != "" {
		if _, err := uuid.Parse(body.StartAfter); err != nil {
			return fmt.Errorf("startAfter is not a transaction ID: %w", err)
		}
	}
	for _, decided := range body.GetDecidedIds() {
		if err := errors.Join(v.validateStatusKey(decided.GetAttempt()), validateTimestamp(decided.GetCommitTs())); err != nil {
			return err
		}
		if (decided.CommitTs == 0) != (decided.Attempt.Number == record.FinalAttemptNumber) || len(decided.Digest) > record.MaxDigestBytes {
			return fmt.Errorf("attempt %s with commitTs %d and a digest of %d bytes is not an outcome", decided.Attempt.Decode(), decided.CommitTs, len(decided.Digest))
		}
	}
	return nil
}
