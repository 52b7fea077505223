package raftlog

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTakeReadyEntriesReturnsOnlyCurrentEntriesThatWereReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastIndex = 3 * maxReadAheadEntries
		log, err := Open(Options{Directory: t.TempDir()})
		require.NoError(t, err)
		defer log.Close()
		writeEntries := func(first, term uint64) {
			update := Update{Group: 1}
			for index := first; index <= lastIndex; index++ {
				update.Entries = append(update.Entries, &raftpb.Entry{Index: &index, Term: &term, Data: fmt.Append(nil, index, term)})
			}
			require.NoError(t, log.Write([]Update{update}, true))
		}
		takeEntries := func(low uint64) []*raftpb.Entry {
			entries, err := log.TakeReadyEntries(1, low, lastIndex+1, 1<<10)
			require.NoError(t, err)
			synctest.Wait()
			return entries
		}
		writeEntries(1, 1)
		require.Empty(t, takeEntries(1))
		writeEntries(3, 2)
		require.Len(t, takeEntries(1), 2)
		for index := uint64(3); index <= lastIndex; {
			entries := takeEntries(index)
			require.NotEmpty(t, entries)
			for _, entry := range entries {
				require.Equal(t, fmt.Sprint(index, 2), string(entry.Data))
				index++
			}
		}
		require.NoError(t, os.Truncate(log.directory.getSegmentPath(1), 0))
		require.Empty(t, takeEntries(1))
		_, err = log.TakeReadyEntries(1, 1, 2, 0)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}
