// Package topology describes a cluster: its configuration file, cluster.yaml, and the placement of
// shard replicas on storage nodes.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

const (
	// FormatVersion is the version of cluster.yaml.
	FormatVersion = 1
	// FileName is the conventional name of the configuration file.
	FileName = "cluster.yaml"
	// MinIDRetention is the shortest supported Config.IDRetention.
	MinIDRetention = 5 * time.Second
	// MaxNodeID is the largest ID of a storage node or coordinator.
	MaxNodeID = 1<<16 - 1

	maxSeedCount = 32
)

// NodeID identifies a storage node or a coordinator. Each kind has its own IDs, from 1 to MaxNodeID.
type NodeID = uint32

// Config is the content of cluster.yaml. It holds no secrets.
type Config struct {
	FormatVersion int `yaml:"format_version"`
	// ClusterID is a UUID in canonical form.
	ClusterID  string `yaml:"cluster_id"`
	ShardCount int    `yaml:"shard_count"`
	// PlacementVersion selects the function that places the shards on StorageNodes. 0 means 1.
	PlacementVersion int `yaml:"placement_version,omitempty"`
	// ReplicaCount is the number of replicas with which the cluster was created. 0 means DefaultReplicaCount.
	ReplicaCount int `yaml:"replica_count,omitempty"`
	// IDRetention is how long the outcome of a transaction ID stays available.
	IDRetention time.Duration `yaml:"id_retention"`
	// CredentialsDirectory holds the files of package credentials. In the file it is absolute or
	// relative to the file's directory; Load resolves it.
	CredentialsDirectory string `yaml:"credentials_directory"`
	// Seeds holds addresses of storage nodes, which a process asks for the placement table.
	Seeds []string `yaml:"seeds,omitempty"`
	// StorageNodes lists the nodes with which the cluster was created. It may be empty if Seeds is not.
	StorageNodes []Node `yaml:"storage_nodes,omitempty"`
	Coordinators []Node `yaml:"coordinators,omitempty"`
	// Store is nil if the storage nodes hold the data.
	Store *Store `yaml:"store,omitempty"`
	// Tuning may differ between processes, and is read at their start.
	Tuning tuning.Values `yaml:"tuning,omitempty"`
	// AddressOverrides holds the addresses of storage nodes that have moved while the placement table cannot change.
	AddressOverrides map[NodeID]string `yaml:"-"`
}

// Node is a storage node or a coordinator.
type Node struct {
	ID NodeID `yaml:"id"`
	// Address is the host:port that other processes connect to.
	Address string `yaml:"address"`
	// ListenAddress is the host:port that the node binds, if it differs from Address.
	ListenAddress string `yaml:"listen_address,omitempty"`
	// Zone names the failure domain of a storage node. Placement separates nodes of one zone.
	Zone string `yaml:"zone,omitempty"`
}

// NewConfig returns the configuration of a new cluster, with a random ID. Nodes are numbered from 1
// in the order of their addresses. The caller validates the result.
func NewConfig(shardCount int, idRetention time.Duration, storageAddresses, coordinatorAddresses []string) *Config {
	return &Config{
		FormatVersion:        FormatVersion,
		ClusterID:            uuid.NewString(),
		ShardCount:           shardCount,
		IDRetention:          idRetention,
		CredentialsDirectory: "credentials",
		StorageNodes:         numberNodes(storageAddresses),
		Coordinators:         numberNodes(coordinatorAddresses),
	}
}

func numberNodes(addresses []string) (nodes []Node) {
	for index, address := range addresses {
		nodes = append(nodes, Node{ID: NodeID(index + 1), Address: address})
	}
	return nodes
}

// GetStorageNode returns the storage node with the given ID.
func (c *Config) GetStorageNode(id NodeID) (Node, error) {
	return findNode("storage_nodes", c.StorageNodes, id)
}

// GetCoordinator returns the coordinator with the given ID.
func (c *Config) GetCoordinator(id NodeID) (Node, error) {
	return findNode("coordinators", c.Coordinators, id)
}

