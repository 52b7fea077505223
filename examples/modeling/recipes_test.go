package modeling

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

var configPath = flag.String("config", "", "cluster.yaml of a new cluster with the feed \"search\", to use instead of an in-memory cluster")

// openClient may return a cluster that other tests have used, so each test has its own board.
func openClient(t *testing.T) *jubilee.Client {
	if *configPath == "" {
		cluster := newCluster(t)
		require.NoError(t, cluster.CreateFeed(t.Context(), "search", jubileetest.FeedOptions{KeyPrefix: "card/"}))
		return cluster.Client
	}
	client, err := jubilee.Open(*configPath, jubilee.Options{DefaultTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func commitWrites(t *testing.T, session *jubilee.Session, writes ...jubilee.Write) {
	_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: writes})
	require.NoError(t, err)
}

func getValues(items []jubilee.Item) (values []string) {
	for _, item := range items {
		values = append(values, string(item.Value))
	}
	return values
}

// createBoard stores cardCount cards for the member "ana", with the keys "card/BOARD-INDEX", and returns their texts in order.
func createBoard(t *testing.T, session *jubilee.Session, board, textPrefix string, cardCount int) (texts []string) {
	writes := []jubilee.Write{jubilee.SetField("acl/"+board, "ana", nil)}
	for index := range cardCount {
		card := fmt.Sprint(board, "-", index)
		texts = append(texts, textPrefix+card)
		writes = append(writes, jubilee.PutValue("card/"+card, []byte(texts[index])), jubilee.SetField("cards/"+board, fmt.Sprintf("%06d", index), []byte(card)))
	}
	for batch := range slices.Chunk(writes, 1000) {
		commitWrites(t, session, batch...)
	}
	return texts
}

func TestRecipeOpensABoardAboveTheKeyLimit(t *testing.T) {
	session := openClient(t).NewSession()
	expected := createBoard(t, session, "large", "", 2500)
	cards, _, err := readBoard(t.Context(), session, "ana", "large", nil)
	require.NoError(t, err)
	require.Equal(t, expected, getValues(cards))
	_, _, err = readBoard(t.Context(), session, "eve", "large", nil)
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
}

func TestRecipeShowsEditsUntilTheMemberIsRemoved(t *testing.T) {
	client := openClient(t)
	manager := client.NewSession()
	createBoard(t, manager, "live", "", 1)
	transactions := [][]jubilee.Write{
		{jubilee.PutValue("card/live-0", []byte("edited")), incrementRevision("live")},
		{jubilee.DeleteField("acl/live", "ana"), jubilee.PutValue("card/live-0", []byte("confidential")), incrementRevision("live")},
	}
	var shown []string
	err := watchBoard(t.Context(), client.NewSession(), "ana", "live", func(cards []jubilee.Item) {
		shown = append(shown, getValues(cards)...)
		commitWrites(t, manager, transactions[len(shown)-1]...)
	})
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	require.Equal(t, []string{"live-0", "edited"}, shown)
}

func TestWatchedBoardOutlastsAnOutageOfACardsShard(t *testing.T) {
	cluster := jubileetest.NewCluster(t, jubileetest.Options{ShardCount: 16, Client: jubilee.Options{DefaultTimeout: time.Minute}})
	expected := createBoard(t, cluster.Client.NewSession(), "7", "", 20)
	indexShards := []int{0, cluster.GetKeyShard("revision/7"), cluster.GetKeyShard("acl/7"), cluster.GetKeyShard("cards/7")}
	cardIndex := slices.IndexFunc(expected, func(card string) bool { return !slices.Contains(indexShards, cluster.GetKeyShard("card/"+card)) })
	cardShard := cluster.GetKeyShard("card/" + expected[cardIndex])
	client, err := cluster.NewClient(jubilee.Options{DefaultTimeout: 250 * time.Millisecond})
	require.NoError(t, err)
	defer client.Close()
	cluster.SetShardReachable(cardShard, false)
	defer time.AfterFunc(time.Second, func() { cluster.SetShardReachable(cardShard, true) }).Stop()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var shown []string
	err = watchBoard(ctx, client.NewSession(), "ana", "7", func(cards []jubilee.Item) {
		shown = getValues(cards)
		cancel()
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, expected, shown)
}

func TestRecipeIndexesTheSnapshotAndLaterChanges(t *testing.T) {
	client, index := openClient(t), newSearchIndex()
	session := client.NewSession()
	createBoard(t, session, "search", "", 2)
	require.NoError(t, updateIndex(t.Context(), client, index, false))
	require.True(t, index.isReady)
	require.Subset(t, index.documents, map[string]string{"card/search-0": "search-0", "card/search-1": "search-1"})

	commitWrites(t, session, jubilee.DeleteKey("card/search-0"), jubilee.PutValue("card/search-1", []byte("edited")))
	require.NoError(t, updateIndex(t.Context(), client, index, false))
	require.NotContains(t, index.documents, "card/search-0")
	require.Equal(t, "edited", index.documents["card/search-1"])
}

func TestIndexIsRebuiltAfterItsCursorExpires(t *testing.T) {
	cluster, index := newCluster(t), newSearchIndex()
	session, options := cluster.Client.NewSession(), jubileetest.FeedOptions{KeyPrefix: "card/"}
	require.NoError(t, cluster.CreateFeed(t.Context(), "search", options))
	createBoard(t, session, "7", "", 2)
	require.NoError(t, updateIndex(t.Context(), cluster.Client, index, false))

	require.NoError(t, cluster.DeleteFeed(t.Context(), "search"))
	commitWrites(t, session, jubilee.DeleteKey("card/7-0"))
	require.NoError(t, cluster.CreateFeed(t.Context(), "search", options))
	require.NoError(t, updateIndex(t.Context(), cluster.Client, index, false))
	require.Equal(t, map[string]string{"card/7-1": "7-1"}, index.documents)
}

func TestRecipePagesActivityFromTheNewestEvent(t *testing.T) {
	session := openClient(t).NewSession()
	createBoard(t, session, "activity", "", 0)
	var newestFirst []string
	var endPosition string
	for index := range 70 {
		if index == 10 {
			endPosition = fmt.Sprintf("%016d", time.Now().UnixMicro())
		}
		newestFirst = slices.Insert(newestFirst, 0, fmt.Sprint(index))
		commitWrites(t, session, newActivityWrites("activity", newestFirst[0])...)
	}
	readTwoPages := func() []string {
		first, next, err := readActivity(t.Context(), session, "ana", "activity", "")
		require.NoError(t, err)
		second, next, err := readActivity(t.Context(), session, "ana", "activity", next)
		require.NoError(t, err)
		require.Empty(t, next)
		return getValues(slices.Concat(first, second))
	}
	require.Equal(t, newestFirst, readTwoPages())
	require.NoError(t, deleteActivityBefore(t.Context(), session, "activity", endPosition))
	require.Equal(t, newestFirst[:60], readTwoPages())
}

func TestRecipeMigrationResumesAndKeepsAConcurrentEdit(t *testing.T) {
	client := openClient(t)
	session := client.NewSession()
	createBoard(t, session, "migration", "v1:", 1200)
	commitWrites(t, session, jubilee.SetField("card/migration-1", "label", []byte("red")), jubilee.AddCounter("card/migration-1", "views", 3))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	conversionCount, isEdited := 0, false
	convert := func(value []byte) ([]byte, bool) {
		text, isOld := bytes.CutPrefix(value, []byte("v1:"))
		if isOld && string(text) == "migration-0" && !isEdited {
			isEdited = true // The closure has read this card, and has not committed yet.
			commitWrites(t, client.NewSession(), jubilee.PutValue("card/migration-0", []byte("v2:edited")))
		}
		if isOld {
			if conversionCount++; conversionCount == 1100 {
				cancel()
			}
		}
		return append([]byte("v2:"), text...), isOld
	}
	require.ErrorIs(t, migrateCards(ctx, client, "migration/v2", convert), context.Canceled)
	require.True(t, readItem(t, session, "migration/v2").Exists)
	for range 2 { // The second call finds the migration complete.
		require.NoError(t, migrateCards(t.Context(), client, "migration/v2", convert))
	}

	cards, _, err := readBoard(t.Context(), session, "ana", "migration", nil)
	require.NoError(t, err)
	expected := []string{"v2:edited"}
	for index := 1; index < 1200; index++ {
		expected = append(expected, fmt.Sprint("v2:migration-", index))
	}
	require.Equal(t, expected, getValues(cards))
	card := readItem(t, session, "card/migration-1")
	require.Equal(t, map[string][]byte{"label": []byte("red")}, card.Fields)
	require.Equal(t, map[string]int64{"views": 3}, card.Counters)
}

func TestMigrationConvertsLargeCards(t *testing.T) {
	for name, test := range map[string]struct{ cardCount, oldSize, newSize int }{
		"commit exceeds 16 MiB":   {110, 180_000, 180_000},
		"read exceeds 64 MiB":     {70, 1 << 20, 10},
		"conversion enlarges all": {20, 10, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			client := jubileetest.NewCluster(t, jubileetest.Options{ShardCount: 1, Client: jubilee.Options{DefaultTimeout: time.Minute}}).Client
			session := client.NewSession()
			for index := range test.cardCount {
				commitWrites(t, session, jubilee.PutValue(fmt.Sprint("card/", index), bytes.Repeat([]byte("1"), test.oldSize)))
			}
			expected := bytes.Repeat([]byte("2"), test.newSize)
			require.NoError(t, migrateCards(t.Context(), client, "migration/large", func(value []byte) ([]byte, bool) { return expected, value[0] == '1' }))
			for index := range test.cardCount {
				require.True(t, bytes.Equal(expected, readItem(t, session, fmt.Sprint("card/", index)).Value), "card %d", index)
			}
		})
	}
}

func TestCallsAndJobsFailDuringAnOutageAndSucceedAfterIt(t *testing.T) {
	cluster := newCluster(t)
	session, largeText := cluster.Client.NewSession(), strings.Repeat("1", 1<<20-3)
	cards := createBoard(t, session, "7", largeText, 8)
	for range 51 {
		commitWrites(t, session, newActivityWrites("7", largeText)...)
	}
	shortTimeoutClient, err := cluster.NewClient(jubilee.Options{DefaultTimeout: 50 * time.Millisecond})
	require.NoError(t, err)
	defer shortTimeoutClient.Close()
	// runTwice calls runRecipe while the shard of key is unreachable, and again afterwards.
	runTwice := func(key string, runRecipe func(*jubilee.Client) error) {
		cluster.SetShardReachable(cluster.GetKeyShard(key), false)
		require.Error(t, runRecipe(shortTimeoutClient))
		cluster.SetShardReachable(cluster.GetKeyShard(key), true)
		require.NoError(t, runRecipe(cluster.Client))
	}
	var items []jubilee.Item
	readCards := func(client *jubilee.Client) (err error) {
		items, _, err = readBoard(t.Context(), client.NewSession(), "ana", "7", nil)
		return err
	}
	readEvents := func(client *jubilee.Client) (err error) {
		items, _, err = readActivity(t.Context(), client.NewSession(), "ana", "7", "")
		return err
	}
	runTwice("card/7-0", readCards)
	require.True(t, slices.Equal(cards, getValues(items)))
	runTwice("activity/7", readEvents)
	require.True(t, slices.Equal(slices.Repeat([]string{largeText}, 50), getValues(items)))

	runTwice("activity/7", func(client *jubilee.Client) error {
		return deleteActivityBefore(t.Context(), client.NewSession(), "7", "")
	})
	require.NoError(t, readEvents(cluster.Client))
	require.Empty(t, items)
	runTwice("card/7-0", func(client *jubilee.Client) error {
		return migrateCards(t.Context(), client, "migration/v2", func(value []byte) ([]byte, bool) { return []byte("2"), value[0] == '1' })
	})
	require.NoError(t, readCards(cluster.Client))
	require.Equal(t, slices.Repeat([]string{"2"}, 8), getValues(items))
}

func TestMigrationReportsAnInvalidCard(t *testing.T) {
	client := newCluster(t).Client
	createBoard(t, client.NewSession(), "migration", "v1:", 5)
	err := migrateCards(t.Context(), client, "migration/v2", func(value []byte) ([]byte, bool) {
		return make([]byte, 1<<20+1), string(value) == "v1:migration-3"
	})
	require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	require.ErrorContains(t, err, "card/migration-3")
}
