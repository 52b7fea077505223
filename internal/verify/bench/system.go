package bench

import (
	"context"
	"errors"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// System is the client of another database, which Run measures in place of a Jubilee cluster. It is
// safe for concurrent use. It has no session tokens, so each call must observe all that returned
// before it, and it receives no resubmissions.
type System interface {
	// Execute runs one transaction, without its Next. For an abandoned commit, ctx has a commitfault.Fault.
	// After an error, a commit has an unknown outcome, unless the error matches jubilee.ErrNotCommitted.
	Execute(ctx context.Context, transaction *workload.Transaction) (SystemResult, error)
	// Settle decides a commit that failed with an unknown outcome and a SystemResult.ID.
	Settle(ctx context.Context, id uuid.UUID) (jubilee.OutcomeResult, error)
	// HasVersions reports whether the versions of commits give their serial order. If not, the history
	// is recorded, which costs the same CPU time, but it is not checked.
	HasVersions() bool
}

// SystemResult is the result of System.Execute.
type SystemResult struct {
	// ID is zero for a read, and for a commit that cannot be settled.
	ID      uuid.UUID
	Version jubilee.Version
	// Items has one element per selector. Their versions may be 0.
	Items      []jubilee.Item
	RoundCount int
}

// systemDriver adapts a System. It is its own session.
type systemDriver struct{ System }

func (d systemDriver) openSession(jubilee.Token) (session, error) { return d, nil }

func (d systemDriver) getToken() jubilee.Token { return "" }

func (d systemDriver) newTransactionID(context.Context, string) (uuid.UUID, error) {
	return uuid.Nil, nil
}

func (d systemDriver) read(ctx context.Context, selectors []workload.Selector) reply {
	result, err := d.Execute(ctx, &workload.Transaction{Kind: workload.Read, Reads: selectors})
	if err != nil {
		return newRefusal(classifyLibraryError(err), err)
	}
	return reply{outcome: history.OutcomeOK, items: result.Items, roundCount: result.RoundCount}
}

func (d systemDriver) commit(ctx context.Context, _ uuid.UUID, transaction *workload.Transaction) reply {
	result, err := d.Execute(ctx, transaction)
	if err == nil {
		return reply{outcome: history.OutcomeOK, id: result.ID, version: result.Version, items: result.Items}
	}
	if !errors.Is(err, jubilee.ErrNotCommitted) {
		return reply{outcome: history.OutcomeUnknown, failureClass: failureUnknown, err: err, id: result.ID, items: result.Items}
	}
	return convertCommitError(result.ID, nil, err)
}
