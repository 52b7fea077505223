package bench

import (
	"context"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The classes of Result.Failures.
const (
	failureShed        = "shed"        // The generator was at its bound, or behind by more than the timeout.
	failureOverloaded  = "overloaded"  // The cluster refused the call as retryable.
	failureUnavailable = "unavailable" // No result by the deadline, and nothing committed.
	failureUnknown     = "unknown"     // A commit had no result by the deadline.
	failureConflict    = "conflict"    // Conflicts forced retries until the deadline.
	failureAborted     = "aborted"     // The ID was aborted.
	failureIDReused    = "id_reused"   // A violation: the benchmark never reuses an ID for other writes.
	failureInvalid     = "invalid"     // The request was refused as malformed or unauthenticated.
	failureSkipped     = "skipped"     // An earlier step of the same chain failed.
)

// driver is one client of the system under test. It is safe for concurrent use.
type driver interface {
	openSession(token jubilee.Token) (session, error)
	// newTransactionID returns an ID on the shard of homeKey, or on a random shard if it is empty.
	newTransactionID(ctx context.Context, homeKey string) (uuid.UUID, error)
}

// session executes one call at a time, in causal order.
type session interface {
	read(ctx context.Context, selectors []workload.Selector) reply
	// commit executes a transaction of kind Commit or Update. A zero id lets the driver choose one.
	commit(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) reply
	getToken() jubilee.Token
}

// reply is what one call told the client.
type reply struct {
	outcome history.Outcome
	// err and failureClass are set unless the outcome is OK or a failed condition.
	err          error
	failureClass string

	id                   uuid.UUID
	version              jubilee.Version
	failedConditionIndex int
	// items are the result of a read, or what the submitted execution of an update read.
	items      []jubilee.Item
	roundCount int
}

// newRefusal returns the reply of a call that submitted nothing.
func newRefusal(failureClass string, err error) reply {
	return reply{outcome: history.OutcomeRefused, failureClass: failureClass, err: err}
}

// getHomeKey returns the argument of newTransactionID for transaction.
func getHomeKey(ids string, transaction *workload.Transaction) string {
	if ids == IDsRandom {
		return ""
	}
	return transaction.Writes[0].Key
}
