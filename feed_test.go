package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/jubileetest"
	"jubilee.example/jubilee/kv/memory"
)

// feedTest is a cluster with the feed "cards".
type feedTest struct {
	*testing.T
	*jubileetest.Cluster
	session *jubilee.Session
}

func runFeedTest(t *testing.T, shardCount int, options jubileetest.FeedOptions, test func(feedTest)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := jubileetest.NewCluster(t, jubileetest.Options{ShardCount: shardCount})
		require.NoError(t, cluster.CreateFeed(t.Context(), "cards", options))
		test(feedTest{t, cluster, cluster.Client.NewSession()})
	})
}

// feedContent is the sum of the batches of a scan.
type feedContent struct {
	jubilee.ChangeBatch
	err error
}

func (f feedTest) scanFeed(request jubilee.ScanChangesRequest) (content feedContent) {
	request.Feed = "cards"
	for batch, err := range f.Client.ScanChanges(f.Context(), request) {
		if err != nil {
			content.err = err
			break
		}
		content.Items, content.Transactions = append(content.Items, batch.Items...), append(content.Transactions, batch.Transactions...)
		content.Cursor, content.IsSnapshotComplete = batch.Cursor, content.IsSnapshotComplete || batch.IsSnapshotComplete
	}
	return content
}

func (f feedTest) requireScan(request jubilee.ScanChangesRequest) feedContent {
	f.Helper()
	content := f.scanFeed(request)
	require.NoError(f, content.err)
	return content
}

func (c feedContent) listChangedKeys() (keys []string) {
	for _, transaction := range c.Transactions {
		for _, change := range transaction.Changes {
			keys = append(keys, change.Key)
		}
	}
	return keys
}

// putKeys commits each of count keys by itself, and returns them.
func (f feedTest) putKeys(prefix string, count, valueBytes int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
		commitWrites(f.T, f.session, jubilee.PutValue(keys[index], make([]byte, valueBytes)))
	}
	return keys
}

func TestFeedHasTheCommittedWritesUnderItsPrefix(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{KeyPrefix: "card/"}, func(f feedTest) {
		committed, err := f.session.Commit(f.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{
			jubilee.DeleteKey("card/2"), jubilee.PutValue("other", nil), jubilee.AddCounter("card/3", "n", -2), jubilee.DeleteField("card/3", "f"),
			jubilee.PutItem("card/1", []byte("v"), map[string][]byte{"f": []byte("w")}, nil),
		}})
		require.NoError(f, err)
		_, err = f.session.Commit(f.Context(), jubilee.CommitRequest{
			Conditions: []jubilee.Condition{jubilee.RequireKeyExists("absent")}, Writes: []jubilee.Write{jubilee.DeleteKey("card/1")},
		})
		require.ErrorIs(f, err, jubilee.ErrConditionFailed)
		commitWrites(f.T, f.session, jubilee.PutValue("other", nil))

		transactions := f.requireScan(jubilee.ScanChangesRequest{}).Transactions
		require.Equal(f, []jubilee.CommittedTransaction{{
			ID: committed.ID, Version: committed.Version, Cursor: transactions[0].Cursor, Changes: []jubilee.Change{
				{Kind: jubilee.ChangePut, Key: "card/1", Value: []byte("v")},
				{Kind: jubilee.ChangeSetField, Key: "card/1", Name: "f", Value: []byte("w")},
				{Kind: jubilee.ChangeDelete, Key: "card/2"},
				{Kind: jubilee.ChangeAddCounter, Key: "card/3", Name: "n", Delta: -2},
				{Kind: jubilee.ChangeDeleteField, Key: "card/3", Name: "f"},
			},
		}}, transactions)
		require.Equal(f, jubilee.AddCounter("card/3", "n", -2), transactions[0].Changes[3].ToWrite())
	})
}

func TestFeedContinuesFromEveryCursor(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{}, func(f feedTest) {
		keys := f.putKeys("k", 20, 100<<10)
		content := f.requireScan(jubilee.ScanChangesRequest{})
		require.Equal(f, keys, content.listChangedKeys())
		for index, transaction := range content.Transactions {
			require.Equal(f, keys[index+1:], append([]string{}, f.requireScan(jubilee.ScanChangesRequest{After: transaction.Cursor}).listChangedKeys()...))
		}
		present := f.requireScan(jubilee.ScanChangesRequest{Start: jubilee.StartAtPresent})
		require.Empty(f, present.Transactions)
		later := f.putKeys("later", 1, 0)
		require.Equal(f, later, f.requireScan(jubilee.ScanChangesRequest{After: present.Cursor}).listChangedKeys())
	})
}

