package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"jubilee.example/jubilee/benchmarks/classic"
	"jubilee.example/jubilee/benchmarks/peers"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
)

const (
	systemJubilee  = "jubilee"
	systemClassic  = "classic"
	systemPostgres = "postgres"
	systemEtcd     = "etcd"
)

// runningSystem is a started cluster.
type runningSystem struct {
	// version is set for a peer.
	version string
	// storeAddress is what `jubilee init --store` accepts for this system.
	storeAddress string
	// Either client or configPath is set.
	client     bench.System
	configPath string
	close      func() error
}

// locateBinary returns the server executable of system. It builds those of Jubilee and etcd into
// buildDirectory, unless a flag names them. The classic design runs in this executable, whose path is empty.
func (c *command) locateBinary(ctx context.Context, system, buildDirectory string) (string, error) {
	switch {
	case system == systemClassic:
		return "", nil
	case system == systemPostgres:
		path, err := exec.LookPath(filepath.Join(c.PostgresDir, "pg_basebackup"))
		if err != nil {
			return "", fmt.Errorf("find PostgreSQL in --postgres-dir or PATH: %w", err)
		}
		// A distribution may link only the client programs into PATH.
		return exec.LookPath(filepath.Join(filepath.Dir(path), "postgres"))
	case system == systemJubilee && c.JubileeBinary != "":
		return c.JubileeBinary, nil
	case system == systemEtcd && c.EtcdBinary != "":
		return c.EtcdBinary, nil
	}
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "jubilee.example/jubilee").Output()
	if err != nil {
		return "", fmt.Errorf("find the source of %s; run in the repository, or set --%s-binary: %w", system, system, err)
	}
	path := filepath.Join(buildDirectory, system)
	build := exec.CommandContext(ctx, "go", "build", "-o", path, "./cmd/jubilee")
	if system == systemEtcd {
		build = exec.CommandContext(ctx, "go", "-C", "benchmarks/tools/etcd", "build", "-o", path, "go.etcd.io/etcd/server/v3")
	}
	build.Dir = strings.TrimSpace(string(root))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", system, err, output)
	}
	return path, nil
}

func (c *command) startSystem(ctx context.Context, system string, current *run, binaryPath, directory string) (*runningSystem, error) {
	switch system {
	case systemPostgres:
		return adaptPeer(peers.StartPostgres(ctx, peers.PostgresOptions{
			BinaryDirectory: filepath.Dir(binaryPath), Directory: directory, Settings: c.PostgresSetting,
			ReadConnectionCount: c.PostgresReaders, WriteConnectionCount: cmp.Or(c.PostgresWriters, current.scenario.postgresWriterCount),
		}))
	case systemEtcd:
		return adaptPeer(peers.StartEtcd(ctx, peers.EtcdOptions{
			BinaryPath: binaryPath, Directory: directory, ConnectionCount: c.EtcdConnections, GCPercent: c.EtcdGCPercent, Flags: c.EtcdFlag,
		}))
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	options := localcluster.Options{BinaryPath: binaryPath, Directory: directory, KillWithParent: true, StorageNodeCount: c.StorageNodes}
	if current.System == systemAgents {
		options.StorageArguments = []string{"--external-agents"}
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	if system == systemJubilee {
		return &runningSystem{storeAddress: cluster.ConfigPath, configPath: cluster.ConfigPath, close: cluster.Close}, nil
	}
	client, err := classic.NewClient(cluster.Config, classic.Options{Expiry: c.ClassicExpiry, MaxBackoff: c.ClassicBackoff, DisableQueues: c.ClassicNoQueues})
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return &runningSystem{client: client, close: func() error {
		client.Close()
		return cluster.Close()
	}}, nil
}

func adaptPeer(peer *peers.Peer, err error) (*runningSystem, error) {
	if err != nil {
		return nil, err
	}
	return &runningSystem{version: peer.Version, storeAddress: peer.URL, client: peer, close: peer.Close}, nil
}
