package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A shard stays down if the voters that have lost their data could have committed an entry among themselves. An
// operator ends that, and the wait for a node that never returns, by forcing a configuration.
// journal/storage-lost-replicas.md has the argument.

// minForcedGenerationStep exceeds the number of configurations that the lost replicas can have committed alone.
const minForcedGenerationStep = 1 << 20

// isIncomplete reports whether the replica knows that its log may lack entries that it has acknowledged.
// An old copy of a disk usually does not know.
func (r *replica) isIncomplete() bool {
	c, last := r.configuration, r.log.last
	switch {
	case r.isVoter && hasTwoVoters(c) && comparePositions(last, decodePosition(c.Position)) < 0:
		return true // That entry needed the acknowledgments of both voters.
	case r.recovery.isCaughtUp:
		return false
	case last.Index == 0 && (r.log.term == 0 || c.Generation > 0):
		return true // An empty log with a term is intact during the first election.
	default:
		return comparePositions(last, r.recovery.rebuildFloor) < 0
	}
}

// hasIncompleteQuorum requires the reports of all voters. In a joint configuration either side counts, since
// it commits alone in the previous or the next generation.
func (r *replica) hasIncompleteQuorum() bool {
	return slices.ContainsFunc([][]NodeID{r.configuration.Voters, r.configuration.OutgoingVoters}, func(voters []NodeID) bool {
		incompleteCount := 0
		for _, id := range voters {
			if peer := r.findPeer(id); (peer == nil && r.isIncomplete()) || (peer != nil && peer.report.GetIsIncomplete()) {
				incompleteCount++
			}
		}
		return incompleteCount > len(voters)/2
	})
}

// detectLostCommit reports whether a learner has applied an entry beyond floor and beyond this voter's log. All
// voters have then lost it, and this one records that it is incomplete. If both may be old copies, any entry of the
// learner counts, since it may not know that the entry is committed.
func (r *replica) detectLostCommit(floor position) bool {
	if !r.isRecoveringVoterOfTwo() {
		return false // The learner may merely have reported later than the voters.
	}
	other := r.getReport(r.findOtherVoter())
	hasCurrentVoter := r.recovery.isDiskCurrent || other.GetIsDiskCurrent() || other.GetIsCaughtUp()
	for _, peer := range r.peers {
		committed := decodePosition(r.getReport(peer).GetLast())
		if hasCurrentVoter {
			committed = decodePosition(r.getReport(peer).GetApplied())
		}
		if comparePositions(committed, floor) > 0 && comparePositions(committed, r.log.last) > 0 {
			r.setRebuildFloor(committed)
			return true
		}
	}
	return false
}

// setRebuildFloor precedes the first entry of a rebuild, so that a restart does not take a partial log for a complete one.
func (r *replica) setRebuildFloor(floor position) {
	if floor != r.recovery.rebuildFloor {
		r.recovery.rebuildFloor = floor
		r.writeUpdate(raftlog.Update{Metadata: r.encodeMetadata()})
	}
}

// ForcedConfiguration is the argument of Node.ForceConfiguration.
type ForcedConfiguration struct {
	Shard int
	// ExpectedGeneration is the Configuration.Generation on which the caller has based its decision.
	ExpectedGeneration uint64
	// SecondVoter is a running node. It keeps its replica if it has one.
	SecondVoter NodeID
	// RequestTime orders two forced configurations of which neither is based on the other. The later one wins.
	RequestTime time.Time
}

// ForceConfiguration makes this node and SecondVoter the only members of a shard, without a quorum. Writes that
// neither of them holds are lost. Every other node deletes its replica when it learns of the change, and the new
// leader adds the assigned nodes again. The caller selects the reachable replica with the most recent log.
func (n *Node) ForceConfiguration(ctx context.Context, request ForcedConfiguration) error {
	err := errors.New("the disk has failed")
	if inc := n.current.Load(); inc != nil {
		result := make(chan error, 1)
		inc.events.pushItem(func() { result <- inc.forceConfiguration(request) })
		select {
		case err = <-result:
		case <-inc.lifetime.Done():
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return fmt.Errorf("force the configuration of shard %d on node %d: %w", request.Shard, n.config.NodeID, err)
	}
	return nil
}

func (inc *incarnation) forceConfiguration(request ForcedConfiguration) error {
	r, voters := inc.replicas[uint32(request.Shard)], []NodeID{inc.config.NodeID, request.SecondVoter}
	switch {
	case !hasDistinctIDs(voters):
		return fmt.Errorf("parameter SecondVoter is %d, expected the ID of another node", request.SecondVoter)
	case r == nil || r.log.last.Index == 0:
		return errors.New("the node has no data of the shard")
	case r.configuration.Generation != request.ExpectedGeneration:
		return fmt.Errorf("generation is %d, expected %d", r.configuration.Generation, request.ExpectedGeneration)
	}
	slices.Sort(voters)
	previous := r.configuration
	next := &configuration{
		Generation: max(previous.Generation+minForcedGenerationStep, uint64(max(request.RequestTime.UnixMicro(), 0))),
		Position:   encodePosition(r.log.last), PlacementVersion: previous.PlacementVersion, Voters: voters,
	}
	for _, id := range voters {
		member := findMember(previous, id)
		if member == nil {
			member = &storagepb.Member{Node: id, JoinGeneration: next.Generation}
		}
		next.Members = append(next.Members, member)
	}
	inc.config.Logger.Warn("forced a configuration; writes that only the other replicas held are lost",
		"shard_id", r.shard, "generation", next.Generation, "voters", voters, "previous_voters", r.description.Voters)
	r.recovery.rebuildFloor = position{} // This log is now complete by definition. It is stored with next.
	inc.learnConfiguration(r.hosted, next)
	for _, member := range slices.Concat(previous.Members, next.Members) {
		if member.Node != inc.config.NodeID {
			inc.getSession(member.Node).sendNotice(r.hosted)
		}
	}
	return nil
}
