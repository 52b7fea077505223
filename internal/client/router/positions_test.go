package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/message"
)

func newPositionReply(historyID, generation, term uint64, leaderID uint32, startIndex uint64) *message.Message {
	return &message.Message{
		HistoryId: historyID, GenerationOffset: generation, TermOffset: term, LeaderId: leaderID, TermStartIndex: startIndex, CommitIndex: startIndex + 10,
	}
}

// isRefused answers a query with recorded, and then repeats reply.
func isRefused(table *positionTable, reply *message.Message, recorded ...continuity.Leader) bool {
	answer := continuity.Answer{Current: continuity.Leader{Term: reply.HistoryId + reply.TermOffset, ID: reply.LeaderId, StartIndex: reply.TermStartIndex}}
	copy(answer.Recorded[:], recorded)
	saveQuery := func(query continuity.Query) { answer.Query = query }
	return table.refusesReply(reply, saveQuery) && (!table.receiveAnswer(answer) || table.refusesReply(reply, saveQuery))
}

func TestClientRefusesACopyThatHasOvertakenItUntilTheCurrentDisksReturn(t *testing.T) {
	for name, recorded := range map[string][]continuity.Leader{
		"copy of a stopped shard": {{Term: 3, ID: 2, StartIndex: 90}},
		"copy of a running shard": {{Term: 3, ID: 1, StartIndex: 90}, {Term: 4, ID: 2, StartIndex: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			table := newPositionTable(2, nil)
			require.False(t, isRefused(table, newPositionReply(0, 5, 3, 1, 90)))
			require.True(t, isRefused(table, newPositionReply(0, 5, 9, 3, 900), recorded...))
			require.ErrorContains(t, table.getError(0), "old copies")
			require.True(t, isRefused(table, &message.Message{Shard: 1, TermOffset: 9, TermStartIndex: 1, CommitIndex: 1}))
			current := []continuity.Leader{{Term: 3, ID: 1, StartIndex: 90}, {Term: 4, ID: 4, StartIndex: 101}}
			require.False(t, isRefused(table, newPositionReply(0, 5, 4, 4, 101), current...))
			require.False(t, isRefused(table, &message.Message{Shard: 1, TermOffset: 4, TermStartIndex: 1, CommitIndex: 1}))
			require.NoError(t, table.getError(0))
		})
	}
}

func TestLeaderThatAnswersNoLookupIsAcceptedAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, reply := newPositionTable(1, nil), newPositionReply(0, 5, 9, 3, 900)
		require.False(t, isRefused(table, newPositionReply(0, 5, 3, 1, 90)))
		require.True(t, table.refusesReply(reply, func(continuity.Query) {}))
		time.Sleep(lookupTimeout)
		require.False(t, table.refusesReply(reply, nil))
	})
}

func TestClientRefusesAnOlderStateOfAShard(t *testing.T) {
	const historyID = 1 << 30
	for name, test := range map[string]struct {
		reply                 *message.Message
		isRefused, isRollback bool
	}{
		"next leader":                 {newPositionReply(historyID, 5, 4, 2, 101), false, false},
		"reordered reply":             {newPositionReply(historyID, 4, 3, 1, 90), false, false},
		"accepted loss":               {newPositionReply(2*historyID, 0, 1, 2, 1), false, false},
		"previous leader":             {newPositionReply(historyID, 5, 2, 2, 50), true, false},
		"given-up nodes":              {newPositionReply(0, 9, 9, 2, 900), true, false},
		"former replicas":             {newPositionReply(historyID, 4, 9, 2, 900), true, false},
		"copy in the same term":       {newPositionReply(historyID, 5, 3, 2, 90), true, true},
		"copy without the last entry": {newPositionReply(historyID, 5, 4, 2, 100), true, true},
	} {
		t.Run(name, func(t *testing.T) {
			table := newPositionTable(2, nil)
			require.False(t, isRefused(table, newPositionReply(historyID, 5, 3, 1, 90)))
			require.Equal(t, test.isRefused, isRefused(table, test.reply))
			require.Equal(t, test.isRefused, table.getError(0) != nil)
			otherShard := &message.Message{Shard: 1, TermOffset: 1, TermStartIndex: 1, CommitIndex: 1}
			require.Equal(t, test.isRollback, isRefused(table, otherShard))
			require.Equal(t, test.isRollback, table.getError(1) != nil)
			if test.isRefused {
				require.Equal(t, test.isRollback, isRefused(table, newPositionReply(historyID, 9, 20, 3, 2000)))
			}
			require.False(t, isRefused(table, newPositionReply(3*historyID, 0, 1, 4, 1)) || isRefused(table, otherShard))
		})
	}
}

