package raftlog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/verify/testtier"
)

// openAsyncLog returns a log whose active segment has unused space.
func openAsyncLog(t *testing.T, options Options) *Log {
	options.MayBypassFS, options.MayOutliveProcess = true, func() bool { return true }
	log := openWithOptions(t, options)
	require.NoError(t, log.Write([]Update{{Group: 9, Remove: true}}, true))
	if !log.StartWrite([]Update{{Group: 9, Metadata: []byte{1}}}) {
		testtier.SkipUnsupported(t, "the temporary directory does not support asynchronous direct I/O")
	}
	require.NoError(t, log.Write([]Update{{Group: 9, Remove: true}}, true))
	return log
}

func waitUntilDurable(t *testing.T, log *Log) {
	for isDurable := false; !isDurable; {
		var err error
		isDurable, err = log.PollWrite()
		require.NoError(t, err)
	}
}

// The reads put the last page in the page cache, which the next started write bypasses.
func TestStartedWritesMixWithAllOtherOperations(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	options := Options{Directory: t.TempDir(), SegmentBytes: 4 * testSegmentBytes}
	expected, startedCount := model{}, 0
	for range 8 {
		log := openAsyncLog(t, options)
		require.Equal(t, expected, readModel(t, log))
		for range 40 {
			updates := []Update{expected.generateUpdate(random)}
			expected = expected.withUpdate(updates[0])
			if log.StartWrite(updates) {
				startedCount++
			} else {
				require.NoError(t, log.Write(updates, random.IntN(4) > 0))
			}
			switch draw := random.IntN(40); {
			case draw == 0:
				_, err := log.StartPurge()
				require.NoError(t, err)
			case draw == 1 && len(expected[updates[0].Group].Entries) > 0:
				require.NoError(t, log.RelocateEntries(updates[0].Group))
			case draw >= 8:
				waitUntilDurable(t, log)
				require.Equal(t, expected, readModel(t, log))
			}
		}
		waitUntilDurable(t, log)
		require.NoError(t, log.Close())
	}
	require.Greater(t, startedCount, 100)
}

func TestWriteDoesNotStartAfterUnsyncedWrite(t *testing.T) {
	log := openAsyncLog(t, Options{Directory: t.TempDir()})
	require.NoError(t, log.Write([]Update{{Entries: []*raftpb.Entry{newEntry(1, 1, 10_000)}}}, false))
	next := []Update{{Entries: []*raftpb.Entry{newEntry(2, 1, 10)}}}
	require.False(t, log.StartWrite(next))
	require.NoError(t, log.Write(nil, true))
	require.True(t, log.StartWrite(next))
}