func TestFeedHasTheLargestTransactionWhole(t *testing.T) {
	runFeedTest(t, 2, jubileetest.FeedOptions{}, func(f feedTest) {
		var writes []jubilee.Write
		for index := range 1000 {
			writes = append(writes, jubilee.PutValue(fmt.Sprint(index), make([]byte, 15<<10)))
		}
		commitWrites(f.T, f.session, writes...)
		transactions := f.requireScan(jubilee.ScanChangesRequest{}).Transactions
		require.Len(f, transactions, 1)
		require.Len(f, transactions[0].Changes, 1000)
	})
}

func TestSnapshotAndTransactionsLeaveNoGap(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{KeyPrefix: "card/"}, func(f feedTest) {
		f.putKeys("car", 2, 0)
		f.putKeys("card0", 2, 0)
		keys := f.putKeys("card/", 40, 1)
		request := jubilee.ScanChangesRequest{Feed: "cards", Start: jubilee.StartAtSnapshot}
		var items []jubilee.Item
		for batch, err := range f.Client.ScanChanges(f.Context(), request) {
			require.NoError(f, err)
			items, request.After = batch.Items, batch.Cursor
			time.Sleep(time.Minute) // The scan renews its lease.
			break
		}
		require.Equal(f, keys, f.putKeys("card/", 40, 2))

		rest := f.requireScan(request)
		require.True(f, rest.IsSnapshotComplete)
		items = append(items, rest.Items...)
		require.Len(f, items, len(keys))
		for _, item := range items {
			require.Contains(f, keys, item.Key)
			require.Len(f, item.Value, 1)
		}
		require.Equal(f, keys, rest.listChangedKeys())
		time.Sleep(25 * time.Second)
		require.Equal(f, rest.Items, f.requireScan(request).Items, "the consumer may have stored none of those batches")
		time.Sleep(35 * time.Second)
		require.ErrorIs(f, f.scanFeed(request).err, jubilee.ErrCursorExpired, "a complete snapshot is released")
	})
}

func TestCompleteSnapshotsYieldTheirPins(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{}, func(f feedTest) {
		f.putKeys("k", 20, 0)
		for range 5 {
			require.Len(f, f.requireScan(jubilee.ScanChangesRequest{Start: jubilee.StartAtSnapshot}).Items, 20)
		}
	})
}

func TestFeedOmitsTheProgressOfImports(t *testing.T) {
	runFeedTest(t, 2, jubileetest.FeedOptions{}, func(f feedTest) {
		progress := jubilee.SetField(record.ProgressKeyPrefix+"import/00", "0", nil)
		commitWrites(f.T, f.session, progress)
		commitWrites(f.T, f.session, progress, jubilee.PutValue("card", nil))
		content := f.requireScan(jubilee.ScanChangesRequest{})
		require.Len(f, content.Transactions, 1)
		require.Equal(f, []string{"card"}, content.listChangedKeys())
		require.Len(f, f.requireScan(jubilee.ScanChangesRequest{Start: jubilee.StartAtSnapshot}).Items, 1)
	})
}

func TestOnlyTheLastBatchOfABacklogEndsItsAtomicUnit(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{}, func(f feedTest) {
		f.putKeys("k", 6, 100<<10)
		var partialFlags []bool
		var last jubilee.ChangeBatch
		for batch, err := range f.Client.ScanChanges(f.Context(), jubilee.ScanChangesRequest{Feed: "cards"}) {
			require.NoError(f, err)
			partialFlags, last = append(partialFlags, batch.IsPartial), batch
		}
		require.Equal(f, []bool{true, false}, partialFlags)
		session, err := f.Client.ResumeSession(last.Token)
		require.NoError(f, err)
		require.Equal(f, last.Token, session.GetToken())
		require.NotEqual(f, f.Client.NewSession().GetToken(), last.Token)
	})
}

func TestAbandonedSnapshotsLeaveAPinForBackupsAndExpire(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{}, func(f feedTest) {
		f.putKeys("k", 20, 0)
		abandonSnapshot := func() (jubilee.ChangeBatch, error) {
			next, stop := iter.Pull2(f.Client.ScanChanges(f.Context(), jubilee.ScanChangesRequest{Feed: "cards", Start: jubilee.StartAtSnapshot}))
			defer stop()
			batch, err, _ := next()
			return batch, err
		}
		var batch jubilee.ChangeBatch
		var err error
		for range 3 {
			batch, err = abandonSnapshot()
			require.NoError(f, err)
		}
		_, err = abandonSnapshot()
		require.ErrorContains(f, err, "3 snapshots of feeds are pinned")
		time.Sleep(35 * time.Second)
		require.ErrorIs(f, f.scanFeed(jubilee.ScanChangesRequest{After: batch.Cursor}).err, jubilee.ErrCursorExpired)
		require.Len(f, f.requireScan(jubilee.ScanChangesRequest{Start: jubilee.StartAtSnapshot}).Items, 20)
	})
}

