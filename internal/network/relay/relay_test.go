package relay

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
)

// testNodeCount gives cells of three nodes. The first has the nodes 1 to 3.
const testNodeCount = 36

// delivery is a message that an endpoint has received. peer is set in a relayed reply.
type delivery struct {
	requestID, returnAddress uint64
	peer                     topology.NodeID
	isDirect                 bool
}

// endpoint is a storage node, or a client, which uses only the Sender of its Server. Its clock stands still.
type endpoint struct {
	*Server
	transport  *transport.Transport
	deliveries chan delivery
	// relayLosses receives the arguments of Config.OnRelayLoss.
	relayLosses chan []topology.NodeID
	pingAnswers chan topology.NodeID
	elapsed     atomic.Int64
}

func startEndpoint(t *testing.T, cluster *transporttest.Cluster, id topology.NodeID) *endpoint {
	e, role := &endpoint{deliveries: make(chan delivery, 1024), relayLosses: make(chan []topology.NodeID, 16)}, credentials.RoleStorage
	e.pingAnswers = make(chan topology.NodeID, 1024)
	if id == 0 {
		role = credentials.RoleClient
	}
	e.transport = transport.New(transport.Config{
		Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, role, id), Handler: e.handleFrames, DeadPeerTimeout: time.Hour,
		HandshakeTimeout: time.Hour,
	})
	t.Cleanup(e.transport.Close)
	e.Server = NewServer(Config{
		Transport: e.transport, Placement: topology.NewPlacement(cluster.Config), Self: id, Tuning: tuning.Values{RelayMinNodes: 1},
		OnRelayLoss:  func(nodes []topology.NodeID) { e.relayLosses <- nodes },
		OnPingAnswer: func(node topology.NodeID) { e.pingAnswers <- node },
	}, func() bool { return false })
	e.getElapsed = func() time.Duration { return time.Hour + time.Duration(e.elapsed.Load()) }
	if id != 0 {
		e.transport.Serve(cluster.TakeListener(t, id))
	}
	return e
}

func (e *endpoint) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	if e.config.Self == 0 {
		e.ReceiveReplies(connection, frames, e.HandleReply)
	} else {
		e.Receive(connection, frames, e)
	}
	for _, frame := range frames {
		if direct := (&message.Message{}); frame.Channel == transport.ChannelProtocol && direct.UnmarshalVT(frame.Payload) == nil {
			e.deliveries <- delivery{requestID: direct.RequestId, isDirect: true}
		}
	}
}

func (e *endpoint) HandleRequest(returnAddress uint64, request *message.Message) {
	e.deliveries <- delivery{requestID: request.RequestId, returnAddress: returnAddress}
}

func (e *endpoint) HandleReply(from topology.NodeID, reply *message.Message) {
	e.deliveries <- delivery{requestID: reply.RequestId, peer: from}
}

func (e *endpoint) sendRead(node topology.NodeID, requestID uint64) {
	e.Send(node, transport.ChannelProtocol, &message.Message{RequestId: requestID, Body: &message.Message_Read{Read: &message.ReadRequest{}}}, 0)
}

// startClient returns a new client whose relay for the first cell is node 1, and that is connected to nodes.
func startClient(t *testing.T, cluster *transporttest.Cluster, nodes ...topology.NodeID) *endpoint {
	client := startEndpoint(t, cluster, 0)
	client.sampledAt.Store(int64(2 * time.Hour))
	first := client.grid.Load().members[1]
	first.cell.relay, first.cell.reviewAt = first, 2*time.Hour
	for _, node := range nodes {
		transporttest.WaitUntil(t, "the client is connected", func() bool { return client.transport.Connect(node) })
	}
	return client
}

// expectRoundTrip has destination answer one relayed request of origin.
func expectRoundTrip(t *testing.T, origin, destination *endpoint, requestID uint64) {
	origin.sendRead(destination.config.Self, requestID)
	request := transporttest.Receive(t, destination.deliveries)
	require.Equal(t, requestID, request.requestID)
	require.True(t, IsReturnAddress(request.returnAddress))
	destination.SendReply(request.returnAddress, &message.Message{RequestId: requestID})
	require.Equal(t, delivery{requestID: requestID, peer: destination.config.Self}, transporttest.Receive(t, origin.deliveries))
}

func TestRepliesReturnToTheirOriginsThroughOneConnection(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	nodes := []*endpoint{startEndpoint(t, cluster, 1), startEndpoint(t, cluster, 2), startEndpoint(t, cluster, 3)}
	clients := []*endpoint{startClient(t, cluster), startClient(t, cluster)}
	var requestID uint64
	for _, origin := range append(clients, startEndpoint(t, cluster, 5)) {
		for _, destination := range nodes {
			requestID++
			expectRoundTrip(t, origin, destination, requestID)
		}
	}
	for _, client := range clients {
		require.Equal(t, 1, client.transport.GetStatistics().ConnectionCount)
		client.CheckPath(2)
		require.Equal(t, 1, client.transport.GetStatistics().ConnectionCount)
	}
}

