package writer

import (
	"testing"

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
