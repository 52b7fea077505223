package item

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestSlacksScanOperationsOfWriteOnce(t *testing.T) {
	const counterCount, maxValue = 1000, 3
	slacks, operations := NewCounterSlacks(), make([]*record.Operation, counterCount)
	for index := range operations {
		name := fmt.Sprint(index)
		operations[index] = &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: name, Delta: 1}
		for _, bound := range []int64{maxValue, 2 * maxValue} {
			slacks.AddCondition(nil, &record.Condition{Kind: record.Condition_COUNTER_IN_RANGE, Name: name, MaxCounter: bound})
		}
	}
	write := NewWrite(operations)
	for range maxValue {
		require.True(t, slacks.SubtractWrite(&write))
		clear(operations) // A further scan would dereference nil.
	}
	require.Len(t, slacks.deferred, maxValue, "a write within the least slack visits no name")
	require.False(t, slacks.AdmitsWrite(&write))
}

func TestSlacksAdmitExactlyTheWritesWithinBounds(t *testing.T) {
	const counterCount = 3
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var lowest, highest [counterCount]int64 // The remaining deltas.
		slacks := NewCounterSlacks()
		for index := range counterCount {
			lowest[index], highest[index] = -random.Int64N(20), random.Int64N(20)
			slacks.AddCondition(nil, &record.Condition{Name: fmt.Sprint(index), Counter: lowest[index], MaxCounter: highest[index]})
		}
		for range 20 {
			var operations []*record.Operation
			nextLowest, nextHighest, isExpected := lowest, highest, true
			for range 1 + random.IntN(3) {
				index, delta := random.IntN(counterCount), random.Int64N(7)-3
				operations = append(operations, &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: fmt.Sprint(index), Delta: delta})
				nextLowest[index], nextHighest[index] = nextLowest[index]-min(delta, 0), nextHighest[index]-max(delta, 0)
				isExpected = isExpected && nextLowest[index] <= 0 && nextHighest[index] >= 0
			}
			slacks = slacks.CloneSlacks()
			require.Equal(t, isExpected, slacks.SubtractWrite(new(NewWrite(operations))))
			if isExpected {
				lowest, highest = nextLowest, nextHighest
			}
		}
	}
}
