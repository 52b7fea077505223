package storage

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// absentVoterID is a fourth voter that only Raft knows, and that never answers. Three unanimous voters then need each other.
const absentVoterID NodeID = 1 << 62

func listRaftVoters(nodes []NodeID, isUnanimous bool) []NodeID {
	//mutation:five.absentVoter false
	if isUnanimous {
		return append(slices.Clip(nodes), absentVoterID)
	}
	return nodes
}

func newConfState(c *configuration) *raftpb.ConfState {
	_, learners := splitMembers(c)
	return &raftpb.ConfState{
		Voters: listRaftVoters(c.Voters, c.IsUnanimous), VotersOutgoing: listRaftVoters(c.OutgoingVoters, c.IsOutgoingUnanimous),
		Learners: learners, LearnersNext: subtractNodes(c.OutgoingVoters, c.Voters),
	}
}

// reconfigureRaft passes through other configurations unless next directly follows previous. That is
// harmless on a follower.
func reconfigureRaft(node *raft.RawNode, previous, next *configuration) {
	if previous.IsJoint() {
		node.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
	base := next.GetOutgoingVoterSet()
	baseVoters := listRaftVoters(base.Nodes, base.IsUnanimous)
	for _, id := range subtractNodes(baseVoters, listRaftVoters(previous.Voters, previous.IsUnanimous)) {
		changeRaftMember(node, raftpb.ConfChangeAddNode, id)
	}
	if previous.IsUnanimous && !base.IsUnanimous {
		changeRaftMember(node, raftpb.ConfChangeRemoveNode, absentVoterID)
	}
	for _, member := range next.Members {
		if !slices.Contains(baseVoters, member.Node) {
			changeRaftMember(node, raftpb.ConfChangeAddLearnerNode, member.Node)
		}
	}
	for _, member := range previous.Members {
		if findMember(next, member.Node) == nil {
			changeRaftMember(node, raftpb.ConfChangeRemoveNode, member.Node)
		}
	}
	if !next.IsJoint() {
		return
	}
	joint := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, id := range listRaftVoters(next.Voters, next.IsUnanimous) {
		joint.Changes = append(joint.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
	if base.IsUnanimous && !next.IsUnanimous {
		joint.Changes = append(joint.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(absentVoterID)})
	}
	for _, id := range subtractNodes(base.Nodes, next.Voters) {
		joint.Changes = append(joint.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &id})
	}
	node.ApplyConfChange(joint)
}

func changeRaftMember(node *raft.RawNode, change raftpb.ConfChangeType, id NodeID) {
	node.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
}
