package bench

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// coordinatorDriver calls one coordinator, as an application in another language would.
type coordinatorDriver struct {
	client jubileev1connect.TransactionServiceClient
	ids    string
	// library generates random IDs locally. Unlike a UUID library, it tolerates a wrong wall clock.
	library *libraryDriver
	// recordRetry states in the history that an update whose ID is aborted continues under the ID next.
	recordRetry func(ctx context.Context, aborted, next uuid.UUID, transaction *workload.Transaction) error
}

func (d *coordinatorDriver) openSession(token jubilee.Token) (session, error) {
	return &coordinatorSession{driver: d, token: string(token)}, nil
}

func (d *coordinatorDriver) newTransactionID(ctx context.Context, homeKey string) (uuid.UUID, error) {
	if homeKey == "" {
		return d.library.newTransactionID(ctx, "")
	}
	response, err := d.client.NewTransactionId(ctx, connect.NewRequest(&jubileev1.NewTransactionIdRequest{HomeKey: homeKey}))
	if err != nil {
		return uuid.Nil, err
	}
	return jubilee.ParseTransactionID(response.Msg.TransactionId)
}

type coordinatorSession struct {
	driver *coordinatorDriver
	token  string
}

func (s *coordinatorSession) getToken() jubilee.Token { return jubilee.Token(s.token) }

func (s *coordinatorSession) read(ctx context.Context, selectors []workload.Selector) reply {
	return s.readReserved(ctx, selectors, uuid.Nil)
}

// readReserved reserves the keys for the commit of id, unless that is uuid.Nil.
func (s *coordinatorSession) readReserved(ctx context.Context, selectors []workload.Selector, id uuid.UUID) reply {
	request := &jubileev1.ReadRequest{SessionToken: s.token, Keys: convertSlice(selectors, encodeSelector)}
	if id != uuid.Nil {
		request.ReserveForTransactionId = id.String()
	}
	response, err := s.driver.client.Read(ctx, connect.NewRequest(request))
	if err != nil {
		return newRefusal(classifyConnectError(err), err)
	}
	s.token = response.Msg.SessionToken
	items := make([]jubilee.Item, len(response.Msg.Items))
	for index, item := range response.Msg.Items {
		if items[index], err = decodeItem(item); err != nil {
			return newRefusal(failureInvalid, err)
		}
	}
	return reply{outcome: history.OutcomeOK, items: items, roundCount: int(response.Msg.RoundCount)}
}

func (s *coordinatorSession) commit(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) reply {
	if transaction.Kind == workload.Update {
		return s.update(ctx, id, transaction)
	}
	return s.submit(ctx, id, transaction, convertSlice(transaction.Conditions, encodeCondition))
}

// update reads, and commits if the versions are unchanged. A false condition aborts its ID, so each
// retry has a new one, for which it reserves the keys.
func (s *coordinatorSession) update(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) reply {
	for reservationID := uuid.Nil; ; reservationID = id {
		read := s.readReserved(ctx, transaction.Reads, reservationID)
		if read.err != nil {
			read.id = id
			return read
		}
		result := s.submit(ctx, id, transaction, convertSlice(read.items, func(item jubilee.Item) *jubileev1.Condition {
			return &jubileev1.Condition{Key: item.Key, Kind: &jubileev1.Condition_VersionEquals{VersionEquals: item.Version.String()}}
		}))
		if result.outcome != history.OutcomeFailedCondition {
			result.items = read.items
			return result
		}
		var err error
		if id, err = s.driver.newTransactionID(ctx, getHomeKey(s.driver.ids, transaction)); err == nil {
			err = s.driver.recordRetry(ctx, result.id, id, transaction)
		}
		if err != nil {
			return newRefusal(failureConflict, fmt.Errorf("retry update after a conflict: %w", err))
		}
	}
}

func (s *coordinatorSession) submit(ctx context.Context, id uuid.UUID, transaction *workload.Transaction, conditions []*jubileev1.Condition) reply {
	var err error
	if id == uuid.Nil {
		if id, err = s.driver.newTransactionID(ctx, getHomeKey(s.driver.ids, transaction)); err != nil {
			return newRefusal(classifyConnectError(err), err)
		}
	}
	response, err := s.driver.client.Commit(ctx, connect.NewRequest(&jubileev1.CommitRequest{
		TransactionId: id.String(), SessionToken: s.token, Conditions: conditions, Writes: convertSlice(transaction.Writes, encodeWrite),
	}))
	if err != nil {
		result := s.decodeCommitError(err)
		result.id = id
		return result
	}
	s.token = response.Msg.SessionToken
	version, err := jubilee.ParseVersion(response.Msg.Version)
	if err != nil {
		return reply{outcome: history.OutcomeUnknown, id: id, failureClass: failureInvalid, err: err}
	}
	return reply{outcome: history.OutcomeOK, id: id, version: version}
}

