package node

import (
	"context"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/protocol/record"
)

func (n *Node) getCertificateStatus() *adminpb.CertificateStatus {
	material := n.transport.GetCredentials()
	status := &adminpb.CertificateStatus{Issuer: material.IssuerFingerprint, TrustedAuthorities: material.TrustedFingerprints, OutdatedPeers: map[string]uint32{}}
	for _, peer := range n.transport.ListOutdatedPeers() {
		status.OutdatedPeers[peer.String()]++
	}
	return status
}

// getKeyStatus returns nil if key is empty, or if no agent of this node owns its shard.
func (n *Node) getKeyStatus(ctx context.Context, key string) *adminpb.KeyStatus {
	if key == "" {
		return nil
	}
	description, isOwner := n.agents.DescribeKey(ctx, record.GetKeyShard(key, n.config.Cluster.ShardCount), key)
	if !isOwner {
		return nil
	}
	status := &adminpb.KeyStatus{
		BlockerCount: uint32(description.BlockerCount), WaitingWriteCount: uint32(description.WaitingWriteCount), WritesPerSecond: uint32(description.WritesPerSecond),
	}
	for _, blocker := range description.Blockers {
		status.Blockers = append(status.Blockers, &adminpb.KeyBlocker{
			TransactionId: blocker.ID.String(), Kind: blocker.Kind, StatusShard: uint32(blocker.ID.GetShard(n.config.Cluster.ShardCount)),
			AgeSeconds: blocker.Age.Seconds(), IsStatusUnreachable: blocker.IsStatusUnreachable,
		})
	}
	return status
}
