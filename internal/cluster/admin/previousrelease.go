package admin

import "jubilee.example/jubilee/internal/cluster/admin/adminpb"

// newImpliedVersionStatus describes a node without NodeStatus.Version, which runs release 0.4.0.
func newImpliedVersionStatus() *adminpb.VersionStatus {
	return &adminpb.VersionStatus{Release: "0.4.0", MaxVersion: 4, MinNodeVersion: 4, ClusterVersion: 4}
}
