package replication

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

const testTerm = 3

var testLogEnd = raftlog.Position{Index: 10, Term: testTerm}

func newAppend(term, previousIndex, lastIndex uint64) *raftpb.Message {
	message := &raftpb.Message{Term: &term, LogTerm: &term, Index: &previousIndex, Commit: &lastIndex}
	for index := previousIndex + 1; index <= lastIndex; index++ {
		message.Entries = append(message.Entries, &raftpb.Entry{Index: &index, Term: &term})
	}
	return message
}

// testFollower records what its Receiver delivers.
type testFollower struct {
	Receiver
	delivered []*raftpb.Message
}

func newTestFollower() *testFollower {
	follower := &testFollower{}
	follower.ReceiveAppend(newAppend(testTerm, testLogEnd.Index, testLogEnd.Index), testLogEnd, func(*raftpb.Message) {})
	return follower
}

func (f *testFollower) recordAppend(message *raftpb.Message) {
	f.delivered = append(f.delivered, message)
}

func (f *testFollower) sendAppend(message *raftpb.Message) {
	f.ReceiveAppend(message, testLogEnd, f.recordAppend)
}

func TestReceiverDeliversEachEntryOnceAndInOrder(t *testing.T) {
	const lastIndex = 60
	for seed := range uint64(200) {
		random, follower := rand.New(rand.NewPCG(seed, 0)), newTestFollower()
		for _, offset := range random.Perm(int(lastIndex - testLogEnd.Index)) {
			previousIndex := testLogEnd.Index + uint64(offset)
			follower.sendAppend(newAppend(testTerm, previousIndex, min(previousIndex+1+random.Uint64N(4), lastIndex)))
		}
		endIndex := testLogEnd.Index
		for _, message := range follower.delivered {
			require.Equal(t, GetLastIndex(message), message.GetCommit(), "seed %d", seed)
			if GetLastIndex(message) > endIndex {
				require.Equal(t, endIndex, message.GetIndex(), "seed %d", seed)
				require.Equal(t, endIndex+1, message.Entries[0].GetIndex(), "seed %d", seed)
				endIndex = GetLastIndex(message)
			}
		}
		require.EqualValues(t, lastIndex, endIndex, "seed %d", seed)
		require.Zero(t, follower.reordered.sizeBytes)
	}
}

func TestPersistentGapCausesOneRejection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower, first := newTestFollower(), newAppend(testTerm, 11, 12)
		follower.sendAppend(newAppend(testTerm, 12, 13))
		follower.sendAppend(first)
		follower.ExpireGap(time.Second, follower.recordAppend)
		require.Empty(t, follower.delivered)
		for range 2 {
			time.Sleep(time.Second)
			follower.ExpireGap(time.Second, follower.recordAppend)
			require.Equal(t, []*raftpb.Message{first}, follower.delivered)
		}
	})
}

func TestAppendsThatNeedAProbeDoNotWait(t *testing.T) {
	follower, large := newTestFollower(), newAppend(testTerm, 11, 12)
	follower.sendAppend(newAppend(testTerm+1, 11, 12))
	require.Len(t, follower.delivered, 1, "a new leader")
	follower.sendAppend(newAppend(testTerm, 11+maxGapEntries, 12+maxGapEntries))
	require.Len(t, follower.delivered, 2, "a long gap")
	large.Entries[0].Data = make([]byte, maxReorderedBytes)
	follower.sendAppend(large)
	follower.sendAppend(newAppend(testTerm, 12, 13))
	require.Len(t, follower.delivered, 3, "a full queue")
}
