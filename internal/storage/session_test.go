package storage

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// recordingNetwork keeps every frame, so that a test can deliver any of them at any later time.
type recordingNetwork struct{ frames [2][]*storagepb.Frame }

func (n *recordingNetwork) Send(to NodeID, message []byte) {
	frame, _ := decodeFrame(message)
	n.frames[to] = append(n.frames[to], frame)
}

// The incarnations here are numbered in order, which the sessions do not exploit.
func TestSessionNeverReturnsToAnEarlierIncarnation(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		network := &recordingNetwork{}
		var sessions [2]*peerSession
		var incarnationCount uint64
		restartNode := func(id NodeID) {
			incarnationCount++
			sessions[id] = &peerSession{incarnation: &incarnation{id: incarnationCount, config: &Config{Network: network}}, peer: 1 - id}
		}
		deliverFrame := func(id NodeID, maxAge int) {
			sessions[1-id].getFrame(0)
			sessions[1-id].flushFrame()
			frames, previous := network.frames[id], sessions[id].peerIncarnation
			frame := frames[len(frames)-1-random.IntN(min(maxAge, len(frames)))]
			if sessions[id].acceptFrame(frame) {
				require.GreaterOrEqual(t, frame.Sender.Incarnation, previous, "seed %d", seed)
				require.Equal(t, sessions[id].incarnation.id, frame.Recipient.Incarnation, "seed %d", seed)
			}
		}
		restartNode(0)
		restartNode(1)
		for range 300 {
			if id := random.Uint64N(2); random.IntN(25) == 0 {
				restartNode(id)
			} else {
				deliverFrame(id, 1<<random.IntN(7))
			}
		}
		for step := range NodeID(200) {
			deliverFrame(step%2, 2)
		}
		require.Equal(t, sessions[0].incarnation.id, sessions[1].peerIncarnation, "seed %d", seed)
		require.Equal(t, sessions[1].incarnation.id, sessions[0].peerIncarnation, "seed %d", seed)
	}
}

// Two processes run as node 0. The first has recovered, and must not return once node 1 has accepted the second.
func TestSessionStopsASupersededIncarnation(t *testing.T) {
	for _, restartsPeer := range []bool{false, true} {
		network := &recordingNetwork{}
		var incarnationCount uint64
		startNode := func(id NodeID) *peerSession {
			incarnationCount++
			inc := &incarnation{id: incarnationCount, config: &Config{Network: network}}
			inc.lifetime, inc.stop = context.WithCancelCause(t.Context())
			return &peerSession{incarnation: inc, peer: 1 - id}
		}
		exchangeReports := func(sessions ...*peerSession) {
			network.frames = [2][]*storagepb.Frame{}
			for step := range 10 {
				s := sessions[step%2]
				for _, frame := range network.frames[step%2] {
					s.acceptFrame(frame)
				}
				network.frames[step%2] = nil
				s.getFrame(0).Reports = []*storagepb.StateReport{{}}
				s.flushFrame()
			}
		}
		first, second, peer := startNode(0), startNode(0), startNode(1)
		exchangeReports(first, peer)
		if restartsPeer {
			peer = startNode(1)
		}
		exchangeReports(second, peer)
		exchangeReports(first, peer)
		require.Equal(t, second.incarnation.id, peer.peerIncarnation)
		require.ErrorContains(t, context.Cause(first.incarnation.lifetime), "running twice")
		require.NoError(t, second.incarnation.lifetime.Err())
		// After its restart, the peer appears to the first process as a duplicate too, and recovers again.
		require.Equal(t, restartsPeer, peer.incarnation.lifetime.Err() != nil)
	}
}
