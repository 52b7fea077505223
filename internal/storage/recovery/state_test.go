package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The copies lack only a term, whose first entry the third replica may hold.
func TestDiskWithAnEarlierTermOrGenerationIsNotCurrent(t *testing.T) {
	last := Position{Term: 3, Index: 10}
	for record, expected := range map[SyncRecord]bool{
		{2, 3, last, 0, 0, false, false}: true, {2, 4, last, 0, 0, false, false}: false, {3, 3, last, 0, 0, false, false}: false, {}: false,
		{2, 3, last, 0, 0, true, false}: false, {2, 2, Position{Term: 2, Index: 9}, 0, 0, false, false}: false,
	} {
		var state State
		state.VerifyDisk(Log{Configuration: &storagepb.Configuration{Generation: 2}, Term: 3, Last: last}, record)
		require.Equal(t, expected, state.IsDiskCurrent, "record %+v", record)
	}
}

func TestAbandonedLogAddsNoCommitToTheRecordOfALaterHistory(t *testing.T) {
	log := Log{Configuration: &storagepb.Configuration{}, Term: 2, Last: Position{Term: 2, Index: 400}}
	for recordedTerm, expected := range map[uint64]uint64{3: 400, 3 + MinHistoryStep: 100} {
		var state State
		state.VerifyDisk(log, SyncRecord{Term: recordedTerm, Last: Position{Term: recordedTerm, Index: 401}, CommitIndex: 100})
		require.Equal(t, expected, state.NewSyncRecord(log, 400, false).CommitIndex, "recorded term %d", recordedTerm)
	}
}

func TestOnlyACompleteRecordThatTheDiskReachesVerifiesIt(t *testing.T) {
	last := Position{Term: 3, Index: 10}
	for record, expected := range map[SyncRecord]bool{
		{Term: 3, Last: last}: true, {Term: 2, Last: Position{Term: 2, Index: 9}}: true, {}: false,
		{Term: 4, Last: last}: false, {Term: 3, Last: last, IsIncomplete: true}: false, {Term: 3, Last: Position{Term: 3, Index: 11}}: false,
	} {
		var state State
		state.VerifyDisk(Log{Configuration: &storagepb.Configuration{}, Term: 3, Last: last}, record)
		require.Equal(t, expected, state.IsDiskVerified, "record %+v", record)
	}
}