func TestClientRefusesAConfigurationOlderThanItsTable(t *testing.T) {
	cluster := &topology.Config{ShardCount: 1, StorageNodes: []topology.Node{{ID: 1, Address: "a:1"}, {ID: 2, Address: "b:1"}, {ID: 3, Address: "c:1"}}}
	next := proto.CloneOf(topology.NewPlacement(cluster).GetTable())
	encoded, err := (&topologypb.ConfigurationHeader{Generation: 5}).MarshalVT()
	require.NoError(t, err)
	next.Shards[0].Configuration = append([]byte{0xC0}, encoded...)
	placement, err := topology.NewPlacementFromTable(next)
	require.NoError(t, err)
	table := newPositionTable(1, nil)
	table.setPlacement(placement)
	require.True(t, isRefused(table, newPositionReply(0, 4, 9, 1, 900)))
	require.False(t, isRefused(table, newPositionReply(0, 5, 3, 2, 90)))
}

func TestOnlyTheDirectSuccessorOfTheKnownLeaderNeedsNoLookup(t *testing.T) {
	for name, test := range map[string]struct {
		previousTerm, startIndex uint64
		previousLeaderID         uint32
		isAccepted               bool
	}{
		"direct successor":               {3, 101, 1, true},
		"after another leader":           {4, 101, 1, false},
		"copy without the known term":    {2, 101, 1, false},
		"copy with another leader in it": {3, 101, 2, false},
		"copy without the last entry":    {3, 100, 1, false},
	} {
		table, reply := newPositionTable(1, nil), newPositionReply(0, 5, 5, 3, test.startIndex)
		require.False(t, isRefused(table, newPositionReply(0, 5, 3, 1, 90)))
		reply.PreviousTermDistance, reply.PreviousLeaderId = reply.TermOffset-test.previousTerm, test.previousLeaderID
		require.Equal(t, !test.isAccepted, table.refusesReply(reply, func(continuity.Query) {}), name)
	}
}

func TestLaterHistoryMustContinueAPosition(t *testing.T) {
	const historyID = 1 << 30
	known := continuity.Evidence{Position: continuity.Position{Generation: 5, Term: 3, LeaderID: 1, CommitIndex: 100}}
	for name, test := range map[string]struct {
		firstLeader continuity.Leader
		expectedErr error
	}{
		"no loss":         {continuity.Leader{StartIndex: 101, PreviousTerm: 3}, nil},
		"last entry lost": {continuity.Leader{StartIndex: 100, PreviousTerm: 3}, ErrHistoryLost},
		"whole term lost": {continuity.Leader{StartIndex: 150, PreviousTerm: 2}, ErrHistoryLost},
		"empty shard":     {continuity.Leader{StartIndex: 1}, ErrHistoryLost},
	} {
		t.Run(name, func(t *testing.T) {
			table := newPositionTable(2, nil)
			require.False(t, isRefused(table, newPositionReply(0, 5, 3, 1, 90)))
			require.NoError(t, table.verifyPosition(known, nil))
			require.False(t, isRefused(table, &message.Message{Shard: 1, HistoryId: historyID, TermOffset: 1, TermStartIndex: 1, CommitIndex: 1}))
			require.ErrorIs(t, table.verifyPosition(known, nil), ErrLookupPending, "shard 0 may have a later history too")
			require.False(t, table.isCurrentHistory(known))

			require.False(t, isRefused(table, newPositionReply(historyID, 0, 4, 2, 900)))
			answer := continuity.Answer{Current: continuity.Leader{Term: historyID + 4, ID: 2, StartIndex: 900}}
			require.ErrorIs(t, table.verifyPosition(known, func(query continuity.Query) { answer.Query = query }), ErrLookupPending)
			answer.Recorded[0] = test.firstLeader
			answer.Recorded[0].Term = historyID + 1
			table.receiveAnswer(answer)
			require.ErrorIs(t, table.verifyPosition(known, nil), test.expectedErr)
		})
	}
}
