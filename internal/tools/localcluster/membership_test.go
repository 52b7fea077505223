package localcluster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestRemovedNodeIsNotListed(t *testing.T) {
	addresses := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}
	c := &Cluster{Directory: t.TempDir(), Config: topology.NewConfig(3, time.Minute, addresses, nil)}
	require.Equal(t, c.Config.StorageNodes, c.listStorageNodes())

	later, dataDirectory := topology.NewPlacement(topology.NewConfig(3, time.Minute, addresses[:3], nil)), filepath.Join(c.Directory, "storage-2")
	table := later.GetTable()
	table.Version, table.Nodes = table.Version+1, append(table.Nodes, &topologypb.Node{Id: 4, Address: addresses[3], State: topologypb.Node_REMOVED})
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, placement.WriteCache(dataDirectory, later))
	require.Equal(t, c.Config.StorageNodes[:3], c.listStorageNodes())
}
