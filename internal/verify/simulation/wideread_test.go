package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// itemLayout says where the bytes of a large item are.
type itemLayout string

const (
	layoutChunks itemLayout = "chunks"
	layoutInline itemLayout = "inline"
)

// createItemsBeyondLoadBudget returns the keys of items that no agent has in memory. Two exceed the budget that the agents share.
// The field "owner" of each holds its key.
func createItemsBeyondLoadBudget(t *testing.T, shardCount int, layout itemLayout) (*closureLoad, []string) {
	const keyCount = 7
	budget := agent.NewLoadBudget(memory.NewQuota(record.MaxItemBytes))
	l := &closureLoad{t: t, timeout: 5 * time.Second, latencyModel: newLatencyModel(shardCount, 1, func(config *agent.Config) {
		config.CacheBytes, config.LoadBudget = 0, budget
		if layout == layoutInline {
			config.MaxInlineBytes = 2 * record.MaxItemBytes
		}
	})}
	keys := l.createLargeLists(keyCount)
	for _, key := range keys {
		l.startCommit(writer.CommitRequest{Writes: []writer.Write{{Key: key, Kind: record.Operation_SET_FIELD, Name: "owner", Value: []byte(key)}}})
		l.runUntil(l.now + time.Second)
	}
	l.runUntil(l.now + 2*time.Minute)
	return l, keys
}

// readOwners reads the field "owner" of keys, and returns the finished operation.
func (l *closureLoad) readOwners(keys []string) *writer.Read {
	var selections []*message.KeyRead
	for _, key := range keys {
		selections = append(selections, &message.KeyRead{Key: key, Selection: message.KeyRead_NAMES, Names: []string{"owner"}})
	}
	return l.readSelections(selections)
}

func (l *closureLoad) readSelections(selections []*message.KeyRead) *writer.Read {
	read, err := writer.NewRead(len(l.agents), &writer.Session{}, selections, nil)
	require.NoError(l.t, err)
	l.writers[0].waitForOperation(read, l.now+l.timeout)
	return read
}

func TestSmallReadOfItemsBeyondLoadBudgetIsAnswered(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 2} {
		for _, layout := range []itemLayout{layoutChunks, layoutInline} {
			l, keys := createItemsBeyondLoadBudget(t, shardCount, layout)
			read := l.readOwners(keys)
			require.NoError(t, read.Err)
			for index, key := range keys {
				require.Equal(t, key, string(read.Result.States[index].Entries[0].Field))
			}
		}
	}
}

// startWrites sets the field "owner" of each of keys in turn, for longer than a read's timeout.
func (l *closureLoad) startWrites(keys []string, writeInterval time.Duration) {
	for index := range int(2 * l.timeout / writeInterval) {
		l.schedule(time.Duration(index)*writeInterval, func() {
			l.startCommit(writer.CommitRequest{Writes: []writer.Write{setField(keys[index%len(keys)], "owner")}})
		})
	}
	l.runUntil(l.now + time.Second)
}

func TestSplitReadEndsBesideWritesOfSmallItems(t *testing.T) {
	t.Parallel()
	l, keys := createItemsBeyondLoadBudget(t, 2, layoutInline)
	smallKeys := []string{"card0", "card1", "card2", "card3"}
	keys = append(keys, smallKeys...)
	require.NoError(t, l.readOwners(keys).Err, "read without concurrent writes")

	l.startWrites(smallKeys, 5*time.Millisecond)
	require.NoError(t, l.readOwners(smallKeys).Err, "read that is not split")
	read := l.readOwners(keys)
	require.Empty(t, l.otherErrors)
	require.Empty(t, l.refusalLatencies)
	require.NoError(t, read.Err)
}

func TestSplitReadEndsBesideWritesOfLargeItems(t *testing.T) {
	t.Parallel()
	l, keys := createItemsBeyondLoadBudget(t, 2, layoutChunks)
	smallKeys := []string{"card0", "card1", "card2", "card3"}
	l.startWrites(smallKeys, 5*time.Millisecond)
	l.startWrites(keys, 100*time.Millisecond)
	read := l.readOwners(append(smallKeys, keys...))
	require.Empty(t, l.otherErrors)
	require.NoError(t, read.Err)
}

