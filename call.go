package jubilee

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// This file orders the calls of a session with the runs of its closures (R5, R7).

// transactionKey is the context key of the innermost transaction of session.
type transactionKey struct{ session *Session }

// attachTransaction returns the context for the closure of transaction.
func (s *Session) attachTransaction(ctx context.Context, transaction *writer.Transaction) context.Context {
	return context.WithValue(ctx, transactionKey{s}, transaction)
}

func (s *Session) getEnclosingTransaction(ctx context.Context) *writer.Transaction {
	transaction, _ := ctx.Value(transactionKey{s}).(*writer.Transaction)
	return transaction
}

// beginCall admits a call without a closure. Unless it fails, endCall must follow.
func (s *Session) beginCall(ctx context.Context, host *writerhost.Host) (writerhost.Call, error) {
	call, err := s.admitCall(ctx, host)
	if s.state.HasClosureReads() {
		call.Observations = &writer.CallObservations{Enclosing: s.getEnclosingTransaction(ctx)}
	}
	return call, err
}

// admitCall is Host.BeginCall for a session of the cluster of host. Unless it fails, endCall must follow.
func (s *Session) admitCall(ctx context.Context, host *writerhost.Host) (writerhost.Call, error) {
	if err := s.enterCluster(host); err != nil {
		return writerhost.Call{}, err
	}
	call, err := host.BeginCall(ctx)
	if err != nil {
		s.leaveCluster()
	}
	return call, err
}

func (s *Session) endCall(ctx context.Context, call *writerhost.Call) {
	s.leaveCluster()
	if call.End(); call.Observations != nil {
		s.publishObservations(ctx, call.GetRemainingTime(), call.Observations.Entries...)
	}
}

// publishObservations first waits for the runs that observations could restart again. It leaves the caller half of remainingTime.
func (s *Session) publishObservations(ctx context.Context, remainingTime time.Duration, observations ...writer.Observation) {
	s.barriers.WaitForRuns(ctx, remainingTime/2, observations)
	s.state.PublishObservations(observations...)
}
