package main

import (
	"context"
	"errors"
	"maps"
	"strconv"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
)

// libraryEndpoint runs the requests of the JSON API through the Go library.
type libraryEndpoint struct{ client *jubilee.Client }

// closureEndpoint runs a request as a closure that reads one key, or one page, at a time. Each run
// passes its items to getWrites; a Read has no getWrites.
type closureEndpoint struct {
	libraryEndpoint
	getWrites func([]item) []write
}

var resultsByOutcome = map[jubilee.Outcome]result{
	jubilee.OutcomeCommitted: resultCommitted, jubilee.OutcomeAborted: resultAborted,
	jubilee.OutcomeExpired: resultExpired, jubilee.OutcomeUndecided: resultUndecided,
}

func (e libraryEndpoint) sendRequest(ctx context.Context, method string, body request) reply {
	return e.runInSession(method, body, func(session *jubilee.Session, output *reply) error {
		conditions := convertSlice(body.Conditions, convertCondition)
		if method == methodRead {
			reserveFor, _ := uuid.Parse(body.ReserveFor) // The empty string gives the zero ID.
			read, err := session.Read(ctx, jubilee.ReadRequest{Keys: convertSlice(body.Keys, convertSelector), Conditions: conditions, ReserveFor: reserveFor})
			output.Items = convertSlice(read.Items, convertItem)
			return err
		}
		id := uuid.MustParse(body.TransactionID)
		if method == methodCommit {
			committed, err := session.Commit(ctx, jubilee.CommitRequest{
				ID: id, AfterTransactionIDs: convertSlice(body.AfterTransactionIDs, uuid.MustParse),
				Conditions: conditions, Writes: convertSlice(body.Writes, convertWrite),
			})
			output.Version = committed.Version.String()
			return err
		}
		getOutcome := session.GetOutcome
		if method == methodSettle {
			getOutcome = session.Settle
		}
		outcome, err := getOutcome(ctx, id)
		output.result, output.Version = resultsByOutcome[outcome.Outcome], outcome.Version.String()
		return err
	})
}

func (e closureEndpoint) sendRequest(ctx context.Context, method string, body request) reply {
	return e.runInSession(method, body, func(session *jubilee.Session, output *reply) error {
		if method == methodRead {
			_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) (err error) {
				output.Items, err = readSequentially(ctx, snapshot, body.Keys)
				return err
			})
			return err
		}
		transactionOptions := jubilee.TransactionOptions{ID: uuid.MustParse(body.TransactionID)}
		committed, err := session.RunTransaction(ctx, transactionOptions, func(ctx context.Context, tx *jubilee.Transaction) error {
			items, err := readInClosure(ctx, &tx.Snapshot, body.Keys)
			if err == nil {
				tx.AddWrites(convertSlice(e.getWrites(items), convertWrite)...)
			}
			return err
		})
		output.Version = committed.Version.String()
		return err
	})
}

// readInClosure reads the sets of the wide family with one call, and any others sequentially.
func readInClosure(ctx context.Context, snapshot *jubilee.Snapshot, selectors []keySelector) ([]item, error) {
	if len(selectors) < wideSetCount {
		return readSequentially(ctx, snapshot, selectors)
	}
	items, err := snapshot.GetItems(ctx, convertSlice(selectors, convertSelector)...)
	return convertSlice(items, convertItem), err
}

func readSequentially(ctx context.Context, snapshot *jubilee.Snapshot, selectors []keySelector) ([]item, error) {
	var items []item
	for _, selector := range selectors {
		read := convertSelector(selector)
		fields, counters := map[string][]byte{}, map[string]int64{}
		for {
			pages, err := snapshot.GetItems(ctx, read)
			if err != nil {
				return nil, err
			}
			page := pages[0]
			maps.Copy(fields, page.Fields)
			maps.Copy(counters, page.Counters)
			if page.NextStartAfter == "" {
				page.Fields, page.Counters = fields, counters
				items = append(items, convertItem(page))
				break
			}
			read.FieldRange = &jubilee.FieldRange{StartAfter: page.NextStartAfter, Limit: read.FieldRange.Limit}
		}
	}
	return items, nil
}

func (e libraryEndpoint) runInSession(method string, body request, run func(*jubilee.Session, *reply) error) reply {
	session := body.session
	if session == nil {
		session = e.client.NewSession()
	}
	output := reply{result: getSuccessResult(method)}
	err := session.MergeToken(jubilee.Token(body.SessionToken))
	if err == nil {
		err = run(session, &output)
	}
	if err != nil {
		output = reply{result: classifyError(err), Message: err.Error()}
		output.isRefused = method == methodCommit && !errors.Is(err, jubilee.ErrOutcomeUnknown)
	}
	output.SessionToken = string(session.GetToken())
	return output
}

func classifyError(err error) result {
	isNotCommitted := errors.Is(err, jubilee.ErrNotCommitted)
	switch {
	case errors.Is(err, jubilee.ErrInvalidArgument), isNotCommitted && errors.Is(err, jubilee.ErrOutcomeUnknown):
		return resultInvalid
	case errors.Is(err, jubilee.ErrOutcomeUnknown) && errors.Is(err, jubilee.ErrIDOutOfRange):
		return resultExpired
	case errors.Is(err, jubilee.ErrIDReused):
		return resultReused
	case errors.Is(err, jubilee.ErrConditionFailed):
		return resultConditionFailed
	case isNotCommitted:
		return resultAborted
	}
	return resultUnknown
}

func convertSlice[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func convertSelector(selector keySelector) jubilee.KeyRead {
	return jubilee.KeyRead{Key: selector.Key, Fields: selector.Fields, FieldRange: (*jubilee.FieldRange)(selector.FieldRange)}
}

func convertCondition(c condition) jubilee.Condition {
	switch {
	case c.FieldEquals != nil:
		return jubilee.RequireFieldEquals(c.Key, c.FieldEquals.Field, c.FieldEquals.Value)
	case c.FieldExists != nil && !c.FieldExists.Exists:
		return jubilee.RequireFieldAbsent(c.Key, c.FieldExists.Field)
	case c.FieldExists != nil:
		return jubilee.RequireFieldExists(c.Key, c.FieldExists.Field)
	}
	version, _ := jubilee.ParseVersion(*c.VersionEquals) // A reply with a malformed version fails the condition.
	return jubilee.RequireVersion(c.Key, version)
}

func convertWrite(w write) jubilee.Write {
	switch {
	case w.Put != nil:
		return jubilee.PutItem(w.Key, w.Put.Value, w.Put.Fields, nil)
	case w.SetField != nil:
		return jubilee.SetField(w.Key, w.SetField.Field, w.SetField.Value)
	case w.DeleteField != nil:
		return jubilee.DeleteField(w.Key, w.DeleteField.Field)
	case w.AddCounter != nil && w.AddCounter.Maximum != 0:
		return jubilee.AddCounterWithin(w.Key, w.AddCounter.Counter, w.AddCounter.Delta, w.AddCounter.Minimum, w.AddCounter.Maximum)
	case w.AddCounter != nil:
		return jubilee.AddCounter(w.Key, w.AddCounter.Counter, w.AddCounter.Delta)
	}
	return jubilee.DeleteKey(w.Key)
}

func convertItem(read jubilee.Item) item {
	counters := map[string]string{}
	for name, value := range read.Counters {
		counters[name] = strconv.FormatInt(value, 10)
	}
	return item{
		Key: read.Key, Exists: read.Exists, Version: read.Version.String(), Value: read.Value,
		Fields: read.Fields, Counters: counters, HasMore: read.NextStartAfter != "",
	}
}
