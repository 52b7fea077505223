package storage

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func TestOfflineSelectionIsCompleteOnlyWithAnIntactVoterOfEveryQuorum(t *testing.T) {
	newReplica := func(nodeID NodeID, term, index uint64, voters ...NodeID) *OfflineReplica {
		stored := &replica{log: &replicaLog{last: position{Term: term, Index: index}}, configuration: &configuration{}}
		if len(voters) > 0 {
			stored.configuration = &configuration{Generation: 1, Voters: voters}
		}
		return &OfflineReplica{nodeID: nodeID, stored: stored}
	}
	rebuilding := newReplica(1, 1, 2)
	rebuilding.stored.recovery.RebuildFloor = position{Term: 1, Index: 9}
	for name, test := range map[string]struct {
		older, newer *OfflineReplica
		isComplete   bool
	}{
		"longer log":        {newReplica(1, 1, 4), newReplica(2, 1, 5), true},
		"later term":        {newReplica(1, 1, 9), newReplica(2, 2, 5), true},
		"one node twice":    {newReplica(2, 1, 4), newReplica(2, 1, 5), false},
		"rebuilding voter":  {rebuilding, newReplica(2, 1, 5), false},
		"former voter":      {newReplica(1, 1, 4), newReplica(2, 1, 5, 2, 3, 4), false},
		"one of two voters": {newReplica(1, 1, 4), newReplica(2, 1, 5, 2, 3), true},
	} {
		for _, replicas := range [][]*OfflineReplica{{test.older, test.newer}, {test.newer, test.older}} {
			selected, isComplete := SelectOfflineReplica(replicas)
			require.Same(t, test.newer, selected, name)
			require.Equal(t, test.isComplete, isComplete, name)
		}
	}
}

// Each incomplete case has a quorum that excludes nodes, and that can have committed further entries while they were down.
func TestOfflineSelectionIsIncompleteIfAnotherConfigurationMayHaveCommitted(t *testing.T) {
	newConfiguration := func(generation uint64, voters []NodeID, outgoingVoters ...NodeID) *configuration {
		return &configuration{Generation: generation, Voters: voters, OutgoingVoters: outgoingVoters}
	}
	demoted, promoted := newConfiguration(1, []NodeID{1, 2}), newConfiguration(2, []NodeID{1, 2, 3})
	joint, moved := newConfiguration(3, []NodeID{2, 3, 4}, 1, 2, 3), newConfiguration(4, []NodeID{2, 3, 4})
	for name, test := range map[string]struct {
		committed, proposed *configuration
		nodes               []NodeID
		isComplete          bool
	}{
		"promotion":                  {demoted, promoted, []NodeID{1}, false},
		"promotion with both voters": {demoted, promoted, []NodeID{1, 2}, true},
		"end of a move":              {joint, moved, []NodeID{1, 2}, false},
		"outgoing voter":             {joint, joint, []NodeID{1, 4}, false},
		"joint configuration":        {joint, joint, []NodeID{2, 3}, true},
		"whole move in one append":   {promoted, moved, []NodeID{1, 2}, false},
		"unknown configuration":      {promoted, newConfiguration(6, []NodeID{1, 2, 3}), []NodeID{1, 2}, false},
	} {
		var replicas []*OfflineReplica
		for _, nodeID := range test.nodes {
			log := &replicaLog{last: position{Term: 1, Index: 5}}
			stored := &replica{log: log, configuration: test.committed, membership: membershipDriver{proposed: test.proposed}}
			replicas = append(replicas, &OfflineReplica{nodeID: nodeID, stored: stored})
		}
		_, isComplete := SelectOfflineReplica(replicas)
		assert.Equal(t, test.isComplete, isComplete, name)
	}
}

func TestOfflineSelectionUsesTheQuorumAndPositionOfItsConfiguration(t *testing.T) {
	five := newInitialConfiguration([]NodeID{1, 2, 3, 4, 5})
	five.Generation = 1
	unanimous := newSuccessor(enterJoint(five, []NodeID{1, 2, 3}))
	// The outgoing voters 2 and 3 have committed this entry, and node 1 has only received a notice of it.
	demotion := enterJoint(newInitialConfiguration(testNodeIDs), []NodeID{1, 2})
	demotion.Position = storagepb.EncodePosition(position{Term: 1, Index: 6})
	for name, test := range map[string]struct {
		committed  *configuration
		nodes      []NodeID
		isComplete bool
	}{
		"two of five":              {five, []NodeID{1, 2}, false},
		"three of five":            {five, []NodeID{1, 2, 5}, true},
		"one unanimous voter":      {unanimous, []NodeID{3}, true},
		"two demoted voters":       {unanimous, []NodeID{4, 5}, false},
		"log before configuration": {demotion, []NodeID{1}, false},
	} {
		var replicas []*OfflineReplica
		for _, nodeID := range test.nodes {
			stored := &replica{log: &replicaLog{last: position{Term: 1, Index: 5}}, configuration: test.committed}
			replicas = append(replicas, &OfflineReplica{nodeID: nodeID, stored: stored})
		}
		_, isComplete := SelectOfflineReplica(replicas)
		assert.Equal(t, test.isComplete, isComplete, name)
	}
}