// So the requests of a zone that has stopped go to other replicas without a timeout.
func TestCellFailsWithTheConnectionsToItsRelayAndStandby(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	relay, standby := startEndpoint(t, cluster, 1), startEndpoint(t, cluster, 3)
	client := startClient(t, cluster, 1, 3)
	first := client.grid.Load().members[1].cell
	first.standby = first.members[2]
	relay.transport.Close()
	transporttest.WaitUntil(t, "the relay has failed", func() bool { return !client.transport.IsConnected(1) && client.transport.GetFailure(1) != nil })
	require.NoError(t, client.GetFailure(2))
	require.Equal(t, []topology.NodeID{1}, client.ListAffectedNodes(1))
	standby.transport.Close()
	transporttest.WaitUntil(t, "the standby has failed", func() bool { return !client.transport.IsConnected(3) })
	require.Equal(t, []topology.NodeID{1, 2, 3}, client.ListAffectedNodes(3))
	require.Error(t, client.GetFailure(2))
}

func TestRequestsAvoidASilentRelay(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	destination := startEndpoint(t, cluster, 2)
	startEndpoint(t, cluster, 3)
	client := startClient(t, cluster, 2, 3) // Node 1 never answers.
	first := client.grid.Load().members[1].cell
	first.standby = first.members[2]
	for range 2 {
		client.sendRead(2, 1)
		client.elapsed.Add(int64(maxRelayTimeout / 2))
	}
	expectRoundTrip(t, client, destination, 2)
	require.Equal(t, []topology.NodeID{2, 3}, transporttest.Receive(t, client.relayLosses))
}

// waitForDetour reports timeouts of node until relay has become its detour.
func (e *endpoint) waitForDetour(t *testing.T, node, relay topology.NodeID) {
	transporttest.WaitUntil(t, "the detour has changed", func() bool {
		e.CheckPath(node)
		return e.detours.getRelay(node) == relay
	})
}

func TestRequestsTakeTheStandbyWhileTheRelayLosesThem(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	relay, destination := startEndpoint(t, cluster, 1), startEndpoint(t, cluster, 2)
	startEndpoint(t, cluster, 3)
	require.NoError(t, relay.transport.SetFaults(transport.Faults{BlockedDestinations: []topology.NodeID{2}}))
	client := startClient(t, cluster, 1, 3)
	first := client.grid.Load().members[1].cell
	first.standby = first.members[2]
	client.waitForDetour(t, 2, 3)
	expectRoundTrip(t, client, destination, 1)

	require.NoError(t, relay.transport.SetFaults(transport.Faults{}))
	client.waitForDetour(t, 2, 0)
	expectRoundTrip(t, client, destination, 2)
}

func TestDestinationThatHoldsItsRequestsIsNotDialled(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	startEndpoint(t, cluster, 1)
	destination, client := startEndpoint(t, cluster, 2), startClient(t, cluster, 1)
	for range 3 {
		client.sendRead(2, 1)
		require.False(t, transporttest.Receive(t, destination.deliveries).isDirect)
		client.elapsed.Add(int64(time.Second))
		client.CheckPath(2)
		transporttest.WaitUntil(t, "the pings have ended", func() bool { return client.detours.pathCount.Load() == 0 })
		require.EqualValues(t, 2, transporttest.Receive(t, client.pingAnswers))
	}
	require.EqualValues(t, 1, client.transport.GetStatistics().OpenedCount)
}

func TestNodeIsUnreachableWhileTheRelayRefusesIt(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	relay, destination := startEndpoint(t, cluster, 1), startEndpoint(t, cluster, 2)
	older := *cluster.Config
	older.StorageNodes = older.StorageNodes[2:]
	relay.transport.SetNodes(topology.NewPlacement(&older))
	client := startClient(t, cluster)
	client.sendRead(2, 1)
	require.Equal(t, []topology.NodeID{2}, transporttest.Receive(t, client.relayLosses))
	require.ErrorIs(t, client.GetFailure(2), errRefused)
	require.ErrorContains(t, client.ExplainFailure(2), "through storage node 1")

	relay.transport.SetNodes(topology.NewPlacement(cluster.Config))
	transporttest.WaitUntil(t, "the node is reachable", func() bool { return client.GetFailure(2) == nil })
	expectRoundTrip(t, client, destination, 2)
	require.EqualValues(t, 1, client.transport.GetStatistics().OpenedCount)
}

func TestRequestsUseTheRelayAfterTheDirectConnectionHasFailed(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	startEndpoint(t, cluster, 1)
	wrong := *cluster.Config
	wrong.StorageNodes = slices.Clone(wrong.StorageNodes)
	wrong.StorageNodes[1].Address = transporttest.ReserveAddress(t)
	destination, client := startEndpoint(t, cluster, 2), startClient(t, &transporttest.Cluster{Config: &wrong}, 1)
	transporttest.WaitUntil(t, "the dial has failed", func() bool { return !client.transport.Connect(2) && client.transport.GetFailure(2) != nil })
	require.NoError(t, client.GetFailure(2))
	expectRoundTrip(t, client, destination, 1)
	client.Send(2, transport.ChannelProtocol, &message.Message{RequestId: 2, Body: &message.Message_Ticket{Ticket: &message.TicketRequest{}}}, 0)
	require.True(t, IsReturnAddress(transporttest.Receive(t, destination.deliveries).returnAddress))
}

