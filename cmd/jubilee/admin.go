package main

import (
	"context"
	"errors"
	"io"
	"time"

	"jubilee.example/jubilee/internal/base/directorylock"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
)

// lockCredentials precedes each change of the credentials directory. It waits up to timeout for other commands.
func (f configFlag) lockCredentials(ctx context.Context, timeout time.Duration) (io.Closer, error) {
	if err := checkFlagMinimum("timeout", &timeout, time.Millisecond); err != nil {
		return nil, withExitCode(exitUsage, err)
	}
	cluster, err := f.loadConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lock, err := directorylock.Acquire(ctx, cluster.CredentialsDirectory)
	if err != nil && ctx.Err() == nil {
		return nil, withExitCode(exitUsage, err)
	}
	return lock, err
}

// runAdministration calls action with an admin client, and with timeout as its deadline. A refusal has the exit code exitUsage.
func (f configFlag) runAdministration(ctx context.Context, timeout time.Duration, action func(context.Context, *admin.Client) error) error {
	return f.runAdministrationAt(ctx, timeout, nil, action)
}

// runAdministrationAt is runAdministration with a client that reaches some nodes at addressOverrides.
func (f configFlag) runAdministrationAt(ctx context.Context, timeout time.Duration, addressOverrides map[topology.NodeID]string, action func(context.Context, *admin.Client) error) error {
	if err := checkFlagMinimum("timeout", &timeout, time.Millisecond); err != nil {
		return withExitCode(exitUsage, err)
	}
	cluster, err := f.loadConfig()
	if err != nil {
		return err
	}
	cluster.AddressOverrides = addressOverrides
	client, err := admin.NewClient(cluster)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err = action(ctx, client); errors.Is(err, admin.ErrRefused) {
		return withExitCode(exitUsage, err)
	}
	return err
}
