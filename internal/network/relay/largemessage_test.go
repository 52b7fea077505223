package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
)

func TestDetourSendsNoCopyOfAQueuedLargeRequest(t *testing.T) {
	t.Run("first hop", func(t *testing.T) { checkLargeRequestsToNodeOne(t, 1) })
	t.Run("both hops", func(t *testing.T) { checkLargeRequestsToNodeOne(t, 2) })
}

func checkLargeRequestsToNodeOne(t *testing.T, relay topology.NodeID) {
	cluster := transporttest.NewCluster(t, testNodeCount, testNodeCount)
	client, path := startClient(t, cluster), &pathState{}
	endpoints := map[topology.NodeID]*endpoint{3 - relay: startEndpoint(t, cluster, 3-relay)}
	path.relay.Store(relay)
	client.detours.paths.Store(topology.NodeID(1), path)
	client.detours.pathCount.Store(1)
	body := &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{{Key: string(make([]byte, bulk.MinBytes))}}}}
	for _, requestID := range []uint64{1, 1, 1, 2} {
		require.True(t, client.Send(1, transport.ChannelProtocol, &message.Message{RequestId: requestID, Body: body}, 0))
	}
	endpoints[relay] = startEndpoint(t, cluster, relay)
	for _, expectedID := range []uint64{1, 2} {
		require.Equal(t, expectedID, transporttest.Receive(t, endpoints[1].deliveries).requestID)
	}
}

func TestLargeReplyIsSentOnceAndOnlyWhileItIsAwaited(t *testing.T) {
	for name, sendReply := range map[string]func(*transport.Connection, *message.Message){
		"direct": SendDirectReply,
		"to a relay": func(connection *transport.Connection, reply *message.Message) {
			sendEnvelope(connection, &envelope{hop: hopReturn, decoded: reply}, 0)
		},
		"from a relay": func(connection *transport.Connection, reply *message.Message) {
			encoded, _ := reply.MarshalVT()
			sendEnvelope(connection, &envelope{hop: hopReply, encoded: encoded}, 0)
			clear(encoded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, received := transporttest.NewCluster(t, testNodeCount, testNodeCount), make(chan *message.Message, 16)
			receiver := transport.New(transport.Config{
				Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, 1),
				Handler: func(connection *transport.Connection, frames []transport.Frame) {
					visitEnvelopes(connection, frames, func(e *envelope) { received <- e.decodeBody() })
					for _, frame := range frames {
						if frame.Channel == transport.ChannelProtocol {
							received <- (&envelope{encoded: frame.Payload}).decodeBody()
						}
					}
				},
			})
			defer receiver.Close()
			connection := startEndpoint(t, cluster, 2).transport.GetNodeConnection(1)
			body := &message.Message_ReadReply{ReadReply: &message.ReadReply{States: []*message.KeyState{{Value: make([]byte, bulk.MinBytes)}}}}
			for _, reply := range []*message.Message{{RequestId: 1}, {RequestId: 1}, {RequestId: 2, TimeoutMs: 1}, {RequestId: 3, TimeoutMs: 3_600_000}} {
				reply.Body = body
				sendReply(connection, reply)
			}
			time.Sleep(time.Millisecond)
			receiver.Serve(cluster.TakeListener(t, 1))
			var actual [][]any
			for range 4 {
				reply := transporttest.Receive(t, received)
				actual = append(actual, []any{int(reply.RequestId), reply.GetFailure().GetReason(), len(reply.GetReadReply().GetStates())})
			}
			const noFailure = message.Failure_Reason(0)
			require.ElementsMatch(t, [][]any{{1, noFailure, 1}, {1, message.Failure_IN_PROGRESS, 0}, {2, message.Failure_OVERLOADED, 0}, {3, noFailure, 1}}, actual)
		})
	}
}
