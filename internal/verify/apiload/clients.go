package main

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

// client is one interface of a cluster.
type client interface {
	executeCall(call) error
}

// callQueue is a client that needs no goroutine for a call in progress. At ten times the peak of a coordinator, the
// backlog of such goroutines would saturate this process first.
type callQueue chan *queuedCall

type queuedCall struct {
	call
	finish func(error)
	// reply collects the DATA frames of a frameClient.
	reply []byte
}

func (q callQueue) executeCall(c call) error {
	result := make(chan error, 1)
	q <- &queuedCall{call: c, finish: func(err error) { result <- err }}
	return <-result
}

func newClient() (client, error) {
	if *via == "library" {
		opened, err := jubilee.Open(*configPath, jubilee.Options{})
		return libraryClient{opened}, err
	}
	config, err := topology.Load(*configPath)
	if err != nil {
		return nil, err
	}
	node, err := config.GetCoordinator(1)
	if err != nil {
		return nil, err
	}
	options, err := apiclient.LoadClientOptions(config, node)
	switch {
	case err != nil:
		return nil, err
	case *via == "grpc-frames":
		return startFrameClient(node.Address, options.APIToken)
	case *via == "grpc-batches":
		return startBatchClient(apiclient.NewClient(options)), nil
	case strings.HasPrefix(*via, "json"):
		options.UseJSON, options.UseHTTP2 = true, *via == "json-http2"
		return coordinatorClient{apiclient.NewClient(options)}, nil
	}
	connected, err := apiclient.Connect(config, node, *via)
	return coordinatorClient{connected}, err
}

type libraryClient struct{ *jubilee.Client }

func (l libraryClient) executeCall(c call) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	if !c.isRead {
		var request jubilee.CommitRequest
		for _, key := range c.keys {
			request.Writes = append(request.Writes, jubilee.PutValue(key, c.value))
		}
		_, err := l.NewSession().Commit(ctx, request)
		return err
	}
	var request jubilee.ReadRequest
	for _, key := range c.keys {
		request.Keys = append(request.Keys, jubilee.KeyRead{Key: key})
	}
	result, err := l.NewSession().Read(ctx, request)
	if err == nil {
		items := make([]*jubileev1.Item, len(result.Items))
		for index, item := range result.Items {
			items[index] = &jubileev1.Item{Key: item.Key, Value: item.Value}
		}
		c.checkItems(items)
	}
	return err
}

type coordinatorClient struct{ *apiclient.Client }

func (a coordinatorClient) executeCall(c call) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	if !c.isRead {
		_, err := a.Commit(ctx, connect.NewRequest(c.newRequest().(*jubileev1.CommitRequest)))
		return err
	}
	response, err := a.Read(ctx, connect.NewRequest(c.newRequest().(*jubileev1.ReadRequest)))
	if err == nil {
		c.checkItems(response.Msg.GetItems())
	}
	return err
}
