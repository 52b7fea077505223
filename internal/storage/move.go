package storage

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// movePlanner selects the configurations that a replica proposes while it leads.
type movePlanner struct{ replica *replica }

// advanceMove proposes the next configuration on the way to the assigned voters, one at a time. A ready
// leader has committed an entry of its own term, as Raft requires before a change.
func (m *movePlanner) advanceMove() {
	r := m.replica
	l := r.leadership
	if !r.isReadyLeader() || l.isEvaluating || l.configurationIndex > r.log.applied.Index {
		return
	}
	next := m.planConfiguration()
	if next == nil {
		return
	}
	next.Members = r.disks.listMembers(next)
	p := l.newProposal(r.log.last.Index)
	next.Position = storagepb.EncodePosition(position{Index: p.index, Term: l.term})
	if r.raft.Propose(encodeConfiguration(next)) == nil {
		l.proposals, l.configurationIndex = append(l.proposals, p), p.index
	}
}

// planConfiguration returns the next configuration, or nil if there is nothing to do yet.
func (m *movePlanner) planConfiguration() *configuration {
	r := m.replica
	c, version := r.configuration, r.incarnation.placement.getVersion()
	switch {
	case c.IsJoint() && slices.Contains(c.Voters, r.incarnation.config.NodeID):
		return newSuccessor(c)
	case c.IsJoint():
		if r.handovers.isHandoverAllowed() {
			r.handovers.startHandover(r.handovers.findSuccessor())
		}
		return nil
	case version < c.PlacementVersion:
		return m.planVoterChange(c.Voters) // An old table moves nothing, but nodes still fail and return.
	}
	if next := m.planTrustedPosition(); next != nil {
		return next
	}
	assigned := r.getAssignedNodes()
	needsChange := func(id NodeID) bool { return !c.IsVoter(id) || m.canDemote(id, false) }
	if r.description.IsStable && len(assigned) == len(c.Voters) && !slices.ContainsFunc(assigned, needsChange) {
		return nil
	}
	next := cmp.Or(m.planReplicaCount(assigned), m.planVoterChange(assigned), m.planLearnerChange(assigned))
	if next != nil {
		next.PlacementVersion = version
	} else if m.isReplacementSilent() && r.handovers.isHandoverAllowed() {
		r.handovers.planHandover(r.handovers.findSuccessor())
	}
	return next
}

// planReplicaCount changes between three and five voters in one step. With four, the loss of a zone could stop the shard.
func (m *movePlanner) planReplicaCount(assigned []NodeID) *configuration {
	c := m.replica.configuration
	isMissing := func(id NodeID) bool { return findMember(c, id) == nil }
	if len(assigned) == c.GetVoterSet().GetReplicaCount() || slices.ContainsFunc(assigned, isMissing) || !m.canBecomeVoters(assigned) {
		return nil
	}
	next := enterJoint(c, assigned)
	next.IsUnanimous = false
	return next
}

// planVoterChange promotes a learner, demotes a voter, or both. A quorum keeps its size.
func (m *movePlanner) planVoterChange(assigned []NodeID) *configuration {
	r := m.replica
	c := r.configuration
	var candidates [][]NodeID
	learners, unassigned := r.description.Learners, subtractNodes(c.Voters, assigned)
	if !c.GetVoterSet().IsComplete() {
		// Any further voter is better than none.
		for _, id := range slices.Concat(assigned, learners) {
			if slices.Contains(learners, id) && !m.isBlockingMove(r.findPeer(id)) {
				candidates = append(candidates, append(slices.Clone(c.Voters), id))
			}
		}
	} else {
		for _, leaving := range unassigned {
			remaining := subtractNodes(c.Voters, []NodeID{leaving})
			for _, id := range learners {
				if slices.Contains(assigned, id) {
					candidates = append(candidates, append(slices.Clone(remaining), id))
				}
			}
		}
	}
	for _, id := range c.Voters {
		if len(c.Voters) > c.GetVoterSet().GetQuorumSize() && m.canDemote(id, slices.Contains(unassigned, id)) {
			candidates = append(candidates, subtractNodes(c.Voters, []NodeID{id}))
		}
	}
	if index := slices.IndexFunc(candidates, m.canBecomeVoters); index >= 0 {
		return enterJoint(c, candidates[index])
	}
	return nil
}

// planLearnerChange adds an assigned node, or removes a learner whose copy is no longer needed.
func (m *movePlanner) planLearnerChange(assigned []NodeID) *configuration {
	r := m.replica
	c := r.configuration
	missing, unassigned := r.listAssignedNonMembers(), subtractNodes(r.description.Learners, assigned)
	if len(missing) > 0 && len(c.Members) < max(len(assigned), len(c.Voters))+maxExtraMemberCount {
		return addLearner(c, missing[0])
	}
	hasFullRedundancy := c.GetVoterSet().IsComplete() && m.areCurrent(c.Voters)
	if len(unassigned) == 0 || (!hasFullRedundancy && len(missing) == 0) {
		return nil
	}
	return removeLearner(c, slices.MinFunc(unassigned, func(a, b NodeID) int {
		return cmp.Compare(r.getSuccessorMatch(r.findPeer(a)), r.getSuccessorMatch(r.findPeer(b)))
	}))
}

// canBecomeVoters requires that each new voter is current, and so are all of up to three voters. That is a quorum, and
// it lets five voters replace one of two dead nodes.
func (m *movePlanner) canBecomeVoters(voters []NodeID) bool {
	current := slices.DeleteFunc(slices.Clone(voters), func(id NodeID) bool { return !m.areCurrent([]NodeID{id}) })
	//mutation:five.twoDeadVoters replace defaultReplicaCount => maxReplicaCount
	return len(current) >= min(len(voters), defaultReplicaCount) &&
		m.areCurrent(subtractNodes(voters, m.replica.configuration.Voters))
}

// areCurrent reports whether all nodes are live, near the end of the log, and have synced the current configuration.
func (m *movePlanner) areCurrent(nodes []NodeID) bool {
	r := m.replica
	// The position of a forced configuration may be beyond the log of the leader that was elected under it.
	index := max(min(r.configuration.Position.GetIndex(), r.log.applied.Index), 1)
	return !slices.ContainsFunc(nodes, func(id NodeID) bool {
		if peer := r.findPeer(id); peer != nil {
			return r.getSuccessorMatch(peer) < index
		}
		return r.synced.Index < index
	})
}

// getAssignedNodes returns the nodes that the table assigns to the shard, with the preferred leader first.
func (r *replica) getAssignedNodes() []NodeID {
	if table := r.incarnation.placement; table != nil {
		return table.Shards[r.shard].Replicas
	}
	return r.incarnation.config.Replicas[r.shard]
}

func (r *replica) listAssignedNonMembers() []NodeID {
	return slices.DeleteFunc(slices.Clone(r.getAssignedNodes()), func(id NodeID) bool {
		return id == r.incarnation.config.NodeID || r.findPeer(id) != nil
	})
}

// updateProgress refreshes what a leader's status reports of its peers.
func (r *replica) updateProgress() {
	described := make([]ReplicaProgress, len(r.peers))
	for index, peer := range r.peers {
		progress, isLive := r.getProgress(peer)
		described[index] = ReplicaProgress{Node: peer.session.peer, IsLive: isLive, IsCurrent: r.getSuccessorMatch(peer) > 0, MatchIndex: progress.Match}
		if peer.transfer != nil {
			described[index].SnapshotBytes = peer.transfer.acknowledgedBytes.Load()
		}
	}
	r.leadership.progress = described
	r.updateQuorumMonitor()
}
