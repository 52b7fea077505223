package simulation

import (
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/kv"
)

// storeClient is one process's connection to one shard of the store.
type storeClient struct {
	*store
	shard int
	// deliver runs a callback in the process.
	deliver func(callback func())
	// observedSequence is the time of the latest operation whose result was delivered. It bounds
	// the staleness of GetRelaxed.
	observedSequence uint64
}

// batchExecution is a batch that will succeed.
type batchExecution struct {
	client  *storeClient
	batch   kv.Batch
	done    func([]kv.Result, error)
	results []kv.Result
	// minSequence is the client's observedSequence when it submitted the batch.
	minSequence, maxSequence uint64
	remainingCount           int
}

// Submit implements kv.Store for one shard.
func (c *storeClient) Submit(batch kv.Batch, done func([]kv.Result, error)) {
	if err := batch.Validate(); err != nil {
		c.rejectRequest(err, func() { done(nil, err) })
		return
	}
	for _, operation := range batch.Operations {
		if operation.Kind == kv.CompareAndSwap && operation.ExpectedVersion == 0 && c.drawFault(c.faults.lateCreateRate) {
			key := c.getKey(c.shard, operation.Key)
			key.lateCreates = append(key.lateCreates, operation)
		}
	}
	if c.shards[c.shard].isDown || c.drawFault(c.faults.storeErrorRate) {
		c.failBatch(batch, done)
		return
	}
	execution := &batchExecution{
		client: c, batch: batch, done: done, results: make([]kv.Result, len(batch.Operations)),
		minSequence: c.observedSequence, remainingCount: len(batch.Operations),
	}
	if batch.HasFinalGet {
		execution.remainingCount--
	}
	if execution.remainingCount == 0 || !c.drawFault(c.faults.splitBatchRate) {
		c.schedule(c.drawStoreLatency(), execution.executeAll)
		return
	}
	for index := range execution.remainingCount {
		c.schedule(c.drawStoreLatency(), func() { execution.executeSeparately(index) })
	}
}

func (c *storeClient) rejectRequest(err error, callback func()) {
	c.reportViolation("store-request", "shard %d received an invalid request: %v", c.shard, err)
	c.schedule(0, func() { c.deliver(callback) })
}

func (c *storeClient) failBatch(batch kv.Batch, done func([]kv.Result, error)) {
	if c.shards[c.shard].isDown && c.shard%2 == 0 { // No CAS of this batch applies, and some stores know that.
		c.scheduleFailure(func(err error) { done(nil, errors.Join(err, kv.ErrNoSpace)) })
		return
	}
	for _, operation := range batch.Operations {
		if isCAS(operation) && !c.shards[c.shard].isDown && c.drawChance(0.8) {
			delay := choose(c.scheduler, c.drawLatency(), c.drawLongDelay(c.faults.maxDelay))
			c.scheduleLateCAS(c.getKey(c.shard, operation.Key), operation, delay)
		}
	}
	c.scheduleFailure(func(err error) { done(nil, err) })
}

func (c *storeClient) scheduleFailure(done func(error)) {
	c.countPath("store: request failed")
	c.schedule(c.drawDuration(time.Millisecond/4, 3*time.Millisecond), func() {
		c.deliver(func() { done(fmt.Errorf("shard %d: %w", c.shard, kv.ErrUnavailable)) })
	})
}

func isCAS(operation kv.Operation) bool {
	return operation.Kind == kv.CompareAndSwap || operation.Kind == kv.CompareAndDelete
}

// executeAll executes the batch at one time, starting at a random operation and in a random direction.
func (e *batchExecution) executeAll() {
	if count := e.remainingCount; count > 0 {
		start, step := e.client.random.IntN(count), choose(e.client.scheduler, 1, count-1)
		for offset := range count {
			e.executeOperation((start + offset*step) % count)
		}
	}
	e.finishBatch()
}

func (e *batchExecution) executeSeparately(index int) {
	e.executeOperation(index)
	if e.remainingCount--; e.remainingCount == 0 {
		e.client.schedule(e.client.drawStoreLatency(), e.finishBatch)
	}
}

func (e *batchExecution) executeOperation(index int) {
	c, operation := e.client, e.batch.Operations[index]
	key := c.getKey(c.shard, operation.Key)
	state, sequence := key.getCurrent(), uint64(0)
	switch operation.Kind {
	case kv.GetRelaxed:
		state, sequence = c.readRelaxed(key, e.minSequence)
	case kv.Get:
		sequence = c.sequence
	default:
		if e.results[index] = c.applyCAS(key, operation); c.drawFault(c.faults.duplicateCASRate) {
			c.countPath("store: CAS executed twice")
			e.results[index] = c.applyCAS(key, operation)
		}
		e.maxSequence = c.sequence
		return
	}
	e.results[index] = kv.Result{Value: state.value, Version: state.version}
	e.maxSequence = max(e.maxSequence, sequence)
	if state.version == 0 {
		c.releaseLateCreate(key, 0.3)
	}
}

func (e *batchExecution) finishBatch() {
	c := e.client
	if e.batch.HasFinalGet {
		e.executeOperation(len(e.batch.Operations) - 1)
	}
	c.schedule(c.drawStoreLatency(), func() {
		c.deliver(func() {
			c.observedSequence = max(c.observedSequence, e.maxSequence)
			e.done(e.results, nil)
		})
	})
}

// Scan implements kv.Store for one shard.
func (c *storeClient) Scan(request kv.ScanRequest, done func(kv.ScanResult, error)) {
	if err := request.Validate(); err != nil {
		c.rejectRequest(err, func() { done(kv.ScanResult{}, err) })
		return
	}
	if c.shards[c.shard].isDown || c.drawFault(c.faults.storeErrorRate) {
		c.scheduleFailure(func(err error) { done(kv.ScanResult{}, err) })
		return
	}
	startSequence := c.sequence
	c.schedule(c.drawStoreLatency(), func() {
		result := c.readPage(request, startSequence)
		c.schedule(c.drawStoreLatency(), func() {
			c.deliver(func() {
				c.observedSequence = max(c.observedSequence, startSequence)
				done(result, nil)
			})
		})
	})
}

// readPage reads each key at its own time between startSequence and now.
func (c *storeClient) readPage(request kv.ScanRequest, startSequence uint64) (result kv.ScanResult) {
	shard, limit := &c.shards[c.shard], request.Limit
	if c.drawFault(c.faults.splitBatchRate) {
		limit = 1 + c.random.IntN(limit)
	}
	for _, key := range shard.sortedKeys[shard.findIndex(request.Start):] {
		if request.End != "" && key.key >= request.End {
			break
		}
		index := len(key.states) - 1
		for key.states[index].sequence > startSequence && c.drawFault(0.7) {
			index--
		}
		if state := key.states[index]; state.version != 0 {
			if result.HasMore = len(result.Entries) == limit; result.HasMore {
				break
			}
			result.Entries = append(result.Entries, kv.Entry{Key: key.key, Value: state.value, Version: state.version})
		}
	}
	return result
}
