package lease

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/kv"
)

// batchCounterCount bounds the counters of one node on one shard. Further concurrent batches share an increment.
const batchCounterCount = 32

// batchCounter is a key that only one agent node writes. The node increments one with or after each batch of writes, and
// syncs the count to its StateFile before it uses the results. So a store that has lost the batch has a lower count than the file.
// Only the user that has set isBusy changes the fields, under shardHistory.mutex.
type batchCounter struct {
	key   string
	index int
	// count is the highest value that the store is known to have had.
	count uint64
	// gapSize is 0 once this process has incremented the counter.
	gapSize uint64
	// gaps and version are those of count, if isLoaded is set.
	gaps             []countGap
	version          kv.Version
	isLoaded, isBusy bool
}

func (c *batchCounter) newIncrement() kv.Operation {
	return kv.Operation{Kind: kv.CompareAndSwap, Key: c.key, ExpectedVersion: c.version, Value: encodeCounter(c.getNextValue())}
}

// counterID identifies a batchCounter within a shard.
type counterID uint64

func newCounterID(node topology.NodeID, index int) counterID {
	return counterID(node)*batchCounterCount + counterID(index)
}

func (id counterID) getNode() topology.NodeID {
	return topology.NodeID(id % generationUnit / batchCounterCount)
}

func (id counterID) getKey() string {
	return fmt.Sprintf("%sbatches/%d/%d", kv.ControlKeyPrefix, id.getNode(), id%batchCounterCount)
}

// acquireCounter returns an idle counter, or nil. The caller holds history.mutex.
func (g *GuardedStore) acquireCounter(history *shardHistory, mustBeLoaded bool) *batchCounter {
	for _, counter := range history.counters {
		if !counter.isBusy && (counter.isLoaded || !mustBeLoaded) {
			counter.isBusy = true
			return counter
		}
	}
	if mustBeLoaded || len(history.counters) == batchCounterCount {
		return nil
	}
	counter := g.newCounter(len(history.counters), 0)
	counter.isBusy = true
	history.counters = append(history.counters, counter)
	return counter
}

func (g *GuardedStore) newCounter(index int, count uint64) *batchCounter {
	//mutation:lease.skipCounts replace chooseGapSize() => 0
	return &batchCounter{key: newCounterID(g.stateFile.nodeID, index).getKey(), index: index, count: count, gapSize: chooseGapSize()}
}

func isWrite(operation kv.Operation) bool {
	return operation.Kind == kv.CompareAndSwap || operation.Kind == kv.CompareAndDelete
}

// submitAndCount is Submit of the underlying store, but delivers the results of writes only after publishCount.
func (g *GuardedStore) submitAndCount(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if g.stateFile == nil || !slices.ContainsFunc(batch.Operations, isWrite) {
		g.store.Submit(shard, batch, done)
		return
	}
	var counter *batchCounter
	if reporter, isReporter := g.store.(kv.AtomicityReporter); isReporter && reporter.IsAtomic(batch) {
		history := &g.histories[shard]
		history.mutex.Lock()
		if counter = g.acquireCounter(history, true); counter != nil {
			batch.Operations = slices.Concat([]kv.Operation{counter.newIncrement()}, batch.Operations)
		}
		history.mutex.Unlock()
	}
	g.store.Submit(shard, batch, func(results []kv.Result, err error) {
		count, isCounted := batchCount{}, false
		if counter != nil {
			count, isCounted = g.releaseCounter(shard, counter, results, err)
		}
		if err != nil {
			done(nil, err)
			return
		}
		if counter != nil {
			results = results[1:]
		}
		finish := func(err error) {
			//mutation:O8.executedBatch false
			if errors.Is(err, kv.ErrNoSpace) { // The store has refused only the increment, and has executed batch.
				err = fmt.Errorf("%w: count an executed batch: %s", kv.ErrUnavailable, err.Error())
			}
			done(results, err)
		}
		if isCounted {
			g.publishCount(count, finish)
		} else {
			g.countBatches(shard, finish)
		}
	})
}

// releaseCounter reports whether the increment of counter, the first operation of a batch, has applied.
func (g *GuardedStore) releaseCounter(shard int, counter *batchCounter, results []kv.Result, err error) (batchCount, bool) {
	history, isApplied := &g.histories[shard], err == nil && !results[0].Mismatch
	history.mutex.Lock()
	if counter.isBusy, counter.isLoaded = false, isApplied; isApplied {
		counter.count, counter.gaps = counter.getNextValue()
		counter.gapSize, counter.version = 0, results[0].Version
	}
	count := batchCount{uint32(shard), uint8(counter.index), counter.count}
	history.mutex.Unlock()
	g.countBatches(shard)
	return count, isApplied
}

