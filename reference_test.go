package jubilee_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func formatReferences(index jubilee.Item) (texts []string) {
	for _, item := range index.ReferencedItems {
		texts = append(texts, fmt.Sprintf("%s=%s exists=%t", item.Key, item.Value, item.Exists))
	}
	return texts
}

func TestReadFollowsTheSelectedFields(t *testing.T) {
	session := startCluster(t).Client.NewSession()
	fields := map[string][]byte{"a": []byte("b"), "b": []byte("b"), "c": []byte("a")}
	commitWrites(t, session, jubilee.PutItem("cards", nil, fields, map[string]int64{"count": 3}),
		jubilee.PutValue("card/a", []byte("1")), jubilee.PutValue("card/b", []byte("2")))
	const a, b, c = "card/a=1 exists=true", "card/b=2 exists=true", "card/c= exists=false"
	result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: []jubilee.KeyRead{
		{Key: "cards", ReferencedKeyPrefix: "card/"},
		{Key: "cards", ReferencedKeyPrefix: "card/", ReferencesByValue: true},
		{Key: "cards", ReferencedKeyPrefix: "card/", Fields: []string{"b", "absent"}},
		{Key: "cards", ReferencedKeyPrefix: "card/", FieldRange: &jubilee.FieldRange{StartAfter: "a", Limit: 1}},
		{Key: "absent", ReferencedKeyPrefix: "card/"},
		{Key: "cards"},
	}})
	require.NoError(t, err)
	for index, expected := range [][]string{{a, b, c}, {b, b, a}, {b}, {b}, nil, nil} {
		require.Equal(t, expected, formatReferences(result.Items[index]), "keys[%d]", index)
	}
}

func TestInvalidReferencesAreRefused(t *testing.T) {
	session := startCluster(t).Client.NewSession()
	writes := []jubilee.Write{jubilee.SetField("binary", "a", []byte("secret\xff")), jubilee.SetField("long", strings.Repeat("a", 1024), nil)}
	for index := range 65 {
		writes = append(writes, jubilee.SetField("large", fmt.Sprint(index), []byte("1")))
	}
	commitWrites(t, session, append(writes, jubilee.PutValue("card/1", make([]byte, 1<<20)))...)
	for expected, read := range map[string]jubilee.KeyRead{
		"referenced key prefix is empty":        {Key: "binary", ReferencesByValue: true},
		`refers to a key that is not UTF-8`:     {Key: "binary", ReferencedKeyPrefix: "card/", ReferencesByValue: true},
		"is not UTF-8 of at most 1024 bytes":    {Key: "long", ReferencedKeyPrefix: "card/"},
		"exceeds MaxReplyBytes":                 {Key: "large", ReferencedKeyPrefix: "card/", ReferencesByValue: true},
		`referenced key prefix "\xff" is not v`: {Key: "long", ReferencedKeyPrefix: "\xff"},
	} {
		_, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: []jubilee.KeyRead{read}})
		require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
	for _, err := range session.WatchItems(t.Context(), jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: "long", ReferencedKeyPrefix: "card/"}}}) {
		require.ErrorContains(t, err, "a watch cannot follow references")
	}
}

func TestTransactionFollowsItsOwnWritesAndDependsOnReferencedItems(t *testing.T) {
	cluster := startCluster(t)
	session, runCount := cluster.Client.NewSession(), 0
	commitWrites(t, session, jubilee.SetField("cards", "a", nil))
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		_ = tx.AddWrites(jubilee.SetField("cards", "b", nil), jubilee.PutValue("card/b", []byte("2")))
		items, err := tx.GetItems(ctx, jubilee.KeyRead{Key: "cards", ReferencedKeyPrefix: "card/"})
		if err != nil {
			return err
		}
		if runCount++; runCount == 1 {
			commitWrites(t, cluster.Client.NewSession(), jubilee.PutValue("card/a", []byte("1")))
		}
		return tx.AddWrites(jubilee.PutValue("copy", []byte(strings.Join(formatReferences(items[0]), ", "))))
	})
	require.NoError(t, err)
	require.Equal(t, "card/a=1 exists=true, card/b=2 exists=true", string(readItem(t, session, "copy").Value))
}

func TestOneSnapshotHasAllKeysOfAFullIndex(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const keyCount = 100_000
	session := startCluster(t).Client.NewSession()
	fields, keys := map[string][]byte{}, make([]string, keyCount)
	for index := range keys {
		name := fmt.Sprintf("%06d", index)
		fields[name], keys[index] = nil, "card/"+name
	}
	commitWrites(t, session, jubilee.PutItem("cards", nil, fields, nil), jubilee.PutValue(keys[keyCount-1], []byte("last")))
	result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: "cards", ReferencedKeyPrefix: "card/"}}})
	require.NoError(t, err)
	require.Len(t, result.Items[0].ReferencedItems, keyCount)
	require.Equal(t, "last", string(result.Items[0].ReferencedItems[keyCount-1].Value))

	_, err = session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		var items []jubilee.Item
		for half := range slices.Chunk(keys, keyCount/2) {
			if items, err = snapshot.GetItems(ctx, jubilee.SelectKeys(half...)...); err != nil {
				return err
			}
		}
		require.Equal(t, "last", string(items[len(items)-1].Value))
		if _, err := snapshot.GetItem(ctx, keys[7]); err != nil { // A repeated read does not count.
			return err
		}
		_, err := snapshot.GetItem(ctx, "another")
		return err
	})
	require.ErrorContains(t, err, "count of different reads 100001 exceeds the limit 100000")
	_, err = session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		_, err := tx.GetItems(ctx, jubilee.KeyRead{Key: "cards", FieldRange: &jubilee.FieldRange{Limit: 1000}, ReferencedKeyPrefix: "card/"})
		return err
	})
	require.ErrorContains(t, err, "count of different reads 1001 exceeds the limit 1000")
}

func TestClosureSeesItsSessionsWriteOfAReferencedKey(t *testing.T) {
	session := startCluster(t).Client.NewSession()
	commitWrites(t, session, jubilee.SetField("cards", "a", nil))
	var items []jubilee.Item
	var writeCard sync.Once
	_, err := session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) (err error) {
		read := jubilee.KeyRead{Key: "cards", ReferencedKeyPrefix: "card/"}
		if _, err := snapshot.GetItems(ctx, read); err != nil {
			return err
		}
		writeCard.Do(func() { commitWrites(t, session, jubilee.PutValue("card/a", []byte("1"))) })
		items, err = snapshot.GetItems(ctx, read)
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []string{"card/a=1 exists=true"}, formatReferences(items[0]))
}
