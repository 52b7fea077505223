package jubilee_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

// refusalCase has a write that is refused with expected once fill is committed.
type refusalCase struct {
	name        string
	fill, write func(key string) jubilee.Write
	expected    error
}

func fillCounter(key string) jubilee.Write { return jubilee.AddCounter(key, "seats", math.MaxInt64) }

var refusalCases = []refusalCase{
	{
		"full item", func(key string) jubilee.Write { return newPutWithFields(key, 8, record.MaxValueBytes-1) },
		func(key string) jubilee.Write { return jubilee.SetField(key, "new", nil) }, jubilee.ErrItemFull,
	},
	{"overflow", fillCounter, func(key string) jubilee.Write { return jubilee.AddCounter(key, "seats", 1) }, jubilee.ErrInvalidArgument},
	{"bound", fillCounter, func(key string) jubilee.Write { return jubilee.AddCounterWithin(key, "seats", -1, 0, 5) }, jubilee.ErrConditionFailed},
}

// runRefusalCases lets "current" name the first of two parts. Their shards precede, equal and follow that of "current".
func runRefusalCases(t *testing.T, test func(t *testing.T, c refusalCase, session *jubilee.Session, current, part string)) {
	for _, c := range refusalCases {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t)
				for shard := range 3 {
					session, current, part := cluster.Client.NewSession(), findKey(cluster, "z-current", 1), findKey(cluster, "part", shard)
					commitWrites(t, session, jubilee.PutValue(current, []byte(part)), jubilee.DeleteKey(part))
					test(t, c, session, current, part)
				}
			})
		})
	}
}

func TestClosureRestartsIfARefusalFollowsFromAStaleRead(t *testing.T) {
	runRefusalCases(t, func(t *testing.T, c refusalCase, session *jubilee.Session, current, part string) {
		runCount := 0
		_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
			item, err := tx.GetItem(ctx, current)
			if runCount++; err != nil || string(item.Value) != part {
				return err
			}
			commitWrites(t, session, c.fill(part), jubilee.PutValue(current, []byte("next")))
			return tx.AddWrites(c.write(part))
		})
		require.NoError(t, err)
		require.Equal(t, 2, runCount)
	})
}

func TestRefusalIsFinalIfTheReadsAreCurrent(t *testing.T) {
	runRefusalCases(t, func(t *testing.T, c refusalCase, session *jubilee.Session, current, part string) {
		commitWrites(t, session, c.fill(part))
		writes := []jubilee.Write{jubilee.PutValue("card", nil), c.write(part)}
		_, closureError := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
			_, err := tx.GetItem(ctx, current)
			return errors.Join(err, tx.AddWrites(writes...))
		})
		_, commitError := session.Commit(t.Context(), jubilee.CommitRequest{Conditions: []jubilee.Condition{jubilee.RequireKeyExists(current)}, Writes: writes})
		for _, err := range []error{closureError, commitError} {
			require.ErrorIs(t, err, c.expected)
			require.ErrorIs(t, err, jubilee.ErrNotCommitted)
			if failed, isCondition := errors.AsType[*jubilee.ConditionError](err); isCondition {
				require.Equal(t, jubilee.ConditionError{Index: 1, Key: part, Name: "seats", IsCounterBound: true}, *failed)
			}
		}
	})
}

func TestFalseConditionPrecedesARefusal(t *testing.T) {
	runRefusalCases(t, func(t *testing.T, c refusalCase, session *jubilee.Session, current, part string) {
		unchanged := jubilee.RequireVersion(current, readItem(t, session, current).Version)
		commitWrites(t, session, c.fill(part), jubilee.PutValue(current, []byte("next")))
		_, err := session.Commit(t.Context(), jubilee.CommitRequest{Conditions: []jubilee.Condition{unchanged}, Writes: []jubilee.Write{c.write(part)}})
		failed, isCondition := errors.AsType[*jubilee.ConditionError](err)
		require.True(t, isCondition, err)
		require.Equal(t, jubilee.ConditionError{Key: current}, *failed)
	})
}
