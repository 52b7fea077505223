package topology

import (
	"cmp"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// A shard has one of these two numbers of replicas. Five tolerate two faults instead of one. They are not the default
// because of their cost, which journal/five-replicas.md measures.
const (
	DefaultReplicaCount = 3
	MaxReplicaCount     = 5
)

// FiveReplicasFeature gates a change of Settings.ReplicaCount. Release 0.4.0 cannot read the configuration file of a
// cluster that starts with five.
var FiveReplicasFeature = version.Feature{Name: "--replica-count 5", Version: 5}

// CheckReplicaCount returns an error that names the parameter unless replicaCount is supported.
func CheckReplicaCount(name string, replicaCount int) error {
	if replicaCount != DefaultReplicaCount && replicaCount != MaxReplicaCount {
		return fmt.Errorf("%s %d is neither %d nor %d", name, replicaCount, DefaultReplicaCount, MaxReplicaCount)
	}
	return nil
}

// EncodeReplicaCount returns 0 for the default, which files and tables omit so that release 0.4.0 reads them.
func EncodeReplicaCount(replicaCount int) int {
	if replicaCount == DefaultReplicaCount {
		return 0
	}
	return replicaCount
}

// GetInitialReplicaCount returns the number of replicas with which the cluster was created.
func (c *Config) GetInitialReplicaCount() int { return cmp.Or(c.ReplicaCount, DefaultReplicaCount) }

// GetReplicaCount returns the number of replicas that every shard of table should have.
func GetReplicaCount(table *topologypb.Table) int {
	return cmp.Or(int(table.Settings.GetReplicaCount()), DefaultReplicaCount)
}

// IsResizing reports whether the move of shard changes its replica count.
func IsResizing(shard *topologypb.Shard) bool { return shard.Move != nil && shard.Move.Source == 0 }

// ListMoveTargets returns the desired replicas to which the move of shard, if it has one, copies its data.
func ListMoveTargets(shard *topologypb.Shard) (targets []NodeID) {
	if IsResizing(shard) {
		targets = slices.Clip(shard.Replicas[DefaultReplicaCount:])
	}
	if target := shard.Move.GetTarget(); target != 0 && !slices.Contains(targets, target) {
		targets = append(targets, target)
	}
	return targets
}