func (l *closureLoad) createSmallItems(itemCount int) (keys []string) {
	var creation writer.CommitRequest
	for index := range itemCount {
		keys = append(keys, fmt.Sprint("card", index))
		creation.Writes = append(creation.Writes, setField(keys[index], "owner"))
	}
	l.startCommit(creation)
	l.runUntil(l.now + time.Second)
	return keys
}

func TestSplitReadEndsBesideWritesOfManySmallItems(t *testing.T) {
	t.Parallel()
	l, keys := createItemsBeyondLoadBudget(t, 2, layoutChunks)
	smallKeys := l.createSmallItems(500)
	keys = append(keys, smallKeys...)
	require.NoError(t, l.readOwners(keys).Err, "read without concurrent writes")

	l.startWrites(smallKeys, 5*time.Millisecond)
	require.NoError(t, l.readOwners(smallKeys).Err, "read without large items")
	read := l.readOwners(keys)
	require.Empty(t, l.otherErrors)
	require.NoError(t, read.Err)
}

// commitToAllItems applies write to all items in one commit.
func commitToAllItems(t *testing.T, layout itemLayout, write writer.Write) error {
	l, keys := createItemsBeyondLoadBudget(t, 1, layout)
	var request writer.CommitRequest
	for _, write.Key = range keys {
		request.Writes = append(request.Writes, write)
	}
	return l.commitAndWait(request)
}

func (l *closureLoad) commitAndWait(request writer.CommitRequest) error {
	commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, request)
	require.NoError(l.t, err)
	l.writers[0].waitForOperation(commit, l.now+l.timeout)
	return commit.Err
}

func TestSmallCommitToItemsBeyondLoadBudgetSucceeds(t *testing.T) {
	t.Parallel()
	require.NoError(t, commitToAllItems(t, layoutChunks, setField("", "owner")))
}

func TestSmallCommitToDataRecordsBeyondLoadBudgetSucceeds(t *testing.T) {
	t.Parallel()
	require.NoError(t, commitToAllItems(t, layoutInline, setField("", "owner")))
	require.NoError(t, commitToAllItems(t, layoutInline, writer.Write{Kind: record.Operation_DELETE}))
}

func TestDeletionOfFieldsBeyondLoadBudgetSucceeds(t *testing.T) {
	t.Parallel()
	l, keys := createItemsBeyondLoadBudget(t, 1, layoutChunks)
	var request writer.CommitRequest
	for _, key := range keys {
		for index := range largeListFieldCount {
			request.Writes = append(request.Writes, writer.Write{Key: key, Kind: record.Operation_DELETE_FIELD, Name: getMemberName(index)})
		}
	}
	err := l.commitAndWait(request)
	knownbug.ExpectError(t, "large-fields-exceed-load-budget", err, "bytes for loading keys")
}

func TestReadOfWholeItemsBeyondLoadBudgetEndsBesideWrites(t *testing.T) {
	t.Parallel()
	for _, layout := range []itemLayout{layoutChunks, layoutInline} {
		l, keys := createItemsBeyondLoadBudget(t, 2, layout)
		smallKeys := l.createSmallItems(500)
		l.startWrites(smallKeys, 5*time.Millisecond)
		l.startWrites(keys, 100*time.Millisecond)
		var selections []*message.KeyRead
		for _, key := range append(keys, smallKeys...) {
			selections = append(selections, &message.KeyRead{Key: key, Selection: message.KeyRead_ALL})
		}
		read := l.readSelections(selections)
		require.Empty(t, l.otherErrors)
		require.NoError(t, read.Err)
		require.Len(t, read.Result.States[0].Entries, largeListFieldCount+1)
	}
}

func TestQuickSeedsWithPartialItems(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "partial-items", "agent: L4 entries omitted", "agent: L4 entries restored",
		"agent: L4 record read again", "agent: L4 difference unknown")
}
