package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

func TestOutageWithAMovedAndADownNodeNamesBothRemedies(t *testing.T) {
	outage := ShardOutage{DownNodes: []topology.NodeID{2, 3}, connectedNodes: []topology.NodeID{2}, survivors: []topology.NodeID{1}, hasData: true}
	require.Contains(t, outage.describeOutage(), "`jubilee node set-address`")
	require.Contains(t, outage.describeOutage(), "`jubilee node accept-loss 2 3 --new-address 2=HOST:PORT`")
}
