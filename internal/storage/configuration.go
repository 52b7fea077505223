package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/commitgossip"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// configurationTag is the first byte of an entry, and of a Configuration.Encoded, that holds a configuration.
	configurationTag = 0xC0
	// defaultReplicaCount is also the least number of replicas of a shard that can move, and a quorum of maxReplicaCount.
	defaultReplicaCount = 3
	maxReplicaCount     = commitgossip.MaxVoterCount
	// maxExtraMemberCount bounds the members of a shard beyond its replica count.
	maxExtraMemberCount = 3
)

// configuration is immutable once it is shared. Its getters accept nil, which has generation 0.
type configuration = storagepb.Configuration

func newInitialConfiguration(nodes []NodeID) *configuration {
	c := &configuration{Voters: slices.Sorted(slices.Values(nodes))}
	for _, id := range c.Voters {
		c.Members = append(c.Members, &storagepb.Member{Node: id})
	}
	return c
}

// selectLatest returns the configuration with the higher generation. Either may be nil.
func selectLatest(a, b *configuration) *configuration {
	if a == nil || b.GetGeneration() > a.Generation {
		return b
	}
	return a
}

func findMember(c *configuration, id NodeID) *storagepb.Member {
	for _, member := range c.GetMembers() {
		if member.Node == id {
			return member
		}
	}
	return nil
}

// isFullVoter excludes a voter that is on only one side of a joint configuration. It cannot stand in for another one.
func isFullVoter(c *configuration, id NodeID) bool {
	return slices.Contains(c.Voters, id) && (!c.IsJoint() || slices.Contains(c.OutgoingVoters, id))
}

// splitMembers returns the members for which isVoter is true, and the others.
func splitMembers(c *configuration) (voters, learners []NodeID) {
	for _, member := range c.Members {
		if c.IsVoter(member.Node) {
			voters = append(voters, member.Node)
		} else {
			learners = append(learners, member.Node)
		}
	}
	return voters, learners
}

func subtractNodes(nodes, excluded []NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id NodeID) bool { return slices.Contains(excluded, id) })
}

func describeConfiguration(c *configuration) Configuration {
	described := Configuration{Generation: c.Generation, HistoryID: c.HistoryId, QuorumSize: c.GetMinQuorumSize(), AwaitsRestore: c.AwaitsRestore, LossID: c.LossId}
	described.Voters, described.Learners = splitMembers(c)
	described.IsStable = !c.IsJoint() && c.GetVoterSet().IsComplete() && len(described.Learners) == 0
	if c.Generation > 0 {
		described.Encoded = encodeConfiguration(c)
	}
	return described
}

func isConfigurationEntry(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[0] == configurationTag
}

func encodeConfiguration(c *configuration) []byte {
	return append([]byte{configurationTag}, encodeMessage(c)...)
}

func decodeConfiguration(data []byte) (*configuration, error) {
	if len(data) == 0 || data[0] != configurationTag {
		return nil, fmt.Errorf("configuration does not start with byte %#x", configurationTag)
	}
	c := &configuration{}
	if err := c.UnmarshalVT(data[1:]); err != nil {
		return nil, fmt.Errorf("decode configuration: %w", err)
	}
	return c, validateConfiguration(c)
}

// validateConfiguration accepts only what Raft can switch to.
func validateConfiguration(c *configuration) error {
	if c == nil {
		return errors.New("configuration is missing")
	}
	var nodes []NodeID
	for _, member := range c.Members {
		nodes = append(nodes, member.Node)
	}
	isValid := len(nodes) <= maxReplicaCount+maxExtraMemberCount && len(c.Voters) > 0 &&
		(!c.IsUnanimous || len(c.Voters) == defaultReplicaCount) &&
		(!c.IsOutgoingUnanimous || len(c.OutgoingVoters) == defaultReplicaCount)
	for _, list := range [][]NodeID{nodes, c.Voters, c.OutgoingVoters} {
		isValid = isValid && slices.IsSorted(list) && hasDistinctIDs(list) && len(subtractNodes(list, nodes)) == 0
	}
	if !isValid {
		return fmt.Errorf("configuration of generation %d is invalid: members %v, voters %v, outgoing voters %v", c.Generation, nodes, c.Voters, c.OutgoingVoters)
	}
	return nil
}

// newSuccessor returns the configuration after c with the same members and voters, and not joint.
func newSuccessor(c *configuration) *configuration {
	return &configuration{
		Generation: c.Generation + 1, HistoryId: c.HistoryId, PlacementVersion: c.PlacementVersion,
		Members: c.Members, Voters: c.Voters, IsUnanimous: c.IsUnanimous, TrustedPosition: c.TrustedPosition,
		ClaimTrustedPosition: c.ClaimTrustedPosition, AwaitsRestore: c.AwaitsRestore, LossId: c.LossId,
	}
}

func addLearner(c *configuration, id NodeID) *configuration {
	next := newSuccessor(c)
	next.Members = append(slices.Clone(c.Members), &storagepb.Member{Node: id, JoinGeneration: next.Generation})
	slices.SortFunc(next.Members, func(a, b *storagepb.Member) int { return cmp.Compare(a.Node, b.Node) })
	return next
}

func removeLearner(c *configuration, id NodeID) *configuration {
	next := newSuccessor(c)
	next.Members = slices.DeleteFunc(slices.Clone(c.Members), func(member *storagepb.Member) bool { return member.Node == id })
	return next
}

// enterJoint returns the joint configuration that leads from c's voters to voters, and keeps the size of a quorum.
func enterJoint(c *configuration, voters []NodeID) *configuration {
	next := newSuccessor(c)
	next.Voters, next.OutgoingVoters = slices.Sorted(slices.Values(voters)), c.Voters
	//mutation:five.quorumSize replace len(voters) == defaultReplicaCount => false
	next.IsUnanimous = len(voters) == defaultReplicaCount && c.GetVoterSet().GetReplicaCount() == maxReplicaCount
	next.IsOutgoingUnanimous = c.IsUnanimous
	return next
}
