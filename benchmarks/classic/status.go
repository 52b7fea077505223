package classic

import (
	"context"

	"github.com/google/uuid"

	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/kv"
)

// status is the value of a status record, which is written at most once and never deleted.
type status string

const (
	statusUndecided status = ""
	statusCommitted status = "c"
	statusAborted   status = "a"
)

// newStatusOperation returns a read of the status of id, or a CAS from statusUndecided to value.
func newStatusOperation(kind kv.OperationKind, id uuid.UUID, value status) *classicpb.Operation {
	return &classicpb.Operation{Kind: uint32(kind), Key: "\x00" + string(id[:]), Value: []byte(value)}
}

func (c *caller) executeRound(ctx context.Context, operations ...*classicpb.Operation) ([]*classicpb.Result, error) {
	c.roundCount++
	return c.store.executeOperations(ctx, operations...)
}

// decideStatus writes proposal unless id is already decided, and returns the final status.
func (c *caller) decideStatus(ctx context.Context, id uuid.UUID, proposal status) (status, error) {
	results, err := c.executeRound(ctx, newStatusOperation(kv.CompareAndSwap, id, proposal))
	if err != nil || !results[0].Mismatch {
		return proposal, err
	}
	if results, err = c.executeRound(ctx, newStatusOperation(kv.Get, id, statusUndecided)); err != nil {
		return statusUndecided, err
	}
	return status(results[0].Value), nil
}
