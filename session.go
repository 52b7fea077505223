package jubilee

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/client/runbarrier"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Session orders its calls causally: whoever sees one of its commits also sees everything that the
// session had read or written before. It is safe for concurrent use.
//
// Its history belongs to one cluster. Once the client has switched to another, such as a restored one that
// may lack the session's commits, every call fails with [ErrInvalidToken]. Only its reads
// continue, once a watch of the session has reported the switch. The same holds once an operator has discarded
// the state from which its last reply came.
type Session struct {
	client   *Client
	state    writer.Session
	cluster  sessionCluster
	barriers runbarrier.Set
}

// GetToken returns the session's history, including its unknown commits. A call that fails can change it too.
func (s *Session) GetToken() Token {
	return Token(s.formatToken(s.client.getHost()))
}

// MergeToken adds the history of token to the session. It returns [ErrInvalidToken], and changes
// nothing, unless this cluster issued every part of token, and is not known to have lost one. It can wait for a run of [Session.RunReadOnly].
func (s *Session) MergeToken(token Token) error {
	host := s.client.getHost()
	if err := s.enterCluster(host); err != nil {
		return err
	}
	defer s.leaveCluster()
	timestamp, err := host.MergeToken(&s.state, string(token))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	s.publishObservations(context.Background(), host.GetDefaultTimeout(), writer.Observation{Timestamp: timestamp})
	return nil
}

// GetUnknownCommits returns the IDs of the session's commits, and those of its merged tokens, that ended with
// [ErrOutcomeUnknown] and are not resolved yet. The session's next commit settles them first, to be ordered after them, and fails
// with [ErrPredecessorAborted] if one is aborted.
func (s *Session) GetUnknownCommits() []TransactionID {
	var ids []TransactionID
	for _, id := range s.state.GetUnknownIDs() {
		ids = append(ids, id.UUID())
	}
	return ids
}

// AddUnknownCommit adds an element of another session's [Session.GetUnknownCommits], or an ID that
// the caller has stored. It returns [ErrInvalidArgument] unless id is a UUIDv7.
func (s *Session) AddUnknownCommit(id TransactionID) error {
	converted := record.ConvertUUID(id)
	if !converted.IsValid() {
		return fmt.Errorf("%w: transaction ID %s is not a UUIDv7", ErrInvalidArgument, id)
	}
	s.state.AddUnknownID(converted)
	return nil
}

// WaiveUnknownCommit lets later commits proceed without settling id. They may then commit without it,
// or be ordered before it.
func (s *Session) WaiveUnknownCommit(id TransactionID) {
	s.state.RemoveUnknownID(record.ConvertUUID(id))
}

// Commit applies request atomically. It returns nil only if the request is committed, by this call
// or by another with the same ID. On failure the result has only an ID: that of request, or
// with [ErrOutcomeUnknown] the generated one.
func (s *Session) Commit(ctx context.Context, request CommitRequest) (result CommitResult, err error) {
	if _, span := s.startSpan(ctx, "Commit"); span != nil {
		defer func() { endCommitSpan(span, result, err) }()
		span.SetAttributes(writeCountKey.Int(len(request.Writes)), conditionCountKey.Int(len(request.Conditions)))
	}
	id := record.ConvertUUID(request.ID)
	host := s.client.getHost()
	call, err := s.beginCall(ctx, host)
	if err != nil {
		return CommitResult{ID: request.ID}, s.wrapError("commit", writer.NewRefusalError(&s.state, id, err))
	}
	defer s.endCall(ctx, &call)
	writes := make([]writer.Write, len(request.Writes))
	for index := range writes {
		writes[index] = writer.Write(request.Writes[index])
	}
	commit, err := writer.NewCommit(host.GetShardCount(), &s.state, writer.CommitRequest{
		ID: id, AfterIDs: convertIDs(request.AfterTransactionIDs), Conditions: convertConditions(request.Conditions), Writes: writes,
		SharesValues: !host.MayRetainMessages(ctx),
	})
	if err != nil {
		return CommitResult{ID: request.ID}, s.wrapError("commit", err)
	}
	commit.OnGeneratedID = writerhost.GetIDObserver(ctx)
	call.Run(ctx, commit)
	return convertCommitResult(commit, request.ID), s.wrapError("commit", commit.Err)
}

// Settle returns the outcome of id, first aborting it permanently if it is undecided.
func (s *Session) Settle(ctx context.Context, id TransactionID) (OutcomeResult, error) {
	_, span := s.startSpan(ctx, "Settle")
	result, err := s.queryOutcome(ctx, id, true)
	endOutcomeSpan(span, id, result, err)
	return result, s.wrapError("settle", err)
}

// GetOutcome is Settle without the abort. An ID that was never used is undecided.
func (s *Session) GetOutcome(ctx context.Context, id TransactionID) (OutcomeResult, error) {
	_, span := s.startSpan(ctx, "GetOutcome")
	result, err := s.queryOutcome(ctx, id, false)
	endOutcomeSpan(span, id, result, err)
	return result, s.wrapError("get outcome", err)
}

var outcomesByState = map[message.Outcome_State]Outcome{
	message.Outcome_UNDECIDED: OutcomeUndecided,
	message.Outcome_COMMITTED: OutcomeCommitted,
	message.Outcome_ABORTED:   OutcomeAborted,
	message.Outcome_EXPIRED:   OutcomeExpired,
}

func (s *Session) queryOutcome(ctx context.Context, id TransactionID, shouldAbort bool) (OutcomeResult, error) {
	query, err := writer.NewOutcomeQuery(&s.state, record.ConvertUUID(id), shouldAbort)
	if err == nil {
		err = s.runOperation(ctx, s.client.getHost(), query)
	}
	if err != nil {
		return OutcomeResult{}, err
	}
	return OutcomeResult{Outcome: outcomesByState[query.Result.State], Version: Version(query.Result.CommitTs)}, query.Err
}

// runOperation runs a call of one operation. It returns an error only if the call is refused.
func (s *Session) runOperation(ctx context.Context, host *writerhost.Host, operation writer.Operation) error {
	call, err := s.beginCall(ctx, host)
	if err != nil {
		return err
	}
	defer s.endCall(ctx, &call)
	call.Run(ctx, operation)
	return nil
}

func (s *Session) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", operation, s.client.getHost().ExplainError(err))
}

func convertIDs(ids []TransactionID) []record.ID {
	converted := make([]record.ID, len(ids))
	for index, id := range ids {
		converted[index] = record.ConvertUUID(id)
	}
	return converted
}

func convertConditions(conditions []Condition) []writer.Condition {
	converted := make([]writer.Condition, len(conditions))
	for index := range conditions {
		converted[index] = writer.Condition(conditions[index])
	}
	return converted
}

// convertCommitResult omits a generated ID that is not committed. It has no final abort (C9), so a request with it could commit.
func convertCommitResult(commit *writer.Commit, requestID TransactionID) CommitResult {
	if errors.Is(commit.Err, ErrNotCommitted) {
		return CommitResult{ID: requestID}
	}
	return CommitResult{ID: commit.Result.ID.UUID(), Version: Version(commit.Result.CommitTs)}
}
