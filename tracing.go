package jubilee

import (
	"context"
	"errors"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// The attributes of spans. Error messages are not recorded, because they contain keys.
const (
	transactionIDKey  attribute.Key = "jubilee.transaction_id"
	keyCountKey       attribute.Key = "jubilee.key_count"
	writeCountKey     attribute.Key = "jubilee.write_count"
	conditionCountKey attribute.Key = "jubilee.condition_count"
	roundCountKey     attribute.Key = "jubilee.round_count"
	runCountKey       attribute.Key = "jubilee.run_count"
	outcomeKey        attribute.Key = "jubilee.outcome"
	shardKey          attribute.Key = "jubilee.shard"
	errorTypeKey      attribute.Key = "error.type"
)

// errorTypes holds the values of errorTypeKey; the first match applies.
var errorTypes = []struct {
	cause error
	name  string
}{
	{ErrOutcomeUnknown, "outcome_unknown"},
	{ErrConditionFailed, "condition_failed"},
	{ErrAborted, "aborted"},
	{ErrIDReused, "id_reused"},
	{ErrIDOutOfRange, "id_out_of_range"},
	{ErrInvalidArgument, "invalid_argument"},
	{ErrOverloaded, "overloaded"},
	{ErrUnsettledCommit, "unsettled_commit"},
	{ErrPredecessorAborted, "predecessor_aborted"},
	{ErrConflict, "conflict"},
	{ErrShardUnavailable, "shard_unavailable"},
	{ErrClosed, "closed"},
	{context.DeadlineExceeded, "deadline_exceeded"},
	{context.Canceled, "canceled"},
}

// startSpan returns a nil span if the call is not recorded.
func (s *Session) startSpan(ctx context.Context, method string) (context.Context, trace.Span) {
	tracer := s.client.getHost().GetTracer()
	if tracer == nil {
		return ctx, nil
	}
	ctx, span := tracer.Start(ctx, "jubilee."+method, clientSpanOptions...)
	if !span.IsRecording() {
		return ctx, nil
	}
	return ctx, span
}

var clientSpanOptions = []trace.SpanStartOption{
	trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(attribute.String("db.system.name", "jubilee")),
}

func recordClosureRun(span trace.Span, runCount int) {
	if span != nil {
		span.SetAttributes(runCountKey.Int(runCount))
	}
}

func endReadSpan(span trace.Span, keyCount, roundCount int, err error) {
	if errors.Is(err, writer.ErrRestart) { // The closure runs again, which runCountKey shows.
		err = nil
	}
	if span != nil {
		endSpan(span, err, keyCountKey.Int(keyCount), roundCountKey.Int(roundCount))
	}
}

func endCommitSpan(span trace.Span, result CommitResult, err error) {
	if result.ID != (TransactionID{}) {
		span.SetAttributes(transactionIDKey.String(result.ID.String()))
	}
	endSpan(span, err)
}

func endOutcomeSpan(span trace.Span, id TransactionID, result OutcomeResult, err error) {
	if span == nil {
		return
	}
	if err == nil {
		span.SetAttributes(outcomeKey.String(result.Outcome.String()))
	}
	endSpan(span, err, transactionIDKey.String(id.String()))
}

func endSpan(span trace.Span, err error, attributes ...attribute.KeyValue) {
	defer span.End()
	span.SetAttributes(attributes...)
	if err == nil {
		return
	}
	errorType := "_OTHER" // For example, the error of a closure.
	for _, entry := range errorTypes {
		if errors.Is(err, entry.cause) {
			errorType = entry.name
			break
		}
	}
	span.SetAttributes(errorTypeKey.String(errorType))
	span.SetStatus(codes.Error, errorType)
	if shardError, isShardError := errors.AsType[*ShardError](err); isShardError {
		span.SetAttributes(shardKey.Int(shardError.Shard))
	}
}
