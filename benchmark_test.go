package jubilee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
)

// echoRouter answers every request with success, so that a benchmark measures the client.
type echoRouter struct{ queues [8]chan *message.Message }

func connectEchoRouter(receiver router.Receiver) (router.Router, error) {
	r := &echoRouter{}
	for index := range r.queues {
		r.queues[index] = make(chan *message.Message, 1<<16)
		go func() {
			for request := range r.queues[index] {
				receiver.ReceiveReplies([]*message.Message{newSuccessReply(request)})
			}
		}()
	}
	return r, nil
}

func newSuccessReply(request *message.Message) *message.Message {
	reply := &message.Message{Shard: request.Shard, RequestId: request.RequestId}
	switch body := request.Body.(type) {
	case *message.Message_Read:
		states := make([]*message.KeyState, len(body.Read.Keys))
		for index := range states {
			states[index] = &message.KeyState{}
		}
		reply.Body = &message.Message_ReadReply{ReadReply: &message.ReadReply{States: states, ValidUntilTs: 1}}
	case *message.Message_Prepare:
		reply.Body = &message.Message_PrepareReply{PrepareReply: &message.PrepareReply{MinCommitTs: 1}}
	case *message.Message_Commit:
		reply.Body = &message.Message_Outcome{Outcome: &message.Outcome{State: message.Outcome_COMMITTED, CommitTs: 1}}
	default:
		reply.Body = &message.Message_Outcome{Outcome: &message.Outcome{}}
	}
	return reply
}

func (r *echoRouter) Send(request *message.Message, _ bool) bool {
	if request.GetResolve() == nil && request.GetStatus() == nil {
		r.queues[int(request.Shard)%len(r.queues)] <- request
	}
	return true
}

func (*echoRouter) Flush(int, int) {}

func (*echoRouter) GetLeader(shard int) (topology.NodeID, time.Duration) {
	return topology.NodeID(shard % 6), 0
}

func (r *echoRouter) Close() error {
	for _, queue := range r.queues {
		close(queue)
	}
	return nil
}

// BenchmarkClient runs six-key transactions on 30 shards. Its figures include the replies' allocations.
func BenchmarkClient(b *testing.B) {
	host, err := writerhost.NewHandle(writerhost.Cluster{ShardCount: 30, Connect: connectEchoRouter}, writerhost.Options{})
	require.NoError(b, err)
	defer host.Close()
	var read jubilee.ReadRequest
	var commit jubilee.CommitRequest
	for index := range 6 {
		key := fmt.Sprint("card/", index)
		read.Keys, commit.Writes = append(read.Keys, jubilee.KeyRead{Key: key}), append(commit.Writes, jubilee.PutValue(key, make([]byte, 500)))
	}
	client := (*jubilee.Client)(host)
	runParallel(b, "read", client, func(session *jubilee.Session) error {
		_, err := session.Read(b.Context(), read)
		return err
	})
	runParallel(b, "commit", client, func(session *jubilee.Session) error {
		_, err := session.Commit(b.Context(), commit)
		return err
	})
}

// BenchmarkHotUpdate runs closures that read and rewrite one key of an in-memory cluster.
func BenchmarkHotUpdate(b *testing.B) {
	runParallel(b, "closure", startCluster(b).Client, func(session *jubilee.Session) error {
		return runTransaction(b.Context(), session, incrementValue)
	})
}

func runParallel(b *testing.B, name string, client *jubilee.Client, call func(*jubilee.Session) error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		b.SetParallelism(32)
		b.RunParallel(func(iterations *testing.PB) {
			for session := client.NewSession(); iterations.Next(); {
				if err := call(session); err != nil {
					b.Error(err)
				}
			}
		})
	})
}
