package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestBusyProcessAnnouncesItsPeriodExceptForRaft(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	busy, peer := startNode(t, cluster, 1), startNode(t, cluster, 2)
	getAnnouncedPeriod := func(channel Channel) uint32 {
		busy.Send(2, channel, Bytes("frame"), 0)
		return peer.expectPayload(t, "frame").connection.peerPeriod.Load()
	}
	var work *eventloop.Task
	work = busy.GetLoop().NewTask(eventloop.Execute, func() {
		busy.GetLoop().NewTask(eventloop.Send, func() { time.Sleep(time.Millisecond) }).Schedule()
		work.Schedule()
	})
	work.Schedule()
	transporttest.WaitUntil(t, "the peer knows the period", func() bool { return getAnnouncedPeriod(ChannelProtocol) > 0 })
	require.Zero(t, getAnnouncedPeriod(ChannelRaft))
	work.Close()
	transporttest.WaitUntil(t, "the period is withdrawn", func() bool { return getAnnouncedPeriod(ChannelProtocol) == 0 })
}
