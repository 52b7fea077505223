package workload

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHotKeyFactorMultipliesTheShareOfTheHottestKeys(t *testing.T) {
	for _, name := range []string{"boards", "commits"} {
		generator := newTestGenerator(t, Config{Name: name, KeyCount: 1_000_000, ValueBytes: 8, HotKeyFactor: 9.5, HotCardCount: 3})
		hotKeyCounts := map[string]int{testPrefix + "members/0": 0}
		for rank := range 3 {
			hotKeyCounts[generator.formatCardKey(generator.popularity.getIndex(rank))] = 0
		}
		overlapCount := 0
		total := visitTransactions(generator, 100_000, func(transaction *Transaction) {
			hotKeyCount := 0
			for _, key := range listKeys(transaction) {
				if _, isHot := hotKeyCounts[key]; isHot {
					hotKeyCounts[key]++
					hotKeyCount++
				}
			}
			if hotKeyCount > 1 {
				overlapCount++
			}
		})
		for key, count := range hotKeyCounts {
			assert.InEpsilon(t, 9.5/60, float64(count)/float64(total), 0.06, "share of %s in %s", key, name)
		}
		assert.Less(t, float64(overlapCount)/float64(total), 0.03, "share of transactions with two hot keys in %s", name)
	}
}

func TestHotKeyFactorOutsideItsRangeIsRefused(t *testing.T) {
	for _, factor := range []float64{-1, 0.5, 12, 30, math.Inf(1), math.NaN()} {
		_, err := NewGenerator(Config{Name: "boards", KeyCount: 1000, HotKeyFactor: factor, HotCardCount: 3})
		assert.ErrorContains(t, err, "hot key factor")
	}
}