func TestDestinationDropsWhatMayNotBeRelayed(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	startEndpoint(t, cluster, 1)
	destination, client := startEndpoint(t, cluster, 2), startClient(t, cluster, 1)
	snapshot := &message.Message{RequestId: 1, Body: &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{}}}
	client.transport.Send(1, transport.ChannelRelay, &envelope{hop: hopRequest, address: 2, decoded: snapshot}, 0)
	client.transport.Send(1, transport.ChannelRelay, &envelope{hop: hopRequest, address: 2, encoded: []byte{0xff}}, 0)
	expectRoundTrip(t, client, destination, 2)

	client.Send(2, transport.ChannelProtocol, snapshot, 0)
	require.Equal(t, delivery{requestID: 1, isDirect: true}, transporttest.Receive(t, destination.deliveries))

	connection := client.transport.GetNodeConnection(1)
	connection.Send(transport.ChannelRelay, &envelope{hop: hopReply, address: 2}, 0)
	transporttest.Receive(t, connection.GetContext().Done())
}

func TestClientUsesRelaysOnlyWhileItSendsManyRequestsOrNodesAreBusy(t *testing.T) {
	client := startEndpoint(t, transporttest.NewCluster(t, 3, 3), 0)
	client.countRequest(0)
	require.True(t, client.isActive.Load(), "a new client")
	for index, step := range []struct {
		rateShare, periodShare float64
		expected               bool
	}{
		{0.6, 0, false}, {0.9, 0, false}, {1, 0, true}, {0.8, 0, true}, {0.6, 0, false}, {0.8, 0, false},
		{0.3, 0.9, false}, {0.05, 2, true}, {0.05, 0, false}, {0.3, 1.1, true}, {0.3, 0.6, true}, {0.3, 0.4, false},
	} {
		now := time.Hour + time.Duration(index+1)*minRelayDuration
		client.getElapsed = func() time.Duration { return now }
		client.requestCount.Store(int64(step.rateShare * float64(client.tuning.RelayStartRate) * minRelayDuration.Seconds()))
		client.periodSum.Store(client.requestCount.Load() * int64(step.periodShare*float64(busyPeriod)))
		client.countRequest(0)
		require.Equal(t, step.expected, client.isActive.Load(), "step %d", index)
	}
}

func TestSmallClientStaysOnRelaysWhileNodesHaveManyClients(t *testing.T) {
	client := startEndpoint(t, transporttest.NewCluster(t, 3, 3), 0)
	usesRelaysAfter := func(duration time.Duration, clientCount uint32) bool {
		for range duration / time.Second {
			client.elapsed.Add(int64(time.Second))
			client.ObserveReplies([]*message.Message{{ClientCount: clientCount}})
			client.countRequest(0)
		}
		return client.isActive.Load()
	}
	require.True(t, usesRelaysAfter(minRelayDuration, 0), "a new client")
	require.True(t, usesRelaysAfter(3*minRelayDuration, message.ManyClientCount))
	require.True(t, usesRelaysAfter(minRelayDuration-time.Second, message.ManyClientCount-1))
	require.False(t, usesRelaysAfter(time.Second, message.ManyClientCount-1))
}

func TestTryRelayDialsNoDestination(t *testing.T) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	startEndpoint(t, cluster, 1)
	destination, client := startEndpoint(t, cluster, 2), startClient(t, cluster, 1)
	require.True(t, client.TryRelay(2, &message.Message{RequestId: 1}))
	require.True(t, IsReturnAddress(transporttest.Receive(t, destination.deliveries).returnAddress))
	require.Equal(t, 1, client.transport.GetStatistics().ConnectionCount)
	require.False(t, client.TryRelay(1, &message.Message{RequestId: 2}), "a direct request needs no handshake")
}

func TestRateLimitPermitsABurstAndThenOneTokenPerInterval(t *testing.T) {
	var limit rateLimit
	countTokens := func(now time.Duration) (tokenCount int) {
		for limit.takeToken(now, lossReportBurst, lossReportInterval) {
			tokenCount++
		}
		return tokenCount
	}
	require.Equal(t, lossReportBurst, countTokens(time.Hour))
	require.Equal(t, 1, countTokens(time.Hour+lossReportInterval))
	require.Equal(t, lossReportBurst, countTokens(2*time.Hour))
}

func FuzzParseEnvelope(f *testing.F) {
	f.Add([]byte{0, 1, 2, 0, 0, 0, 7, 0x08, 0x01})
	f.Add([]byte{3, 1, 2, 0, 0, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		var parsed envelope
		if parsed.parsePayload(payload, credentials.RoleClient) == nil {
			require.Equal(t, hopRequest, parsed.hop)
		}
		if parsed.parsePayload(payload, credentials.RoleStorage) != nil {
			return
		}
		actual := make([]byte, parsed.SizeVT())
		byteCount, err := parsed.MarshalToSizedBufferVT(actual)
		require.NoError(t, err)
		require.Equal(t, payload, actual[:byteCount])
	})
}
