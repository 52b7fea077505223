package offline

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const idTimeMs = 1000

// testAttempt writes to shard 0, and has its status record on shard 1.
var (
	testAttempt = record.Attempt{ID: record.NewID(idTimeMs, 0, 1).MoveToShard(1, 2), Number: 1, Nonce: 7}
	statusKey   = record.GetStatusKey(testAttempt.ID)
)

type storedRecords map[string]record.Record

// newTestShard returns pages of one entry.
func newTestShard(t *testing.T, isComplete bool, records storedRecords) *shardReader {
	reader, err := newShardReader("directory", func(request kv.ScanRequest) (kv.ScanResult, error) {
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if key >= request.Start && key < request.End {
				return kv.ScanResult{Entries: []kv.Entry{{Key: key, Value: record.Encode(records[key])}}, HasMore: true}, nil
			}
		}
		return kv.ScanResult{}, nil
	}, isComplete)
	require.NoError(t, err)
	return reader
}

func newPutVersion(value string, commitTs uint64) *record.Version {
	operations := []*record.Operation{{Kind: record.Operation_PUT, Value: []byte(value)}}
	return &record.Version{Attempt: testAttempt.Encode(), PrepareTs: 10, CommitTs: commitTs, Operations: operations}
}

func newCardShard(t *testing.T, resolvedState *record.ResolvedState, versions ...*record.Version) *shardReader {
	return newTestShard(t, true, storedRecords{
		record.ShardKey:           &record.Shard{ResolvedState: resolvedState},
		record.GetDataKey("card"): &record.Data{BaseTs: 1, Exists: true, Value: []byte("before"), Versions: versions},
	})
}

func exportCard(t *testing.T, shards ...*shardReader) (value string, report Report) {
	source := &Source{shards: shards, selectedShards: []int{0}}
	report, err := source.VisitItems(t.Context(), func(item *record.Item) error {
		value += string(item.Value)
		return nil
	})
	require.NoError(t, err)
	return value, report
}

func newCommittedStatus(nonce, commitTs uint64) storedRecords {
	status := &record.Status{State: record.Status_COMMITTED, AttemptNumber: 1, AttemptNonce: nonce, CommitTs: commitTs}
	return storedRecords{statusKey: status}
}

func TestTentativeWriteFollowsItsStatusRecord(t *testing.T) {
	pending := storedRecords{statusKey: &record.Status{State: record.Status_PENDING, AttemptNumber: 1, AttemptNonce: 7}}
	collected := storedRecords{record.ShardKey: &record.Shard{IdHorizonMs: idTimeMs + 1}}
	for name, test := range map[string]struct {
		statusShard   *shardReader
		expectedValue string
		isDecided     bool
	}{
		"committed":               {newTestShard(t, false, newCommittedStatus(7, 20)), "after", true},
		"other attempt committed": {newTestShard(t, false, newCommittedStatus(8, 20)), "before", true},
		"late duplicate":          {newTestShard(t, true, newCommittedStatus(7, 9)), "before", true},
		"pending":                 {newTestShard(t, true, pending), "before", true},
		"never begun":             {newTestShard(t, true, nil), "before", true},
		"pending in one log":      {newTestShard(t, false, pending), "before", false},
		"record collected":        {newTestShard(t, true, collected), "before", false},
		"status shard missing":    {nil, "before", false},
	} {
		value, report := exportCard(t, newCardShard(t, nil, newPutVersion("after", 0)), test.statusShard)
		require.Equal(t, test.expectedValue, value, name)
		require.Equal(t, test.isDecided, report.IsComplete(), name)
		if !test.isDecided {
			require.Equal(t, map[string][]string{testAttempt.ID.String() + "/7": {"card"}}, report.UndecidedKeys, name)
		}
	}
}

func TestVersionBelowResolvedTsAppliesOnlyIfItIsListed(t *testing.T) {
	listed := []*record.UnresolvedVersion{{Key: "card", Attempt: testAttempt.Encode(), PrepareTs: 10}}
	for expected, unresolved := range map[string][]*record.UnresolvedVersion{"before": nil, "after": listed} {
		shard := newCardShard(t, &record.ResolvedState{ResolvedTs: 30, UnresolvedVersions: unresolved}, newPutVersion("after", 0))
		value, report := exportCard(t, shard, newTestShard(t, true, newCommittedStatus(7, 20)))
		require.Equal(t, expected, value)
		require.True(t, report.IsComplete())
	}
}

