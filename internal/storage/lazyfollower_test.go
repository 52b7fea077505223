package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/tuning"
)

// newBusyReplica returns the replica of node self in a healthy group of the nodes 0, 1 and 2.
func newBusyReplica(self NodeID, network Network) *replica {
	return newBusyReplicaOfGroup(self, 3, network)
}

func newBusyReplicaOfGroup(self NodeID, voterCount uint64, network Network) *replica {
	inc := &incarnation{id: 1, config: &Config{NodeID: self, Network: network, Tuning: tuning.Values{LazyFollowerDelay: time.Second}}}
	inc.balancer.acceptsLeaders = true
	r := &replica{log: &replicaLog{}, incarnation: inc, partition: &partition{isBusy: true}, configuration: &configuration{Voters: make([]NodeID, voterCount)}}
	r.conflicts.replica = r
	for offset := range voterCount - 1 {
		id := (self + offset + 1) % voterCount
		r.peers = append(r.peers, &replicaPeer{isVoter: true, session: &peerSession{incarnation: inc, peer: id, isHealthy: true, peerLoad: nodeLoad{acceptsLeaders: true}}})
	}
	return r
}

func newAppend() *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(1)), Entries: []*raftpb.Entry{{}}}
}

func TestLeaderAndFollowersAgreeOnAtMostOneLazyFollower(t *testing.T) {
	for unhealthyMask := range 8 {
		isHealthy := func(id NodeID) bool { return unhealthyMask>>id&1 == 0 }
		var replicas []*replica
		for id := range NodeID(3) {
			r := newBusyReplica(id, nil)
			replicas, r.incarnation.balancer.acceptsLeaders = append(replicas, r), isHealthy(id)
			for _, peer := range r.peers {
				peer.session.peerLoad.acceptsLeaders = isHealthy(peer.session.peer)
				peer.session.updateHealth()
			}
		}
		for leaderID, leader := range replicas {
			next, last := leader.peers[0].session.peer, leader.peers[1].session.peer
			for index, expected := range []bool{!isHealthy(next) && isHealthy(last), isHealthy(next)} {
				peer := leader.peers[index]
				follower, response := replicas[peer.session.peer], encodeRaftMessage(0, &raftpb.Message{Type: raftpb.MsgAppResp.Enum()})
				require.Equal(t, expected, leader.canDelay(peer, encodeRaftMessage(0, newAppend())), "mask %d, leader %d, peer %d", unhealthyMask, leaderID, index)
				require.Equal(t, expected, follower.canDelay(follower.findPeer(NodeID(leaderID)), response), "mask %d, leader %d, peer %d", unhealthyMask, leaderID, index)
			}
		}
	}
}

func TestFrameToTheLazyFollowerWaitsOnlyForABoundedTime(t *testing.T) {
	for name, release := range map[string]func(*replica, *replicaPeer){
		"timeout": func(*replica, *replicaPeer) { time.Sleep(time.Second) },
		"vote":    func(r *replica, p *replicaPeer) { r.sendRaftMessage(p, &raftpb.Message{Type: raftpb.MsgVote.Enum()}) },
		"large":   func(_ *replica, p *replicaPeer) { p.session.growFrame(maxDelayedBytes, false) },
		"idle node": func(r *replica, p *replicaPeer) {
			r.partition.isBusy = false
			r.sendRaftMessage(p, newAppend())
		},
		"other down": func(r *replica, p *replicaPeer) {
			r.incarnation.tickCount += maxSilentTicks + 1
			r.findPeer(0).session.updateHealth()
			r.sendRaftMessage(p, newAppend())
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := &recordingNetwork{}
			r := newBusyReplica(2, network)
			lazy := r.findPeer(1)
			r.sendRaftMessage(lazy, newAppend())
			lazy.session.flushDueFrame()
			require.Empty(t, network.frames[1], name)
			release(r, lazy)
			lazy.session.flushDueFrame()
			require.Len(t, network.frames[1], 1, name)
		})
	}
}
