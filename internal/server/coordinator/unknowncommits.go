package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
)

// These bound the delay of a Read and of a snapshot by the unreachable status shard of an unknown commit.
const (
	readOutcomeTimeout  = 20 * time.Millisecond
	watchOutcomeTimeout = 500 * time.Millisecond
)

// resolveUnknownCommits replaces the committed unknown commits of session with their timestamps, before their IDs
// expire (T2). It aborts nothing. It returns the IDs that are aborted or have expired, which remain in session.
func (s *service) resolveUnknownCommits(ctx context.Context, session *jubilee.Session, timeout time.Duration) (failedIDs []jubilee.TransactionID) {
	ids := session.GetUnknownCommits()
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, id := range ids {
		queries.Go(func() {
			querySession := s.client.NewSession() // A query in session would count as the report of an abort.
			result, err := querySession.GetOutcome(ctx, id)
			switch {
			case err != nil:
			case result.Outcome == jubilee.OutcomeCommitted:
				if session.MergeToken(querySession.GetToken()) == nil {
					session.WaiveUnknownCommit(id)
				}
			case result.Outcome == jubilee.OutcomeAborted || result.Outcome == jubilee.OutcomeExpired:
				mutex.Lock()
				defer mutex.Unlock()
				failedIDs = append(failedIDs, id)
			}
		})
	}
	queries.Wait()
	return failedIDs
}

// refreshUnknownCommits precedes each snapshot. No commit resolves the IDs of a watch's session, so each of its tokens
// would fail another commit. The first snapshot keeps a failed ID, and an interruption reports it before the next.
func (w *watchStream) refreshUnknownCommits(ctx context.Context) error {
	failedIDs := w.service.resolveUnknownCommits(ctx, w.session, watchOutcomeTimeout)
	//mutation:T2.firstSnapshot false 2 of 2
	if len(failedIDs) == 0 || !w.hasSentSnapshot {
		return nil
	}
	for _, id := range failedIDs {
		//mutation:T2.watchFailed skip
		w.session.WaiveUnknownCommit(id)
	}
	err := newAPIError(connect.CodeFailedPrecondition,
		fmt.Errorf("the unknown commits %v of sessionToken are aborted or have expired, and the later tokens of this watch omit them", failedIDs))
	return w.sendResponse(&jubileev1.WatchResponse{Interruption: newErrorResult(err, "").GetError()})
}