// countBatches queues the completions of executed batches. If a counter is idle, it increments that for all queued ones.
func (g *GuardedStore) countBatches(shard int, added ...func(error)) {
	var counter *batchCounter
	history := &g.histories[shard]
	history.mutex.Lock()
	history.uncountedBatches = append(history.uncountedBatches, added...)
	completions := history.uncountedBatches
	if len(completions) > 0 {
		if counter = g.acquireCounter(history, false); counter != nil {
			history.uncountedBatches = nil
		}
	}
	history.mutex.Unlock()
	if counter == nil {
		return
	}
	g.incrementCounter(shard, counter, func(results []kv.Result, err error) {
		completeBatches := func(err error) {
			for _, complete := range completions {
				complete(err)
			}
		}
		switch count, isCounted := g.releaseCounter(shard, counter, results, err); {
		case isCounted:
			g.publishCount(count, completeBatches)
		case err != nil:
			completeBatches(err)
		default: // A delayed or duplicated increment has applied.
			g.countBatches(shard, completions...)
		}
	})
}

// incrementCounter loads counter if necessary. The final Get keeps its write out of the queue of the lease renewals.
func (g *GuardedStore) incrementCounter(shard int, counter *batchCounter, done func([]kv.Result, error)) {
	read := kv.Operation{Kind: kv.Get, Key: counter.key}
	if counter.isLoaded {
		g.store.Submit(shard, kv.Batch{Operations: []kv.Operation{counter.newIncrement(), read}, HasFinalGet: true}, done)
		return
	}
	g.store.Submit(shard, kv.Batch{Operations: []kv.Operation{read}}, func(results []kv.Result, err error) {
		if err == nil {
			err = markUnavailable(g.loadCounter(shard, counter, results[0]))
		}
		if err != nil {
			done(nil, err)
		} else {
			g.incrementCounter(shard, counter, done)
		}
	})
}

// loadCounter halts if the result of a Get of counter is below its count, or has skipped it.
func (g *GuardedStore) loadCounter(shard int, counter *batchCounter, result kv.Result) error {
	history := &g.histories[shard]
	history.mutex.Lock()
	defer history.mutex.Unlock()
	storedCount, gaps := decodeCounter(result.Value)
	//mutation:lease.verifyGaps false predicate
	if storedCount < counter.count || slices.ContainsFunc(gaps, func(gap countGap) bool { return gap.containsCount(counter.count) }) {
		g.haltService(fmt.Errorf("key %q of shard %d, which counts batches of writes, has lost count %d", counter.key, shard, counter.count))
		return g.getHaltCause()
	}
	counter.count, counter.gaps, counter.version, counter.isLoaded = storedCount, gaps, result.Version, true
	return nil
}

// loadSavedCounters compares savedCounts with the store. It precedes the first write of this process to shard.
func (g *GuardedStore) loadSavedCounters(ctx context.Context, shard int, savedCounts []uint64) error {
	if len(savedCounts) == 0 {
		return nil
	}
	counters := make([]*batchCounter, len(savedCounts))
	for index, count := range savedCounts {
		counters[index] = g.newCounter(index, count)
	}
	err := g.loadCounters(ctx, shard, counters)
	if history := &g.histories[shard]; err == nil {
		history.mutex.Lock()
		history.counters = counters
		history.mutex.Unlock()
	}
	return err
}

// loadCounters reads counters in one batch, and calls loadCounter for each.
func (g *GuardedStore) loadCounters(ctx context.Context, shard int, counters []*batchCounter) error {
	var reads []kv.Operation
	readIndexes := map[string]int{}
	for _, counter := range counters {
		if _, isRead := readIndexes[counter.key]; !isRead {
			readIndexes[counter.key] = len(reads)
			reads = append(reads, kv.Operation{Kind: kv.Get, Key: counter.key})
		}
	}
	results, err := wait.ForCallback(ctx, func(done func([]kv.Result, error)) { g.store.Submit(shard, kv.Batch{Operations: reads}, done) })
	for index := 0; err == nil && index < len(counters); index++ {
		err = g.loadCounter(shard, counters[index], results[readIndexes[counters[index].key]])
	}
	return err
}
