package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// newBusyReplica returns the leader, on node self, of a healthy group of the nodes 0, 1 and 2.
func newBusyReplica(self NodeID) *replica {
	return newBusyReplicaOfGroup(self, 3)
}

func newBusyReplicaOfGroup(self NodeID, voterCount uint64) *replica {
	inc := &incarnation{id: 1, config: &Config{NodeID: self, LargeValueBytes: maxLargeValueBytes, Tuning: tuning.Values{LazyFollowerDelay: time.Second}}}
	r := &replica{log: &replicaLog{}, incarnation: inc, partition: &partition{isBusy: true}, configuration: &configuration{Voters: make([]NodeID, voterCount)}}
	r.conflicts.replica, r.leadership = r, &leadership{term: 1}
	for offset := range voterCount - 1 {
		id := (self + offset + 1) % voterCount
		r.peers = append(r.peers, &replicaPeer{isVoter: true, session: &peerSession{incarnation: inc, peer: id, isHealthy: true, peerLoad: nodeLoad{acceptsLeaders: true}}})
	}
	return r
}

func newAppend(previousIndex uint64, dataBytes int) *raftpb.Message {
	term := new(uint64(1))
	entries := []*raftpb.Entry{{Term: term, Data: make([]byte, dataBytes)}}
	return &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: term, LogTerm: term, Index: &previousIndex, Entries: entries}
}

// takeMessages returns the messages that wait in the frame to peer.
func takeMessages(peer *replicaPeer) []*storagepb.RaftMessage {
	frame := peer.session.frame
	peer.session.frame = nil
	return frame.GetRaftMessages()
}

func TestLeaderHasAtMostOneLazyFollower(t *testing.T) {
	for unhealthyMask := range 8 {
		isHealthy := func(id NodeID) bool { return unhealthyMask>>id&1 == 0 }
		for id := range NodeID(3) {
			leader := newBusyReplica(id)
			for _, peer := range leader.peers {
				peer.session.peerLoad.acceptsLeaders = isHealthy(peer.session.peer)
				peer.session.updateHealth()
			}
			next, last := leader.peers[0].session.peer, leader.peers[1].session.peer
			for index, expected := range []bool{!isHealthy(next) && isHealthy(last), isHealthy(next)} {
				require.Equal(t, expected, leader.peers[index].isLazy(leader), "mask %d, leader %d, peer %d", unhealthyMask, id, index)
			}
		}
	}
}

func TestAppendsToTheLazyFollowerWaitOnlyForABoundedTime(t *testing.T) {
	for name, release := range map[string]func(*replica){
		"timeout":   func(*replica) { time.Sleep(time.Second) },
		"idle node": func(r *replica) { r.partition.isBusy = false },
		"handover":  func(r *replica) { r.leadership.successor = 1 },
		"other down": func(r *replica) {
			r.incarnation.tickCount += maxSilentTicks + 1
			r.findPeer(0).session.updateHealth()
		},
		"large": nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newBusyReplica(2)
			lazy, dataBytes := r.findPeer(1), maxDelayedBytes
			r.sendAppend(lazy, newAppend(1, 1))
			r.partition.lazyLeaders.sendDueMessages()
			require.Empty(t, takeMessages(lazy), name)
			if release != nil {
				release(r)
				dataBytes = 1
			}
			r.sendAppend(lazy, newAppend(2, dataBytes))
			r.partition.lazyLeaders.sendDueMessages()
			messages := takeMessages(lazy)
			require.Len(t, messages, 1, name)
			require.Len(t, messages[0].Entries, 2, name)
		})
	}
}

func TestLazyFollowerConfirmsReadsAfterTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyReplica(2)
		r.startReadRound(0)
		require.Len(t, takeMessages(r.findPeer(0)), 1)
		require.Empty(t, takeMessages(r.findPeer(1)))
		time.Sleep(time.Second)
		r.partition.lazyLeaders.sendDueMessages()
		require.Len(t, takeMessages(r.findPeer(1)), 1)
	})
}

func TestWaitingAppendsKeepTheirGeneration(t *testing.T) {
	r := newBusyReplica(2)
	lazy := r.findPeer(1)
	r.incarnation.sessions = map[NodeID]*peerSession{}
	r.sendAppend(lazy, newAppend(1, 1))
	r.setConfiguration(&configuration{Generation: 1, Members: []*storagepb.Member{{Node: 1}, {Node: 2}}, Voters: []NodeID{1, 2}})
	lazy.flushAppends(r)
	require.Zero(t, takeMessages(lazy)[0].Generation)
}

func TestSimulationWithLazyFollowers(t *testing.T) {
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/3; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulationWithConfig(t, seed, func(config *Config) { config.Tuning.AdmissionStartRate = 1 }, (*simulation).injectRandomFaults)
		})
	}
}
