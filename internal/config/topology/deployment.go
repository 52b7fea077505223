package topology

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// DeploymentID distinguishes a cluster from a copy of its files that runs at other addresses. It holds a hash
// of the address of each of the nodes with the lowest IDs. Removed nodes count, so that no change of membership
// affects it. An element is zero if the address is unknown: earlier releases erased that of a removed node.
type DeploymentID [DefaultReplicaCount]uint64

// Deployment is the DeploymentID of a process, and what that process compares others with.
type Deployment struct {
	ID DeploymentID
	// knownHashes covers the current and former addresses, and memberHashes those of the nodes that are not removed.
	knownHashes, memberHashes []uint64
}

// GetDeployment returns the Deployment of a process with config.
func (p *Placement) GetDeployment(config *Config) (deployment Deployment) {
	for index, node := range p.table.Nodes[:min(len(p.table.Nodes), DefaultReplicaCount)] {
		configured, _ := config.GetStorageNode(node.Id) // The address is empty if config does not list the node.
		current := selectAddress(node, configured.Address)
		if current == "" {
			continue
		}
		for _, address := range append(slices.Clip(node.FormerAddresses), current) {
			hash := xxhash.Sum64String(fmt.Sprint(node.Id, "@", address))
			deployment.ID[index], deployment.knownHashes = hash, append(deployment.knownHashes, hash)
			if node.State != topologypb.Node_REMOVED {
				deployment.memberHashes = append(deployment.memberHashes, hash)
			}
		}
	}
	return deployment
}

// MatchesAll reports whether other has no address that contradicts d.
func (d Deployment) MatchesAll(other DeploymentID) bool {
	for index, hash := range other {
		if hash != 0 && d.ID[index] != 0 && !slices.Contains(d.knownHashes, hash) {
			return false
		}
	}
	return true
}

// Overlaps reports whether MatchesAll holds, or other has the address of a member. That of a removed node
// proves nothing, since a copy has no reason to change it.
func (d Deployment) Overlaps(other DeploymentID) bool {
	return d.MatchesAll(other) || slices.ContainsFunc(other[:], func(hash uint64) bool { return slices.Contains(d.memberHashes, hash) })
}
