package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

func newPutWithFields(key string, fieldCount, fieldBytes int) jubilee.Write {
	fields := map[string][]byte{}
	for index := range fieldCount {
		fields[strconv.Itoa(index)] = make([]byte, fieldBytes)
	}
	return jubilee.PutItem(key, nil, fields, nil)
}

func TestItemFullErrorHasKeyAndLimit(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		unit                          string
		limit, fieldCount, fieldBytes int
	}{
		{"bytes", record.MaxItemBytes, 8, record.MaxValueBytes - 1},
		{"entries", record.MaxItemEntries, record.MaxItemEntries, 0},
	} {
		session := startCluster(t).Client.NewSession()
		ctx := t.Context()
		commitWrites(t, session, newPutWithFields("list", test.fieldCount, test.fieldBytes))
		writes := []jubilee.Write{jubilee.PutValue("card", nil), jubilee.SetField("list", "new", nil)}
		_, commitError := session.Commit(ctx, jubilee.CommitRequest{Writes: writes})
		_, closureError := session.RunTransaction(ctx, jubilee.TransactionOptions{},
			func(_ context.Context, tx *jubilee.Transaction) error { return tx.AddWrites(writes...) })
		writes[1] = newPutWithFields("list", test.fieldCount+1, test.fieldBytes)
		_, putError := session.Commit(ctx, jubilee.CommitRequest{Writes: writes})

		for _, err := range []error{commitError, closureError, putError} {
			for _, class := range []error{jubilee.ErrItemFull, jubilee.ErrInvalidArgument, jubilee.ErrNotCommitted} {
				require.ErrorIs(t, err, class)
			}
			full, _ := errors.AsType[*jubilee.ItemFullError](err)
			require.Equal(t, []any{"list", test.limit, test.unit}, []any{full.Key, full.Limit, full.Unit})
			require.ErrorContains(t, err, `key "list"`)
			require.ErrorContains(t, err, strconv.Itoa(test.limit))
			require.NotErrorIs(t, &jubilee.OutcomeUnknownError{Cause: err}, jubilee.ErrItemFull)
		}
		require.False(t, readItem(t, session, "card").Exists)
	}
}

func TestCounterOverflowIsNotItemFull(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	name := record.ItemBytesExceededSuffix // The agent's detail includes the key and the counter name.
	write := jubilee.AddCounter(name, name, math.MaxInt64)
	commitWrites(t, session, write)
	_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{write}})
	require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	require.NotErrorIs(t, err, jubilee.ErrItemFull)
}

func TestItemLimitSuffixesEqualThoseOfRelease4(t *testing.T) {
	require.Equal(t, "which exceeds MaxItemBytes 8388608; which exceeds MaxItemFields 100000",
		fmt.Sprintf("%s; %s", record.ItemBytesExceededSuffix, record.ItemEntriesExceededSuffix))
}
