package router

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// Network is the part of relay.Sender that a Table uses.
type Network interface {
	Send(node topology.NodeID, channel transport.Channel, payload transport.Payload, maxDelay time.Duration) bool
	GetFailure(node topology.NodeID) error
	CheckPath(node topology.NodeID)
}

// route is the immutable routing state of one shard.
type route struct {
	target topology.NodeID
	// suspect is 0, or a former target that was silent when a request timed out. The other replicas
	// name it as the leader until their election ends, so their hints to it are ignored, and requests
	// keep going to a replica that answers. It gets a few copies, in case it is alive.
	suspect   topology.NodeID
	changedAt time.Duration
}

type shardState struct {
	route atomic.Pointer[route]
	// leader belongs to the node that last served the shard.
	leader atomic.Pointer[activity]
}

// view is the part of a Table that one version of the placement determines.
type view struct {
	*topology.Placement
	activities map[topology.NodeID]*activity // The keys are immutable.
}

// getActivity returns a temporary value for a node that is not in the placement.
func (v *view) getActivity(node topology.NodeID) *activity {
	if found := v.activities[node]; found != nil {
		return found
	}
	return newActivity(node, &zoneActivity{})
}

// Table chooses the replica for each request, and learns from replies. It is lock-free.
type Table struct {
	network    Network
	view       atomic.Pointer[view]
	shards     []shardState
	getElapsed func() time.Duration
	// zones belongs to SetPlacement.
	zones map[string]*zoneActivity
}

// NewTable returns a Table that routes each shard to its preferred leader.
func NewTable(placement *topology.Placement, network Network) *Table {
	origin := time.Now().Add(-time.Hour) // Every initial time, 0, is long past.
	table := &Table{
		network:    network,
		shards:     make([]shardState, placement.GetShardCount()),
		getElapsed: func() time.Duration { return time.Since(origin) },
		zones:      map[string]*zoneActivity{},
	}
	table.view.Store(&view{})
	table.SetPlacement(placement)
	return table
}

// GetPlacement returns the placement that the Table uses.
func (t *Table) GetPlacement() *topology.Placement { return t.view.Load().Placement }

// SetPlacement routes each shard whose target is no holder in placement to its preferred leader, and
// returns those shards. Calls must be sequential.
func (t *Table) SetPlacement(placement *topology.Placement) (reroutedShards []int) {
	previous, next := t.view.Load(), &view{Placement: placement, activities: map[topology.NodeID]*activity{}}
	for _, node := range placement.GetNodes() {
		t.zones[node.Zone] = cmp.Or(t.zones[node.Zone], &zoneActivity{})
		next.activities[node.ID] = cmp.Or(previous.activities[node.ID], newActivity(node.ID, t.zones[node.Zone]))
	}
	t.view.Store(next)
	for shard := range t.shards {
		if current := t.shards[shard].route.Load(); current == nil || !slices.Contains(placement.GetHolders(shard), current.target) {
			t.shards[shard].route.Store(&route{target: placement.GetPreferredLeader(shard)})
			t.shards[shard].leader.Store(next.getActivity(placement.GetPreferredLeader(shard)))
			reroutedShards = append(reroutedShards, shard)
		}
	}
	return reroutedShards
}

// Send is Router.Send. batch may be nil.
func (t *Table) Send(request *message.Message, isRetry bool, maxDelay time.Duration) bool {
	shard := int(request.Shard)
	if shard >= len(t.shards) {
		return false
	}
	current, needsProbe := t.shards[shard].route.Load(), false
	switch {
	case t.network.GetFailure(current.target) != nil:
		t.view.Load().getActivity(current.target).recordTimeout(t.getElapsed())
		next := t.findNextReplica(shard, current)
		if next == current.target {
			t.network.CheckPath(next)
		}
		current = t.replaceRoute(shard, current, next, current.suspect)
	case isRetry && t.isSilent(current):
		t.network.CheckPath(current.target)
		t.view.Load().getActivity(current.target).recordTimeout(t.getElapsed())
		// A target that answers anything would say NOT_OWNER if it were not the leader.
		current = t.replaceRoute(shard, current, t.findNextReplica(shard, current), current.target)
	case t.hasTimedOut(current.target, current.changedAt) && message.ExpectsReply(request):
		// A process that seldom uses each shard would otherwise wait for one timeout per shard, long after the failover.
		if next := t.findNextReplica(shard, current); !t.hasTimedOut(next, current.changedAt) {
			current, needsProbe = t.replaceRoute(shard, current, next, current.target), true
		}
	}
	if message.ExpectsReply(request) {
		if current.suspect != 0 && (needsProbe || t.view.Load().getActivity(current.suspect).takeProbe(t.getElapsed())) {
			t.network.Send(current.suspect, transport.ChannelProtocol, request, maxDelay)
		}
		if target := t.view.Load().getActivity(current.target); target.unansweredAt.Load() == 0 {
			target.unansweredAt.Store(int64(t.getElapsed()))
		}
	} else if request.GetResolve() != nil {
		// No retransmission follows, and a follower drops it. A backlog of large Prepares makes a live leader silent (C8).
		leader := t.shards[shard].leader.Load().node
		//mutation:C8.silentLeader false
		if leader != current.target && t.network.GetFailure(leader) == nil {
			t.network.Send(leader, transport.ChannelProtocol, request, maxDelay)
		}
		if current.suspect != 0 && current.suspect != leader {
			t.network.Send(current.suspect, transport.ChannelProtocol, request, maxDelay)
		}
	}
	return t.network.Send(current.target, transport.ChannelProtocol, request, maxDelay)
}

