package storage

import (
	"context"
	"slices"

	"jubilee.example/jubilee/internal/base/wait"
)

// minAnnouncedRate is the rate of requests per second from which the announcement of its handovers repays the delay of a shutdown.
const minAnnouncedRate = 100

// HandOverLeaders precedes Close, whose own handovers are not announced. The node reports itself slow, asks for no shard, and
// announces a handover of each one that a peer can take. The call returns when those have ended, or with ctx. It does nothing
// and returns false if the node is almost idle.
func (n *Node) HandOverLeaders(ctx context.Context) (wasBusy bool) {
	inc := n.current.Load()
	if inc == nil {
		return false
	}
	evaluateInLoop := func(isTrue func() bool) bool {
		results := make(chan bool, 1)
		inc.events.pushItem(func() { results <- isTrue() })
		select {
		case result := <-results:
			return result
		case <-ctx.Done():
		case <-inc.lifetime.Done():
		}
		return false
	}
	if wasBusy = evaluateInLoop(inc.balancer.startLeaving); wasBusy {
		for evaluateInLoop(inc.hasPendingHandover) && wait.ForDuration(ctx, inc.config.TickInterval) == nil { //nolint:revive // The condition does the work.
		}
	}
	return wasBusy
}

// startLeaving reports whether the node or one of its peers is busy. A node without leaders may still be a relay.
func (b *loadBalancer) startLeaving() bool {
	rate := b.requestRate
	for _, s := range b.incarnation.sessions {
		if s.isLive() {
			rate = max(rate, s.peerLoad.requestRate)
		}
	}
	if b.isLeaving = rate >= minAnnouncedRate; b.isLeaving {
		b.isEligible, b.acceptsLeaders = false, false
		b.isSlow.Store(true)
		b.evacuateAvoidedLeaders()
	}
	return b.isLeaving
}

func (inc *incarnation) hasPendingHandover() bool {
	return inc.balancer.hasPlannedHandover() || slices.ContainsFunc(inc.checkpointOrder, func(r *replica) bool { return r.handovers.isHandingOver() })
}
