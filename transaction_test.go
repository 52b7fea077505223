package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
)

type closure = func(context.Context, *jubilee.Transaction) error

func runTransaction(ctx context.Context, session *jubilee.Session, body closure) error {
	_, err := session.RunTransaction(ctx, jubilee.TransactionOptions{}, body)
	return err
}

func newTransfer(source, destination string) closure {
	return func(ctx context.Context, tx *jubilee.Transaction) error {
		items, err := tx.GetItems(ctx, jubilee.SelectKeys(source, destination)...)
		if err == nil {
			tx.AddWrites(jubilee.PutValue(source, encodeNumber(decodeNumber(items[0])-7)),
				jubilee.PutValue(destination, encodeNumber(decodeNumber(items[1])+7)), jubilee.AddCounter("transfers", "count", 1))
		}
		return err
	}
}

// checkZeroSum reads the accounts one by one. Even a run that is repeated must see a snapshot.
func checkZeroSum(ctx context.Context, session *jubilee.Session, accounts []string) error {
	var violation error
	_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		sum := 0
		for _, account := range accounts {
			item, err := snapshot.GetItem(ctx, account)
			if err != nil {
				return err
			}
			sum += decodeNumber(item)
		}
		if sum != 0 {
			violation = fmt.Errorf("balances sum to %d, expected 0", sum)
		}
		return nil
	})
	return errors.Join(err, violation)
}