func findNode(field string, nodes []Node, id NodeID) (Node, error) {
	for _, node := range nodes {
		if node.ID == id {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("%s has no node with id %d", field, id)
}

// GetListenAddress returns the address that the node binds.
func (n Node) GetListenAddress() string { return cmp.Or(n.ListenAddress, n.Address) }

// GetHost returns the host of the node's valid Address.
func (n Node) GetHost() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

// IsLoopback reports whether only processes on the same machine can reach the host:port address.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// Validate returns an error that names the first invalid field and its value.
func (c *Config) Validate() error {
	clusterID, err := uuid.Parse(c.ClusterID)
	replicaCount := c.GetInitialReplicaCount()
	replicaCountErr := CheckReplicaCount("replica_count", replicaCount)
	switch {
	case c.FormatVersion != FormatVersion:
		return newVersionError(c.FormatVersion)
	case err != nil || clusterID.String() != c.ClusterID:
		return fmt.Errorf("cluster_id %q is not a lowercase UUID", c.ClusterID)
	case c.ShardCount < 1 || c.ShardCount > hlc.MaxShardCount:
		return fmt.Errorf("shard_count %d is outside the range 1 to %d", c.ShardCount, hlc.MaxShardCount)
	case c.PlacementVersion < 0 || c.PlacementVersion > ZonedPlacementVersion:
		return fmt.Errorf("placement_version %d is outside the range 1 to %d", c.PlacementVersion, ZonedPlacementVersion)
	case c.IDRetention < MinIDRetention:
		return fmt.Errorf("id_retention %s is below the minimum %s", c.IDRetention, MinIDRetention)
	case c.CredentialsDirectory == "":
		return errors.New("credentials_directory is missing")
	case replicaCountErr != nil:
		return replicaCountErr
	case replicaCount != DefaultReplicaCount && c.Store != nil:
		return fmt.Errorf("replica_count %d has no effect with store, which holds the data", replicaCount)
	case len(c.StorageNodes) < replicaCount && (len(c.StorageNodes) > 0 || len(c.Seeds) == 0):
		return fmt.Errorf("storage_nodes has %d nodes, below the minimum %d", len(c.StorageNodes), replicaCount)
	}
	if err := cmp.Or(c.Store.validateFields(c.ShardCount), c.Tuning.Validate()); err != nil {
		return err
	}
	if len(c.Seeds) > maxSeedCount {
		return fmt.Errorf("seeds has %d addresses, above the limit %d", len(c.Seeds), maxSeedCount)
	}
	if c.Store != nil && len(c.Seeds) > 0 {
		return errors.New("seeds must be absent with store: a cluster with an outside store has a fixed membership")
	}
	for index, address := range c.Seeds {
		if !isValidAddress(address) || (Node{Address: address}).GetHost() == "" {
			return fmt.Errorf("seeds[%d] %q is not host:port with a port from 1 to 65535", index, address)
		}
	}
	addressUsers := map[string]string{}
	if err := validateNodes("storage_nodes", c.StorageNodes, addressUsers); err != nil {
		return err
	}
	return validateNodes("coordinators", c.Coordinators, addressUsers)
}

func newVersionError(version int) error {
	return fmt.Errorf("format_version %d is not supported: this release reads version %d", version, FormatVersion)
}

// validateNodes checks one list of nodes. addressUsers maps each address to the entry that has it.
func validateNodes(field string, nodes []Node, addressUsers map[string]string) error {
	idUsers := map[NodeID]string{}
	for index, node := range nodes {
		entry := fmt.Sprintf("%s[%d]", field, index)
		switch {
		case node.ID < 1 || node.ID > MaxNodeID:
			return fmt.Errorf("%s.id %d is outside the range 1 to %d", entry, node.ID, MaxNodeID)
		case idUsers[node.ID] != "":
			return fmt.Errorf("%s.id %d is also the id of %s", entry, node.ID, idUsers[node.ID])
		case !isValidAddress(node.Address) || node.GetHost() == "":
			return fmt.Errorf("%s.address %q is not host:port with a port from 1 to 65535", entry, node.Address)
		case addressUsers[node.Address] != "":
			return fmt.Errorf("%s.address %q is also the address of %s", entry, node.Address, addressUsers[node.Address])
		case !isValidAddress(node.GetListenAddress()):
			return fmt.Errorf("%s.listen_address %q is not host:port with a port from 1 to 65535", entry, node.ListenAddress)
		}
		idUsers[node.ID], addressUsers[node.Address] = entry, entry
	}
	return nil
}

func isValidAddress(address string) bool {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	hasInvalidCharacter := strings.ContainsFunc(host, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' })
	return splitErr == nil && parseErr == nil && port != 0 && !hasInvalidCharacter
}

// HasSameConnections reports whether a client that was opened with c also serves for other.
func (c *Config) HasSameConnections(other *Config) bool {
	return c.ClusterID == other.ClusterID && c.ShardCount == other.ShardCount && c.CredentialsDirectory == other.CredentialsDirectory &&
		slices.Equal(c.Seeds, other.Seeds) && slices.Equal(c.StorageNodes, other.StorageNodes)
}
