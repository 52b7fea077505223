package jubilee_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestWritesApplyInOrder(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	commitWrites(t, session, jubilee.PutValue("deleted", []byte("x")), jubilee.SetField("item", "replaced", []byte("x")))
	commit := commitWrites(t, session,
		jubilee.PutItem("item", []byte("value"), map[string][]byte{"a": []byte("1"), "b": []byte("2")}, map[string]int64{"a": 5}),
		jubilee.DeleteKey("deleted"), jubilee.DeleteField("item", "b"), jubilee.AddCounter("item", "a", -7), jubilee.PutValue("empty", nil))

	result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: append(jubilee.SelectKeys("item", "deleted", "empty"),
		jubilee.KeyRead{Key: "item", Fields: []string{"z", "a", "a"}})})
	require.NoError(t, err)
	fields, counters := map[string][]byte{"a": []byte("1")}, map[string]int64{"a": -2}
	require.Equal(t, []jubilee.Item{
		{Key: "item", Exists: true, Version: commit.Version, Value: []byte("value"), Fields: fields, Counters: counters},
		{Key: "deleted"},
		{Key: "empty", Exists: true, Version: commit.Version},
		{Key: "item", Exists: true, Version: commit.Version, Fields: fields, Counters: counters},
	}, result.Items)
}

func TestCallersOwnTheirBytes(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	buffer := []byte("first")
	commitWrites(t, session, jubilee.PutValue("key", buffer))
	clear(buffer)
	clear(readItem(t, session, "key").Value)
	require.Equal(t, "first", string(readItem(t, session, "key").Value))
}

func TestConditionsAgreeInReadsAndCommits(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	version := commitWrites(t, session, jubilee.PutItem("k", nil, map[string][]byte{"f": []byte("v")}, map[string]int64{"c": 3})).Version
	for _, pair := range [][2]jubilee.Condition{
		{jubilee.RequireVersion("k", version), jubilee.RequireVersion("k", version+1)},
		{jubilee.RequireVersion("absent", 0), jubilee.RequireVersion("k", 0)},
		{jubilee.RequireKeyExists("k"), jubilee.RequireKeyExists("absent")},
		{jubilee.RequireKeyAbsent("absent"), jubilee.RequireKeyAbsent("k")},
		{jubilee.RequireFieldEquals("k", "f", []byte("v")), jubilee.RequireFieldEquals("k", "f", nil)},
		{jubilee.RequireFieldExists("k", "f"), jubilee.RequireFieldExists("k", "c")},
		{jubilee.RequireFieldAbsent("k", "c"), jubilee.RequireFieldAbsent("k", "f")},
		{jubilee.RequireCounterEquals("k", "c", 3), jubilee.RequireCounterEquals("k", "f", 0)},
	} {
		writes := []jubilee.Write{jubilee.AddCounter("commits", "count", 1)}
		_, err := session.Read(t.Context(), jubilee.ReadRequest{Conditions: pair[:1]})
		require.NoError(t, err)
		_, err = session.Commit(t.Context(), jubilee.CommitRequest{Conditions: pair[:1], Writes: writes})
		require.NoError(t, err)

		result, readError := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("k"), Conditions: pair[:]})
		require.Empty(t, result.Items)
		_, commitError := session.Commit(t.Context(), jubilee.CommitRequest{Conditions: pair[:], Writes: writes})
		require.ErrorIs(t, commitError, jubilee.ErrNotCommitted)
		for _, err := range []error{readError, commitError} {
			var actual *jubilee.ConditionError
			require.ErrorAs(t, err, &actual)
			require.Equal(t, &jubilee.ConditionError{Index: 1, Key: pair[1].Key, Name: pair[1].Name}, actual)
		}
	}
	require.EqualValues(t, 8, readItem(t, session, "commits").Counters["count"])
}

func TestConcurrentSubmissionsOfOneRequestCommitOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for round := range 30 {
		key := fmt.Sprintf("key/%d", round)
		request := newIncrement(generateID(t, cluster), key)
		if round%2 == 0 { // The request falsifies its own condition.
			request.Conditions = []jubilee.Condition{jubilee.RequireKeyAbsent(key)}
		}
		var group errgroup.Group
		results := make([]jubilee.CommitResult, 8)
		for index := range results {
			group.Go(func() (err error) {
				results[index], err = cluster.Client.NewSession().Commit(t.Context(), request)
				return err
			})
		}
		require.NoError(t, group.Wait())
		item := readItem(t, cluster.Client.NewSession(), key)
		require.EqualValues(t, 1, item.Counters["count"])
		for _, result := range results {
			require.Equal(t, jubilee.CommitResult{ID: request.ID, Version: item.Version}, result)
		}
	}
}

