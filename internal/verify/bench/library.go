package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// libraryDriver runs the protocol in this process. With IDsHome, the library picks the home key.
type libraryDriver struct {
	client atomic.Pointer[jubilee.Client]
	ids    string
}

func newLibraryDriver(client *jubilee.Client, ids string) *libraryDriver {
	d := &libraryDriver{ids: ids}
	d.client.Store(client)
	return d
}

func (d *libraryDriver) openSession(token jubilee.Token) (session, error) {
	client := d.client.Load()
	resumed, err := client.ResumeSession(token)
	return librarySession{d, client, resumed}, err
}

func (d *libraryDriver) newSession() librarySession {
	client := d.client.Load()
	return librarySession{d, client, client.NewSession()}
}

func (d *libraryDriver) newTransactionID(ctx context.Context, homeKey string) (uuid.UUID, error) {
	return d.client.Load().NewTransactionID(ctx, homeKey)
}

func (d *libraryDriver) settleID(ctx context.Context, id uuid.UUID) (jubilee.OutcomeResult, error) {
	return d.client.Load().NewSession().Settle(ctx, id)
}

type librarySession struct {
	driver  *libraryDriver
	client  *jubilee.Client
	session *jubilee.Session
}

func (s librarySession) getToken() jubilee.Token { return s.session.GetToken() }

func (s librarySession) read(ctx context.Context, selectors []workload.Selector) reply {
	result, err := s.session.Read(ctx, jubilee.ReadRequest{Keys: convertSelectors(selectors)})
	if err != nil {
		return newRefusal(classifyLibraryError(err), err)
	}
	return reply{outcome: history.OutcomeOK, items: result.Items, roundCount: result.RoundCount}
}

// readInClosure runs a read-only closure that calls runBetweenReads before it reads the last selector.
func (s librarySession) readInClosure(ctx context.Context, selectors []workload.Selector, runBetweenReads func()) reply {
	reads, lastIndex := convertSelectors(selectors), len(selectors)-1
	var items []jubilee.Item
	_, err := s.session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		first, err := snapshot.GetItems(ctx, reads[:lastIndex]...)
		if err != nil {
			return err
		}
		runBetweenReads()
		second, err := snapshot.GetItems(ctx, reads[lastIndex])
		items = slices.Concat(first, second)
		return err
	})
	if err != nil {
		return newRefusal(classifyLibraryError(err), err)
	}
	for index := range items {
		if selectors[index].Field != "" {
			items[index].Version = 0 // A later read of the closure validates only the values of named fields.
		}
	}
	return reply{outcome: history.OutcomeOK, items: items}
}

func (s librarySession) commit(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) reply {
	var err error
	if id == uuid.Nil && s.driver.ids == IDsRandom {
		if id, err = s.driver.newTransactionID(ctx, ""); err != nil {
			return newRefusal(classifyLibraryError(err), err)
		}
	}
	writes := convertWrites(transaction.Writes)
	var result jubilee.CommitResult
	var items []jubilee.Item
	if transaction.Kind == workload.Update {
		reads := convertSelectors(transaction.Reads)
		update := func(ctx context.Context, tx *jubilee.Transaction) (err error) {
			if items, err = tx.GetItems(ctx, reads...); err == nil {
				tx.AddWrites(writes...)
			}
			return err
		}
		result, err = s.session.RunTransaction(ctx, jubilee.TransactionOptions{ID: id}, update)
	} else {
		request := jubilee.CommitRequest{ID: id, Conditions: convertConditions(transaction.Conditions), Writes: writes}
		result, err = s.session.Commit(ctx, request)
	}
	if err != nil {
		return convertCommitError(id, items, err)
	}
	return reply{outcome: history.OutcomeOK, id: result.ID, version: result.Version, items: items}
}

func convertCommitError(id uuid.UUID, items []jubilee.Item, err error) reply {
	failure := newRefusal(classifyLibraryError(err), err)
	failure.id = id
	if unknown, isUnknown := errors.AsType[*jubilee.OutcomeUnknownError](err); isUnknown {
		failure.id = unknown.ID
	}
	condition, isFalseCondition := errors.AsType[*jubilee.ConditionError](err)
	switch {
	case errors.Is(err, jubilee.ErrOutcomeUnknown):
		failure.outcome, failure.items = history.OutcomeUnknown, items
	case isFalseCondition:
		return reply{outcome: history.OutcomeFailedCondition, id: id, failedConditionIndex: condition.Index}
	case errors.Is(err, jubilee.ErrNotCommitted):
		failure.outcome = history.OutcomeAborted
	}
	return failure
}

func classifyLibraryError(err error) string {
	switch {
	case errors.Is(err, jubilee.ErrOutcomeUnknown):
		return failureUnknown
	case errors.Is(err, jubilee.ErrOverloaded):
		return failureOverloaded
	case errors.Is(err, jubilee.ErrConflict):
		return failureConflict
	case errors.Is(err, jubilee.ErrIDReused):
		return failureIDReused
	case errors.Is(err, jubilee.ErrAborted):
		return failureAborted
	case errors.Is(err, jubilee.ErrInvalidArgument):
		return failureInvalid
	default:
		return failureUnavailable
	}
}

func convertSlice[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func convertSelectors(selectors []workload.Selector) []jubilee.KeyRead {
	return convertSlice(selectors, func(selector workload.Selector) jubilee.KeyRead {
		read := jubilee.KeyRead{Key: selector.Key}
		if selector.Field != "" {
			read.Fields = []string{selector.Field}
		} else if selector.RangeLimit > 0 {
			read.FieldRange = &jubilee.FieldRange{StartAfter: selector.RangeStartAfter, Limit: selector.RangeLimit}
		}
		return read
	})
}

func convertConditions(conditions []workload.Condition) []jubilee.Condition {
	return convertSlice(conditions, func(condition workload.Condition) jubilee.Condition {
		if condition.Field == "" {
			return jubilee.RequireKeyExists(condition.Key)
		}
		return jubilee.RequireFieldExists(condition.Key, condition.Field)
	})
}

func convertWrites(writes []workload.Write) []jubilee.Write {
	return convertSlice(writes, func(write workload.Write) jubilee.Write {
		switch write.Operation {
		case workload.Delete:
			return jubilee.DeleteKey(write.Key)
		case workload.SetField:
			return jubilee.SetField(write.Key, write.Field, write.Value)
		case workload.DeleteField:
			return jubilee.DeleteField(write.Key, write.Field)
		default:
			return jubilee.PutItem(write.Key, write.Value, write.Fields, nil)
		}
	})
}
