package main

import (
	"context"
	"errors"
	"sync/atomic"

	"jubilee.example/jubilee"
)

// addSeats returns a commit that changes the number of taken seats in each of keys, and writes a ticket.
func addSeats(keys []string, delta, seatCount int64) jubilee.CommitRequest {
	request := jubilee.CommitRequest{Writes: []jubilee.Write{putCounter(newKeys(1)[0], delta)}}
	for _, key := range keys {
		request.Writes = append(request.Writes, jubilee.AddCounterWithin(key, counterName, delta, 0, seatCount))
	}
	return request
}

// newSeatClaims takes seats of a quota that lasts for the run.
func newSeatClaims(keys []string) workload {
	return workload{keys: keys, checkItems: checkEachCounter, runCall: func(ctx context.Context, c *caller) {
		c.commitRequest(ctx, addSeats(keys, 1, 100_000_000))
	}}
}

// newSeatRentals takes and returns the seats of a quota that is too small for its callers.
func newSeatRentals(keys []string) workload {
	const seatCount = 50
	var excessCount, returnCount atomic.Int64
	rentSeat := func(ctx context.Context, c *caller) {
		if c.commitRequest(ctx, addSeats(keys, 1, seatCount)) && c.commitRequest(ctx, addSeats(keys, -1, seatCount)) {
			returnCount.Add(1)
		}
	}
	readSeats := func(ctx context.Context, c *caller) {
		result, err := c.chooseClient().NewSession().Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(keys...)})
		if err == nil && checkEachCounter(result.Items, countRange{0, seatCount}) != nil {
			excessCount.Add(1)
		}
	}
	checkSeats := func(items []jubilee.Item, commits countRange) error {
		takenCount, unknownCount := commits.lowest-2*returnCount.Load(), commits.highest-commits.lowest
		return errors.Join(countRange{}.checkValue("the number of reads outside the quota", excessCount.Load()),
			checkEachCounter(items, countRange{takenCount - unknownCount, takenCount + unknownCount}))
	}
	return workload{keys: keys, runCall: rentSeat, backgroundLoad: load{rate: 200}, runBackgroundCall: readSeats, checkItems: checkSeats}
}

// newQuotaClosures reads the size of the quota, and takes a seat. The seats run out during the run.
func newQuotaClosures(keys []string) workload {
	const seatCount = 5000
	limitKey := newKeys(1)[0]
	takeSeat := func(ctx context.Context, tx *jubilee.Transaction) error {
		limit, err := tx.GetItem(ctx, limitKey)
		if err != nil {
			return err
		}
		return tx.AddWrites(addSeats(keys, 1, limit.Counters[counterName]).Writes...)
	}
	return workload{
		keys: keys, initialWrites: []jubilee.Write{putCounter(limitKey, seatCount)},
		runCall: func(ctx context.Context, c *caller) { c.runClosure(ctx, takeSeat) },
		checkItems: func(items []jubilee.Item, commits countRange) error {
			return checkEachCounter(items, countRange{commits.lowest, min(commits.highest, seatCount)})
		},
	}
}
