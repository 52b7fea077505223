package storagepb

// VoterSet is one side of a configuration.
type VoterSet struct {
	Nodes []uint64
	// IsUnanimous means that a quorum needs all Nodes, which are three of five replicas.
	IsUnanimous bool
}

// GetVoterSet returns the incoming side.
func (x *Configuration) GetVoterSet() VoterSet { return VoterSet{x.Voters, x.IsUnanimous} }

// GetOutgoingVoterSet returns GetVoterSet unless the configuration is joint.
func (x *Configuration) GetOutgoingVoterSet() VoterSet {
	if !x.IsJoint() {
		return x.GetVoterSet()
	}
	return VoterSet{x.OutgoingVoters, x.IsOutgoingUnanimous}
}

// HasQuorum reports whether the selected nodes are a quorum of both sides.
func (x *Configuration) HasQuorum(isSelected func(node uint64) bool) bool {
	return x.GetVoterSet().HasQuorum(isSelected) && (!x.IsJoint() || x.GetOutgoingVoterSet().HasQuorum(isSelected))
}

// GetMinQuorumSize returns the least number of disks that have each commit of this generation and the adjacent ones.
func (x *Configuration) GetMinQuorumSize() int {
	return min(x.GetVoterSet().GetQuorumSize(), x.GetOutgoingVoterSet().GetQuorumSize())
}

// GetQuorumSize returns the number of voters that an election or a commit needs.
func (s VoterSet) GetQuorumSize() int {
	if s.IsUnanimous {
		return len(s.Nodes)
	}
	return len(s.Nodes)/2 + 1
}

// GetReplicaCount returns the number of voters when none is demoted.
func (s VoterSet) GetReplicaCount() int { return 2*s.GetQuorumSize() - 1 }

// IsComplete reports whether no voter is demoted.
func (s VoterSet) IsComplete() bool { return len(s.Nodes) == s.GetReplicaCount() }

// HasQuorum reports whether the selected voters can commit an entry by themselves. Otherwise the remaining voters
// intersect every quorum.
func (s VoterSet) HasQuorum(isSelected func(node uint64) bool) bool {
	selectedCount := 0
	for _, node := range s.Nodes {
		if isSelected(node) {
			selectedCount++
		}
	}
	return selectedCount >= s.GetQuorumSize()
}
