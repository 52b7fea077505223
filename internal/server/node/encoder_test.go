package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
)

func TestLargeRepliesAreBoundedSentOnceAndPassedBySmallOnes(t *testing.T) {
	cluster, received := transporttest.NewCluster(t, 3, 3), make(chan *message.Message, 16)
	receiver := transport.New(transport.Config{
		Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, 1),
		Handler: func(connection *transport.Connection, frames []transport.Frame) {
			router.DecodeFrames(connection, frames, (&testCluster{replies: received}).ReceiveReplies)
		},
	})
	defer receiver.Close()
	receiver.Serve(cluster.TakeListener(t, 1))
	sender := transport.New(transport.Config{Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleClient, 0)})
	defer sender.Close()

	encoder := newReplyEncoder(16 * largeReplyBytes)
	sendReply := func(requestID uint64, valueBytes int) {
		reply := &message.ReadReply{States: []*message.KeyState{{Value: make([]byte, valueBytes)}}}
		encoder.sendReply(sender.GetNodeConnection(1), &message.Message{RequestId: requestID, Body: &message.Message_ReadReply{ReadReply: reply}})
	}
	expectReply := func(requestID uint64, reason message.Failure_Reason) {
		actual := transporttest.Receive(t, received)
		require.Equal(t, []any{requestID, reason}, []any{actual.RequestId, actual.GetFailure().GetReason()})
	}
	for range encoderCount {
		encoder.permits <- struct{}{}
	}
	for _, requestID := range []uint64{1, 1, 2, 3} {
		sendReply(requestID, largeReplyBytes)
	}
	sendReply(4, 1)
	expectReply(1, message.Failure_IN_PROGRESS)
	expectReply(3, message.Failure_OVERLOADED)
	expectReply(4, 0)
	<-encoder.permits
	expectReply(1, 0)
	expectReply(2, 0)
	sendReply(3, largeReplyBytes)
	expectReply(3, 0)
}
