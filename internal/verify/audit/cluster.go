package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/ticketuse"
)

const (
	// recoveryTimeout bounds the return to full service after a fault has ended.
	recoveryTimeout  = 2 * time.Minute
	coordinatorCount = 2
	storePrefix      = "jubilee"
)

type node = localcluster.Node

type cluster struct {
	configPath   string
	coordinators []*node
	// storageNodes are the members. retiredNodes are dead or removed.
	storageNodes, retiredNodes []*node
	// local is nil for a cluster that the audit did not start.
	local             *localcluster.Cluster
	binary            string
	coordinatorURLs   []string
	shardCount        int
	replicaCount      int
	rotationStepCount int
	hasAcceptedLoss   atomic.Bool
}

// clusterStatus is part of the output of `jubilee status --json`.
type clusterStatus struct {
	TentativeVersions int  `json:"tentative_versions"`
	StatusRecords     int  `json:"status_records"`
	Tombstones        int  `json:"tombstones"`
	AreCountsComplete bool `json:"are_counts_complete"`
	Shards            []shardStatus
}

type shardStatus struct {
	IsServing          bool `json:"is_serving"`
	VotingReplicaCount int  `json:"voting_replica_count"`
	Leader             uint32
	Replicas           []uint32
}

func startCluster(ctx context.Context, flags options, directory string) (*cluster, error) {
	localOptions := localcluster.Options{
		BinaryPath: flags.Binary, Directory: directory, KillWithParent: true, EnableFaultHooks: true,
		StorageNodeCount: flags.StorageNodes, CoordinatorCount: coordinatorCount, ShardCount: flags.Shards, IDRetention: flags.IDRetention,
		ReplicaCount: flags.ReplicaCount,
	}
	var err error
	if localOptions.Tuning, err = topology.ParseTuning(flags.Tuning); err != nil {
		return nil, fmt.Errorf("--tuning: %w", err)
	}
	if flags.Store != "" {
		definition, err := externalstore.ParseDefinition([]string{flags.Store}, storePrefix)
		if err != nil {
			return nil, fmt.Errorf("--store: %w", err)
		}
		localOptions.Initialize = definition.CreateCluster
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	local, err := localcluster.Start(ctx, localOptions)
	if err != nil {
		return nil, err
	}
	return &cluster{
		configPath: local.ConfigPath, coordinators: local.Coordinators, storageNodes: slices.Clone(local.StorageNodes),
		local: local, binary: flags.Binary, coordinatorURLs: local.GetCoordinatorURLs(), shardCount: flags.Shards,
		replicaCount: flags.ReplicaCount,
	}, nil
}

func (c *cluster) getNodes() []*node { return slices.Concat(c.storageNodes, c.coordinators) }

// runCommand runs jubilee on this cluster, and returns its standard output.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.binary, append(slices.Clip(arguments), "--log-level=error", "--config", c.configPath)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("jubilee %v: %w: %s", arguments, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}

func (c *cluster) newAdminClient() (*admin.Client, error) {
	config, err := topology.Load(c.configPath)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(config)
}

// getExitCode returns 0 if err is not from a command that has exited.
func getExitCode(err error) int {
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return exitError.ExitCode()
	}
	return 0
}

func (c *cluster) readCredential(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(filepath.Dir(c.configPath), "credentials", name))
}

func (c *cluster) stopProcesses() {
	if c.local == nil {
		return
	}
	for _, n := range c.local.GetNodes() {
		_ = n.Kill() // A graceful shutdown would change the files that a violation leaves for inspection.
	}
	_ = c.local.Close()
}

// waitUntil repeats check until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return wait.ForSuccess(ctx, 50*time.Millisecond, func() error { return check(ctx) })
}

func (c *cluster) waitForStatus(ctx context.Context, flag string, isExpected func(clusterStatus) bool) error {
	return waitUntil(ctx, func(ctx context.Context) error {
		text, err := c.runCommand(ctx, "status", "--json", "--timeout=5s", flag)
		var status clusterStatus
		if err == nil {
			err = json.Unmarshal(text, &status)
		}
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// waitForTickets requires running reads.
func (c *cluster) waitForTickets(ctx context.Context) error {
	client, err := c.newAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return ticketuse.WaitForUse(ctx, client)
}

// waitForRecovery waits until every shard serves, and all its replicas vote.
func (c *cluster) waitForRecovery(ctx context.Context) error {
	for _, n := range c.getNodes() {
		if !n.IsRunning() {
			return fmt.Errorf("a node exited by itself; see %s: %w", n.LogPath, n.GetExitError())
		}
	}
	return c.waitForEveryShard(ctx, func(shard shardStatus) bool {
		return shard.IsServing && shard.VotingReplicaCount == len(shard.Replicas)
	})
}

// waitForService waits until every shard serves, with any number of replicas.
func (c *cluster) waitForService(ctx context.Context) error {
	return c.waitForEveryShard(ctx, func(shard shardStatus) bool { return shard.IsServing })
}

func (c *cluster) waitForEveryShard(ctx context.Context, isExpected func(shardStatus) bool) error {
	return c.waitForStatus(ctx, "--no-status-records", func(status clusterStatus) bool {
		return len(status.Shards) == c.shardCount && !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return !isExpected(shard) })
	})
}

// waitForCollection waits until the idle cluster has collected its metadata.
func (c *cluster) waitForCollection(ctx context.Context, includesStatusRecords bool) error {
	err := c.waitForStatus(ctx, "--status-records", func(status clusterStatus) bool {
		return status.AreCountsComplete && status.TentativeVersions == 0 && status.Tombstones == 0 &&
			(status.StatusRecords == 0 || !includesStatusRecords)
	})
	if err != nil {
		return fmt.Errorf("wait for garbage collection: %w", err)
	}
	return nil
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// checkLogs looks for stored values, the API token and crashes.
func (c *cluster) checkLogs() ([]violation, error) {
	var violations []violation
	for _, n := range slices.Concat(c.getNodes(), c.retiredNodes) {
		text, err := os.ReadFile(n.LogPath)
		if err != nil {
			return violations, err
		}
		if containsStoredValue(string(text)) || bytes.Contains(text, []byte(c.local.APIToken)) {
			violations = append(violations, violation{"disclosure", n.LogPath + " contains a stored value or the API token"})
		}
		if crashPattern.Match(text) {
			violations = append(violations, violation{"crash", n.LogPath + " contains a panic or a data race"})
		}
	}
	return violations, nil
}
