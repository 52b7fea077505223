package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/history"
)

const (
	// settleDelay leaves orphans to the cluster, so that a run measures how the cluster settles them.
	settleDelay         = 3 * time.Second
	settleTimeout       = time.Second
	settleRetryInterval = 500 * time.Millisecond
	// maxSettleCalls bounds the load that a backlog adds to a cluster that has just recovered.
	maxSettleCalls = 1024
	// maxPendingSettlements bounds memory in a long outage. Further outcomes stay unknown.
	maxPendingSettlements = 100_000
)

// settler learns the outcomes of commits that ended as unknown, and records them.
type settler struct {
	// ctx bounds all settlements.
	ctx          context.Context
	settle       settleFunction
	recorder     *history.Recorder
	idRetention  time.Duration
	calls        *semaphore.Weighted
	group        sync.WaitGroup
	pendingCount atomic.Int64
}

type settleFunction func(ctx context.Context, id uuid.UUID) (jubilee.OutcomeResult, error)

func newSettler(ctx context.Context, settle settleFunction, recorder *history.Recorder, idRetention time.Duration) *settler {
	return &settler{ctx: ctx, settle: settle, recorder: recorder, idRetention: idRetention, calls: semaphore.NewWeighted(maxSettleCalls)}
}

// getDelay returns settleDelay, or less if an ID of the given age would by then have used more than
// 60% of its retention. For a new ID, 60% of the shortest retention is settleDelay.
func (s *settler) getDelay(age time.Duration) time.Duration {
	return min(settleDelay, max(0, s.idRetention/5*3-age))
}

// scheduleSettlement settles id after a delay, and retries until it has an answer.
func (s *settler) scheduleSettlement(id uuid.UUID, age time.Duration) {
	if s.pendingCount.Add(1) > maxPendingSettlements {
		s.pendingCount.Add(-1)
		return
	}
	s.group.Go(func() {
		for delay := s.getDelay(age); wait.ForDuration(s.ctx, delay) == nil; delay = settleRetryInterval {
			if s.settleID(id) == nil {
				s.pendingCount.Add(-1)
				return
			}
		}
	})
}

func (s *settler) settleID(id uuid.UUID) error {
	if err := s.calls.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.calls.Release(1)
	ctx, cancel := context.WithTimeout(s.ctx, settleTimeout)
	defer cancel()
	event := history.Event{Kind: history.KindSettle, ID: id, Invoke: s.recorder.GetTime()}
	result, err := s.settle(ctx, id)
	if err != nil {
		return err
	}
	event.Return, event.Version = s.recorder.GetTime(), uint64(result.Version)
	switch result.Outcome {
	case jubilee.OutcomeCommitted:
		event.Outcome = history.OutcomeOK
	case jubilee.OutcomeAborted:
		event.Outcome = history.OutcomeAborted
	case jubilee.OutcomeUndecided, jubilee.OutcomeExpired:
		event.Outcome = history.OutcomeUnknown
	}
	s.recorder.Record(&event)
	return nil
}
