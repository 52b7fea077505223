package adapter

import (
	"context"
	"errors"
	"time"

	"jubilee.example/jubilee/kv"
)

// A request does not tell the size of its reply. So a read that timed out is repeated in smaller calls:
// a repetition by the caller would time out again, without end.
const (
	// scanLimitDivisor shortens a page that timed out.
	scanLimitDivisor = 16
	// maxTimeoutFactor gives the read of one value of kv.MaxValueBytes as long as its write, with the default Timeout.
	maxTimeoutFactor = 8
)

// timeoutError is the error of a call that has used up its time.
type timeoutError struct{ error }

func (e timeoutError) Unwrap() error { return e.error }

func isTimeout(err error) bool {
	_, isFound := errors.AsType[timeoutError](err)
	return isFound
}

func (q *queue) runCall(timeout time.Duration, call func(context.Context) error) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(q.store.ctx, timeout)
	defer cancel()
	err := call(ctx)
	if err == nil {
		q.siblings.replyCount.Add(1)
	} else if time.Since(startTime) >= timeout*9/10 { // A server's own timeout can be slightly earlier.
		return timeoutError{err}
	}
	return err
}

// runRead runs a call that reads keyCount keys. A single key gets more time, as long as the server answers other calls, or
// transfers a large frame, behind which those answers wait.
func (q *queue) runRead(keyCount int, call func(context.Context) error) error {
	for factor := time.Duration(1); ; factor *= 2 {
		initialReplyCount := q.siblings.replyCount.Load()
		err := q.runCall(factor*q.store.config.Timeout, call)
		if !isTimeout(err) || keyCount > 1 || factor == maxTimeoutFactor || (q.siblings.replyCount.Load() == initialReplyCount && !q.isTransferring()) {
			return err
		}
	}
}

// isTransferring is false unless all calls to the server share one connection, as with the bundled store.
func (q *queue) isTransferring() bool {
	server, hasSharedConnection := q.server.(interface{ IsTransferring() bool })
	return hasSharedConnection && server.IsTransferring()
}

// executeScan completes scan unless it returns an error.
func (q *queue) executeScan(scan *request) error {
	for ; ; scan.scan.Limit = max(scan.scan.Limit/scanLimitDivisor, 1) {
		var page kv.ScanResult
		err := q.runRead(scan.scan.Limit, func(ctx context.Context) (err error) {
			page, err = q.server.Scan(ctx, scan.shard, scan.scan)
			return err
		})
		if err == nil {
			scan.scanDone(page, nil)
		}
		if !isTimeout(err) || scan.scan.Limit == 1 {
			return err
		}
		scan.scan.Limit = min(scan.scan.Limit, scanLimitDivisor*scanLimitDivisor)
	}
}

// executeInParts completes a batch of reads unless it returns an error. A part has one key at first and
// after a timeout, and doubles while it is fast.
func (q *queue) executeInParts(read *request) error {
	operations, _, _ := combineBatches([]request{{shard: read.shard, batch: kv.Batch{Operations: read.batch.Operations}}})
	results := make([]kv.Result, 0, len(operations))
	for keyCount := 1; len(operations) > 0; {
		if keyCount = min(keyCount, len(operations)); read.batch.HasFinalGet {
			keyCount = max(min(keyCount, len(operations)-1), 1)
		}
		startTime := time.Now()
		err := q.runRead(keyCount, func(ctx context.Context) error {
			partResults, err := q.executeOperations(ctx, operations[:keyCount:keyCount], nil)
			results = append(results, partResults...)
			return err
		})
		switch {
		case err == nil:
			if operations = operations[keyCount:]; time.Since(startTime) < q.store.config.Timeout/4 {
				keyCount *= 2
			}
		case isTimeout(err) && keyCount > 1:
			keyCount = 1
		default:
			return err
		}
	}
	read.done(results, nil)
	return nil
}
