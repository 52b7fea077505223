package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/backup"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

const (
	defaultRatePerShard = 1000
	maxLease            = 7 * 24 * time.Hour
	// loadBallastBytes keeps the small heap of an import, restore or continuous backup from being collected constantly.
	loadBallastBytes = 128 << 20
)

// transferFlags are the flags that import, export, backup and restore share.
type transferFlags struct {
	configFlag
	Resume       bool          `help:"Continue an interrupted run."`
	RatePerShard *int          `placeholder:"N" help:"Items per second and shard, counting each KiB of larger items as one. 0 removes the limit (default: 1000, but no limit while no other client uses the bundled store)."`
	Concurrency  int           `default:"64" help:"Pages or batches in progress."`
	BatchSize    int           `default:"999" help:"Most items in a page or batch, up to 999."`
	Timeout      time.Duration `default:"2m" help:"Longest wait for one shard, and how long a failing request to S3 is repeated."`

	traffic backup.Traffic
}

// withRetryPolicy applies --timeout to the buckets that are opened with the result.
func (f *transferFlags) withRetryPolicy(ctx context.Context, env *environment) context.Context {
	return objectstore.WithRetryPolicy(ctx, objectstore.RetryPolicy{Timeout: f.Timeout, Logger: env.Logger})
}

// getOptions returns the options of a run on shardCount of the shards of config.
func (f *transferFlags) getOptions(env *environment, config *topology.Config, shardCount int) (backup.Options, error) {
	ratePerShard := defaultRatePerShard
	var isClusterIdle func() bool
	if f.RatePerShard != nil {
		ratePerShard = *f.RatePerShard
	} else if config.Store == nil { // Agents do not see the other users of an external store.
		isClusterIdle = f.traffic.IsClusterIdle
	}
	err := errors.Join(
		checkFlagRange("rate-per-shard", ratePerShard, 0, 10_000_000), checkFlagRange("concurrency", f.Concurrency, 1, 1024),
		checkFlagRange("batch-size", f.BatchSize, 1, backup.MaxBatchSize), checkFlagMinimum("timeout", &f.Timeout, time.Millisecond),
	)
	return backup.Options{
		Resume: f.Resume, Rate: ratePerShard * shardCount, IsClusterIdle: isClusterIdle,
		Concurrency: f.Concurrency, BatchSize: f.BatchSize, Timeout: f.Timeout, Logger: env.Logger,
	}, withExitCode(exitUsage, err)
}

// snapshotFlags are the flags that export and backup share.
type snapshotFlags struct {
	transferFlags
	Lease time.Duration `default:"10m" help:"How long the cluster keeps the snapshot of an interrupted run for --resume."`
}

func (f *snapshotFlags) getSnapshotOptions(env *environment, config *topology.Config, shardCount int) (backup.SnapshotOptions, error) {
	options, err := f.getOptions(env, config, shardCount)
	if err == nil {
		err = withExitCode(exitUsage, checkFlagRange("lease", f.Lease, 10*time.Second, maxLease))
	}
	return backup.SnapshotOptions{Options: options, Lease: f.Lease}, err
}

// connectAsAdmin loads --config and the admin certificate. The caller closes the Cluster.
func (f *transferFlags) connectAsAdmin() (*backup.Cluster, *topology.Config, error) {
	return f.connectCluster(router.NewAdminClient)
}

func (f *transferFlags) connectCluster(newRouter func(*topology.Config, router.Receiver, *slog.Logger) (*router.Client, error)) (*backup.Cluster, *topology.Config, error) {
	config, err := f.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	cluster, err := backup.Connect(config.ClusterID, config.ShardCount, f.traffic.MarkRequests(func(receiver router.Receiver) (router.Router, error) {
		return newRouter(config, receiver, nil)
	}))
	return cluster, config, withExitCode(exitUsage, err)
}

// connectAsClient loads the certificate that routers selects. The caller closes the Client.
func (f *transferFlags) connectAsClient(config *topology.Config, routers *router.Factory) (*jubilee.Client, error) {
	client, err := backup.OpenClient(config.ShardCount, f.traffic.MarkRequests(func(receiver router.Receiver) (router.Router, error) {
		return routers.NewClient(config, receiver, nil)
	}))
	return client, withExitCode(exitUsage, err)
}

// classifyTransferError gives err its exit code, and says what to do next.
func classifyTransferError(err error) error {
	switch {
	case err == nil || errors.Is(err, backup.ErrInvalidInput):
		return withExitCode(exitUsage, err)
	case errors.Is(err, jubilee.ErrPermissionDenied):
		return classifyLibraryError(err)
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
