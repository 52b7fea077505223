package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	rebuilding.stored.recovery.rebuildFloor = position{Term: 1, Index: 9}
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
