package classic

import (
	"bytes"
	"context"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/workload"
	"jubilee.example/jubilee/kv"
)

// readSnapshot collects the keys until one collection is proven to be a snapshot. It never waits
// for a lock: the state under an undecided tentative version is current.
//
// If two consecutive collections agree, their state was current between them. If three agree on all
// keys but one, the middle one is a snapshot at the instant at which it read that key, so a single
// hot key cannot starve a read.
func (c *caller) readSnapshot(ctx context.Context, selectors []workload.Selector) (bench.SystemResult, error) {
	keys := make([]*keyState, len(selectors))
	for index := range selectors {
		keys[index] = newKeyState(selectors[index].Key)
	}
	if err := c.collectKeys(ctx, keys, kv.GetRelaxed); err != nil {
		return bench.SystemResult{}, err
	}
	candidate := make([]*classicpb.Record, len(keys))
	// onlyChangedIndex is the only key that differed between the last two collections, or -1.
	for onlyChangedIndex := -1; ; {
		for index, k := range keys {
			candidate[index] = k.committed
		}
		if err := c.collectKeys(ctx, keys, kv.Get); err != nil {
			return bench.SystemResult{}, err
		}
		changedCount, changedIndex := 0, -1
		for index, k := range keys {
			if !bytes.Equal(k.committed.WriterId, candidate[index].WriterId) {
				changedCount, changedIndex = changedCount+1, index
			}
		}
		if changedCount == 0 || changedCount == 1 && changedIndex == onlyChangedIndex {
			break
		}
		if onlyChangedIndex = changedIndex; changedCount > 1 {
			onlyChangedIndex = -1
		}
	}
	// The owner finalizes a recent tentative version, and a writer replaces any.
	c.store.sendOperations(newFinalizations(keys, func(k *keyState) bool { return !k.isLocked && c.isExpired(k) })...)
	items := make([]jubilee.Item, len(keys))
	for index := range items {
		items[index] = selectItem(candidate[index], &selectors[index])
	}
	return bench.SystemResult{Items: items, RoundCount: c.roundCount}, nil
}
