package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
)

const (
	// contactTimeout is how long a frame shows that its sender runs, and how long probePeers waits for one.
	contactTimeout    = time.Second
	peerProbeInterval = 50 * time.Millisecond
	// isolationTimeout is the time without a Raft frame after which a node counts as cut off.
	isolationTimeout = 2 * contactTimeout
)

// contactTable records the last frame from each storage node. It is safe for concurrent use.
type contactTable struct {
	mutex    sync.Mutex
	contacts map[topology.NodeID]contact
	// raftFrameTime is the time of the last Raft frame, which only a node that shares a shard sends.
	raftFrameTime time.Time
}

type contact struct {
	connectionID uint64
	receivedAt   time.Time
}

func (c *contactTable) recordFrame(connection *transport.Connection, channel transport.Channel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.contacts[connection.GetPeer().NodeID] = contact{connection.GetID(), now}
	if channel == transport.ChannelRaft {
		c.raftFrameTime = now
	}
}

// isIsolated reports whether all other replicas of the node's shards are silent, as in a zone that is cut off.
func (n *Node) isIsolated() bool {
	table := &n.membership.contactTable
	table.mutex.Lock()
	isSilent := time.Since(table.raftFrameTime) > isolationTimeout
	table.mutex.Unlock()
	return isSilent && len(n.GetPlacement().GetPeers(n.config.NodeID)) > 0
}

// listConnectedNodes returns the nodes that have sent a frame after startTime, on a connection that is still open.
func (n *Node) listConnectedNodes(startTime time.Time) (nodes []topology.NodeID) {
	table := &n.membership.contactTable
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for node, last := range table.contacts {
		if last.receivedAt.After(startTime) && n.transport.GetConnection(last.connectionID) != nil {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// probePeers returns listConnectedNodes for the time of the call, once that has all Raft peers or after contactTimeout.
func (n *Node) probePeers(ctx context.Context) (connectedNodes []topology.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	startTime, silentPeers := time.Now(), slices.Clone(n.GetPlacement().GetPeers(n.config.NodeID))
	for len(silentPeers) > 0 && ctx.Err() == nil {
		for _, peer := range silentPeers {
			n.transport.Send(peer, transport.ChannelPlacement, n.membership.follower.NewRequest(), 0)
		}
		_ = wait.ForDuration(ctx, peerProbeInterval)
		connectedNodes = n.listConnectedNodes(startTime)
		silentPeers = slices.DeleteFunc(silentPeers, func(peer topology.NodeID) bool { return slices.Contains(connectedNodes, peer) })
	}
	return connectedNodes
}