func TestBankTransfersKeepTheTotal(t *testing.T) {
	t.Parallel()
	const workerCount, transferCount = 8, 40
	client := startCluster(t).Client
	accounts := []string{"a", "b", "c", "d", "e", "f"}
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() error {
			session, random := client.NewSession(), rand.New(rand.NewPCG(1, uint64(worker)))
			for range transferCount {
				order := random.Perm(len(accounts))
				err := runTransaction(t.Context(), session, newTransfer(accounts[order[0]], accounts[order[1]]))
				if err = errors.Join(err, checkZeroSum(t.Context(), session, accounts)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, workerCount*transferCount, readItem(t, client.NewSession(), "transfers").Counters["count"])
}

func TestHotKeyLosesNoUpdate(t *testing.T) {
	t.Parallel()
	const updateCount = 300
	client := startCluster(t).Client
	var group errgroup.Group
	for range updateCount {
		group.Go(func() error { return runTransaction(t.Context(), client.NewSession(), incrementValue) })
	}
	require.NoError(t, group.Wait())
	require.Equal(t, updateCount, decodeNumber(readItem(t, client.NewSession(), "hot")))
}

func incrementValue(ctx context.Context, tx *jubilee.Transaction) error {
	item, err := tx.GetItem(ctx, "hot")
	tx.AddWrites(jubilee.PutValue("hot", encodeNumber(decodeNumber(item)+1)))
	return err
}

func TestWriteSkewIsPrevented(t *testing.T) {
	t.Parallel()
	client := startCluster(t).Client
	session := client.NewSession()
	commitWrites(t, session, jubilee.SetField("admins", "ana", nil), jubilee.SetField("admins", "bo", nil))
	newResignation := func(own, other string, afterRead func()) closure {
		return func(ctx context.Context, tx *jubilee.Transaction) error {
			_, hasOther, err := tx.GetField(ctx, "admins", other)
			if afterRead(); hasOther {
				tx.AddWrites(jubilee.DeleteField("admins", own))
			}
			return err
		}
	}
	require.NoError(t, runTransaction(t.Context(), session, newResignation("ana", "bo", func() {
		require.NoError(t, runTransaction(t.Context(), client.NewSession(), newResignation("bo", "ana", func() {})))
	})))
	require.Equal(t, map[string][]byte{"ana": nil}, readItem(t, session, "admins").Fields)
}

func TestReadsConflictExactlyOnWhatTheyExpose(t *testing.T) {
	t.Parallel()
	member, stranger := jubilee.KeyRead{Fields: []string{"ana"}}, jubilee.KeyRead{Fields: []string{"zed"}}
	setOther := func(key string) jubilee.Write { return jubilee.SetField(key, "bo", nil) }
	cluster := startCluster(t)
	for name, test := range map[string]struct {
		isAbsent, usesGetField bool
		read                   jubilee.KeyRead
		interfere              func(key string) jubilee.Write
		expectedRunCount       int
	}{
		"other field":           {read: member, interfere: setOther, expectedRunCount: 1},
		"whole item":            {interfere: setOther, expectedRunCount: 2},
		"range":                 {read: jubilee.KeyRead{FieldRange: &jubilee.FieldRange{}}, interfere: setOther, expectedRunCount: 2},
		"counter of that name":  {read: member, interfere: func(key string) jubilee.Write { return jubilee.AddCounter(key, "ana", 1) }, expectedRunCount: 2},
		"item created":          {isAbsent: true, read: stranger, interfere: setOther, expectedRunCount: 2},
		"item deleted":          {read: stranger, interfere: jubilee.DeleteKey, expectedRunCount: 2},
		"existence not exposed": {isAbsent: true, usesGetField: true, interfere: setOther, expectedRunCount: 1},
	} {
		session, runCount := cluster.Client.NewSession(), 0
		if test.read.Key = name; !test.isAbsent {
			commitWrites(t, session, jubilee.SetField(name, "ana", nil))
		}
		require.NoError(t, runTransaction(t.Context(), session, func(ctx context.Context, tx *jubilee.Transaction) (err error) {
			if test.usesGetField {
				_, _, err = tx.GetField(ctx, name, "zed")
			} else {
				_, err = tx.GetItems(ctx, test.read)
			}
			if runCount++; runCount == 1 {
				commitWrites(t, cluster.Client.NewSession(), test.interfere(name))
			}
			tx.AddWrites(jubilee.PutValue("output", nil))
			return err
		}))
		require.Equal(t, test.expectedRunCount, runCount, name)
	}
}

func TestContractorCase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	list, card := findKey(cluster, "acl", 0), findKey(cluster, "card", 1)
	manager, contractor := cluster.Client.NewSession(), cluster.Client.NewSession()
	grantAccess := func() {
		commitWrites(t, manager, jubilee.PutValue(card, []byte("public")), jubilee.SetField(list, "eve", nil))
	}
	removeAndPost := func() {
		commitWrites(t, manager, jubilee.DeleteField(list, "eve"))
		commitWrites(t, manager, jubilee.PutValue(card, []byte("confidential")))
	}

	grantAccess() // Two separate reads leak.
	require.Contains(t, readItem(t, contractor, list).Fields, "eve")
	removeAndPost()
	require.Equal(t, "confidential", string(readItem(t, contractor, card).Value))

	grantAccess() // The same schedule in a closure does not.
	runCount := 0
	_, err := contractor.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		runCount++
		if _, isMember, err := snapshot.GetField(ctx, list, "eve"); err != nil || !isMember {
			return err
		}
		removeAndPost()
		item, err := snapshot.GetItem(ctx, card)
		require.NotEqual(t, "confidential", string(item.Value))
		return err
	})
	require.NoError(t, err)
	require.Equal(t, 2, runCount)

	_, err = contractor.Read(t.Context(), jubilee.ReadRequest{
		Keys: jubilee.SelectKeys(card), Conditions: []jubilee.Condition{jubilee.RequireFieldExists(list, "eve")},
	})
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
}

func TestClosureReadsItsOwnWritesAsTheyCommit(t *testing.T) {
	t.Parallel()
	session, random := startCluster(t).Client.NewSession(), rand.New(rand.NewPCG(2, 3))
	reads := []jubilee.KeyRead{{Key: "key"}, {Key: "key", Fields: []string{"a"}}}
	for round := range 200 {
		name, value := string(rune('a'+random.IntN(2))), encodeNumber(round)
		choices := []jubilee.Write{
			jubilee.PutItem("key", value, map[string][]byte{name: value}, map[string]int64{"a": 2}), jubilee.DeleteKey("key"),
			jubilee.SetField("key", name, value), jubilee.DeleteField("key", name), jubilee.AddCounter("key", name, 3),
		}
		writes := []jubilee.Write{choices[random.IntN(len(choices))], choices[2+random.IntN(3)]}
		var actual []jubilee.Item
		require.NoError(t, runTransaction(t.Context(), session, func(ctx context.Context, tx *jubilee.Transaction) (err error) {
			tx.AddWrites(writes...)
			actual, err = tx.GetItems(ctx, reads...)
			return err
		}))
		expected, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: reads})
		require.NoError(t, err)
		expected.Items[0].Version, expected.Items[1].Version = 0, 0
		require.Equal(t, expected.Items, actual, "round %d", round)
	}
}

