package router

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"jubilee.example/jubilee/internal/credentials"
	"jubilee.example/jubilee/internal/message"
	"jubilee.example/jubilee/internal/topology"
	"jubilee.example/jubilee/internal/transport"
)

// Client is the Router of a process that is not a storage node.
type Client struct {
	transport *transport.Transport
	coalescer *transport.Coalescer
	table     *Table
	receiver  Receiver
}

var _ Router = (*Client)(nil)

// NewClient loads the client certificate of cluster and returns a Router that connects to each node
// when it first sends to it. logger may be nil.
func NewClient(cluster *topology.Config, receiver Receiver, logger *slog.Logger) (*Client, error) {
	clientCredentials, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleClient})
	if err != nil {
		return nil, err
	}
	client := &Client{receiver: receiver, coalescer: transport.NewCoalescer()}
	client.transport = transport.New(transport.Config{
		Cluster:           cluster,
		Credentials:       clientCredentials,
		Handler:           client.handleFrames,
		OnNodeUnreachable: client.handleUnreachableNode,
		Logger:            logger,
	})
	client.table = NewTable(topology.NewPlacement(cluster), client.transport)
	return client, nil
}

// Send implements Router.
func (c *Client) Send(request *message.Message, isRetry bool) bool {
	return c.table.Send(request, isRetry, c.coalescer.GetBatch())
}

// Flush implements Router.
func (c *Client) Flush(requestCount, callCount int) { c.coalescer.Submit(requestCount, callCount) }

// Close implements Router.
func (c *Client) Close() error {
	c.transport.Close()
	return nil
}

// GetConnectionError returns the reason why each unreachable replica of shard is unreachable, or
// nil. It explains a timeout, for example by a refused certificate.
func (c *Client) GetConnectionError(shard int) error {
	var failures []error
	for _, node := range c.table.placement.GetReplicas(shard) {
		if err := c.transport.GetFailure(node); err != nil {
			failures = append(failures, fmt.Errorf("storage node %d: %w", node, err))
		}
	}
	return errors.Join(failures...)
}

func (c *Client) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	DecodeFrames(connection, frames, func(replies []*message.Message) {
		c.table.Observe(connection.GetPeer().NodeID, replies)
		c.receiver.ReceiveReplies(replies)
	})
}

func (c *Client) handleUnreachableNode(node topology.NodeID) {
	if shards := c.table.GetRoutedShards(node); len(shards) > 0 {
		c.receiver.HandleConnectionLoss(shards)
	}
}

var messageSlicePool = sync.Pool{New: func() any { return new([]*message.Message) }}

// DecodeFrames passes the messages in the ChannelProtocol frames, if there are any, to consume,
// which must not retain the slice. A malformed message closes connection.
func DecodeFrames(connection *transport.Connection, frames []transport.Frame, consume func([]*message.Message)) {
	messages := messageSlicePool.Get().(*[]*message.Message)
	for _, frame := range frames {
		if frame.Channel != transport.ChannelProtocol {
			continue
		}
		decoded := &message.Message{}
		if err := decoded.UnmarshalVT(frame.Payload); err != nil {
			connection.Refuse(fmt.Errorf("decode protocol message: %w", err))
			break
		}
		*messages = append(*messages, decoded)
	}
	if len(*messages) > 0 {
		consume(*messages)
	}
	clear(*messages)
	*messages = (*messages)[:0]
	messageSlicePool.Put(messages)
}
