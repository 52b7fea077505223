package backup

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// logReadConcurrency bounds the requests for the log blocks of one shard.
const logReadConcurrency = 8

type itemVisitor = func(*record.Item) error

// applyChanges passes the items of shard at the point to visit, in key order (B7). visitBase gives those of the base.
func (s *changeSet) applyChanges(ctx context.Context, shard int, visitBase func(itemVisitor) error, visit itemVisitor) error {
	sorter := &writeSorter{maxBufferBytes: s.sortBufferBytes}
	defer sorter.closeFile()
	if err := s.sortChanges(ctx, shard, sorter); err != nil {
		return err
	}
	// visitKey applies the writes of the key of base, which has no Version if the base lacks that key.
	visitKey := func(base *record.Item) error {
		replayed, err := replayWrites(base, sorter)
		if err != nil || replayed == nil || isProgressRecord(replayed) {
			return err
		}
		return visit(replayed)
	}
	visitNewKeys := func(isBefore func(key string) bool) (err error) {
		for next := sorter.peekWrite(); err == nil && next != nil && isBefore(next.Key); next = sorter.peekWrite() {
			err = visitKey(&record.Item{Key: next.Key})
		}
		return err
	}
	err := visitBase(func(base *record.Item) error {
		if err := visitNewKeys(func(key string) bool { return key < base.Key }); err != nil {
			return err
		}
		return visitKey(base)
	})
	if err != nil {
		return err
	}
	return visitNewKeys(func(string) bool { return true })
}

func (s *changeSet) sortChanges(ctx context.Context, shard int, sorter *writeSorter) error {
	if err := s.sortPermits.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer s.sortPermits.Release(1)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(logReadConcurrency)
	for _, location := range s.blocks[shard] {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			block, err := s.readLogBlock(ctx, shard, location)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			return sorter.addChanges(block.Changes)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return sorter.startMerge()
}

// replayWrites takes the writes of the key of base from sorter, and returns the resulting item, or nil if it is absent.
func replayWrites(base *record.Item, sorter *writeSorter) (*record.Item, error) {
	hasWrite := func() bool { return sorter.peekWrite() != nil && sorter.peekWrite().Key == base.Key }
	if !hasWrite() {
		return base, nil
	}
	var state *item.Item
	if base.Version != 0 {
		state = item.New(base.Value)
		for _, entry := range base.Entries {
			state.SetEntry(entry)
		}
	}
	version := base.Version
	for hasWrite() {
		//mutation:B7.duplicates true
		if write := sorter.peekWrite(); write.commitTs > version { // Segments may repeat a write (F4).
			state, version = item.ApplyOperations(state, write.Operations, write.commitTs), write.commitTs
		}
		if err := sorter.removeWrite(); err != nil {
			return nil, err
		}
	}
	if state == nil {
		return nil, nil
	}
	return &record.Item{Key: base.Key, Version: version, Value: state.GetValue(), Entries: state.ListEntries()}, nil
}
