package topology

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func newExamplePlacement() *Placement {
	return NewPlacement(NewConfig(2, time.Minute, []string{"a:1", "b:1", "c:1", "d:1"}, nil))
}

// Data directories and the store hold these bytes. A change needs a new TableFormatVersion and a migration.
func TestTableEncodingIsStableAcrossReleases(t *testing.T) {
	encoded := newExamplePlacement().Encode()
	require.Equal(t, "01080111b448d225d12638ec1a0708011203613a311a0708021203623a311a0708031203633a311a0708041203643a3122050a0301020322050a030203042a0608e0a7121010fecd2ea0721c1419", fmt.Sprintf("%x", encoded))
	decoded, err := DecodePlacement(encoded)
	require.NoError(t, err)
	require.True(t, proto.Equal(newExamplePlacement().GetTable(), decoded.GetTable()))
	for index := range encoded {
		damaged := slices.Clone(encoded)
		damaged[index]++
		_, err := DecodePlacement(damaged)
		require.ErrorContains(t, err, "checksum mismatch")
	}
}

func TestInvalidTablesAreRefused(t *testing.T) {
	for expected, edit := range map[string]func(*topologypb.Table){
		"has version 0":                   func(table *topologypb.Table) { table.Version = 0 },
		"expected ascending order":        func(table *topologypb.Table) { slices.Reverse(table.Nodes) },
		"expected 3 or 5 distinct nodes":  func(table *topologypb.Table) { table.Shards[0].Replicas[2] = 1 },
		"node 3, which is unknown or rem": func(table *topologypb.Table) { table.Nodes[2].State = topologypb.Node_REMOVED },
		"node 9, which is unknown":        func(table *topologypb.Table) { table.Shards[0].Move = &topologypb.Move{Source: 9, Target: 1} },
		"not among its replicas":          func(table *topologypb.Table) { table.Shards[0].Move = &topologypb.Move{Source: 1, Target: 4} },
	} {
		table := newExamplePlacement().GetTable()
		edit(table)
		_, err := NewPlacementFromTable(table)
		require.ErrorContains(t, err, expected)
	}
}

func TestSeedsReplaceStorageNodes(t *testing.T) {
	config := NewConfig(2, time.Minute, nil, nil)
	require.ErrorContains(t, config.Validate(), "storage_nodes has 0 nodes")
	config.Seeds = []string{"a:1", "b"}
	require.ErrorContains(t, config.Validate(), `seeds[1] "b" is not host:port`)
	config.Seeds = config.Seeds[:1]
	content, err := config.Encode()
	require.NoError(t, err)
	parsed, err := Parse(content)
	require.NoError(t, err)
	require.Equal(t, config, parsed)
	require.Zero(t, NewPlacement(parsed).GetVersion())
}

func FuzzDecodePlacement(f *testing.F) {
	encoded := newExamplePlacement().Encode()
	f.Add(encoded[:len(encoded)-checksumBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := DecodePlacement(binary.BigEndian.AppendUint64(slices.Clone(body), xxhash.Sum64(body)))
		if err != nil {
			return
		}
		for shard := range decoded.GetShardCount() {
			for _, node := range decoded.GetHolders(shard) {
				_, err := decoded.GetNode(node)
				require.NoError(t, err)
			}
		}
	})
}
