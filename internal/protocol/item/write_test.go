package item

import (
	"math"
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
			if err := CheckLimits(test.base, test.pending, test.write); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
