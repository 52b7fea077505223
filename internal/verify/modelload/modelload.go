// Package modelload converts the transactions of a workload into the operations of a writer, for the latency models.
// It panics if the workload generates an invalid request.
package modelload

import (
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/workload"
)

var operationKinds = map[workload.Operation]record.Operation_Kind{
	workload.Put:         record.Operation_PUT,
	workload.SetField:    record.Operation_SET_FIELD,
	workload.DeleteField: record.Operation_DELETE_FIELD,
}

// NewRead returns the read of transaction.
func NewRead(shardCount int, session *writer.Session, transaction *workload.Transaction) *writer.Read {
	keys := make([]*message.KeyRead, len(transaction.Reads))
	for index, selector := range transaction.Reads {
		if keys[index] = (&message.KeyRead{Key: selector.Key}); selector.Field != "" {
			keys[index].Selection, keys[index].Names = message.KeyRead_NAMES, []string{selector.Field}
		}
	}
	read, err := writer.NewRead(shardCount, session, keys, nil)
	if err != nil {
		panic(err)
	}
	return read
}

// NewCommit returns the commit of transaction. An Update becomes plain writes. No access list is preloaded, so a
// condition on a member other than the contractor requires its absence, which holds.
func NewCommit(shardCount int, session *writer.Session, transaction *workload.Transaction) *writer.Commit {
	var request writer.CommitRequest
	for _, condition := range transaction.Conditions {
		kind := record.Condition_FIELD_ABSENT
		if condition.Field == "contractor" {
			kind = record.Condition_FIELD_EXISTS
		}
		request.Conditions = append(request.Conditions, writer.Condition{Key: condition.Key, Name: condition.Field, Kind: kind})
	}
	for _, write := range transaction.Writes {
		kind := operationKinds[write.Operation]
		request.Writes = append(request.Writes, writer.Write{Key: write.Key, Kind: kind, Name: write.Field, Value: write.Value})
	}
	commit, err := writer.NewCommit(shardCount, session, request)
	if err != nil {
		panic(err)
	}
	return commit
}
