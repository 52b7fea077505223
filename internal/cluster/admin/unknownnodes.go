package admin

import (
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

// Without a controller, the newest table among the running nodes can be that of erased or old disks. Nodes that it omits
// may then hold the data that a command would give up.

// minUptime exceeds the time that a running node needs to replace a dead connection. An erased node
// learns of added nodes only when they connect.
const minUptime = 5 * time.Second

func (s *ClusterStatus) hasController() bool {
	return slices.ContainsFunc(s.Nodes, func(node NodeReport) bool { return node.Status.GetController() != nil })
}

// listUnknownNodes returns the nodes for which `jubilee node add` has issued a certificate, and which placement omits.
func listUnknownNodes(cluster *topology.Config, placement *topology.Placement) []topology.NodeID {
	return slices.DeleteFunc(credentials.ListStorageCertificates(cluster), func(node topology.NodeID) bool {
		return topology.FindNode(placement.GetTable(), node) != nil
	})
}

func (s *ClusterStatus) addUnknownNodes(cluster *topology.Config, placement *topology.Placement) {
	if cluster.Store == nil && s.ReachableNodeCount > 0 && !s.hasController() {
		s.unknownNodes = listUnknownNodes(cluster, placement)
	}
	for _, node := range s.Nodes {
		if len(s.unknownNodes) > 0 && node.Status.GetBootstrapError() != "" {
			node.Status.BootstrapError = fmt.Sprintf("no known replica has data; waiting for nodes %v", s.unknownNodes)
		}
	}
}

func (s *ClusterStatus) describeUnknownNodes() string {
	return fmt.Sprintf("nodes %v have certificates and may hold the data, but no running node knows them: start them. "+
		"If the data of one is lost, delete its storage-ID.crt and storage-ID.key from this credentials directory", s.unknownNodes)
}

// checkUnknownNodes returns an error while nodes that the table omits may exist.
func (s *ClusterStatus) checkUnknownNodes() error {
	for _, node := range s.Nodes {
		if node.Status != nil && node.Status.UptimeSeconds < minUptime.Seconds() {
			return fmt.Errorf("node %d has run for less than %s", node.ID, minUptime)
		}
	}
	if len(s.unknownNodes) > 0 {
		return fmt.Errorf("%w: %s", ErrRefused, s.describeUnknownNodes())
	}
	return nil
}

// checkUnnamedNodes refuses the loss of a majority while a node outside lostNodes may know that the shard has moved.
func (s *ClusterStatus) checkUnnamedNodes(outage *ShardOutage, lostNodes []topology.NodeID) error {
	if s.hasController() || (len(outage.listLostNodes()) < outage.quorumSize && len(s.unknownNodes) == 0) {
		return nil
	}
	if err := s.checkUnknownNodes(); err != nil {
		return err
	}
	for _, node := range s.Nodes {
		if node.Status == nil && !node.IsDead && !slices.Contains(lostNodes, node.ID) {
			return fmt.Errorf("%w: node %d is down, and may have a newer placement table and newer data: start it, or name it too", ErrRefused, node.ID)
		}
	}
	return nil
}
