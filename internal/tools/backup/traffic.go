package backup

import (
	"crypto/rand"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/token"
)

// busyDuration is how long one report of foreground load counts. It covers the interval between two
// replies of one shard under a rate limit.
const busyDuration = 2 * time.Second

// Connector creates a Router that delivers its replies to the given Receiver.
type Connector = func(router.Receiver) (router.Router, error)

// Traffic marks the requests of one run as background work, and learns from the replies whether other
// clients use the shards. The zero value is ready, and is safe for concurrent use.
type Traffic struct {
	// IsRestore admits the requests to a cluster that is being restored (S8).
	IsRestore bool
	// lastLoadTime is when a reply last reported foreground load, or nil.
	lastLoadTime atomic.Pointer[time.Time]
}

// IsClusterIdle reports that no shard has reported foreground load for busyDuration.
func (t *Traffic) IsClusterIdle() bool {
	lastLoadTime := t.lastLoadTime.Load()
	return lastLoadTime == nil || time.Since(*lastLoadTime) > busyDuration
}

// MarkRequests returns a Connector whose Routers belong to t.
func (t *Traffic) MarkRequests(connect Connector) Connector {
	return func(receiver router.Receiver) (router.Router, error) {
		marked := &markedRouter{Receiver: receiver, traffic: t, class: message.TrafficClass_BACKGROUND}
		if t.IsRestore {
			marked.class = message.TrafficClass_RESTORE
		}
		var err error
		marked.Router, err = connect(marked)
		return marked, err
	}
}

// markedRouter sits between a Router and its Receiver.
type markedRouter struct {
	router.Router
	router.Receiver
	traffic *Traffic
	class   message.TrafficClass
}

func (r *markedRouter) Send(request *message.Message, isRetry bool) bool {
	if request.TrafficClass != r.class { // A retransmitted message is immutable.
		request.TrafficClass = r.class
	}
	return r.Router.Send(request, isRetry)
}

func (r *markedRouter) ReceiveReplies(replies []*message.Message) {
	for _, reply := range replies {
		if reply.HasForegroundLoad {
			r.traffic.lastLoadTime.Store(new(time.Now()))
		}
	}
	r.Receiver.ReceiveReplies(replies)
}

// OpenClient returns a client for Import and Restore. Its session tokens are valid in no other client.
func OpenClient(shardCount int, connect Connector) (*jubilee.Client, error) {
	host, err := writerhost.NewHandle(writerhost.Cluster{ShardCount: shardCount, Tokens: token.NewCodec([]byte(rand.Text()), ""), Connect: connect}, writerhost.Options{})
	return (*jubilee.Client)(host), err
}
