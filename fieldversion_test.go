package jubilee_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestClosureBesideWritesOfOtherFieldEndsWithUnknownVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		writer := cluster.Client.NewSession()
		initial := commitWrites(t, writer, jubilee.SetField("list", "ana", nil), jubilee.SetField("unchanged", "ana", nil))
		readFields := func() (items []jubilee.Item) {
			runCount := 0
			_, err := cluster.Client.NewSession().RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) (err error) {
				fields := []string{"ana"}
				items, err = snapshot.GetItems(ctx, jubilee.KeyRead{Key: "list", Fields: fields}, jubilee.KeyRead{Key: "unchanged", Fields: fields})
				require.NoError(t, err)
				runCount++
				cardKey := generateID(t, cluster).String()
				commitWrites(t, writer, jubilee.SetField("list", cardKey, nil), jubilee.PutValue(cardKey, nil))
				_, err = snapshot.GetItem(ctx, cardKey)
				return err
			})
			require.NoError(t, err)
			require.Equal(t, 2, runCount)
			return items
		}
		items := readFields()
		require.True(t, items[0].Version.IsUnknown())
		require.Equal(t, initial.Version, items[1].Version)
		require.False(t, initial.Version.IsUnknown())

		conditions := []jubilee.Condition{jubilee.RequireVersion("list", items[0].Version)}
		_, err := writer.Commit(t.Context(), jubilee.CommitRequest{Conditions: conditions, Writes: []jubilee.Write{jubilee.PutValue("list", nil)}})
		require.ErrorIs(t, err, jubilee.ErrConditionFailed)
		require.NotEqual(t, items[0].Version, readFields()[0].Version)
	})
}