func TestPartitionsDivideTheKeys(t *testing.T) {
	runFeedTest(t, 6, jubileetest.FeedOptions{}, func(f feedTest) {
		start := f.requireScan(jubilee.ScanChangesRequest{}).Cursor
		keys := f.putKeys("k", 30, 0)
		var union []string
		var last feedContent
		for index := range 3 {
			last = f.requireScan(jubilee.ScanChangesRequest{After: start, PartitionIndex: index, PartitionCount: 3})
			require.True(f, slices.IsSorted(last.listChangedKeys()))
			union = append(union, last.listChangedKeys()...)
		}
		require.ElementsMatch(f, keys, union)

		f.requireScan(jubilee.ScanChangesRequest{After: last.Cursor, PartitionIndex: 5, PartitionCount: 6})
		for _, partition := range [][2]int{{0, 0}, {1, 3}, {2, 4}, {4, 6}, {2, 9}, {3, 3}, {-1, 3}, {2, 1<<16 + 3}} {
			request := jubilee.ScanChangesRequest{After: last.Cursor, PartitionIndex: partition[0], PartitionCount: partition[1]}
			require.ErrorIs(f, f.scanFeed(request).err, jubilee.ErrInvalidArgument, partition)
		}
	})
}

func TestRetentionExpiresOnlyTheCursorsThatWouldSkipATransaction(t *testing.T) {
	runFeedTest(t, 2, jubileetest.FeedOptions{Retention: time.Minute}, func(f feedTest) {
		f.putKeys("old", 2, 0)
		old := f.requireScan(jubilee.ScanChangesRequest{}).Transactions
		time.Sleep(50 * time.Second)
		require.Len(f, f.requireScan(jubilee.ScanChangesRequest{After: old[0].Cursor}).Transactions, 1)
		keys := f.putKeys("new", 2, 0)
		time.Sleep(20 * time.Second)
		err := f.scanFeed(jubilee.ScanChangesRequest{After: old[0].Cursor}).err
		require.ErrorIs(f, err, jubilee.ErrCursorExpired)
		require.ErrorContains(f, err, "retention")
		require.Equal(f, keys, f.requireScan(jubilee.ScanChangesRequest{After: old[1].Cursor}).listChangedKeys())
		require.Equal(f, keys, f.requireScan(jubilee.ScanChangesRequest{}).listChangedKeys())
	})
}

func TestSizeLimitDeletesTheOldestTransactions(t *testing.T) {
	const valueBytes, maxCount = 64 << 10, 16
	runFeedTest(t, 1, jubileetest.FeedOptions{MaxShardBytes: maxCount * valueBytes}, func(f feedTest) {
		keys := f.putKeys("k", 100, valueBytes)
		time.Sleep(10 * time.Second)
		retained := f.requireScan(jubilee.ScanChangesRequest{}).listChangedKeys()
		require.InDelta(f, maxCount-1, len(retained), 1)
		require.Equal(f, keys[len(keys)-len(retained):], retained)
		feeds, err := (&feedadmin.Client{Host: (*writerhost.Handle)(f.Client).GetHost()}).ListFeeds(f.Context())
		require.NoError(f, err)
		require.InEpsilon(f, len(retained)*valueBytes, feeds[0].RetainedBytes, 0.01)
	})
}

func TestCursorsOfOtherFeedsAreRefused(t *testing.T) {
	runFeedTest(t, 2, jubileetest.FeedOptions{}, func(f feedTest) {
		request := jubilee.ScanChangesRequest{After: f.requireScan(jubilee.ScanChangesRequest{}).Cursor}
		require.NoError(f, f.CreateFeed(f.Context(), "cards", jubileetest.FeedOptions{}))
		f.requireScan(request)
		require.ErrorContains(f, f.CreateFeed(f.Context(), "cards", jubileetest.FeedOptions{KeyPrefix: "x"}), "exists with other settings")
		require.ErrorIs(f, f.scanFeed(jubilee.ScanChangesRequest{After: request.After[1:]}).err, jubilee.ErrInvalidArgument)

		require.NoError(f, f.DeleteFeed(f.Context(), "cards"))
		require.ErrorIs(f, f.DeleteFeed(f.Context(), "cards"), jubilee.ErrFeedNotFound)
		require.ErrorIs(f, f.scanFeed(request).err, jubilee.ErrFeedNotFound)
		require.NoError(f, f.CreateFeed(f.Context(), "cards", jubileetest.FeedOptions{}))
		require.ErrorIs(f, f.scanFeed(request).err, jubilee.ErrCursorExpired)
	})
}

