package router

import (
	"context"
	"log/slog"

	"jubilee.example/jubilee/internal/credentials"
	"jubilee.example/jubilee/internal/placement"
	"jubilee.example/jubilee/internal/topology"
	"jubilee.example/jubilee/internal/transport"
)

// NewAdminClient is NewClient with the admin certificate, which snapshot requests need.
func NewAdminClient(cluster *topology.Config, receiver Receiver, logger *slog.Logger) (*Client, error) {
	clientCredentials, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleAdmin})
	if err != nil {
		return nil, err
	}
	client := &Client{receiver: receiver, coalescer: transport.NewCoalescer()}
	initial := topology.NewPlacement(cluster)
	client.transport = transport.New(transport.Config{
		Cluster:           cluster,
		Placement:         initial,
		Credentials:       clientCredentials,
		Handler:           client.handleFrames,
		OnNodeUnreachable: client.handleUnreachableNode,
		Logger:            logger,
	})
	client.table = NewTable(initial, client.transport)
	client.follower = placement.NewFollower(placement.FollowerConfig{
		Cluster: cluster, Initial: initial, Transport: client.transport, OnChange: client.handlePlacementChange, Logger: logger,
	})
	if initial.GetVersion() == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), seedTimeout)
		defer cancel()
		_ = client.follower.Fetch(ctx) // GetConnectionError reports a failure, and the Follower retries.
	}
	client.follower.Start()
	return client, nil
}
