package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

func TestPlaceholderLoadsOnlyTheEntryThatItWasMadeFor(t *testing.T) {
	log, err := raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Directory: "/log"})
	require.NoError(t, err)
	defer log.Close()
	config := &Config{LargeValueBytes: minLargeValueBytes}
	r := &replica{incarnation: &incarnation{log: log, config: config}, log: &replicaLog{disk: log, placeholderData: config.getPlaceholderData()}}
	expected := bytes.Repeat([]byte{commandVersion}, 2*minLargeValueBytes)
	writeEntry := func(term uint64) (placeholder *raftpb.Entry) {
		require.NoError(t, log.Write([]raftlog.Update{{Entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: &term, Data: expected}}}}, true))
		entries, err := r.log.readEntries(1, 2, maxAppendBytes)
		require.NoError(t, err)
		require.True(t, isPlaceholder(entries[0]))
		return entries[0]
	}
	overwritten, current := writeEntry(1), writeEntry(2)
	_, err = r.log.loadEntry(overwritten)
	require.ErrorIs(t, err, errEntryRemoved)
	actual, err := r.log.loadEntry(current)
	require.NoError(t, err)
	require.Equal(t, expected, actual.Data)

	for _, update := range []raftlog.Update{{Truncate: &position{Index: 1, Term: 2}}, {Reset: &position{}}} {
		require.NoError(t, log.Write([]raftlog.Update{update}, true))
		_, err = r.log.loadEntry(current)
		require.ErrorIs(t, err, errEntryRemoved)
	}
}
