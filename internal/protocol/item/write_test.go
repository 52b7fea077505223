package item

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func buildWrite(operations ...*record.Operation) *Write {
	write := NewWrite(operations)
	return &write
}

func setField(name string, sizeBytes int) *record.Operation {
	return &record.Operation{Kind: record.Operation_SET_FIELD, Name: name, Value: make([]byte, sizeBytes)}
}

func deleteField(name string) *record.Operation {
	return &record.Operation{Kind: record.Operation_DELETE_FIELD, Name: name}
}

func swapFields(deletedName, addedName string) *Write {
	return buildWrite(setField(addedName, 0), deleteField(deletedName))
}

func addCounter(delta int64) *record.Operation {
	return &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: "n", Delta: delta}
}

func TestCheckLimits(t *testing.T) {
	put := &record.Operation{Kind: record.Operation_PUT}
	full, large, counted := New(nil), New(nil), New(nil)
	for index := range record.MaxItemEntries {
		full.SetEntry(&record.Entry{Name: strconv.Itoa(index), HasField: true})
	}
	for index := range 7 {
		large.SetEntry(&record.Entry{Name: strconv.Itoa(index), HasField: true, Field: make([]byte, record.MaxValueBytes-1)})
	}
	counted.SetEntry(&record.Entry{Name: "n", HasCounter: true, Counter: math.MaxInt64 - 1})
	for name, test := range map[string]struct {
		base          *Item
		pending       []*Write
		write         *Write
		expectedError string
	}{
		"replace a field of a full item":  {base: full, write: buildWrite(setField("7", 5))},
		"add a field to a full item":      {base: full, write: buildWrite(setField("new", 5)), expectedError: "field count could reach 100001"},
		"put over a full item":            {base: full, write: buildWrite(put, setField("new", 5))},
		"fill an item exactly":            {base: large, write: buildWrite(setField("7", record.MaxValueBytes-1))},
		"exceed an item by one byte":      {base: large, write: buildWrite(setField("7", record.MaxValueBytes)), expectedError: "8388609 bytes"},
		"exceed an item with a pending":   {large, []*Write{buildWrite(setField("8", 1))}, buildWrite(setField("7", record.MaxValueBytes-1)), "item size"},
		"swap a field of a full item":     {base: full, write: swapFields("7", "new")},
		"swap a field of a large item":    {base: large, write: buildWrite(deleteField("0"), setField("7", record.MaxValueBytes))},
		"shrink a field and add another":  {base: large, write: buildWrite(setField("0", 1), setField("7", record.MaxValueBytes))},
		"swap an absent field":            {base: full, write: swapFields("absent", "new"), expectedError: "100001"},
		"swap beside a pending swap":      {full, []*Write{swapFields("7", "a")}, swapFields("8", "b"), ""},
		"replace beside a pending swap":   {full, []*Write{swapFields("7", "a")}, buildWrite(setField("8", 5)), ""},
		"two swaps delete the same field": {full, []*Write{swapFields("7", "a")}, swapFields("7", "b"), "100001"},
		"set what a pending swap deletes": {full, []*Write{swapFields("7", "a")}, buildWrite(setField("7", 0)), "100001"},
		"a pending deletion may abort":    {full, []*Write{buildWrite(deleteField("7"))}, buildWrite(setField("a", 0)), "100001"},
		"reach the largest counter":       {base: counted, write: buildWrite(addCounter(1))},
		"overflow a counter":              {base: counted, write: buildWrite(addCounter(2)), expectedError: `counter "n"`},
		"a pending decrement may abort":   {counted, []*Write{buildWrite(addCounter(-5))}, buildWrite(addCounter(2)), `counter "n"`},
		"a pending increment may commit":  {counted, []*Write{buildWrite(addCounter(1))}, buildWrite(addCounter(1)), `counter "n"`},
		"put resets a counter":            {base: counted, write: buildWrite(put, addCounter(math.MaxInt64))},
		"an increment may follow the put": {nil, []*Write{buildWrite(addCounter(1))}, buildWrite(put, addCounter(math.MaxInt64)), `counter "n"`},
		"a pending put may come first":    {nil, []*Write{buildWrite(put, addCounter(math.MinInt64))}, buildWrite(addCounter(-1)), `counter "n"`},
	} {
		t.Run(name, func(t *testing.T) {
			var totals Totals
			for _, write := range test.pending {
				totals.Add(write, 1)
			}
			require.False(t, IsFarFromLimits(test.base, totals, test.write), "every case is near a limit")
			if err := CheckLimits(test.base, nil, test.pending, test.write); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

// The net growth of additions to one existing counter is 0, however many they are.
func TestManySmallAdditionsAreNotFarFromLimits(t *testing.T) {
	for _, sign := range []int64{1, -1} {
		base := New(nil)
		base.SetEntry(&record.Entry{Name: "n", HasCounter: true, Counter: sign * (1<<62 - 1)})
		buildAdditions := func(count int) *Write {
			write := buildWrite(slices.Repeat([]*record.Operation{addCounter(sign << 44)}, count)...)
			write.UseNetGrowth(base)
			return write
		}
		overflowing, half := buildAdditions(307200), buildAdditions(153600)
		require.ErrorContains(t, CheckLimits(base, nil, nil, overflowing), "could overflow")
		require.False(t, IsFarFromLimits(base, Totals{}, overflowing))

		var pending Totals
		require.True(t, IsFarFromLimits(base, pending, half))
		pending.Add(half, 1)
		require.ErrorContains(t, CheckLimits(base, nil, []*Write{half}, half), "could overflow")
		require.False(t, IsFarFromLimits(base, pending, half))
	}
}

func applyToCopy(start *Item, write *Write) *Item {
	result := start.cloneItem()
	for _, operation := range write.Operations {
		result = applyOperation(result, operation, 1)
	}
	return result
}

func TestPendingDeletionMayPrecedeAnAppliedWrite(t *testing.T) {
	applied := []*Write{buildWrite(setField("a", 0))}
	base := applyToCopy(New(make([]byte, record.MaxItemBytes-2)), applied[0])
	require.ErrorContains(t, CheckLimits(base, applied, []*Write{swapFields("a", "b")}, buildWrite(setField("c", 0))), "8388609 bytes")
	require.NoError(t, CheckLimits(base, applied, []*Write{buildWrite(setField("c", 0))}, swapFields("a", "b")))
}

// findLargestSize tries every subset of writes in every order.
func findLargestSize(start *Item, writes []*Write) int {
	sizeBytes := len(start.GetValue()) + start.SumEntryBytes()
	for index, write := range writes {
		sizeBytes = max(sizeBytes, findLargestSize(applyToCopy(start, write), slices.Concat(writes[:index], writes[index+1:])))
	}
	return sizeBytes
}

func TestAdmittedWritesFitInEveryOrder(t *testing.T) {
	random, value := rand.New(rand.NewPCG(1, 1)), make([]byte, record.MaxItemBytes)
	drawWrite := func(operationCount int) *Write {
		var operations []*record.Operation
		for range operationCount {
			name := []string{"a", "b", "c", "n"}[random.IntN(4)]
			operations = append(operations, []*record.Operation{setField(name, random.IntN(12)), deleteField(name), addCounter(1)}[random.IntN(5)/2])
		}
		return buildWrite(operations...)
	}
	for iteration := range 2000 {
		base := applyToCopy(New(nil), drawWrite(6))
		base.value = value[base.SumEntryBytes()+random.IntN(8):]
		var pending []*Write
		for range 4 {
			write := drawWrite(1 + random.IntN(3))
			isAdmitted := CheckLimits(base, nil, pending, write) == nil
			if isAdmitted || len(pending) == 0 { // Without pending writes the check is exact.
				require.Equal(t, findLargestSize(base, append(pending, write)) <= record.MaxItemBytes, isAdmitted, "iteration %d", iteration)
			}
			if isAdmitted {
				pending = append(pending, write)
			}
		}
	}
}
