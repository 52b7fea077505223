//go:build unix

package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/storage/replication"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Each workload fills most of Raft's window with entries that are not fragmented.
func TestQueuedEntriesOnASlowLinkCauseNoElection(t *testing.T) {
	const totalBytes = maxInflightBytes - 64<<10
	for _, entryCount := range []int{1, 8} {
		t.Run(fmt.Sprint(entryCount, " entries"), func(t *testing.T) {
			runWithSlowCluster(t, 0, func(t *testing.T, c *slowCluster) {
				for range 5 {
					var group sync.WaitGroup
					for range entryCount {
						group.Go(func() { _, _ = executeOperations(c.getNode(1), 0, newCreation(totalBytes/entryCount)) })
					}
					group.Wait()
					time.Sleep(time.Second)
				}
				require.Equal(t, c.initialTerm, c.getStatus(2).Shards[0].Term)
			})
		})
	}
}

// Node 1 leads shards 0, 3, 6 and 9, and the last is idle.
func TestQueuedEntriesOfSeveralShardsCauseNoElection(t *testing.T) {
	const shardCount = 12
	for _, entryBytes := range []int{100 << 10, 900 << 10, 2 << 20} {
		t.Run(fmt.Sprint(entryBytes, " bytes"), func(t *testing.T) {
			runWithSlowShards(t, shardCount, 0, func(t *testing.T, c *slowCluster) {
				var initialTerms []uint64
				for shard, ids := range c.replicas { // A follower may not have heard of the first election yet.
					initialTerms = append(initialTerms, c.getStatus(ids[0]).Shards[shard].Term)
				}
				var group sync.WaitGroup
				for _, shard := range []int{0, 3, 6} {
					for range maxInflightBytes / entryBytes {
						group.Go(func() {
							if _, err := executeOperations(c.getNode(1), shard, newCreation(entryBytes)); err != nil {
								t.Errorf("write to shard %d: %v", shard, err)
							}
						})
					}
				}
				group.Wait()
				c.requireEqualReplicas()
				for shard, status := range c.getStatus(2).Shards {
					require.Equal(t, initialTerms[shard], status.Term, "term of shard %d", shard)
				}
			})
		})
	}
}

// An idle follower takes its ticks in groups, and the leader's delay moves the last heartbeat through such a group.
func TestIdleFollowerWaitsForTheWholeElectionTimeout(t *testing.T) {
	for delay := testTick / 2; delay < heartbeatTicks*testTick; delay += testTick {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{shardCount: 1})
				c.waitUntilBalanced()
				var arrivalTime, campaignTime time.Time
				silenceTime := time.Now().Add(10 * electionTimeout)
				c.network.setFilter(func(sent sentMessage) bool {
					if sent.hasRaftMessage(raftpb.MsgPreVote) && campaignTime.IsZero() {
						campaignTime = time.Now()
					}
					if sent.from == nodeA && time.Now().Before(silenceTime) {
						arrivalTime = time.Now().Add(delay)
						time.AfterFunc(delay, func() { c.deliverMessage(sent) })
					}
					return sent.from != nodeA
				})
				advanceClock(t, 15*electionTimeout)
				c.network.setFilter(nil)
				require.InDelta(t, electionTimeout, campaignTime.Sub(arrivalTime), float64(testTick*3/2))
			})
		})
	}
}

func TestHeartbeatResponseIsNotDeferredAfterALargeFrame(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{})
		advanceClock(t, quietPeriod)
		for _, frameBytes := range []int64{1 << 10, replication.MinWindowBytes} {
			var isDeferred bool
			c.runOnReplica(nodeB, func(r *replica) {
				peer := r.findPeer(nodeA)
				peer.deferredHeartbeatResponse, peer.quiescentTick = nil, 0
				peer.session.advanceWindow(&receivedFrame{Frame: &storagepb.Frame{}, sizeBytes: frameBytes})
				r.routeMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: new(nodeA), Term: new(r.log.term)})
				isDeferred = peer.deferredHeartbeatResponse != nil
			})
			require.Equal(t, frameBytes < replication.MinWindowBytes, isDeferred, "after a frame of %d bytes", frameBytes)
		}
	})
}

// frameRecorder is a Network that keeps the frames.
type frameRecorder []*storagepb.Frame

func (r *frameRecorder) Send(_ NodeID, message []byte) {
	*r = append(*r, &storagepb.Frame{})
	if err := (*r)[len(*r)-1].UnmarshalVT(message[frameHeaderBytes:]); err != nil {
		panic(err)
	}
}

// newRecordedSession returns a session of incarnation 1, and a function that passes it a frame of another incarnation.
func newRecordedSession() (*peerSession, *frameRecorder, func(peerIncarnation uint64, sizeBytes int64)) {
	recorder := &frameRecorder{}
	inc := &incarnation{id: 1, config: &Config{Network: recorder, TickInterval: testTick}, sessions: map[NodeID]*peerSession{}}
	inc.inboxBytes.Quota = memory.NewQuota(MaxMessageBytes)
	s := inc.getSession(2)
	return s, recorder, func(peerIncarnation uint64, sizeBytes int64) {
		inc.handleControlFrame(&receivedFrame{from: 2, sizeBytes: sizeBytes, Frame: &storagepb.Frame{
			Sender: &storagepb.Endpoint{Incarnation: peerIncarnation}, Recipient: &storagepb.Endpoint{Incarnation: 1, Epoch: s.epoch},
			ReceivedNumber: uint64(len(*recorder)),
		}})
		s.flushFrame()
	}
}

func TestWaitingAppendsDoNotReachARestartedPeer(t *testing.T) {
	for _, peerIncarnation := range []uint64{7, 8} {
		s, recorder, receiveFrame := newRecordedSession()
		receiveFrame(7, 0)
		entries := []*storagepb.RaftEntry{{Data: make([]byte, replication.MinWindowBytes)}}
		for range 2 {
			s.addMessage(&storagepb.RaftMessage{Type: int32(raftpb.MsgApp), Index: 1, Entries: entries})
		}
		s.flushFrame()
		require.Len(t, (*recorder)[len(*recorder)-1].RaftMessages, 1)
		receiveFrame(peerIncarnation, 0)
		last := (*recorder)[len(*recorder)-1]
		require.Equal(t, peerIncarnation, last.Recipient.Incarnation)
		require.Equal(t, peerIncarnation == 7, len(last.RaftMessages) > 0)
	}
}

func TestHalfAWindowIsAcknowledgedBeforeItsSync(t *testing.T) {
	_, recorder, receiveFrame := newRecordedSession()
	receiveFrame(7, 0)
	receiveFrame(7, replication.MinWindowBytes/4)
	require.Len(t, *recorder, 1)
	receiveFrame(7, replication.MinWindowBytes/4)
	require.Len(t, *recorder, 2)
}