func TestIDKeepsItsOutcome(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()

	committed := jubilee.CommitRequest{ID: generateID(t, cluster), Writes: []jubilee.Write{jubilee.AddCounter("full", "c", math.MaxInt64)}}
	for range 2 { // The retry's write would overflow.
		_, err := session.Commit(t.Context(), committed)
		require.NoError(t, err)
	}
	_, err := session.Commit(t.Context(), newIncrement(committed.ID, "other"))
	require.ErrorIs(t, err, jubilee.ErrIDReused)
	_, err = session.Commit(t.Context(), jubilee.CommitRequest{ID: generateID(t, cluster), Writes: committed.Writes})
	require.ErrorIs(t, err, jubilee.ErrInvalidArgument)

	failed := newIncrement(generateID(t, cluster), "other")
	failed.Conditions = []jubilee.Condition{jubilee.RequireKeyExists("later")}
	_, err = session.Commit(t.Context(), failed)
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	commitWrites(t, session, jubilee.PutValue("later", nil))
	_, err = session.Commit(t.Context(), failed)
	require.ErrorIs(t, err, jubilee.ErrAborted)
	require.False(t, readItem(t, session, "other").Exists)
}

func TestSettleAndAfterTransactionIDs(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	session := cluster.Client.NewSession()
	committed, unused := commitWrites(t, session, jubilee.PutValue("first", nil)), generateID(t, cluster)
	result, err := session.Settle(t.Context(), committed.ID)
	require.NoError(t, err)
	require.Equal(t, jubilee.OutcomeResult{Outcome: jubilee.OutcomeCommitted, Version: committed.Version}, result)
	result, err = session.GetOutcome(t.Context(), unused)
	require.NoError(t, err)
	require.Equal(t, jubilee.OutcomeUndecided, result.Outcome)

	request := newIncrement(uuid.Nil, "second")
	request.AfterTransactionIDs = []jubilee.TransactionID{committed.ID, unused}
	_, err = session.Commit(t.Context(), request)
	var conditionError *jubilee.ConditionError
	require.ErrorAs(t, err, &conditionError)
	require.Equal(t, &jubilee.ConditionError{Index: 1, AfterID: unused}, conditionError)
	result, err = session.GetOutcome(t.Context(), unused)
	require.NoError(t, err)
	require.Equal(t, jubilee.OutcomeAborted, result.Outcome)

	request.AfterTransactionIDs = request.AfterTransactionIDs[:1]
	second, err := cluster.Client.NewSession().Commit(t.Context(), request)
	require.NoError(t, err)
	require.Greater(t, second.Version, committed.Version)
}

func TestIDFromTheFutureIsUnknown(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	id := record.NewID(time.Now().Add(time.Hour).UnixMilli(), 1, 2).UUID()
	_, err := session.Commit(t.Context(), newIncrement(id, "key"))
	var rangeError *jubilee.IDRangeError
	require.ErrorAs(t, err, &rangeError)
	require.True(t, rangeError.IsFromFuture)
	require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
	require.False(t, readItem(t, session, "key").Exists)
	require.Equal(t, []jubilee.TransactionID{id}, session.GetUnknownCommits())
	session.WaiveUnknownCommit(id)
	commitWrites(t, session, jubilee.PutValue("key", nil))
}

func TestTokensMergeAndCannotBeForged(t *testing.T) {
	t.Parallel()
	client, otherClient := startCluster(t).Client, startCluster(t).Client
	older, newer := client.NewSession(), client.NewSession()
	commitWrites(t, older, jubilee.PutValue("key", nil))
	commitWrites(t, newer, jubilee.PutValue("key", nil))
	merged, err := client.ResumeSession(newer.GetToken() + "," + older.GetToken())
	require.NoError(t, err)
	require.Equal(t, newer.GetToken(), merged.GetToken())
	require.NotEqual(t, older.GetToken(), merged.GetToken())

	_, err = otherClient.ResumeSession(newer.GetToken())
	require.ErrorIs(t, err, jubilee.ErrInvalidToken)
	require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
}

func TestScanEntriesPagesInNameOrder(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	var expected, actual []string
	for index := range 25 {
		expected = append(expected, fmt.Sprintf("member%02d", index))
		commitWrites(t, session, jubilee.SetField("list", expected[index], nil))
	}
	for entry, err := range session.ScanEntries(t.Context(), "list", jubilee.FieldRange{StartAfter: expected[2], Limit: 11}) {
		require.NoError(t, err)
		actual = append(actual, entry.Name)
	}
	require.Equal(t, expected[3:], actual)

	var entryCount int
	var lastError error
	for _, lastError = range session.ScanEntries(t.Context(), "list", jubilee.FieldRange{Limit: 10}, jubilee.RequireKeyAbsent("revoked")) {
		entryCount++
		commitWrites(t, session, jubilee.PutValue("revoked", nil))
	}
	require.ErrorIs(t, lastError, jubilee.ErrConditionFailed)
	require.Equal(t, 10+1, entryCount)
}

