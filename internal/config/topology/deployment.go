package topology

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// DeploymentID distinguishes a cluster from a copy of its files that runs at other addresses. It holds a
// hash of the address of each of the nodes with the lowest IDs. A node that moves changes one element, and
// a copy of the cluster changes all. An element is zero if the address is unknown: earlier releases erased
// that of a removed node from the table.
type DeploymentID [ReplicaCount]uint64

// Deployment is the DeploymentID of a process, and the hashes that `node set-address` has replaced.
type Deployment struct {
	ID           DeploymentID
	formerHashes []uint64
}

// GetDeployment returns the Deployment of a process with config. Removed nodes count, so that no change of
// membership affects the result.
func (p *Placement) GetDeployment(config *Config) (deployment Deployment) {
	for index, node := range p.table.Nodes[:min(len(p.table.Nodes), ReplicaCount)] {
		hashAddress := func(address string) uint64 { return xxhash.Sum64String(fmt.Sprint(node.Id, "@", address)) }
		configured, _ := config.GetStorageNode(node.Id) // The address is empty if config does not list the node.
		if address := selectAddress(node, configured.Address); address != "" {
			deployment.ID[index] = hashAddress(address)
		}
		for _, address := range node.FormerAddresses {
			deployment.formerHashes = append(deployment.formerHashes, hashAddress(address))
		}
	}
	return deployment
}

// Includes reports whether other shares a current or former address with d, or may do so.
func (d Deployment) Includes(other DeploymentID) bool {
	return slices.Contains(d.ID[:], 0) || slices.ContainsFunc(other[:], func(hash uint64) bool {
		return hash == 0 || slices.Contains(d.ID[:], hash) || slices.Contains(d.formerHashes, hash)
	})
}
