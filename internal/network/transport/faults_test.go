package transport

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

const faultFrameCount = 200

func sendNumberedFrames(sender *endpoint) (payloads []string) {
	for index := range faultFrameCount {
		payloads = append(payloads, fmt.Sprintf("%04d", index))
		sender.Send(1, ChannelProtocol, Bytes(payloads[index]), 0)
	}
	return payloads
}

func (e *endpoint) receivePayloads(t *testing.T, count int) (payloads []string) {
	for range count {
		payloads = append(payloads, string(transporttest.Receive(t, e.frames).payload))
	}
	return payloads
}

// runInBothDirections runs test with faults first on the sender and then on the receiver.
func runInBothDirections(t *testing.T, faults Faults, test func(t *testing.T, sender, receiver *endpoint)) {
	for index, name := range []string{"sent", "received"} {
		t.Run(name, func(t *testing.T) {
			cluster := transporttest.NewCluster(t, 3, 3)
			endpoints := []*endpoint{startEndpoint(t, cluster, credentials.RoleAdmin, 0), startNode(t, cluster, 1)}
			require.NoError(t, endpoints[index].SetFaults(faults))
			test(t, endpoints[0], endpoints[1])
		})
	}
}

// countUntilMarker sends a frame that no fault affects, and counts the frames that arrive before it.
func countUntilMarker(t *testing.T, administrator, node *endpoint) (count int) {
	administrator.Send(1, ChannelAdmin, Bytes("marker"), 0)
	for transporttest.Receive(t, node.frames).channel != ChannelAdmin {
		count++
	}
	return count
}

func TestDropFault(t *testing.T) {
	runInBothDirections(t, Faults{DropProbability: 0.25, Seed: 7}, func(t *testing.T, sender, receiver *endpoint) {
		sendNumberedFrames(sender)
		require.InDelta(t, 0.75*faultFrameCount, countUntilMarker(t, sender, receiver), 0.1*faultFrameCount)
		require.NoError(t, sender.SetFaults(Faults{}))
		require.NoError(t, receiver.SetFaults(Faults{}))
		require.Equal(t, sendNumberedFrames(sender), receiver.receivePayloads(t, faultFrameCount))
	})
}

func TestDuplicateFault(t *testing.T) {
	runInBothDirections(t, Faults{DuplicateProbability: 1}, func(t *testing.T, sender, receiver *endpoint) {
		expected := slices.Sorted(slices.Values(slices.Repeat(sendNumberedFrames(sender), 2)))
		require.Equal(t, expected, receiver.receivePayloads(t, 2*faultFrameCount))
	})
}

func TestReorderAndDelayFaultsLoseNothing(t *testing.T) {
	for _, faults := range []Faults{{ReorderProbability: 0.5}, {DelayProbability: 1, MaxDelay: 50 * time.Millisecond}} {
		runInBothDirections(t, faults, func(t *testing.T, sender, receiver *endpoint) {
			expected := sendNumberedFrames(sender)
			actual := receiver.receivePayloads(t, faultFrameCount)
			require.NotEqual(t, expected, actual)
			require.ElementsMatch(t, expected, actual)
		})
	}
}

func TestBlockedPeers(t *testing.T) {
	blocked := Faults{BlockedDestinations: []NodeID{1}, BlocksReceivingFromClients: true}
	runInBothDirections(t, blocked, func(t *testing.T, sender, receiver *endpoint) {
		sendNumberedFrames(sender)
		sender.Send(1, ChannelAdmin, Bytes("marker"), 0)
		receiver.expectPayload(t, "marker").connection.Send(ChannelProtocol, Bytes("other direction"), 0)
		sender.expectPayload(t, "other direction")
	})
	blocked = Faults{BlockedSources: []NodeID{1}, BlocksSendingToClients: true}
	runInBothDirections(t, blocked, func(t *testing.T, sender, receiver *endpoint) {
		sender.Send(1, ChannelProtocol, Bytes("other direction"), 0)
		connection := receiver.expectPayload(t, "other direction").connection
		connection.Send(ChannelProtocol, Bytes("blocked"), 0)
		connection.Send(ChannelAdmin, Bytes("marker"), 0)
		sender.expectPayload(t, "marker")
	})
}

func TestInvalidFaultsAreRefused(t *testing.T) {
	for expected, faults := range map[string]Faults{
		"DropProbability is 1.5":    {DropProbability: 1.5},
		"DelayProbability is NaN":   {DelayProbability: math.NaN()},
		"ReorderProbability is -1":  {ReorderProbability: -1},
		"MaxDelay is 1h0m0s":        {MaxDelay: time.Hour},
		"DuplicateProbability is 2": {DuplicateProbability: 2},
	} {
		require.ErrorContains(t, new(Transport).SetFaults(faults), expected)
	}
}
