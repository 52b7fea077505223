package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/relay"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
)

func TestLargeReplyThatCannotBeQueuedIsReplacedByTheReason(t *testing.T) {
	cluster, received := transporttest.NewCluster(t, 3, 3), make(chan *message.Message, 16)
	receiver := transport.New(transport.Config{
		Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, 1),
		Handler: func(connection *transport.Connection, frames []transport.Frame) {
			router.DecodeFrames(connection, frames, (&testCluster{replies: received}).ReceiveReplies)
		},
	})
	defer receiver.Close()
	sender := transport.New(transport.Config{Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleClient, 0), MemoryPool: memory.NewPool(8<<30).FixLimit(memory.LargeMessages, 2*bulk.MinBytes), HandshakeTimeout: time.Hour})
	defer sender.Close()

	for _, requestID := range []uint64{1, 1, 2, 3} {
		reply := &message.ReadReply{States: []*message.KeyState{{Value: make([]byte, bulk.MinBytes)}}}
		relay.SendDirectReply(sender.GetNodeConnection(1), &message.Message{RequestId: requestID, Body: &message.Message_ReadReply{ReadReply: reply}})
	}
	receiver.Serve(cluster.TakeListener(t, 1))
	var actual [][]any
	for range 4 {
		reply := transporttest.Receive(t, received)
		actual = append(actual, []any{int(reply.RequestId), reply.GetFailure().GetReason(), reply.HasWaited})
	}
	const noFailure = message.Failure_Reason(0)
	require.ElementsMatch(t, [][]any{
		{1, noFailure, true}, {1, message.Failure_IN_PROGRESS, false}, {2, noFailure, true}, {3, message.Failure_OVERLOADED, false},
	}, actual)
}
