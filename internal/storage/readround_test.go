package storage

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

func TestReadRoundNeedsCurrentResponsesFromBothMajorities(t *testing.T) {
	const term, roundNumber = 3, 7
	c := enterJoint(addLearner(addLearner(newInitialConfiguration(testNodeIDs), 4), 5), []NodeID{1, 2, 4})
	type response struct{ from, term, roundNumber uint64 }
	for name, test := range map[string]struct {
		responses []response
		expected  bool
	}{
		"voter of both":     {[]response{{2, term, roundNumber}}, true},
		"one voter of each": {[]response{{3, term, roundNumber + 1}, {4, term, roundNumber}, {3, term, 1}}, true},
		"outgoing voter":    {[]response{{3, term, roundNumber}}, false},
		"incoming voter":    {[]response{{4, term, roundNumber}}, false},
		"learner":           {[]response{{4, term, roundNumber}, {5, term, roundNumber}}, false},
		"earlier round":     {[]response{{2, term, roundNumber - 1}}, false},
		"earlier term":      {[]response{{2, term - 1, roundNumber}}, false},
		"later term":        {[]response{{2, term + 1, roundNumber}}, false},
		"both terms":        {[]response{{2, term - 1, roundNumber}, {2, term, 1}}, false},
	} {
		inc := &incarnation{config: &Config{NodeID: 1}, sessions: map[NodeID]*peerSession{}}
		r := &replica{incarnation: inc, partition: &partition{}, log: &replicaLog{}, leadership: &leadership{term: term}}
		r.setConfiguration(c)
		for _, sent := range test.responses {
			r.log.term = min(sent.term, term)
			message := &storagepb.RaftMessage{Type: int32(raftpb.MsgHeartbeatResp), Term: sent.term, Context: binary.LittleEndian.AppendUint64(nil, sent.roundNumber)}
			require.Equal(t, sent.term <= term, r.handleReadMessage(r.findPeer(sent.from), message), name)
		}
		require.Equal(t, test.expected, r.isConfirmed(&readRound{number: roundNumber}), name)
	}
}

func TestReadRoundRepeatsLostHeartbeats(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "key", 1)
		var heartbeatCount atomic.Int32
		c.network.setFilter(func(sent sentMessage) bool {
			for _, message := range sent.frame.RaftMessages {
				if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat && len(message.Context) > 0 {
					return heartbeatCount.Add(1) > 2
				}
			}
			return true
		})
		_, err := executeOperations(c.getNode(1), 0, kv.Operation{Kind: kv.Get, Key: "key0"})
		require.NoError(t, err)
		require.Greater(t, heartbeatCount.Load(), int32(2))
	})
}

// No simulated time passes between the two reads, as on a suspended machine whose monotonic clock stops.
func TestEveryReadNeedsAQuorumAlthoughNoTimeHasPassed(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.writeValue("old", nodeA)
		c.isolateNode(nodeA)
		require.ErrorIs(t, (<-c.machines[nodeA].startOperation(scriptedGet)).err, kv.ErrUnavailable)
	})
}
