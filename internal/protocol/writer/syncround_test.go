package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requestCounter counts the requests in the window of a node.
type requestCounter struct {
	PeerObserver
	requestCount int
}

func (c *requestCounter) AddRequest(int)    { c.requestCount++ }
func (c *requestCounter) RemoveRequest(int) { c.requestCount-- }

func TestSynchronizedRoundDoesNotOccupyNodeWindow(t *testing.T) {
	h, counter := newHarness(t), &requestCounter{}
	peer, _ := h.writer.findPeer(0)
	peer.Observer = counter
	read := h.startRead(0)
	require.Equal(t, 1, counter.requestCount)
	read.retireRequests()
	read.sendSyncRound(false)
	h.expectMessages("Read 0", "Read 0")
	require.Zero(t, counter.requestCount)
}

// One lost message would otherwise cost the next read as much time as the round has taken.
func TestSynchronizedRoundDoesNotLengthenTimeouts(t *testing.T) {
	h := newHarness(t)
	read, timeout := h.startRead(0), h.writer.getTimeout(0)
	read.retireRequests()
	h.sent = nil
	read.sendSyncRound(false)
	member := h.expectMessages("Read 0")[0]
	h.advanceTime(timeout * 9 / 10)
	h.replyRead(member, 1, 2)
	require.Equal(t, timeout, h.writer.getTimeout(0))
}

// throttledNode is the window of a node that admits only some calls.
type throttledNode struct{ requestCounter }

func (*throttledNode) IsCongested(time.Duration) bool { return true }

func TestRootOfASynchronizedRoundIsNotOnAThrottledNode(t *testing.T) {
	h := newHarness(t)
	h.writer.config.FindPeer = func(shard int) (*Peer, time.Duration) {
		if shard == 2 {
			return &Peer{}, 0
		}
		return &Peer{Observer: &throttledNode{}}, 0
	}
	for range 20 {
		read := h.startRead(0, 1, 2)
		read.retireRequests()
		h.sent = nil
		read.sendSyncRound(false)
		require.EqualValues(t, 2, h.sent[0].GetRead().SyncMember.RootShard)
	}
}
