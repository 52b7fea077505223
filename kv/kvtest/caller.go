package kvtest

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/kv"
)

// caller turns the callbacks of a store into blocking calls. It records the first violation of the
// rules that hold for every call.
type caller struct {
	timeout   time.Duration
	violation atomic.Pointer[error]
}

func (c *caller) recordViolation(format string, arguments ...any) error {
	err := fmt.Errorf(format, arguments...)
	c.violation.CompareAndSwap(nil, &err)
	return err
}

func (c *caller) getViolation() error {
	if err := c.violation.Load(); err != nil {
		return *err
	}
	return nil
}

// awaitCompletion calls start and waits until it has called its callback.
func awaitCompletion[T any](c *caller, start func(done func(T, error))) (T, error) {
	type completion struct {
		result T
		err    error
	}
	completions := make(chan completion, 1)
	var isDone atomic.Bool
	start(func(result T, err error) {
		if isDone.Swap(true) {
			_ = c.recordViolation("done was called twice")
			return
		}
		completions <- completion{result, err}
	})
	select {
	case actual := <-completions:
		if actual.err != nil && errors.Is(actual.err, kv.ErrUnavailable) == errors.Is(actual.err, kv.ErrInvalidRequest) {
			return actual.result, c.recordViolation("error must match exactly one of ErrUnavailable and ErrInvalidRequest: %w", actual.err)
		}
		return actual.result, actual.err
	case <-time.After(c.timeout):
		var zero T
		return zero, c.recordViolation("done was not called within Timeout %v", c.timeout)
	}
}

func (c *caller) submitBatch(store kv.Store, shard int, batch kv.Batch) ([]kv.Result, error) {
	results, err := awaitCompletion(c, func(done func([]kv.Result, error)) { store.Submit(shard, batch, done) })
	if err == nil && len(results) != len(batch.Operations) {
		return nil, c.recordViolation("%d results for %d operations", len(results), len(batch.Operations))
	}
	return results, err
}

func (c *caller) scanPage(store kv.Store, shard int, request kv.ScanRequest) (kv.ScanResult, error) {
	page, err := awaitCompletion(c, func(done func(kv.ScanResult, error)) { store.Scan(shard, request, done) })
	if err != nil {
		return page, err
	}
	if len(page.Entries) > request.Limit || (page.HasMore && len(page.Entries) == 0) {
		return page, c.recordViolation("page has %d entries and HasMore %t with Limit %d", len(page.Entries), page.HasMore, request.Limit)
	}
	lowerBound := request.Start
	for _, entry := range page.Entries {
		if entry.Key < lowerBound || (request.End != "" && entry.Key >= request.End) {
			return page, c.recordViolation("scanned key %q is out of order or outside [%q, %q)", entry.Key, request.Start, request.End)
		}
		lowerBound = entry.Key + "\x00"
	}
	return page, nil
}
