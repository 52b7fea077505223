package jubilee_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

func TestDescendingPagesHaveEachNameOnce(t *testing.T) {
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	commitWrites(t, session, jubilee.PutItem("log", nil, map[string][]byte{"a": nil, "b": nil, "d": nil, "e": nil}, map[string]int64{"c": 1}))
	names := ""
	for entry, err := range session.ScanEntries(t.Context(), "log", jubilee.FieldRange{Limit: 2, IsDescending: true}) {
		require.NoError(t, err)
		names += entry.Name
	}
	require.Equal(t, "edcba", names)

	// The write restarts the closure, whose second run derives its pages from the whole item.
	runCount := 0
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		names = ""
		for page := (jubilee.FieldRange{StartAfter: "e", Limit: 2, IsDescending: true}); page.StartAfter != ""; {
			items, err := tx.GetItems(ctx, jubilee.KeyRead{Key: "log", FieldRange: &page, ReferencedKeyPrefix: "/"})
			if err != nil {
				return err
			}
			for _, referenced := range items[0].ReferencedItems {
				names += referenced.Key
			}
			page.StartAfter = items[0].NextStartAfter
		}
		if runCount++; runCount == 1 {
			commitWrites(t, cluster.Client.NewSession(), jubilee.SetField("log", "bb", nil))
		}
		return tx.AddWrites(jubilee.PutValue("copy", nil))
	})
	require.NoError(t, err)
	require.Equal(t, "/d/bb/b/a", names)
}

func TestNewReadsNeedAFinalizedUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startUnfinalizedCluster(t)
		session, page := client.NewSession(), jubilee.KeyRead{Key: "log", FieldRange: &jubilee.FieldRange{IsDescending: true}}
		_, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: []jubilee.KeyRead{page}})
		require.ErrorContains(t, err, "upgrade finalize")
		_, err = session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
			_, _ = tx.GetItems(ctx, page)
			return tx.AddWrites(jubilee.PutValue("copy", nil))
		})
		require.ErrorContains(t, err, "upgrade finalize")
		for _, err := range client.ScanKeys(t.Context(), jubilee.ScanKeysRequest{}) {
			require.ErrorContains(t, err, "upgrade finalize")
		}
		_, err = session.Read(t.Context(), jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: "log", ReferencedKeyPrefix: "/"}}})
		require.NoError(t, err)
	})
}
