package storage

import (
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Placement.AssumesNoDiskRollback takes effect through a configuration of each shard. So replicas that exchange
// reports agree on it, and neither an old table nor an old disk can enable it against a later configuration.

// NoDiskRollbackFeature gates Placement.AssumesNoDiskRollback.
var NoDiskRollbackFeature = version.Feature{Name: "--assume-no-disk-rollback", Version: 5}

// planTrustedPosition returns the configuration that applies the table's setting and the disk claims, or nil if the current one does.
func (m *movePlanner) planTrustedPosition() *configuration {
	r, table, current := m.replica, m.replica.incarnation.placement, m.replica.configuration.TrustedPosition
	isEnabled := table != nil && table.AssumesNoDiskRollback && len(r.peers) > 0
	withClaims := r.configuration.GetTrustedPositionWithClaims()
	//mutation:intact.revocation false
	isUnclaimed := current != nil && withClaims.DecodePosition() == r.leadership.unclaimedPosition
	//mutation:claim.revocation false 2,3 of 3
	isRevoked := isUnclaimed || (current != nil && current.DecodePosition() == r.leadership.revokedPosition)
	//mutation:intact.version false
	if !r.incarnation.config.VersionGate.PermitsFeature(NoDiskRollbackFeature) {
		return nil
	}
	if isEnabled == (current != nil) && !isRevoked {
		//mutation:claim.publication false
		if r.disks.hasUnpublishedClaim() {
			return newSuccessor(r.configuration)
		}
		return nil
	}
	next := newSuccessor(r.configuration)
	next.PlacementVersion, next.TrustedPosition, next.ClaimTrustedPosition = table.getVersion(), nil, nil
	if isEnabled {
		next.TrustedPosition = storagepb.EncodePosition(position{Index: r.log.last.Index + 1, Term: r.leadership.term})
	}
	//mutation:claim.earlierPosition false
	if isEnabled && !isUnclaimed {
		next.ClaimTrustedPosition = withClaims
	}
	return next
}

// recordRejection ends the trust in the former disk of a voter that rejects an append because its log is empty. That
// disk may merely be unmounted, and is old by the time at which it returns. A disk claim does not replace this,
// because that disk and its peers may run release 0.5.0, which ignores claims.
func (l *leadership) recordRejection(peer *replicaPeer, rejection *storagepb.RaftMessage, c *configuration) {
	if l != nil && peer.isVoter && rejection.RejectHint == 0 && !peer.hasEmptyLog {
		peer.hasEmptyLog, l.revokedPosition = true, c.TrustedPosition.DecodePosition()
		if !peer.hasClaimedDisk {
			l.unclaimedPosition = c.GetTrustedPositionWithClaims().DecodePosition()
		}
	}
}
