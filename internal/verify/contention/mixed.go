package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"jubilee.example/jubilee"
)

// This file holds the workloads whose transactions lock their keys in different modes, or not at all.

// newRosterUpdates reads all keys and increments one, which is the shape of a write skew.
func newRosterUpdates(keys []string) workload {
	return workload{keys: keys, checkItems: checkCounterSum, runCall: func(ctx context.Context, c *caller) {
		index := rand.IntN(len(keys))
		c.runClosure(ctx, func(ctx context.Context, tx *jubilee.Transaction) error {
			items, err := tx.GetItems(ctx, jubilee.SelectKeys(keys...)...)
			if err != nil {
				return err
			}
			return tx.AddWrites(putCounter(keys[index], items[index].Counters[counterName]+1))
		})
	}}
}

// newOrders reads a setting that nobody writes, increments one of keys, and then takes five skewed products, one read at a time.
func newOrders(keys []string) workload {
	const productsPerOrder = 5
	settingKey, productKeys := newKeys(1)[0], newKeys(maxKeyCount)
	return workload{keys: keys, checkItems: checkCounterSum, runCall: func(ctx context.Context, c *caller) {
		updatedKeys := []string{keys[rand.IntN(len(keys))]}
		for len(updatedKeys) <= productsPerOrder {
			if key := productKeys[drawSkewedIndex(len(productKeys))]; !slices.Contains(updatedKeys, key) {
				updatedKeys = append(updatedKeys, key)
			}
		}
		c.runClosure(ctx, func(ctx context.Context, tx *jubilee.Transaction) error {
			_, err := tx.GetItem(ctx, settingKey)
			for index := 0; index < len(updatedKeys) && err == nil; index++ {
				err = newIncrement(updatedKeys[index:][:1], 0)(ctx, tx)
			}
			return err
		})
	}}
}

// newComputingUpdates increments keys in closures that all take longer than the default lease.
func newComputingUpdates(keys []string) workload {
	return workload{keys: keys, checkItems: checkEachCounter, runCall: func(ctx context.Context, c *caller) {
		c.runClosure(ctx, newIncrement(keys, 60*time.Millisecond))
	}}
}

// newOptimisticUpdates measures loops of a read and a conditional commit, beside 100 closures per second on the same key.
func newOptimisticUpdates(keys []string) workload {
	incrementKey := func(ctx context.Context, c *caller) {
		start, session := time.Now(), c.chooseClient().NewSession()
		for runCount := 1; ; runCount++ {
			read, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(keys[0])})
			if err == nil {
				current := read.Items[0]
				_, err = session.Commit(ctx, jubilee.CommitRequest{
					Conditions: []jubilee.Condition{jubilee.RequireVersion(current.Key, current.Version)},
					Writes:     []jubilee.Write{putCounter(current.Key, current.Counters[counterName]+1)},
				})
			}
			if !errors.Is(err, jubilee.ErrConditionFailed) {
				c.recordCall(time.Since(start), runCount, err)
				return
			}
		}
	}
	return workload{
		keys: keys[:1], initialWrites: []jubilee.Write{putCounter(keys[0], 0)}, checkItems: checkEachCounter, runCall: incrementKey,
		backgroundLoad:    load{rate: 100},
		runBackgroundCall: func(ctx context.Context, c *caller) { c.runClosure(ctx, newIncrement(keys[:1], 0)) },
	}
}

// newAudits measures closures that read all accounts one at a time and store their sum, beside 300 transfers per second.
func newAudits(keys []string) workload {
	transfers, reportKey := newTransfers(drawUniformIndex, readTogether)(keys), newKeys(1)[0]
	sumBalances := func(ctx context.Context, tx *jubilee.Transaction) error {
		var sum int64
		for _, key := range keys {
			account, err := tx.GetItem(ctx, key)
			if err != nil {
				return err
			}
			sum += account.Counters[balanceName]
		}
		return tx.AddWrites(jubilee.AddCounter(reportKey, balanceName, sum*sum), jubilee.AddCounter(reportKey, counterName, 2))
	}
	return workload{
		keys: append(slices.Clip(keys), reportKey), checkItems: checkAccounts, backgroundLoad: load{rate: 300}, runBackgroundCall: transfers.runCall,
		runCall: func(ctx context.Context, c *caller) { c.runClosure(ctx, sumBalances) },
	}
}

func checkCounterSum(items []jubilee.Item, expected countRange) error {
	var sum int64
	for _, item := range items {
		sum += item.Counters[counterName]
	}
	return expected.checkValue(fmt.Sprintf("the sum of %d counters", len(items)), sum)
}
