package storagepb

import "slices"

// IsJoint reports whether a quorum needs majorities of two sets of voters.
func (x *Configuration) IsJoint() bool { return len(x.OutgoingVoters) > 0 }

// HasTwoVoters reports whether every quorum consists of the same two nodes.
func (x *Configuration) HasTwoVoters() bool { return len(x.Voters) == 2 && !x.IsJoint() }

// IsVoter includes both sides of a joint configuration.
func (x *Configuration) IsVoter(node uint64) bool {
	return slices.Contains(x.Voters, node) || slices.Contains(x.OutgoingVoters, node)
}

// InheritsLog reports whether the configuration starts a history from the logs of its voters.
func (x *Configuration) InheritsLog() bool {
	return x.Generation == x.HistoryId && x.Position.GetIndex() > 0
}

// GetTrustedPositionWithClaims returns the trusted position of a replica that checks its disk ID, or nil without the setting.
func (x *Configuration) GetTrustedPositionWithClaims() *LogPosition {
	if x.TrustedPosition != nil && x.ClaimTrustedPosition != nil {
		return x.ClaimTrustedPosition
	}
	return x.TrustedPosition
}
