package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A machine that returns after its node has run on another one has an old disk, and sync records that match it. So with a
// TrustedPosition, a replica whose disk is unverified claims a new disk ID, which every voter syncs before its report counts.
// Any quorum of the former disk then has a voter that expects another ID. A leader passes the claims on to later voters through
// the configuration. journal/bug-unmounted-volume-loses-write.md has the argument.

// claimGenerationCount is the lifetime of a claim. The next configuration may have been proposed before it, but not the second.
const claimGenerationCount = 2

// diskClaims is replaced, never modified. It has at most one element per node.
type diskClaims []*storagepb.DiskClaim

// getExpectedID returns the disk ID with which node is intact in c, or zero for any.
func (claims diskClaims) getExpectedID(c *configuration, node NodeID) uint64 {
	for _, claim := range claims {
		//mutation:claim.expiry true 2 of 2
		if claim.Node == node && c.Generation < claim.Generation+claimGenerationCount {
			return claim.DiskId
		}
	}
	return findMember(c, node).GetDiskId()
}

// diskRegistry holds the disk IDs that one replica knows.
type diskRegistry struct {
	replica *replica
	// claimedID is zero unless this incarnation has made a claim. It becomes storedID once the replica has caught up.
	claimedID, storedID uint64
	// syncedClaims are the claims on the disk.
	claims, syncedClaims diskClaims
}

// claimIfJoined precedes each request and each use of a report. Any other replica claims only once its reports would let it
// join, so that a start on a wrong directory that merely waits does not revoke the intact one.
func (d *diskRegistry) claimIfJoined() {
	//mutation:claim.whileWaiting true
	if d.replica.raft != nil {
		d.claimUnlessIntact()
	}
}

// claimUnlessIntact reports whether it has made a claim, after which the replica needs new reports.
func (d *diskRegistry) claimUnlessIntact() bool {
	r := d.replica
	if r.configuration.TrustedPosition == nil || r.recovery.IsCaughtUp || d.claimedID != 0 ||
		recovery.IsAssumedIntact(r.configuration, r.recovery.NewReport(r.describeLog())) {
		return false
	}
	d.claimedID, r.recovery.IsDiskVerified = r.incarnation.id, false
	for _, peer := range r.peers {
		//mutation:claim.earlierReports skip
		peer.report = nil // Its sender has not stored the claim.
	}
	return true
}

// storeClaim has no effect if diskID is zero.
func (d *diskRegistry) storeClaim(node NodeID, diskID uint64) {
	r := d.replica
	if diskID == 0 || r.configuration.TrustedPosition == nil || diskID == d.claims.getExpectedID(r.configuration, node) {
		return
	}
	d.claims = slices.DeleteFunc(slices.Clone(d.claims), func(claim *storagepb.DiskClaim) bool { return claim.Node == node || r.findPeer(claim.Node) == nil })
	d.claims = append(d.claims, &storagepb.DiskClaim{Node: node, DiskId: diskID, Generation: r.configuration.Generation})
	r.recovery.ClaimCount++
	//mutation:durable.confirmedClaim skip
	r.recovery.mayAcknowledge = true
	r.writeMetadata()
}

// completeReport stores the claim of a request by peer.
func (d *diskRegistry) completeReport(report *recovery.Report, peer *replicaPeer, request *storagepb.ConfigurationNotice) {
	r := d.replica
	if r.configuration.TrustedPosition == nil {
		return
	}
	peer.hasClaimedDisk = peer.hasClaimedDisk || request.ClaimedDiskId != 0
	d.storeClaim(peer.session.peer, request.ClaimedDiskId)
	//mutation:claim.sync replace d.syncedClaims => d.claims
	report.ExpectedDiskId = new(d.syncedClaims.getExpectedID(r.configuration, peer.session.peer))
	if r.recovery.IsCaughtUp {
		report.DiskId = d.storedID
	}
}

// verifyReport reports whether a recovering replica may use a report of its generation. Releases before 0.5.1 store no claims.
func (d *diskRegistry) verifyReport(peer *replicaPeer, report *recovery.Report) bool {
	r := d.replica
	if r.configuration.TrustedPosition == nil || (!peer.isVoter && d.claimedID == 0) {
		return true
	}
	expectedID := findMember(r.configuration, r.incarnation.config.NodeID).GetDiskId()
	if report.ExpectedDiskId != nil {
		expectedID = *report.ExpectedDiskId
	}
	//mutation:claim.formerDisk false
	if expectedID != 0 && expectedID != d.storedID {
		r.recovery.IsDiskVerified = false
	}
	if d.claimIfJoined(); d.claimedID == 0 {
		return true
	}
	//mutation:claim.inheritance skip
	d.storeClaim(peer.session.peer, report.DiskId) // This disk may lack earlier claims.
	//mutation:claim.confirmation true
	return report.ExpectedDiskId == nil || expectedID == d.claimedID
}

// listMembers returns the members of next, a configuration that the replica is about to propose, with their disk IDs.
func (d *diskRegistry) listMembers(next *configuration) []*storagepb.Member {
	r := d.replica
	members := make([]*storagepb.Member, len(next.Members))
	for index, member := range next.Members {
		members[index] = &storagepb.Member{Node: member.Node, JoinGeneration: member.JoinGeneration}
		if next.TrustedPosition != nil && r.configuration.TrustedPosition != nil {
			//mutation:claim.configuration replace d.getExpectedID(member.Node) => d.getExpectedID(member.Node) * 0
			members[index].DiskId = d.getExpectedID(member.Node)
		}
	}
	return members
}

func (d *diskRegistry) getExpectedID(node NodeID) uint64 {
	r := d.replica
	if node == r.incarnation.config.NodeID && d.storedID != 0 {
		return d.storedID
	}
	return d.claims.getExpectedID(r.configuration, node)
}

// hasUnpublishedClaim reports whether the configuration lacks the disk ID of a member.
func (d *diskRegistry) hasUnpublishedClaim() bool {
	c := d.replica.configuration
	return c.TrustedPosition != nil && slices.ContainsFunc(c.Members, func(member *storagepb.Member) bool { return member.DiskId != d.getExpectedID(member.Node) })
}
