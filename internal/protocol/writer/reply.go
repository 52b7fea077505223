package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// isValidReply reports whether reply can answer request. Operations rely on what it checks.
func isValidReply(request, reply *message.Message) bool {
	if reply.Shard != request.Shard || max(reply.Clock, reply.WatermarkTs) > hlc.MaxValid {
		return false
	}
	if reply.GetFailure() != nil {
		return true
	}
	switch body := request.Body.(type) {
	case *message.Message_Read:
		return isValidReadReply(body.Read, reply.GetReadReply())
	case *message.Message_Prepare:
		return isValidPrepareReply(body.Prepare, reply.GetPrepareReply())
	case *message.Message_Watch:
		return reply.GetWatchReply() != nil
	case *message.Message_Feed:
		return reply.GetFeedReply() != nil && reply.GetFeedReply().ClockTs <= hlc.MaxValid
	case *message.Message_KeyScan:
		return reply.GetKeyScanReply() != nil
	case *message.Message_Snapshot:
		return reply.GetSnapshotReply() != nil
	case *message.Message_Begin:
		return isValidOutcome(reply.GetOutcome(), false)
	case *message.Message_Commit:
		return isValidOutcome(reply.GetOutcome(), true)
	case *message.Message_Status:
		if len(body.Status.Queries) == 0 {
			return reply.GetStatusReply() != nil
		}
		query, outcomes := body.Status.Queries[0], reply.GetStatusReply().GetOutcomes()
		if len(outcomes) != 1 || !isValidOutcome(outcomes[0], query.ShouldAbort) {
			return false
		}
		outcome := outcomes[0]
		isAttemptAborted := outcome.State == message.Outcome_ABORTED && outcome.CommitTs == 0
		return query.Attempt.Number != record.FinalAttemptNumber || !isAttemptAborted || isAbortFinal(outcome)
	}
	return false
}

func isValidReadReply(request *message.ReadRequest, reply *message.ReadReply) bool {
	if reply == nil || len(reply.States) != len(request.Keys) || reply.ValidUntilTs < request.SnapshotTs ||
		max(reply.ValidUntilTs, reply.MinSnapshotTs) > hlc.MaxValid || reply.IsSynchronized && request.SyncMember == nil {
		return false
	}
	for keyIndex, state := range reply.States {
		if state == nil || state.IsDifference && request.Keys[keyIndex].KnownTs == 0 || state.Exists != (state.Version != 0) || state.Version > hlc.MaxValid ||
			state.HasMore && len(state.Entries) == 0 && !state.IsDifference {
			return false
		}
		for index, entry := range state.Entries {
			if entry == nil || index > 0 && state.Entries[index-1].Name >= entry.Name {
				return false
			}
		}
	}
	return true
}

func isValidPrepareReply(request *message.PrepareRequest, reply *message.PrepareReply) bool {
	if reply == nil || reply.MinCommitTs > hlc.MaxValid {
		return false
	}
	isOutOfRange := func(index uint32) bool { return int64(index) >= int64(len(request.Keys)) }
	if slices.ContainsFunc(reply.HotKeyIndexes, isOutOfRange) || slices.ContainsFunc(reply.BusyKeyIndexes, isOutOfRange) {
		return false
	}
	if failed := reply.FailedCondition; failed != nil {
		return int64(failed.KeyIndex) < int64(len(request.Keys)) && failed.StateTs <= hlc.MaxValid &&
			int64(failed.ConditionIndex) < int64(len(request.Keys[failed.KeyIndex].Conditions))
	}
	for _, key := range request.Keys {
		if len(key.Conditions) > 0 && reply.MaxCommitTs == 0 {
			return false
		}
	}
	return reply.MinCommitTs != 0
}

func isValidOutcome(outcome *message.Outcome, mustBeDecided bool) bool {
	if outcome == nil || outcome.CommitTs > hlc.MaxValid {
		return false
	}
	switch outcome.State {
	case message.Outcome_COMMITTED:
		return outcome.CommitTs != 0
	case message.Outcome_ABORTED:
		return true
	case message.Outcome_EXPIRED:
		return outcome.CommitTs == 0
	case message.Outcome_UNDECIDED:
		return outcome.CommitTs == 0 && !mustBeDecided
	}
	return false
}

// getOutcome returns the outcome in the valid reply to a Begin, a Commit or a status query, and
// nil for other replies.
func getOutcome(reply *message.Message) *message.Outcome {
	if outcomes := reply.GetStatusReply().GetOutcomes(); len(outcomes) > 0 {
		return outcomes[0]
	}
	return reply.GetOutcome()
}

// isAbortFinal reports whether no attempt of the ID ever commits (C9).
func isAbortFinal(outcome *message.Outcome) bool {
	//mutation:C9.final true 3 of 3
	return outcome.State == message.Outcome_ABORTED && outcome.CommitTs == 0 &&
		outcome.RecordAttemptNumber == record.FinalAttemptNumber
}
