package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"

	"jubilee.example/jubilee"
)

const balanceName = "balance"

func drawUniformIndex(count int) int { return rand.IntN(count) }

// drawSkewedIndex approximates a Zipf distribution with the exponent 1.
func drawSkewedIndex(count int) int { return int(math.Pow(float64(count+1), rand.Float64())) - 1 }

func drawKeyPair(keys []string, drawIndex func(int) int) (source, target string) {
	for source == target {
		source, target = keys[drawIndex(len(keys))], keys[drawIndex(len(keys))]
	}
	return source, target
}

type pairReader func(ctx context.Context, tx *jubilee.Transaction, source, target string) ([]jubilee.Item, error)

func readTogether(ctx context.Context, tx *jubilee.Transaction, source, target string) ([]jubilee.Item, error) {
	return tx.GetItems(ctx, jubilee.SelectKeys(source, target)...)
}

func readInSequence(ctx context.Context, tx *jubilee.Transaction, source, target string) ([]jubilee.Item, error) {
	first, firstErr := tx.GetItem(ctx, source)
	second, secondErr := tx.GetItem(ctx, target)
	return []jubilee.Item{first, second}, cmp.Or(firstErr, secondErr)
}

// newTransfers moves an amount between two accounts. Each account also counts its transfers.
func newTransfers(drawIndex func(int) int, readPair pairReader) func([]string) workload {
	return func(keys []string) workload {
		return workload{keys: keys, checkItems: checkAccounts, runCall: func(ctx context.Context, c *caller) {
			source, target := drawKeyPair(keys, drawIndex)
			amount := 1 + rand.Int64N(1000)
			c.runClosure(ctx, func(ctx context.Context, tx *jubilee.Transaction) error {
				accounts, err := readPair(ctx, tx, source, target)
				if err != nil {
					return err
				}
				return tx.AddWrites(updateAccount(accounts[0], -amount), updateAccount(accounts[1], amount))
			})
		}}
	}
}

func updateAccount(account jubilee.Item, amount int64) jubilee.Write {
	return jubilee.PutItem(account.Key, nil, nil, map[string]int64{
		balanceName: account.Counters[balanceName] + amount, counterName: account.Counters[counterName] + 1,
	})
}

func checkAccounts(accounts []jubilee.Item, commits countRange) error {
	var balanceSum, updateCount int64
	for _, account := range accounts {
		balanceSum, updateCount = balanceSum+account.Counters[balanceName], updateCount+account.Counters[counterName]
	}
	return errors.Join(countRange{}.checkValue("the sum of the balances", balanceSum),
		countRange{2 * commits.lowest, 2 * commits.highest}.checkValue("the number of account updates", updateCount))
}
