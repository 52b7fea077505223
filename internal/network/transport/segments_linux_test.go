package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestRaftSegmentsAreCounted(t *testing.T) {
	const frameCount = 20
	cluster := transporttest.NewCluster(t, 3, 3)
	first, second := startNode(t, cluster, 1), startNode(t, cluster, 2)
	sentCount, _ := first.CountRaftSegments(2)
	require.Zero(t, sentCount)
	for range frameCount {
		first.Send(2, ChannelRaft, Bytes("frame"), 0)
		second.expectPayload(t, "frame")
	}
	sentCount, lostCount := first.CountRaftSegments(2)
	require.GreaterOrEqual(t, sentCount, frameCount+lostCount)
}
