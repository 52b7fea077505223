package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
)

// listStorageNodes returns the nodes of cluster.yaml that have not been removed, and each later member that has a directory storage-N.
func (c *Cluster) listStorageNodes() []topology.Node {
	nodes, newest := slices.Clone(c.Config.StorageNodes), topology.NewPlacement(c.Config)
	entries, _ := os.ReadDir(c.Directory) // The caller has just written to it.
	for _, entry := range entries {
		if cached, err := placement.ReadCache(filepath.Join(c.Directory, entry.Name())); err == nil && cached.GetVersion() > newest.GetVersion() {
			newest = cached
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool {
		_, err := newest.GetNode(node.ID)
		return err != nil
	})
	for _, node := range newest.GetNodes() {
		_, lookupErr := c.Config.GetStorageNode(node.ID)
		if lookupErr != nil && slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == fmt.Sprint("storage-", node.ID) }) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// AddStorageNode is admin.Client.AddNode on a free port. It starts the node and appends it to
// StorageNodes, so it must not run concurrently with other uses of the Cluster.
func (c *Cluster) AddStorageNode(ctx context.Context, zone string, replacedID topology.NodeID) (*Node, error) {
	addresses, err := c.chooseAddresses(0, 1)
	if err != nil {
		return nil, err
	}
	entry, err := c.admin.AddNode(ctx, topology.Node{Address: addresses[0], Zone: zone}, replacedID)
	if err != nil {
		return nil, err
	}
	return c.StartStorageNode(entry)
}

// StartStorageNode is the second half of AddStorageNode, for an entry that is already a member.
func (c *Cluster) StartStorageNode(entry topology.Node) (*Node, error) {
	node := c.newStorageNode(entry)
	if err := node.Start(); err != nil {
		return nil, err
	}
	c.StorageNodes = append(c.StorageNodes, node)
	return node, nil
}