func TestInvalidRequestsNameParameterValueAndLimit(t *testing.T) {
	t.Parallel()
	session := startCluster(t).Client.NewSession()
	megabyte := []byte(strings.Repeat("secret!!", 1<<17))
	var manyKeys, manyBytes []jubilee.Write
	largeItem, manyCounters := map[string][]byte{}, map[string]int64{}
	for index := range 100_001 {
		name := fmt.Sprint(index)
		if manyCounters[name] = 1; index <= 1000 {
			manyKeys = append(manyKeys, jubilee.DeleteKey(name))
		}
		if index < 16 {
			manyBytes, largeItem[name] = append(manyBytes, jubilee.PutValue(name, megabyte)), megabyte
		}
	}
	for expected, writes := range map[string][]jubilee.Write{
		"no writes": nil,
		"writes[1]: invalid argument: key is empty": {jubilee.DeleteKey("valid"), jubilee.DeleteKey("")},
		"not valid UTF-8": {jubilee.DeleteKey("\xff")},
		"name is empty":   {jubilee.SetField("k", "", nil)},
		"kind 0":          {{Key: "k"}},
		"1025 bytes, which exceeds the limit 1024":              {jubilee.DeleteField("k", strings.Repeat("n", 1025))},
		"value size in bytes 1048577 exceeds the limit 1048576": {jubilee.PutValue("k", append(megabyte, 0))},
		"item size in bytes 16777238 exceeds the limit 8388608": {jubilee.PutItem("k", nil, largeItem, nil)},
		"count 100001 exceeds the limit 100000":                 {jubilee.PutItem("k", nil, nil, manyCounters)},
		"key count 1001 exceeds the limit 1000":                 manyKeys,
		"exceeds the limit 16777216":                            manyBytes,
	} {
		_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: writes})
		require.ErrorContains(t, err, expected)
		require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
		require.ErrorIs(t, err, jubilee.ErrNotCommitted)
		require.NotContains(t, err.Error(), "secret")
	}
	commitWrites(t, session, manyKeys[:1000]...)
	commitWrites(t, session, manyBytes[:15]...)

	_, err := session.Commit(t.Context(), newIncrement(uuid.New(), "k"))
	require.ErrorContains(t, err, "not a UUIDv7")
	require.False(t, errors.Is(err, jubilee.ErrNotCommitted) || errors.Is(err, jubilee.ErrOutcomeUnknown))
	for _, keys := range [][]jubilee.KeyRead{
		{{}},
		{{Key: "k", FieldRange: &jubilee.FieldRange{Limit: -1}}},
		{{Key: "k", Fields: []string{"f"}, FieldRange: &jubilee.FieldRange{}}},
		jubilee.SelectKeys(strings.Fields(strings.Repeat("k ", 1001))...),
		jubilee.SelectKeys(strings.Fields(strings.Repeat("0 1 2 3 4 5 6 7 8 9 10 11 12 ", 5))...), // A reply of 65 MiB.
	} {
		_, err = session.Read(t.Context(), jubilee.ReadRequest{Keys: keys})
		require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	}
}

func TestMaxInFlightRefusesAndRecovers(t *testing.T) {
	t.Parallel()
	client, err := startCluster(t).NewClient(jubilee.Options{MaxInFlight: 1})
	require.NoError(t, err)
	session := client.NewSession()
	_, err = session.RunReadOnly(t.Context(), func(ctx context.Context, _ *jubilee.Snapshot) error {
		_, err := session.Commit(ctx, newIncrement(uuid.Nil, "key"))
		return err
	})
	require.ErrorIs(t, err, jubilee.ErrOverloaded)
	require.False(t, readItem(t, session, "key").Exists)

	require.NoError(t, client.Close())
	_, err = session.Commit(t.Context(), newIncrement(uuid.Nil, "key"))
	require.ErrorIs(t, err, jubilee.ErrClosed)
}

func FuzzParseVersion(f *testing.F) {
	for _, seed := range []string{"", "0000000000000000", jubilee.Version(math.MaxUint64).String(), "+000000000000001", "12"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if version, err := jubilee.ParseVersion(text); err == nil {
			require.Equal(t, strings.ToLower(text), version.String())
		} else {
			require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
		}
	})
}

func TestParseTransactionID(t *testing.T) {
	expected := uuid.Must(uuid.NewV7())
	actual, err := jubilee.ParseTransactionID(strings.ToUpper(expected.String()))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for _, text := range []string{"", uuid.NewString(), expected.URN(), strings.Repeat("z", 36)} {
		_, err = jubilee.ParseTransactionID(text)
		require.ErrorIs(t, err, jubilee.ErrInvalidArgument)
	}
}