func TestAssumedAttemptAppliesOnlyIfItIsUndecided(t *testing.T) {
	name, retry := formatAttempt(testAttempt), newPutVersion("retry", 0)
	retry.Attempt.Nonce++
	var value string
	exportAssumed := func(statusShard *shardReader, names ...string) (Report, error) {
		shards := []*shardReader{newCardShard(t, nil, newPutVersion("after", 0), retry), statusShard}
		attempts, err := parseAssumedAttempts(names)
		if err != nil {
			return Report{}, err
		}
		source := &Source{shards: shards, selectedShards: []int{0}, assumedAttempts: attempts}
		return source.VisitItems(t.Context(), func(item *record.Item) error {
			value = string(item.Value)
			return nil
		})
	}
	report, err := exportAssumed(nil, name)
	require.NoError(t, err)
	require.Equal(t, "after", value)
	retryName := formatAttempt(retry.Attempt.Decode())
	require.Equal(t, map[string][]string{retryName: {"card"}}, report.UndecidedKeys)
	_, err = exportAssumed(nil, name, retryName)
	require.ErrorContains(t, err, "at most one attempt commits")
	_, err = exportAssumed(newTestShard(t, true, nil), name)
	require.ErrorContains(t, err, "not the ID/NONCE of an undecided attempt")
}

func TestAssumedAttemptIsOrderedByItsVersionOrReported(t *testing.T) {
	name, put := formatAttempt(testAttempt), newPutVersion("", 0).Operations
	addition := []*record.Operation{{Kind: record.Operation_ADD_COUNTER, Name: "n", Delta: 1}}
	field := []*record.Operation{{Kind: record.Operation_SET_FIELD, Name: "m"}}
	for _, test := range []struct {
		assumed, other    []*record.Operation
		otherTs           uint64
		version, expected string
		isOrdered         bool
	}{
		{nil, nil, 20, "@000000000000001e", "assumed", true},
		{nil, nil, 20, "@000000000000000f", "other", true},
		{nil, nil, 5, "", "assumed", true},
		{nil, nil, 20, "", "other", false},
		{addition, put, 20, "", "", false},
		{field, field, 20, "", "before", false},
		{addition, addition, 20, "", "before", true},
		{addition, field, 20, "", "before", true},
	} {
		assumed, other := newPutVersion("assumed", 0), newPutVersion("other", test.otherTs)
		if test.assumed != nil {
			assumed.Operations, other.Operations = test.assumed, test.other
		}
		attempts, err := parseAssumedAttempts([]string{name + test.version})
		require.NoError(t, err)
		source := &Source{shards: []*shardReader{newCardShard(t, nil, assumed, other), nil}, selectedShards: []int{0}, assumedAttempts: attempts}
		report, err := source.VisitItems(t.Context(), func(item *record.Item) error {
			require.Equal(t, test.expected, string(item.Value), "%v", test)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, test.isOrdered, report.IsComplete(), "%v", test)
	}
	_, err := parseAssumedAttempts([]string{name + "@30"})
	require.ErrorContains(t, err, "does not end in a version")
}

func TestVersionsApplyInCommitOrder(t *testing.T) {
	value, _ := exportCard(t, newCardShard(t, nil, newPutVersion("second", 30), newPutVersion("first", 20)), nil)
	require.Equal(t, "second", value)
}

func TestIDHorizonRequiresAllShardsToBeComplete(t *testing.T) {
	source := &Source{shards: []*shardReader{newCardShard(t, nil), newTestShard(t, true, newCommittedStatus(7, 20))}}
	idHorizon, err := source.FindIDHorizon(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, idTimeMs+1, idHorizon.UnixMilli())
	for _, source.shards[0] = range []*shardReader{nil, newTestShard(t, false, nil)} {
		idHorizon, err = source.FindIDHorizon(t.Context())
		require.NoError(t, err)
		require.Zero(t, idHorizon)
	}
}
