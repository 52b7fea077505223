package main

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

// client is one interface of a cluster.
type client interface {
	putValues(ctx context.Context, keys []string, value []byte) error
	// readItems passes each item to checkItem, with its index in the reply.
	readItems(ctx context.Context, keys []string, checkItem func(index int, key string, value []byte)) (itemCount int, err error)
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
	if *via == "grpc-frames" {
		options, err := apiclient.LoadClientOptions(config, node)
		if err != nil {
			return nil, err
		}
		connected, err := newFrameClient(node.Address, options.APIToken)
		return coordinatorClient{connected}, err
	}
	connected, err := apiclient.Connect(config, node, *via)
	return coordinatorClient{connected}, err
}

type libraryClient struct{ *jubilee.Client }

func (c libraryClient) putValues(ctx context.Context, keys []string, value []byte) error {
	var request jubilee.CommitRequest
	for _, key := range keys {
		request.Writes = append(request.Writes, jubilee.PutValue(key, value))
	}
	_, err := c.NewSession().Commit(ctx, request)
	return err
}

func (c libraryClient) readItems(ctx context.Context, keys []string, checkItem func(int, string, []byte)) (int, error) {
	var request jubilee.ReadRequest
	for _, key := range keys {
		request.Keys = append(request.Keys, jubilee.KeyRead{Key: key})
	}
	result, err := c.NewSession().Read(ctx, request)
	for index, item := range result.Items {
		checkItem(index, item.Key, item.Value)
	}
	return len(result.Items), err
}

type coordinatorClient struct {
	jubileev1connect.TransactionServiceClient
}

func (c coordinatorClient) putValues(ctx context.Context, keys []string, value []byte) error {
	request := &jubileev1.CommitRequest{TransactionId: record.NewID(time.Now().UnixMilli(), rand.Uint64(), rand.Uint64()).String()}
	for _, key := range keys {
		request.Writes = append(request.Writes, &jubileev1.Write{Key: key, Kind: &jubileev1.Write_Put{Put: &jubileev1.Put{Value: value}}})
	}
	_, err := c.Commit(ctx, connect.NewRequest(request))
	return err
}

func (c coordinatorClient) readItems(ctx context.Context, keys []string, checkItem func(int, string, []byte)) (int, error) {
	request := &jubileev1.ReadRequest{}
	for _, key := range keys {
		request.Keys = append(request.Keys, &jubileev1.KeySelector{Key: key})
	}
	response, err := c.Read(ctx, connect.NewRequest(request))
	if err != nil {
		return 0, err
	}
	for index, item := range response.Msg.Items {
		checkItem(index, item.Key, item.Value)
	}
	return len(response.Msg.Items), nil
}
