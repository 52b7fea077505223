package main

import (
	"context"
	"crypto/rand"
	"fmt"

	"jubilee.example/jubilee"
)

const (
	maxKeyCount = 1000
	counterName = "count"
)

// workload is the traffic of one run.
type workload struct {
	keys          []string
	initialWrites []jubilee.Write
	runCall       func(context.Context, *caller)
	// The calls of backgroundLoad are checked, and not measured.
	backgroundLoad    load
	runBackgroundCall func(context.Context, *caller)
	// checkItems receives the final items of keys, and the number of calls that committed.
	checkItems func(items []jubilee.Item, commits countRange) error
}

type definition struct {
	newWorkload func(keys []string) workload
	keyCount    int
	defaultLoad load
}

var definitions = map[string]definition{
	"single-update":        {newSimultaneousUpdates(1), 6, load{workerCount: 1}},
	"paired-updates":       {newSimultaneousUpdates(2), 6, load{workerCount: 1}},
	"single-submission":    {newSubmissions(1), 18, load{workerCount: 1}},
	"paired-submissions":   {newSubmissions(2), 18, load{workerCount: 1}},
	"hot-update":           {newHotUpdates, 1, load{workerCount: 16}},
	"slow-closure":         {newSlowClosures, 1, load{workerCount: 1}},
	"transfers":            {newTransfers(drawUniformIndex, readTogether), 10, load{rate: 300}},
	"sequential-transfers": {newTransfers(drawUniformIndex, readInSequence), 10, load{rate: 300}},
	"skewed-transfers":     {newTransfers(drawSkewedIndex, readTogether), maxKeyCount, load{workerCount: 64}},
	"quota":                {newSeatClaims, 1, load{workerCount: 256}},
	"full-quota":           {newSeatRentals, 1, load{workerCount: 256}},
	"quota-closures":       {newQuotaClosures, 1, load{workerCount: 256}},
	"read-mostly":          {newReadMostlyClosures, 1, load{rate: 2000}},
	"updates-among-writes": {newUpdatesAmongWrites, 3, load{rate: 50}},
	"hot-counter":          {newSimultaneousUpdates(1), 1, load{workerCount: 16}},
	"roster":               {newRosterUpdates, 5, load{workerCount: 16}},
	"orders":               {newOrders, 10, load{workerCount: 32}},
	"computing-updates":    {newComputingUpdates, 1, load{workerCount: 16}},
	"optimistic-updates":   {newOptimisticUpdates, 1, load{workerCount: 8}},
	"audits":               {newAudits, 30, load{workerCount: 2}},
	"lists":                {newCardMoves, 4, load{workerCount: 16}},
}

// newKeys returns keys that no other call returns.
func newKeys(count int) []string {
	keys, prefix := make([]string, count), rand.Text()
	for index := range keys {
		keys[index] = fmt.Sprintf("contention/%s/%d", prefix, index)
	}
	return keys
}

// countRange bounds a count that depends on unknown outcomes.
type countRange struct{ lowest, highest int64 }

func (r countRange) checkValue(description string, actual int64) error {
	if actual < r.lowest || actual > r.highest {
		return fmt.Errorf("%s is %d, expected %d to %d", description, actual, r.lowest, r.highest)
	}
	return nil
}

func putCounter(key string, value int64) jubilee.Write {
	return jubilee.PutItem(key, nil, nil, map[string]int64{counterName: value})
}

func checkEachCounter(items []jubilee.Item, expected countRange) error {
	for _, item := range items {
		if err := expected.checkValue("the counter of "+item.Key, item.Counters[counterName]); err != nil {
			return err
		}
	}
	return nil
}
