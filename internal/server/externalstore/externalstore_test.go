package externalstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

func TestCandidatesAreCountedPerServer(t *testing.T) {
	var addresses []string
	for index := range 9 {
		addresses = append(addresses, fmt.Sprintf("host%d:1", index))
	}
	for _, test := range []struct{ shardCount, serverCount, expectedCount int }{{45, 1, 9}, {1, 1, 3}, {45, 45, 3}} {
		cluster := topology.NewConfig(test.shardCount, time.Minute, addresses, nil)
		cluster.Store = &topology.Store{Servers: make([]string, test.serverCount)}
		require.Equal(t, test.expectedCount, countCandidates(cluster, test.serverCount-1), "%+v", test)
	}
}
