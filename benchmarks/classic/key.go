package classic

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/kv"
)

// keyState is what one call knows about one key.
type keyState struct {
	key string
	// stored is the record with the given store version.
	stored  *classicpb.Record
	version uint64
	// committed is the logical state: stored, with its tentative version applied or dropped.
	committed *classicpb.Record
	// isLocked reports that the transaction of the tentative version was undecided.
	isLocked bool
	// writes are those of the call.
	writes []*classicpb.Write
}

func newKeyState(key string) *keyState {
	absent := &classicpb.Record{}
	return &keyState{key: key, stored: absent, committed: absent}
}

func (k *keyState) getLockOwner() uuid.UUID { return uuid.UUID(k.stored.Tentative.TransactionId) }

func (k *keyState) isLockedBy(id uuid.UUID) bool { return k.isLocked && k.getLockOwner() == id }

// newSwap returns a CAS from the known version of the key to replacement.
func (k *keyState) newSwap(replacement *classicpb.Record) *classicpb.Operation {
	value, _ := replacement.MarshalVT() // It fails only for an invalid oneof.
	return &classicpb.Operation{Kind: uint32(kv.CompareAndSwap), Key: k.key, Version: k.version, Value: value}
}

func (c *caller) isExpired(k *keyState) bool {
	return k.stored.Tentative != nil && time.Since(time.UnixMicro(k.stored.Tentative.PrepareTimeUs)) > c.options.Expiry
}

// collectKeys refreshes keys in one round, plus one for the status records if any key is locked.
// With kv.Get, each resulting state was current at some instant of the call. With kv.GetRelaxed, it
// was current at some instant before the call returned.
func (c *caller) collectKeys(ctx context.Context, keys []*keyState, kind kv.OperationKind) error {
	operations := make([]*classicpb.Operation, len(keys))
	for index, k := range keys {
		operations[index] = &classicpb.Operation{Kind: uint32(kind), Key: k.key, Version: k.version}
	}
	results, err := c.executeRound(ctx, operations...)
	if err != nil {
		return err
	}
	var owners []uuid.UUID
	for index, k := range keys {
		if result := results[index]; result.Version != k.version {
			stored := &classicpb.Record{}
			if err := stored.UnmarshalVTUnsafe(result.Value); err != nil {
				return fmt.Errorf("decode the record of key %q: %w", k.key, err)
			}
			k.stored, k.version, k.committed, k.isLocked = stored, result.Version, replaceTentative(stored, nil), stored.Tentative != nil
		}
		if k.isLocked && !slices.Contains(owners, k.getLockOwner()) {
			owners = append(owners, k.getLockOwner())
		}
	}
	if len(owners) == 0 {
		return nil
	}
	return c.resolveLocks(ctx, keys, owners, kind)
}

// resolveLocks reads the status of each owner, aborts those that have expired, and unlocks the keys
// of the decided ones in memory.
func (c *caller) resolveLocks(ctx context.Context, keys []*keyState, owners []uuid.UUID, kind kv.OperationKind) error {
	operations := make([]*classicpb.Operation, len(owners))
	for index, owner := range owners {
		operations[index] = newStatusOperation(kind, owner, statusUndecided)
	}
	results, err := c.executeRound(ctx, operations...)
	if err != nil {
		return err
	}
	for index, owner := range owners {
		ownerStatus := status(results[index].Value)
		if ownerStatus == statusUndecided && slices.ContainsFunc(keys, func(k *keyState) bool { return k.isLockedBy(owner) && c.isExpired(k) }) {
			if ownerStatus, err = c.decideStatus(ctx, owner, statusAborted); err != nil {
				return err
			}
		}
		for _, k := range keys {
			if ownerStatus == statusUndecided || !k.isLockedBy(owner) {
				continue
			}
			if k.isLocked = false; ownerStatus == statusCommitted {
				c.witness.observeCommit(owner)
				k.committed = applyTentative(k.stored)
			}
		}
	}
	return nil
}

// newFinalizations returns a CAS to the committed state for each key that shouldFinalize selects.
func newFinalizations(keys []*keyState, shouldFinalize func(*keyState) bool) (operations []*classicpb.Operation) {
	for _, k := range keys {
		if shouldFinalize(k) {
			operations = append(operations, k.newSwap(k.committed))
		}
	}
	return operations
}
