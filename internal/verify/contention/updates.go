package main

import (
	"context"
	"sync"
	"time"

	"jubilee.example/jubilee"
)

// newIncrement returns a closure that reads the counters of keys, computes for delay, and replaces them.
func newIncrement(keys []string, delay time.Duration, otherWrites ...jubilee.Write) func(context.Context, *jubilee.Transaction) error {
	return func(ctx context.Context, tx *jubilee.Transaction) error {
		items, err := tx.GetItems(ctx, jubilee.SelectKeys(keys...)...)
		if err != nil {
			return err
		}
		time.Sleep(delay)
		for _, item := range items {
			tx.AddWrites(putCounter(item.Key, item.Counters[counterName]+1))
		}
		return tx.AddWrites(otherWrites...)
	}
}

func runSimultaneously(count int, call func()) {
	var group sync.WaitGroup
	for range count {
		group.Go(call)
	}
	group.Wait()
}

// newSimultaneousUpdates starts copyCount read-modify-writes of all keys at once.
func newSimultaneousUpdates(copyCount int) func([]string) workload {
	return func(keys []string) workload {
		return workload{keys: keys, checkItems: checkEachCounter, runCall: func(ctx context.Context, c *caller) {
			runSimultaneously(copyCount, func() { c.runClosure(ctx, newIncrement(keys, 0)) })
		}}
	}
}

// newSubmissions sends each conditional commit copyCount times at once, with one ID.
func newSubmissions(copyCount int) func([]string) workload {
	return func(keys []string) workload {
		submitCopies := func(ctx context.Context, c *caller) {
			id, err := c.chooseClient().NewTransactionID(ctx, keys...)
			if err != nil {
				c.recordCall(0, 0, err)
				return
			}
			request := jubilee.CommitRequest{ID: id}
			for _, key := range keys {
				request.Conditions = append(request.Conditions, jubilee.RequireFieldAbsent(key, counterName))
				request.Writes = append(request.Writes, jubilee.AddCounter(key, counterName, 1))
			}
			runSimultaneously(copyCount, func() { c.commitRequest(ctx, request) })
		}
		return workload{keys: keys, runCall: submitCopies, checkItems: func(items []jubilee.Item, commits countRange) error {
			return checkEachCounter(items, countRange{commits.lowest / int64(copyCount), commits.highest / int64(copyCount)})
		}}
	}
}

// newHotUpdates rewrites keys, and writes two new keys in the same transaction.
func newHotUpdates(keys []string) workload {
	return workload{keys: keys, checkItems: checkEachCounter, runCall: func(ctx context.Context, c *caller) {
		coldKeys := newKeys(2)
		c.runClosure(ctx, newIncrement(keys, 0, putCounter(coldKeys[0], 1), putCounter(coldKeys[1], 1)))
	}}
}

// newSlowClosures measures closures of 200 ms beside 20 fast ones per second.
func newSlowClosures(keys []string) workload {
	return workload{
		keys: keys, checkItems: checkEachCounter, backgroundLoad: load{rate: 20},
		runCall:           func(ctx context.Context, c *caller) { c.runClosure(ctx, newIncrement(keys, 200*time.Millisecond)) },
		runBackgroundCall: func(ctx context.Context, c *caller) { c.runClosure(ctx, newIncrement(keys, 0)) },
	}
}

// newReadMostlyClosures measures closures that read keys and write a new key, beside 20 updates of keys per second.
func newReadMostlyClosures(keys []string) workload {
	totalKey := newKeys(1)[0]
	countCommit := jubilee.AddCounter(totalKey, counterName, 1)
	readKeys := func(ctx context.Context, tx *jubilee.Transaction) error {
		if _, err := tx.GetItems(ctx, jubilee.SelectKeys(keys...)...); err != nil {
			return err
		}
		return tx.AddWrites(putCounter(newKeys(1)[0], 1), countCommit)
	}
	return workload{
		keys: []string{totalKey}, checkItems: checkEachCounter, backgroundLoad: load{rate: 20},
		runCall:           func(ctx context.Context, c *caller) { c.runClosure(ctx, readKeys) },
		runBackgroundCall: func(ctx context.Context, c *caller) { c.runClosure(ctx, newIncrement(keys, 0, countCommit)) },
	}
}

// newUpdatesAmongWrites measures read-modify-writes of keys that also take 2,000 plain additions per second.
func newUpdatesAmongWrites(keys []string) workload {
	var additions jubilee.CommitRequest
	for _, key := range keys {
		additions.Writes = append(additions.Writes, jubilee.AddCounter(key, counterName, 1))
	}
	return workload{
		keys: keys, checkItems: checkEachCounter, backgroundLoad: load{rate: 2000},
		runCall:           func(ctx context.Context, c *caller) { c.runClosure(ctx, newIncrement(keys, 0)) },
		runBackgroundCall: func(ctx context.Context, c *caller) { c.commitRequest(ctx, additions) },
	}
}