func TestCutOffShardDelaysTheFeedButNoCommit(t *testing.T) {
	runFeedTest(t, 4, jubileetest.FeedOptions{}, func(f feedTest) {
		ctx, cancel := context.WithCancel(f.Context())
		next, stop := iter.Pull2(f.Client.ScanChanges(ctx, jubilee.ScanChangesRequest{Feed: "cards", Follow: true}))
		defer stop()
		waitForResult := func() (batch jubilee.ChangeBatch, err error) {
			for len(batch.Transactions) == 0 && err == nil {
				batch, err, _ = next()
			}
			return batch, err
		}
		f.putKeys("first", 1, 0)
		_, err := waitForResult()
		require.NoError(f, err)

		cutShard := (f.GetKeyShard("card") + 1) % 4
		f.SetShardReachable(cutShard, false)
		commitWrites(f.T, f.session, jubilee.PutValue("card", nil))
		_, err = waitForResult()
		require.ErrorIs(f, err, jubilee.ErrFeedDelayed)
		shardError, _ := errors.AsType[*jubilee.ShardError](err)
		require.Equal(f, cutShard, shardError.Shard)

		f.SetShardReachable(cutShard, true)
		batch, err := waitForResult()
		require.NoError(f, err)
		require.Equal(f, "card", batch.Transactions[0].Changes[0].Key)
		cancel()
		_, err = waitForResult()
		require.ErrorIs(f, err, context.Canceled)
	})
}

func TestFeedEndsWhenItsClientIsClosed(t *testing.T) {
	runFeedTest(t, 2, jubileetest.FeedOptions{}, func(f feedTest) {
		time.AfterFunc(time.Second, func() { f.Client.Close() })
		require.ErrorIs(f, f.scanFeed(jubilee.ScanChangesRequest{Follow: true}).err, jubilee.ErrClosed)
	})
}

func TestFeedWith2000Shards(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runFeedTest(t, 2000, jubileetest.FeedOptions{}, func(f feedTest) {
		keys, start := f.putKeys("k", 300, 10), time.Now()
		content := f.requireScan(jubilee.ScanChangesRequest{})
		require.Less(f, time.Since(start), 3*time.Second) // This is simulated time.
		require.Equal(f, keys, content.listChangedKeys())
		require.Less(f, len(content.Cursor), 64)
		require.Len(f, f.requireScan(jubilee.ScanChangesRequest{Start: jubilee.StartAtSnapshot}).Items, len(keys))
	})
}

func TestFeedsRequireAFinalizedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agentGate := &version.Gate{}
		agents := agenthost.NewInProcess(agenthost.Config{
			Store: memory.NewStore(1), ShardCount: 1, IDRetention: time.Minute,
			NewAgent: func(config agent.Config, environment agent.Environment) agenthost.StateMachine {
				config.VersionGate = agentGate
				return agent.New(config, environment)
			},
		})
		defer agents.Close()
		handle, err := writerhost.NewHandle(writerhost.Cluster{
			ShardCount: 1, VersionGate: &version.Gate{}, Tokens: token.NewCodec([]byte("secret"), "cluster"),
			Connect: func(receiver router.Receiver) (router.Router, error) { return agents.Connect(receiver), nil },
		}, writerhost.Options{})
		require.NoError(t, err)
		defer handle.Close()
		f := feedTest{T: t, Cluster: &jubileetest.Cluster{Client: (*jubilee.Client)(handle)}}
		for _, err := range []error{f.CreateFeed(t.Context(), "cards", jubileetest.FeedOptions{}), f.scanFeed(jubilee.ScanChangesRequest{}).err} {
			require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
			require.ErrorContains(t, err, "upgrade finalize")
		}
		handle.GetHost().GetVersionGate().RaiseVersion(version.Current)
		require.ErrorContains(t, f.CreateFeed(t.Context(), "cards", jubileetest.FeedOptions{}), "upgrade finalize", "the agent refuses too")
		agentGate.RaiseVersion(version.Current)
		require.NoError(t, f.CreateFeed(t.Context(), "cards", jubileetest.FeedOptions{}))
	})
}

func TestInvalidFeedsAreRefused(t *testing.T) {
	runFeedTest(t, 1, jubileetest.FeedOptions{}, func(f feedTest) {
		for name, options := range map[string]jubileetest.FeedOptions{
			"": {}, "a b": {}, "-a": {}, strings.Repeat("a", 65): {},
			"prefix": {KeyPrefix: "\xff"}, "negative": {Retention: -time.Hour}, "long": {Retention: 1000 * 24 * time.Hour},
		} {
			require.ErrorIs(f, f.CreateFeed(f.Context(), name, options), jubilee.ErrInvalidArgument, name)
		}
		for index := range 15 {
			require.NoError(f, f.CreateFeed(f.Context(), fmt.Sprint(index), jubileetest.FeedOptions{}))
		}
		require.ErrorContains(f, f.CreateFeed(f.Context(), "excess", jubileetest.FeedOptions{}), "at most 16 feeds")
	})
}
