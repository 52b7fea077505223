package main

import (
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/backup"
	"jubilee.example/jubilee/internal/router"
	"jubilee.example/jubilee/internal/topology"
)

const (
	maxLease = 7 * 24 * time.Hour
	// loadHeadroomBytes keeps the small heap of an import or restore from being collected constantly.
	loadHeadroomBytes = 128 << 20
)

// transferFlags are the flags that import, export, backup and restore share.
type transferFlags struct {
	configFlag
	Resume       bool          `help:"Continue an interrupted run."`
	RatePerShard int           `default:"1000" placeholder:"N" help:"Items per second and shard, counting each KiB of larger items as one. 0 removes the limit (default: ${default})."`
	Concurrency  int           `default:"32" help:"Pages or batches in progress."`
	BatchSize    int           `default:"250" help:"Items in a page or batch, at most 999."`
	Timeout      time.Duration `default:"2m" help:"Longest wait for one shard."`
}

// getOptions returns the options of a run on shardCount shards.
func (f *transferFlags) getOptions(env *environment, shardCount int) (backup.Options, error) {
	err := errors.Join(
		checkFlagRange("rate-per-shard", f.RatePerShard, 0, 10_000_000), checkFlagRange("concurrency", f.Concurrency, 1, 1024),
		checkFlagRange("batch-size", f.BatchSize, 1, backup.MaxBatchSize), checkFlagMinimum("timeout", &f.Timeout, time.Millisecond),
	)
	return backup.Options{
		Resume: f.Resume, Rate: f.RatePerShard * shardCount, Concurrency: f.Concurrency, BatchSize: f.BatchSize, Timeout: f.Timeout, Logger: env.Logger,
	}, withExitCode(exitUsage, err)
}

// snapshotFlags are the flags that export and backup share.
type snapshotFlags struct {
	transferFlags
	Lease time.Duration `default:"10m" help:"How long the cluster keeps the snapshot of an interrupted run for --resume."`
}

func (f *snapshotFlags) getSnapshotOptions(env *environment, shardCount int) (backup.SnapshotOptions, error) {
	options, err := f.getOptions(env, shardCount)
	if err == nil {
		err = withExitCode(exitUsage, checkFlagRange("lease", f.Lease, 10*time.Second, maxLease))
	}
	return backup.SnapshotOptions{Options: options, Lease: f.Lease}, err
}

// connectAsAdmin loads --config and the admin certificate. The caller closes the Cluster.
func (f *transferFlags) connectAsAdmin() (*backup.Cluster, *topology.Config, error) {
	config, err := f.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	cluster, err := backup.Connect(config.ClusterID, config.ShardCount, func(receiver router.Receiver) (router.Router, error) {
		return router.NewAdminClient(config, receiver, nil)
	})
	return cluster, config, withExitCode(exitUsage, err)
}

// classifyTransferError gives err its exit code, and says what to do next.
func classifyTransferError(err error) error {
	switch {
	case err == nil || errors.Is(err, backup.ErrInvalidInput):
		return withExitCode(exitUsage, err)
	case errors.Is(err, backup.ErrSnapshotLost):
		return fmt.Errorf("%w; delete the incomplete output and start again", err)
	case errors.Is(err, backup.ErrInterrupted):
		return fmt.Errorf("%w; repeat the command with --resume to continue", err)
	}
	return err
}

func formatTransfer(verb string, result backup.Result) string {
	text := fmt.Sprintf("%s %d items (%.1f MB) in %.1f s", verb, result.ItemCount, float64(result.ByteCount)/1e6, result.ElapsedSeconds)
	if result.UnchangedCount+result.SkippedCount > 0 {
		text += fmt.Sprintf("; of these, %d existed unchanged and %d were skipped because their keys had other content", result.UnchangedCount, result.SkippedCount)
	}
	return text
}