// GetLeader returns the node that last served shard, and the longest expected interval between its replies.
func (t *Table) GetLeader(shard int) (topology.NodeID, time.Duration) {
	leader := t.shards[shard].leader.Load()
	return leader.node, leader.getExpectedReplyInterval()
}

// isSilent also keeps two moves of a route that timeouts cause a reply timeout apart.
func (t *Table) isSilent(current *route) bool {
	target := t.view.Load().getActivity(current.target)
	unansweredAt := time.Duration(target.unansweredAt.Load())
	return unansweredAt != 0 && t.getElapsed()-max(current.changedAt, unansweredAt) >= target.getReplyTimeout()
}

// hasTimedOut reports whether node or its zone has become silent after start, as any shard may have shown.
func (t *Table) hasTimedOut(node topology.NodeID, start time.Duration) bool {
	return t.view.Load().getActivity(node).hasTimedOutAfter(start)
}

// findNextReplica returns the first reachable replica after the target, preferring one that is not
// the suspect and has not timed out. It returns the target if there is none.
func (t *Table) findNextReplica(shard int, current *route) topology.NodeID {
	replicas := t.view.Load().GetHolders(shard)
	targetIndex, next := slices.Index(replicas, current.target), current.target
	for offset := 1; offset < len(replicas); offset++ {
		switch candidate := replicas[(targetIndex+offset)%len(replicas)]; {
		case t.network.GetFailure(candidate) != nil:
		case candidate != current.suspect && !t.hasTimedOut(candidate, min(current.changedAt, t.getElapsed()-timeoutLifetime)):
			return candidate
		case next == current.target || next == current.suspect:
			next = candidate
		}
	}
	return next
}

// replaceRoute changes the route of shard, unless it is no longer current, and returns the route.
func (t *Table) replaceRoute(shard int, current *route, target, suspect topology.NodeID) *route {
	if suspect == target {
		suspect = 0
	}
	if target != current.target || suspect != current.suspect {
		t.shards[shard].route.CompareAndSwap(current, &route{target: target, suspect: suspect, changedAt: t.getElapsed()})
	}
	return t.shards[shard].route.Load()
}

// Observe learns from the replies among messages, which the storage node from sent.
func (t *Table) Observe(from topology.NodeID, messages []*message.Message) {
	sender := t.view.Load().activities[from]
	if sender == nil {
		return
	}
	hasReply := false
	for _, m := range messages {
		if shard := int(m.Shard); message.IsReply(m) && shard < len(t.shards) {
			hasReply = true
			t.observeReply(sender, shard, m.GetFailure())
		}
	}
	if hasReply {
		sender.recordReply(t.getElapsed())
	}
}

// ObservePingAnswer records that node runs. If it is silent, its requests wait, and would gain nothing at another replica.
func (t *Table) ObservePingAnswer(node topology.NodeID) {
	t.view.Load().getActivity(node).recordLiveness(t.getElapsed())
}

func (t *Table) observeReply(sender *activity, shard int, failure *message.Failure) {
	current, replicas := t.shards[shard].route.Load(), t.view.Load().GetHolders(shard)
	from, hint := sender.node, failure.GetOwnerNode()
	switch {
	case !slices.Contains(replicas, from) && from != current.target:
	case failure.GetReason() != message.Failure_NOT_OWNER:
		t.replaceRoute(shard, current, from, 0)
		if leader := &t.shards[shard].leader; leader.Load() != sender {
			leader.Store(sender)
		}
	case from == current.suspect:
		t.replaceRoute(shard, current, current.target, 0)
	case from != current.target: // The route has changed since the request was sent.
	case !slices.Contains(replicas, hint):
		// The target knows no leader, and may be the one that is isolated.
		if next := t.findNextReplica(shard, current); next != current.suspect {
			t.replaceRoute(shard, current, next, current.suspect)
		}
	case hint == current.suspect && time.Duration(t.view.Load().getActivity(hint).heardAt.Load()) < current.changedAt,
		t.network.GetFailure(hint) != nil:
		t.network.CheckPath(hint)
	default:
		t.replaceRoute(shard, current, hint, current.suspect)
	}
}

// GetRoutedShards returns the shards whose requests go to node.
func (t *Table) GetRoutedShards(node topology.NodeID) []int {
	return slices.DeleteFunc(t.view.Load().GetShards(node), func(shard int) bool {
		return t.shards[shard].route.Load().target != node
	})
}

// restoreRoutes makes node, which is reachable again, the target of the shards that it served last, and returns its shards.
func (t *Table) restoreRoutes(node topology.NodeID) []int {
	for _, shard := range t.view.Load().GetShards(node) {
		if state := &t.shards[shard]; state.leader.Load().node == node {
			t.replaceRoute(shard, state.route.Load(), node, 0)
		}
	}
	return t.GetRoutedShards(node)
}
