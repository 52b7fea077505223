package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const largeListFieldCount = 7

// createLargeLists returns the keys of listCount items with largeListFieldCount fields of MaxValueBytes each.
func (l *closureLoad) createLargeLists(listCount int) (keys []string) {
	value := make([]byte, record.MaxValueBytes)
	for listIndex := range listCount {
		keys = append(keys, fmt.Sprint("list", listIndex))
		request := writer.CommitRequest{SharesValues: true, Writes: []writer.Write{{Key: keys[listIndex], Kind: record.Operation_PUT}}}
		for index := range largeListFieldCount {
			request.Writes = append(request.Writes, writer.Write{Key: keys[listIndex], Kind: record.Operation_SET_FIELD, Name: getMemberName(index), Value: value})
		}
		l.startCommit(request)
		l.runUntil(l.now + time.Second)
	}
	require.Len(l.t, l.commitLatencies, listCount)
	return keys
}

// runPagedClosure is one run of a closure that reads pageCount pages of one field from each of keys, and then writes that key.
func (p *modelProcess) runPagedClosure(transaction *writer.Transaction, keys []string, pageCount int) error {
	for _, key := range keys {
		var pages []*message.KeyRead
		for index := range pageCount {
			pages = append(pages, &message.KeyRead{Key: key, Selection: message.KeyRead_RANGE, StartAfter: getMemberName(index - 1), Limit: 1})
		}
		if read, err := transaction.NewRead(pages, true); err == nil {
			p.waitForOperation(read, p.now+10*time.Second)
		}
		transaction.AddWrite(setField(key, "owner"))
	}
	return transaction.Err()
}

// countPrefetchRestarts restarts runPagedClosure several times, as conflicts would. It returns the number of runs that a read ended.
func (l *closureLoad) countPrefetchRestarts(keys []string, pageCount int) (restartCount int) {
	transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{})
	require.NoError(l.t, err)
	for range 6 {
		if err := l.writers[0].runPagedClosure(transaction, keys, pageCount); err != nil {
			require.ErrorIs(l.t, err, writer.ErrRestart)
			restartCount++
		}
		transaction.Restart()
	}
	return restartCount
}

func TestRestartedClosureEndsAlthoughItsPrefetchExceedsReplyLimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ shardCount, pageCount, expectedRestartCount int }{
		"items exceed the limit of the client": {15, 2, 1},
		"items exceed the limit of the agent":  {1, 2, 1},
		"pages exceed the limit of the client": {15, largeListFieldCount, 2},
	} {
		l := &closureLoad{t: t, timeout: time.Second, latencyModel: newLatencyModel(test.shardCount, 1, func(config *agent.Config) { config.CacheBytes = math.MaxInt })}
		require.Equal(t, test.expectedRestartCount, l.countPrefetchRestarts(l.createLargeLists(10), test.pageCount), name)
	}
}

func TestRestartedClosureEndsAlthoughItsPrefetchExceedsLoadBudget(t *testing.T) {
	t.Parallel()
	l := &closureLoad{t: t, timeout: time.Second, latencyModel: newLatencyModel(1, 1, func(config *agent.Config) {
		config.CacheBytes, config.LoadBudget = 0, agent.NewLoadBudget(memory.NewQuota(record.MaxItemBytes))
	})}
	keys := l.createLargeLists(3)
	require.Zero(t, l.countPrefetchRestarts(keys, 1), "single pages")
	require.Equal(t, 1, l.countPrefetchRestarts(keys, 2), "whole items")
}
