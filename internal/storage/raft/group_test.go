package raft

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/quorum"
)

var threeVoters = Members{Voters: []uint64{1, 2, 3}}

// electLeader makes member 1 the leader of the term after the last of terms, without its own vote.
func electLeader(t *testing.T, terms ...uint64) (*Group, *memoryHost) {
	host := newMemoryHost(1, terms...)
	g, term := host.startGroup(threeVoters, 1), host.term+1
	g.Campaign()
	for _, responseType := range []MessageType{PreVoteResponse, VoteResponse} {
		g.Step(2, &Message{Type: responseType, Term: term})
		g.Step(2, &Message{Type: responseType, Term: term})
		require.False(t, g.IsLeader())
		g.Step(3, &Message{Type: responseType, Term: term})
	}
	require.True(t, g.IsLeader())
	g.Flush()
	host.sent, host.held = nil, nil
	return g, host
}

func acknowledgeIndex(g *Group, index uint64, ids ...uint64) {
	for _, id := range ids {
		g.Step(id, &Message{Type: AppendResponse, Term: g.GetTerm(), Index: index})
	}
}

func TestEntryOfAnEarlierTermCommitsOnlyWithOneOfTheLeadersTerm(t *testing.T) {
	g, _ := electLeader(t, 1, 2)
	acknowledgeIndex(g, 2, 1, 2, 3)
	require.Zero(t, g.GetCommit())
	acknowledgeIndex(g, 3, 2)
	require.Zero(t, g.GetCommit(), "the leader has not synced its own copy")
	acknowledgeIndex(g, 3, 1)
	require.EqualValues(t, 3, g.GetCommit())
}

func TestResetProgressWithdrawsAcknowledgments(t *testing.T) {
	g, _ := electLeader(t)
	acknowledgeIndex(g, 1, 2)
	g.ResetProgress(2)
	acknowledgeIndex(g, 1, 1)
	require.Zero(t, g.GetCommit())
}

func TestReadRoundNeedsAResponseToALaterHeartbeat(t *testing.T) {
	g, _ := electLeader(t, 1)
	first, second := g.StartRead(), g.StartRead()
	g.Step(2, &Message{Type: HeartbeatResponse, Term: 1, ReadRound: second})
	g.Step(2, &Message{Type: HeartbeatResponse, Term: 2})
	require.Zero(t, g.GetConfirmedRound())
	g.Step(3, &Message{Type: HeartbeatResponse, Term: 2, ReadRound: first})
	require.Equal(t, first, g.GetConfirmedRound())
}

func TestLeaderWithoutAQuorumStepsDown(t *testing.T) {
	g, _ := electLeader(t)
	g.Step(2, &Message{Type: HeartbeatResponse, Term: 1})
	for range 20 {
		require.True(t, g.IsLeader())
		g.Tick()
	}
	require.False(t, g.IsLeader())
}

func TestWindowBoundsTheAppendsToASilentFollower(t *testing.T) {
	g, host := electLeader(t)
	acknowledgeIndex(g, 1, 2)
	for range 10 {
		g.Propose([]byte{1})
		g.Flush()
	}
	require.Len(t, host.takeSent(), 3)
	acknowledgeIndex(g, 2, 2)
	g.Flush()
	require.Len(t, host.takeSent(), 1)
}

func TestFollowerOfALiveLeaderVotesOnlyInATransfer(t *testing.T) {
	host := newMemoryHost(1, 1)
	g := host.startGroup(threeVoters, 1)
	g.Step(2, &Message{Type: Heartbeat, Term: 1})
	request := Message{Type: Vote, Term: 2, Index: 1, LogTerm: 1}
	g.Step(3, &request)
	require.Empty(t, host.held)
	request.IsTransfer = true
	g.Step(3, &request)
	g.Step(2, &request)
	require.Equal(t, []envelope{{1, 3, Message{Type: VoteResponse, Term: 2}}, {1, 2, Message{Type: VoteResponse, Term: 2, IsRejection: true}}}, host.held)
	require.EqualValues(t, 3, host.vote)
}

func TestDelayedAppendRemovesNoEntryAndCommitsOnlyWhatItMatches(t *testing.T) {
	host := newMemoryHost(1, 1, 1, 1)
	g := host.startGroup(threeVoters, 1)
	g.Step(2, &Message{Type: Append, Term: 2, Commit: 3, Entries: []Entry{{Index: 1, Term: 1}}})
	require.Equal(t, Position{Index: 3, Term: 1}, host.GetLast())
	require.EqualValues(t, 1, g.GetCommit())
}

type acknowledgedIndexes map[uint64]uint64

func (a acknowledgedIndexes) AckedIndex(id uint64) (quorum.Index, bool) {
	return quorum.Index(a[id]), true
}

func TestQuorumAfterAnySwitchOfMembersAgreesWithEtcd(t *testing.T) {
	random, ids := rand.New(rand.NewPCG(1, 0)), []uint64{1, 2, 3, 4, 5, 6}
	g := newMemoryHost(1).startGroup(threeVoters, 1)
	for range 5000 {
		var lists [2][]uint64
		expected, indexes := quorum.JointConfig{{}, {}}, acknowledgedIndexes{}
		for _, id := range ids {
			for list := range lists {
				if random.IntN(2+2*list) == 0 || (id == 6 && list == 0 && len(lists[0]) == 0) {
					lists[list], expected[list][id] = append(lists[list], id), struct{}{}
				}
			}
			indexes[id] = random.Uint64N(5)
		}
		g.SetMembers(Members{Voters: lists[0], OutgoingVoters: lists[1], Learners: slices.Clone(ids[:random.IntN(7)])})
		require.EqualValues(t, expected.CommittedIndex(indexes), g.getQuorumValue(func(m *member) uint64 { return indexes[m.id] }), "%v %v", lists, indexes)
	}
}
