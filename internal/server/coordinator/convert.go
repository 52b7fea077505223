package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
)

// The functions of this file check only the form of a request. The library enforces the size limits.

// convertList converts each element of the request field with the JSON name fieldName.
func convertList[From, To any](fieldName string, list []From, convert func(From) (To, error)) ([]To, error) {
	var results []To
	for index, element := range list {
		result, err := convert(element)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", fieldName, index, err)
		}
		results = append(results, result)
	}
	return results, nil
}

func convertCondition(condition *jubileev1.Condition) (jubilee.Condition, error) {
	key := condition.GetKey()
	switch kind := condition.GetKind().(type) {
	case *jubileev1.Condition_VersionEquals:
		version, err := jubilee.ParseVersion(kind.VersionEquals)
		return jubilee.RequireVersion(key, version), err
	case *jubileev1.Condition_Exists:
		if kind.Exists {
			return jubilee.RequireKeyExists(key), nil
		}
		return jubilee.RequireKeyAbsent(key), nil
	case *jubileev1.Condition_FieldEquals:
		return jubilee.RequireFieldEquals(key, kind.FieldEquals.GetField(), kind.FieldEquals.GetValue()), nil
	case *jubileev1.Condition_FieldExists:
		if kind.FieldExists.Exists == nil {
			return jubilee.Condition{}, fmt.Errorf("%w: fieldExists.exists is missing", jubilee.ErrInvalidArgument)
		}
		if kind.FieldExists.GetExists() {
			return jubilee.RequireFieldExists(key, kind.FieldExists.GetField()), nil
		}
		return jubilee.RequireFieldAbsent(key, kind.FieldExists.GetField()), nil
	case *jubileev1.Condition_CounterEquals:
		return jubilee.RequireCounterEquals(key, kind.CounterEquals.GetCounter(), kind.CounterEquals.GetValue()), nil
	}
	return jubilee.Condition{}, fmt.Errorf(
		"%w: a condition needs one of versionEquals, exists, fieldEquals, fieldExists and counterEquals", jubilee.ErrInvalidArgument)
}

func convertWrite(write *jubileev1.Write) (jubilee.Write, error) {
	key := write.GetKey()
	switch kind := write.GetKind().(type) {
	case *jubileev1.Write_Put:
		return jubilee.PutItem(key, kind.Put.GetValue(), kind.Put.GetFields(), kind.Put.GetCounters()), nil
	case *jubileev1.Write_Delete:
		return jubilee.DeleteKey(key), nil
	case *jubileev1.Write_SetField:
		return jubilee.SetField(key, kind.SetField.GetField(), kind.SetField.GetValue()), nil
	case *jubileev1.Write_DeleteField:
		return jubilee.DeleteField(key, kind.DeleteField.GetField()), nil
	case *jubileev1.Write_AddCounter:
		return convertAddition(key, kind.AddCounter), nil
	}
	return jubilee.Write{}, fmt.Errorf(
		"%w: a write needs one of put, delete, setField, deleteField and addCounter", jubilee.ErrInvalidArgument)
}

func convertReadRequest(message *jubileev1.ReadRequest) (request jubilee.ReadRequest, err error) {
	request.Keys = make([]jubilee.KeyRead, len(message.GetKeys()))
	for index, selector := range message.GetKeys() {
		request.Keys[index] = jubilee.KeyRead{
			Key: selector.GetKey(), Fields: selector.GetFields(),
			ReferencedKeyPrefix: selector.GetReferencedKeyPrefix(), ReferencesByValue: selector.GetReferencesByValue(),
		}
		if page := selector.GetFieldRange(); page != nil {
			request.Keys[index].FieldRange = &jubilee.FieldRange{
				StartAfter: page.GetStartAfter(), Limit: int(page.GetLimit()), IsDescending: page.GetIsDescending(),
			}
		}
	}
	if id := message.GetReserveForTransactionId(); id != "" {
		if request.ReserveFor, err = jubilee.ParseTransactionID(id); err != nil {
			return request, fmt.Errorf("reserveForTransactionId: %w", err)
		}
	}
	request.ReserveDuration = time.Duration(message.GetReserveDurationMs()) * time.Millisecond
	request.Conditions, err = convertList("conditions", message.GetConditions(), convertCondition)
	return request, err
}

func parseTransactionID(text string) (jubilee.TransactionID, error) {
	id, err := jubilee.ParseTransactionID(text)
	if err != nil {
		return id, fmt.Errorf("transactionId: %w", err)
	}
	return id, nil
}

// ConvertCommitRequest returns the library's form of message, which has no session token.
func ConvertCommitRequest(message *jubileev1.CommitRequest) (request jubilee.CommitRequest, err error) {
	if request.ID, err = parseTransactionID(message.GetTransactionId()); err != nil {
		return request, err
	}
	request.AfterTransactionIDs, err = convertList("afterTransactionIds", message.GetAfterTransactionIds(), jubilee.ParseTransactionID)
	if err != nil {
		return request, err
	}
	if request.Conditions, err = convertList("conditions", message.GetConditions(), convertCondition); err != nil {
		return request, err
	}
	request.Writes, err = convertList("writes", message.GetWrites(), convertWrite)
	return request, err
}

func convertItems(items []jubilee.Item) []*jubileev1.Item {
	messages := make([]*jubileev1.Item, len(items))
	for index, item := range items {
		messages[index] = &jubileev1.Item{
			Key:      item.Key,
			Exists:   item.Exists,
			Version:  item.Version.String(),
			Value:    item.Value,
			Fields:   item.Fields,
			Counters: item.Counters,
			HasMore:  item.NextStartAfter != "",
		}
		if item.ReferencedItems != nil {
			messages[index].Referenced = &jubileev1.ReferencedItems{Items: convertItems(item.ReferencedItems)}
		}
	}
	return messages
}

func convertOutcome(result jubilee.OutcomeResult) (outcome jubileev1.Outcome, version string) {
	switch result.Outcome {
	case jubilee.OutcomeCommitted:
		return jubileev1.Outcome_OUTCOME_COMMITTED, result.Version.String()
	case jubilee.OutcomeAborted:
		return jubileev1.Outcome_OUTCOME_ABORTED, ""
	case jubilee.OutcomeExpired:
		return jubileev1.Outcome_OUTCOME_EXPIRED, ""
	}
	return jubileev1.Outcome_OUTCOME_UNDECIDED, ""
}

func convertAddition(key string, addition *jubileev1.AddCounter) jubilee.Write {
	if addition == nil || addition.Minimum == nil && addition.Maximum == nil {
		return jubilee.AddCounter(key, addition.GetCounter(), addition.GetDelta())
	}
	minimum, maximum := cmp.Or(addition.Minimum, new(int64(math.MinInt64))), cmp.Or(addition.Maximum, new(int64(math.MaxInt64)))
	return jubilee.AddCounterWithin(key, addition.Counter, addition.Delta, *minimum, *maximum)
}
