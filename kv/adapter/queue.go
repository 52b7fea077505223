package adapter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/kv"
)

const (
	// A queue refuses requests beyond these bounds.
	maxQueuedRequests = 1 << 16
	maxQueuedBytes    = 256 << 20
	// maxCombinedBytes bounds the keys and values of a call that combines batches.
	maxCombinedBytes = 768 << 10
	// timeoutPerByte extends the timeout of a call by about 1 s per MiB.
	timeoutPerByte = time.Microsecond
	// The duration of a call with up to maxTimedOperations hardly depends on their number.
	maxTimedOperations = 16
)

// request is a batch, or a scan if scanDone is set.
type request struct {
	shard     int
	sizeBytes int
	queuedAt  time.Time
	batch     kv.Batch
	done      func([]kv.Result, error)
	scan      kv.ScanRequest
	scanDone  func(kv.ScanResult, error)
}

func (r *request) failRequest(cause error) {
	if errors.Is(cause, kv.ErrInvalidRequest) { // The request was valid, and part of it may have applied.
		cause = errors.New(cause.Error())
	}
	if err := fmt.Errorf("%w: %w", kv.ErrUnavailable, cause); r.scanDone != nil {
		r.scanDone(kv.ScanResult{}, err)
	} else {
		r.done(nil, err)
	}
}

// queue holds requests of one kind for one server. An idle queue starts a call at once, so calls
// grow with the load and add no delay without it.
type queue struct {
	store    *Store
	server   Server
	siblings *serverQueues
	// maxWait bounds the time before the first call of a request.
	maxWait        time.Duration
	maxWorkerCount int

	mutex       sync.Mutex
	requests    []request
	queuedBytes int
	workerCount int
}

func (q *queue) addRequest(added request) {
	added.queuedAt = time.Now()
	q.mutex.Lock()
	if len(q.requests) >= maxQueuedRequests || q.queuedBytes >= maxQueuedBytes {
		q.mutex.Unlock()
		added.failRequest(fmt.Errorf("the queue has reached %d requests or %d bytes", maxQueuedRequests, maxQueuedBytes))
		return
	}
	q.requests, q.queuedBytes = append(q.requests, added), q.queuedBytes+added.sizeBytes
	if q.workerCount < q.maxWorkerCount {
		q.workerCount++
		q.store.workers.Go(q.runWorker)
	}
	q.mutex.Unlock()
}

func (q *queue) runWorker() {
	for {
		requests, sizeBytes := q.takeRequests()
		if len(requests) == 0 {
			return
		}
		for len(requests) > 0 && time.Since(requests[0].queuedAt) > q.maxWait {
			requests[0].failRequest(fmt.Errorf("the request waited for more than %s", q.maxWait))
			requests = requests[1:]
		}
		var err error
		switch {
		case len(requests) == 0:
		case q == q.siblings.scans:
			err = q.executeScan(&requests[0])
		case q == q.siblings.largeReads:
			err = q.executeInParts(&requests[0])
		default:
			timeout := q.store.config.Timeout
			if q != q.siblings.reads { // A write is not repeated in parts. A batch above MaxOperations shares no call.
				timeout *= time.Duration(max(len(requests[0].batch.Operations)/q.store.config.MaxOperations, 1))
			}
			err = q.runCall(timeout+time.Duration(sizeBytes)*timeoutPerByte, func(ctx context.Context) error { return q.executeRequests(ctx, requests) })
		}
		for index := 0; err != nil && index < len(requests); index++ {
			if q == q.siblings.reads && isTimeout(err) {
				q.siblings.largeReads.addRequest(requests[index])
			} else {
				requests[index].failRequest(err)
			}
		}
	}
}

// takeRequests removes the requests of one call. If there are none, the worker must exit.
func (q *queue) takeRequests() (requests []request, sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, operationCount := 0, 0
	for _, next := range q.requests {
		operationCount += len(next.batch.Operations)
		if count > 0 && (q == q.siblings.scans || q == q.siblings.largeReads || operationCount > q.store.config.MaxOperations || sizeBytes+next.sizeBytes > maxCombinedBytes) {
			break
		}
		count, sizeBytes = count+1, sizeBytes+next.sizeBytes
	}
	if count == 0 {
		q.workerCount--
	}
	requests = slices.Clone(q.requests[:count])
	clear(q.requests[:count])
	q.requests, q.queuedBytes = q.requests[count:], q.queuedBytes-sizeBytes
	return requests, sizeBytes
}

// executeOperations returns no results with an error.
func (q *queue) executeOperations(ctx context.Context, operations, finalGets []Operation) ([]kv.Result, error) {
	results, err := q.server.Execute(ctx, operations, finalGets)
	if err != nil {
		return nil, err
	}
	if len(results) != len(operations)+len(finalGets) {
		return nil, fmt.Errorf("the server returned %d results for %d operations", len(results), len(operations)+len(finalGets))
	}
	return results, nil
}

// executeRequests completes every batch, or none if it returns an error.
func (q *queue) executeRequests(ctx context.Context, requests []request) error {
	operations, finalGets, finalIndexes := combineBatches(requests)
	startTime := time.Now()
	results, err := q.executeOperations(ctx, operations, finalGets)
	if err != nil {
		return err
	}
	if len(operations) <= maxTimedOperations || q == q.siblings.checks || q == q.siblings.plainWrites {
		q.recordDuration(startTime)
	}
	finalResults := results[len(operations):]
	for index := range requests {
		batch := &requests[index].batch
		count := len(batch.Operations)
		if batch.HasFinalGet {
			count--
		}
		own := results[:count:count]
		if results = results[count:]; batch.HasFinalGet {
			own = append(own, finalResults[finalIndexes[index]])
		}
		requests[index].done(own, nil)
	}
	return nil
}

func (q *queue) recordDuration(startTime time.Time) {
	minimum := &q.siblings.readDuration
	if q == q.siblings.writes || q == q.siblings.plainWrites {
		minimum = &q.siblings.writeDuration
	}
	minimum.AddSample(time.Since(startTime), time.Since(q.store.startTime))
}

// combineBatches concatenates the batches. Those with the same final Get share it; finalIndexes has
// its index in finalGets for each request that has one.
func combineBatches(requests []request) (operations, finalGets []Operation, finalIndexes []int) {
	finalIndexes = make([]int, len(requests))
	for index := range requests {
		shard, batch := requests[index].shard, requests[index].batch
		if batch.HasFinalGet {
			final := batch.Operations[len(batch.Operations)-1]
			batch.Operations = batch.Operations[:len(batch.Operations)-1]
			finalIndexes[index] = slices.IndexFunc(finalGets, func(other Operation) bool { return other.Shard == shard && other.Key == final.Key })
			if finalIndexes[index] < 0 {
				finalIndexes[index], finalGets = len(finalGets), append(finalGets, Operation{shard, final})
			}
		}
		for _, operation := range batch.Operations {
			operations = append(operations, Operation{shard, operation})
		}
	}
	return operations, finalGets, finalIndexes
}