func (s *coordinatorSession) decodeCommitError(err error) reply {
	unknown := reply{outcome: history.OutcomeUnknown, failureClass: failureUnknown, err: err}
	// The client library derives codes from transport failures too. Those say nothing about the outcome.
	if apiwire.FindDetail[*jubileev1.Rejection](err) == nil {
		return unknown
	}
	connectError, _ := errors.AsType[*connect.Error](err)
	if token := connectError.Meta().Get(apiwire.SessionTokenHeader); token != "" {
		s.token = token
	}
	switch connectError.Code() {
	case connect.CodeFailedPrecondition:
		result := reply{outcome: history.OutcomeFailedCondition, failedConditionIndex: -1}
		if condition := apiwire.FindDetail[*jubileev1.FailedCondition](err); condition != nil {
			result.failedConditionIndex = int(condition.Index)
		}
		return result
	case connect.CodeAborted:
		return reply{outcome: history.OutcomeAborted, failureClass: failureAborted, err: err}
	case connect.CodeAlreadyExists:
		return newRefusal(failureIDReused, err)
	case connect.CodeInvalidArgument, connect.CodeUnauthenticated, connect.CodeResourceExhausted:
		return newRefusal(classifyConnectError(err), err)
	default:
		return unknown
	}
}

func classifyConnectError(err error) string {
	switch connect.CodeOf(err) {
	case connect.CodeResourceExhausted:
		return failureOverloaded
	case connect.CodeInvalidArgument, connect.CodeUnauthenticated:
		return failureInvalid
	default:
		return failureUnavailable
	}
}

func decodeItem(item *jubileev1.Item) (decoded jubilee.Item, err error) {
	decoded = jubilee.Item{Key: item.Key, Exists: item.Exists, Value: item.Value, Fields: item.Fields, Counters: item.Counters}
	if item.HasMore {
		for name := range item.Fields {
			decoded.NextStartAfter = max(decoded.NextStartAfter, name)
		}
	}
	if item.Version != "" {
		decoded.Version, err = jubilee.ParseVersion(item.Version)
	}
	return decoded, err
}

func encodeSelector(selector workload.Selector) *jubileev1.KeySelector {
	encoded := &jubileev1.KeySelector{Key: selector.Key}
	if selector.Field != "" {
		encoded.Fields = []string{selector.Field}
	} else if selector.RangeLimit > 0 {
		encoded.FieldRange = &jubileev1.FieldRange{StartAfter: selector.RangeStartAfter, Limit: int32(selector.RangeLimit)}
	}
	return encoded
}

func encodeCondition(condition workload.Condition) *jubileev1.Condition {
	if condition.Field == "" {
		return &jubileev1.Condition{Key: condition.Key, Kind: &jubileev1.Condition_Exists{Exists: true}}
	}
	fieldExists := &jubileev1.FieldExists{Field: condition.Field, Exists: new(true)}
	return &jubileev1.Condition{Key: condition.Key, Kind: &jubileev1.Condition_FieldExists{FieldExists: fieldExists}}
}

func encodeWrite(write workload.Write) *jubileev1.Write {
	encoded := &jubileev1.Write{Key: write.Key}
	switch write.Operation {
	case workload.Put:
		encoded.Kind = &jubileev1.Write_Put{Put: &jubileev1.Put{Value: write.Value, Fields: write.Fields}}
	case workload.Delete:
		encoded.Kind = &jubileev1.Write_Delete{Delete: &jubileev1.Delete{}}
	case workload.SetField:
		encoded.Kind = &jubileev1.Write_SetField{SetField: &jubileev1.SetField{Field: write.Field, Value: write.Value}}
	case workload.DeleteField:
		encoded.Kind = &jubileev1.Write_DeleteField{DeleteField: &jubileev1.DeleteField{Field: write.Field}}
	}
	return encoded
}

// decodeUnavailableShard returns the shard that the error of a coordinator names.
func decodeUnavailableShard(err error) (shard int, isNamed bool) {
	unavailable := apiwire.FindDetail[*jubileev1.UnavailableShard](err)
	return int(unavailable.GetShard()), unavailable != nil
}
