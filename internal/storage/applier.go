package storage

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// maxQueuedReads bounds the reads that wait for the applier of one shard. Further ones fail at once.
const maxQueuedReads = 1 << 16

// applier is the goroutine that performs the engine I/O of one replica: it applies committed
// entries, serves the reads that miss the cache, and stages incoming snapshots. It runs its tasks in order.
type applier struct {
	// replica gives access to its constant fields only.
	replica *replica
	store   *engine.Shard
	voters  []NodeID
	tasks   *mailbox[func() error]
	// appliedIndex is the last entry whose effect every read observes. A snapshot can put it ahead of Raft.
	appliedIndex    atomic.Uint64
	queuedReadCount atomic.Int64
	incoming        incomingSnapshot
}

func decodeShardState(encoded []byte) (*storagepb.ShardState, error) {
	state := &storagepb.ShardState{}
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%w: decode shard state: %w", engine.ErrCorrupt, err)
	}
	return state, nil
}

func (a *applier) runTasks() error {
	defer a.incoming.discardFiles()
	return a.tasks.consumeBatches(a.replica.incarnation.lifetime.Done(), func(tasks []func() error) error {
		for _, task := range tasks {
			if err := task(); err != nil {
				return err
			}
		}
		return a.store.Commit(nil)
	})
}

// applyEntries applies entries in one engine batch. proposals is nil, or holds the requests of each entry.
func (a *applier) applyEntries(entries []*raftpb.Entry, proposals [][]*request) error {
	var last *raftpb.Entry
	for offset, entry := range entries {
		var requests []*request
		if proposals != nil {
			requests = proposals[offset]
		}
		if entry.GetIndex() <= a.appliedIndex.Load() {
			a.replica.hosted.requests.failRequests(requests, "a snapshot superseded the entry")
			continue
		}
		results, err := a.applyCommand(entry, requests != nil)
		if err != nil {
			return fmt.Errorf("apply entry %d of shard %d: %w", entry.GetIndex(), a.replica.shard, err)
		}
		a.appliedIndex.Store(entry.GetIndex())
		last = entry
		// The entry is durable in the logs of a majority, so the results need not wait for the engine.
		for _, proposed := range requests {
			if err := a.completeBatch(proposed, results[:proposed.mutationCount]); err != nil {
				return err
			}
			results = results[proposed.mutationCount:]
		}
	}
	if last == nil {
		return nil
	}
	if last.GetIndex() >= a.incoming.index {
		a.incoming.discardFiles()
	}
	return a.store.Commit(encodeMessage(0, &storagepb.ShardState{Applied: encodePosition(getEntryPosition(last)), Voters: a.voters}))
}

// applyCommand returns the result of each mutation of entry.
func (a *applier) applyCommand(entry *raftpb.Entry, isProposer bool) ([]kv.Result, error) {
	if entry.GetType() != raftpb.EntryNormal {
		return nil, fmt.Errorf("entry type %v is not supported", entry.GetType())
	}
	mutations, err := decodeCommand(entry.Data)
	if err != nil {
		return nil, err
	}
	results := make([]kv.Result, len(mutations))
	for index, mutation := range mutations {
		version := kv.Version(entry.GetIndex()<<mutationIndexBits | uint64(index))
		if mutation.IsDelete {
			version = 0
		}
		isSwapped, err := a.store.CompareAndSwap(string(mutation.Key), kv.Version(mutation.ExpectedVersion), version, mutation.Value, isProposer)
		if err != nil {
			return nil, err
		}
		if results[index].Mismatch = !isSwapped; isSwapped {
			results[index].Version = version
		}
	}
	return results, nil
}

// completeBatch evaluates the reads of a batch, whose mutations had mutationResults, and completes it.
func (a *applier) completeBatch(batch *request, mutationResults []kv.Result) error {
	results := make([]kv.Result, len(batch.operations))
	for index, operation := range batch.operations {
		var err error
		if isMutation(operation) {
			results[index], mutationResults = mutationResults[0], mutationResults[1:]
		} else if results[index], err = a.store.Get(operation.Key); err != nil {
			return err
		}
	}
	a.replica.hosted.requests.completeBatch(batch, results)
	return nil
}

// startRead serves a scan or a batch of reads from a state that includes the entry at minIndex, which
// the applier must already have been given. It is safe for concurrent use and performs no I/O.
func (a *applier) startRead(read *request, minIndex uint64) {
	table := &a.replica.hosted.requests
	if read.onScanDone == nil && a.appliedIndex.Load() >= minIndex {
		if results, ok := a.readCached(read.operations); ok {
			table.completeBatch(read, results)
			return
		}
	}
	if a.queuedReadCount.Add(1) > maxQueuedReads {
		a.queuedReadCount.Add(-1)
		table.failRequests([]*request{read}, fmt.Sprintf("%d reads are waiting for the disk", maxQueuedReads))
		return
	}
	a.tasks.pushItem(func() error {
		a.queuedReadCount.Add(-1)
		if !table.isPending(read) {
			return nil
		}
		if read.onScanDone == nil {
			return a.completeBatch(read, nil)
		}
		page, err := a.store.Scan(read.scan)
		if err == nil && table.removeRequest(read) {
			read.onScanDone(page, nil)
		}
		return err
	})
}

func (a *applier) readCached(operations []kv.Operation) ([]kv.Result, bool) {
	results := make([]kv.Result, len(operations))
	for index, operation := range operations {
		var isCached bool
		if results[index], isCached = a.store.GetCached(operation.Key); !isCached {
			return nil, false
		}
	}
	return results, true
}
