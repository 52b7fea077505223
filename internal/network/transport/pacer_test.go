package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerWritesTheFramesOfABusyConnectionTogether(t *testing.T) {
	test := startCoalescerTest(t, time.Hour)
	connection, pacer := test.client.GetNodeConnection(1), NewPacer(time.Hour)
	pacer.flushTime = time.Now()
	before := test.client.GetStatistics().WriteCount
	for _, payload := range []string{"first", "second"} {
		require.True(t, pacer.Send(connection, ChannelProtocol, Bytes(payload), nil))
	}
	require.Equal(t, before, test.client.GetStatistics().WriteCount)
	pacer.timer.Reset(0)
	test.node.expectPayload(t, "first")
	test.node.expectPayload(t, "second")
	require.Equal(t, before+1, test.client.GetStatistics().WriteCount)
}

func TestPacerDoesNotHoldTheFrameOfAnIdleConnection(t *testing.T) {
	test := startCoalescerTest(t, time.Hour)
	connection, pacer := test.client.GetNodeConnection(1), NewPacer(time.Hour)
	pacer.flushTime = time.Now()
	connection.mutex.Lock()
	connection.writeTime = time.Time{}
	connection.mutex.Unlock()
	pacer.Send(connection, ChannelProtocol, Bytes("idle"), nil)
	test.node.expectPayload(t, "idle")
}