func TestClosureUnderCommittedIDSucceeds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session, errExists := cluster.Client.NewSession(), errors.New("key exists")
	createKey := func(ctx context.Context, tx *jubilee.Transaction) error {
		item, err := tx.GetItem(ctx, "key")
		if tx.AddWrites(jubilee.AddCounter("key", "count", 1)); item.Exists {
			return errExists
		}
		return err
	}
	options := jubilee.TransactionOptions{ID: generateID(t, cluster)}
	expected, err := session.RunTransaction(t.Context(), options, createKey)
	require.NoError(t, err)
	for _, retry := range []closure{createKey, incrementValue, func(context.Context, *jubilee.Transaction) error { return nil }} {
		actual, err := session.RunTransaction(t.Context(), options, retry)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err = session.RunTransaction(t.Context(), jubilee.TransactionOptions{ID: generateID(t, cluster)}, createKey)
	require.ErrorIs(t, err, errExists)
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
	require.EqualValues(t, 1, readItem(t, session, "key").Counters["count"])
	require.False(t, readItem(t, session, "hot").Exists)
}

func TestClosureIsNotRerunAfterUnknownOutcome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.InjectUnknownOutcome(true)
		err := runTransaction(newFaultContext(t), cluster.Client.NewSession(), incrementValue)
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		require.Equal(t, 1, decodeNumber(readItem(t, cluster.Client.NewSession(), "hot")))
	})
}

func TestClosureMisuseCommitsNothing(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	var leaked *jubilee.Transaction
	err := runTransaction(t.Context(), session, func(ctx context.Context, tx *jubilee.Transaction) error {
		leaked = tx
		tx.AddWrites(jubilee.PutValue("key", nil))
		_, _ = tx.GetItem(ctx, "")
		return nil
	})
	require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	_, err = leaked.GetItem(t.Context(), "key")
	require.ErrorIs(t, err, jubilee.ErrTransactionFinished)
	require.ErrorIs(t, leaked.AddWrites(jubilee.PutValue("key", nil)), jubilee.ErrTransactionFinished)
	require.PanicsWithValue(t, "closure failed", func() {
		_ = runTransaction(t.Context(), session, func(_ context.Context, tx *jubilee.Transaction) error {
			tx.AddWrites(jubilee.PutValue("key", nil))
			panic("closure failed")
		})
	})
	require.False(t, readItem(t, session, "key").Exists)
}

// Each run of the closure waits until a plain write has committed, or has been held back. Without a
// reservation that holds writes back, every run would conflict.
func TestWholeItemClosureIsNotStarvedByFieldWrites(t *testing.T) {
	t.Parallel()
	client := startCluster(t).Client
	writerContext, stopWriters := context.WithCancel(t.Context())
	commits := make(chan struct{})
	var writers errgroup.Group
	for index := range 4 {
		writers.Go(func() error {
			session, write := client.NewSession(), jubilee.AddCounter("list", fmt.Sprint("member", index), 1)
			for writerContext.Err() == nil {
				if _, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{write}}); err != nil {
					return err
				}
				select {
				case commits <- struct{}{}:
				default:
				}
			}
			return nil
		})
	}
	err := runTransaction(t.Context(), client.NewSession(), func(ctx context.Context, tx *jubilee.Transaction) error {
		list, err := tx.GetItem(ctx, "list")
		for range 5 {
			select {
			case <-commits:
			case <-time.After(time.Millisecond):
			}
		}
		return errors.Join(err, tx.AddWrites(jubilee.SetField("list", "size", encodeNumber(len(list.Counters)))))
	})
	stopWriters()
	require.NoError(t, errors.Join(err, writers.Wait()))
}
