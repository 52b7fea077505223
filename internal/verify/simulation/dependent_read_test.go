package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/writer"
)

func TestReadOnlyClosureFollowsPointerToRecentKey(t *testing.T) {
	t.Parallel()
	const closureCount, maxRunCount, workTime, postInterval = 5, 5, 300 * time.Millisecond, 50 * time.Millisecond
	l := &closureLoad{latencyModel: newLatencyModel(192, 2), t: t, timeout: 10 * time.Second}
	l.speedup = 10
	host := l.takeDistantWriter(0)
	for index := range int64(closureCount * (maxRunCount + 1) * workTime / postInterval) {
		l.schedule(time.Duration(index)*postInterval, func() {
			l.startCommit(writer.CommitRequest{Writes: []writer.Write{putCounter("board", index), putCounter(fmt.Sprint("card/", index), 1)}})
		})
	}
	l.runUntil(l.now + postInterval)
	for range closureCount {
		transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{IsReadOnly: true})
		require.NoError(t, err)
		readCounters := func(key string) []int64 {
			read, err := transaction.NewRead(selectAll(key), true)
			require.NoError(t, err)
			host.waitForOperation(read, l.now+l.timeout)
			return getCounters(read.Result.States)
		}
		for runCount := 1; ; runCount++ {
			card := fmt.Sprint("card/", readCounters("board")[0])
			l.runUntil(l.now + workTime)
			if readCounters(card); transaction.Err() == nil {
				break
			}
			require.ErrorIs(t, transaction.Err(), writer.ErrRestart)
			require.Less(t, runCount, maxRunCount)
			transaction.Restart()
		}
	}
}
