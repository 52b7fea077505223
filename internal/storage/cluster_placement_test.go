package storage

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"
)

// assignShard makes a new version of the table, which no node has yet.
func (c *cluster) assignShard(shard int, ids ...NodeID) {
	c.replicas[shard] = ids
	c.placementVersion++
}

// deliverPlacement gives the latest table to those of the nodes that are running. A node forgets it when it restarts.
func (c *cluster) deliverPlacement(ids ...NodeID) {
	if c.placementVersion == 0 {
		return
	}
	placement := Placement{Version: c.placementVersion}
	for shard, nodes := range c.replicas {
		placement.Shards = append(placement.Shards, Assignment{Replicas: nodes})
		if c.options.hasConfigurationsInTable {
			placement.Shards[shard].Configuration = c.observed[shard].Encoded
		}
	}
	for _, id := range ids {
		if current := c.machines[id].process.Load(); current != nil {
			require.NoError(c.t, current.node.SetPlacement(placement))
			current.isPlacementCurrent.Store(true)
		}
	}
}

// startMove assigns shard 0 to the nodes, and tells all nodes.
func (c *cluster) startMove(ids ...NodeID) {
	c.assignShard(0, ids...)
	c.deliverPlacement(c.ids...)
}

// moveShard moves shard 0, and waits until the running nodes have completed the move.
func (c *cluster) moveShard(ids ...NodeID) {
	c.t.Helper()
	c.startMove(ids...)
	c.waitUntilBalanced()
}

// observeConfigurations updates observed, and fails the test if two configurations have the same generation.
func (c *cluster) observeConfigurations() {
	for _, id := range c.ids {
		for _, status := range c.machines[id].getStatus().Shards {
			switch known, actual := &c.observed[status.Shard], status.Configuration; {
			case actual.Voters == nil: // The node has not opened its disk.
			case known.Voters == nil || actual.Generation > known.Generation:
				*known = actual
			case actual.Generation == known.Generation:
				require.Equal(c.t, *known, actual, "configuration of shard %d on node %d", status.Shard, id)
			}
		}
	}
}

// hasRecovered reports whether the node runs exactly the replicas of the latest configurations, and
// those that vote have finished their recovery.
func (c *cluster) hasRecovered(id NodeID) bool {
	c.observeConfigurations()
	m := c.machines[id]
	if m.process.Load() == nil || m.getStatus().DiskError != "" {
		return false
	}
	for shard, latest := range c.observed {
		status, expectedRoles := m.getShardStatus(shard), []Role{""}
		if slices.Contains(latest.Voters, id) {
			expectedRoles = []Role{RoleFollower, RoleLeader}
		} else if slices.Contains(latest.Learners, id) {
			expectedRoles = []Role{RoleLearner}
		}
		if !slices.Contains(expectedRoles, status.Role) || (status.Role != "" && status.Configuration.Generation != latest.Generation) {
			return false
		}
	}
	return true
}

// waitUntilMembershipStable waits until the assigned nodes, and no other running node, have replicas, which all vote.
func (c *cluster) waitUntilMembershipStable() {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the voters are %v", c.replicas), func() bool {
		for _, id := range c.ids {
			isAssigned := slices.ContainsFunc(c.replicas, func(ids []NodeID) bool { return slices.Contains(ids, id) })
			if !c.hasRecovered(id) && (isAssigned || c.machines[id].process.Load() != nil) {
				return false
			}
		}
		return slices.EqualFunc(c.observed, c.replicas, func(actual Configuration, expected []NodeID) bool {
			return actual.IsStable && slices.Equal(actual.Voters, slices.Sorted(slices.Values(expected)))
		})
	})
}

// waitForMembers waits until the node's configuration of shard 0 has these voters and learners.
func (c *cluster) waitForMembers(id NodeID, voters, learners []NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d knows voters %v and learners %v", id, voters, learners), func() bool {
		actual := c.machines[id].getShardStatus(0).Configuration
		return slices.Equal(actual.Voters, voters) && slices.Equal(actual.Learners, learners)
	})
}

// splitNetwork separates the nodes from all others.
func (c *cluster) splitNetwork(ids ...NodeID) {
	others := slices.DeleteFunc(slices.Clone(c.ids), func(id NodeID) bool { return slices.Contains(ids, id) })
	c.network.blockLinks(ids, others)
	c.network.blockLinks(others, ids)
}
