package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Each term has its own log, whose entries name that term.
func TestBatchJoinsOnlyConsecutiveAppendsOfOneTerm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var batch Batch
	unsent := map[[2]uint64]bool{}
	addedCount, sentCount := 0, 0
	send := func(message *raftpb.Message) {
		for offset, entry := range message.Entries {
			require.Equal(t, message.GetIndex()+1+uint64(offset), entry.GetIndex())
			require.Equal(t, message.GetTerm(), entry.GetTerm())
			delete(unsent, [2]uint64{entry.GetTerm(), entry.GetIndex()})
		}
		sentCount++
	}
	for term, index := uint64(1), uint64(10_000); addedCount < 2000; addedCount++ {
		switch random.IntN(10) {
		case 0:
			term++
		case 1:
			index += random.Uint64N(9) - 4
		}
		message := &raftpb.Message{Term: new(term), Index: new(index), Commit: new(index)}
		for range random.IntN(4) {
			index++
			message.Entries, unsent[[2]uint64{term, index}] = append(message.Entries, &raftpb.Entry{Term: new(term), Index: new(index)}), true
		}
		expectedCommit := message.GetCommit()
		batch.AddAppend(message, send)
		require.Equal(t, expectedCommit, batch.joined.GetCommit())
	}
	batch.Flush(send)
	require.Empty(t, unsent)
	require.Less(t, sentCount, addedCount/3)
	require.False(t, batch.HasEntries())
}
