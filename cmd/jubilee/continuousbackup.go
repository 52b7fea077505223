package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/server/monitoring"
	"jubilee.example/jubilee/internal/tools/backup"
)

const continuousGroup = "Continuous backup"

var errConnectionsChanged = errors.New("the configuration has other nodes or credentials")

type continuousFlags struct {
	Continuous    bool          `help:"Keep running, and add restore points. Repeating the command continues the backup."`
	Retention     time.Duration `group:"Continuous backup" default:"168h" help:"How far back the restore points reach."`
	BaseInterval  time.Duration `group:"Continuous backup" default:"24h" help:"Time between two full copies."`
	PointInterval time.Duration `group:"Continuous backup" default:"20s" help:"Time between two restore points, from 1s to 45s."`
	metricsFlag   `group:"Continuous backup"`

	ignoredVariables []string
}

// AfterApply refuses the flags of a continuous backup without --continuous, which would ignore them. Their variables
// may be meant for other commands.
func (c *backupCommand) AfterApply(parsed *kong.Context) error {
	var unused []string
	for _, flag := range parsed.Flags() {
		switch name := getVariableName(flag.Name); {
		case c.Continuous || flag.Group == nil || flag.Group.Key != continuousGroup:
		case isOnCommandLine(parsed, flag):
			unused = append(unused, "--"+flag.Name)
		case os.Getenv(name) != "":
			c.ignoredVariables = append(c.ignoredVariables, name)
		}
	}
	if len(unused) > 0 {
		return fmt.Errorf("%s needs --continuous", strings.Join(unused, ", "))
	}
	return nil
}

func (c *backupCommand) runContinuously(
	ctx context.Context, env *environment, cluster *backup.Cluster, config *topology.Config,
	shards backup.ShardRange, options backup.SnapshotOptions,
) error {
	err := errors.Join(
		checkFlagRange("point-interval", c.PointInterval, time.Second, 45*time.Second),
		checkFlagMinimum("base-interval", &c.BaseInterval, c.PointInterval), checkFlagMinimum("retention", &c.Retention, c.PointInterval),
	)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	ctx, stopWatch, err := c.watchConfig(ctx, env, config)
	if err != nil {
		return err
	}
	defer stopWatch()
	monitor, stopMonitor, err := c.startMonitor(ctx, env, config)
	if err != nil {
		return err
	}
	defer stopMonitor()
	defer memlimit.AllocateBallast(loadBallastBytes)()
	cluster.HasLeaderRecords = config.Store == nil
	process, err := cluster.OpenContinuousBackup(ctx, c.Directory, shards, backup.ContinuousOptions{
		SnapshotOptions: options, CreateFeed: func(ctx context.Context) error { return c.createFeed(ctx, config) },
		PointInterval: c.PointInterval, BaseInterval: c.BaseInterval, Retention: c.Retention,
	})
	if err == nil {
		monitor.SetProcess(backupMonitor{process})
		err = process.Run(ctx)
	}
	if cause := context.Cause(ctx); errors.Is(cause, errConnectionsChanged) {
		return cause
	} else if errors.Is(cause, backup.ErrInvalidInput) {
		err = cause
	} else if cause != nil {
		return nil
	}
	return classifyTransferError(err)
}

// waitForCredentials returns once --config and its credentials load, which may arrive after that file. It fails only when ctx ends.
func (c *backupCommand) waitForCredentials(ctx context.Context, env *environment) error {
	for {
		cluster, _, err := c.connectAsAdmin()
		if err == nil {
			cluster.Close()
			return nil
		}
		env.Logger.Error("the backup cannot load its changed configuration, and will retry", "error", err)
		if err := wait.ForDuration(ctx, c.PointInterval); err != nil {
			return err
		}
	}
}

// watchConfig returns a context that ends when the applications would reconnect, because --config differs from applied.
// A backup on the connections of applied might then no longer have their commits.
func (c *backupCommand) watchConfig(ctx context.Context, env *environment, applied *topology.Config) (_ context.Context, stop func(), _ error) {
	configs, err := credentials.LoadConfig(c.Config)
	if err != nil {
		return nil, nil, withExitCode(exitUsage, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go configs.Watch(ctx, env.Logger, func() {
		if current := configs.GetCurrent(); current.ClusterID != applied.ClusterID {
			cancel(fmt.Errorf("%w: %s now names the cluster %s instead of %s; the existing restore points stay valid, "+
				"and a backup of the new cluster needs a new directory", backup.ErrInvalidInput, c.Config, current.ClusterID, applied.ClusterID))
		} else if !current.HasSameConnections(applied) {
			cancel(errConnectionsChanged)
		}
	})
	return ctx, func() { cancel(nil) }, nil
}

func (c *backupCommand) createFeed(ctx context.Context, config *topology.Config) error {
	client, err := feedadmin.Open(config, (*router.Factory).NewAdminClient)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return client.CreateFeed(ctx, feedadmin.Settings{
		Name: backup.FeedName, Retention: feed.DefaultRetention, MaxShardBytes: feed.DefaultMaxShardBytes,
	})
}

var pointAgeMetric = prometheus.NewDesc("jubilee_backup_restore_point_age_seconds",
	"Age of the latest restore point of the continuous backup, or of this process if there is none.", nil, nil)

// backupMonitor implements monitoring.Process.
type backupMonitor struct{ process *backup.ContinuousBackup }

func (backupMonitor) CheckReadiness() []monitoring.Check { return nil }

func (backupMonitor) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- pointAgeMetric }

func (m backupMonitor) Collect(metrics chan<- prometheus.Metric) {
	if m.process.IsLeader() {
		metrics <- prometheus.MustNewConstMetric(pointAgeMetric, prometheus.GaugeValue, m.process.GetPointAge().Seconds())
	}
}

// asOfFlag is embedded by the commands that read a backup.
type asOfFlag struct {
	AsOf *string `placeholder:"TIME" help:"Use the last restore point of the backup at or before this RFC 3339 time, and at most a minute older (default: the latest)."`
}

func (f asOfFlag) openBackup(ctx context.Context, env *environment, location string) (*backup.Directory, error) {
	var asOf *time.Time
	if f.AsOf != nil {
		// RFC 3339 also permits lowercase letters, and a space as the separator.
		parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(*f.AsOf), " ", "T", 1))
		if err != nil {
			return nil, withExitCode(exitUsage,
				fmt.Errorf("--as-of %q is not an RFC 3339 time with a zone, such as 2027-01-09T14:30:00Z", *f.AsOf))
		}
		asOf = &parsed
	}
	source, err := backup.OpenDirectory(ctx, location, asOf)
	if err != nil {
		return nil, classifyTransferError(err)
	}
	if source.IsContinuous() {
		env.Logger.Info("reading the restore point that --as-of selects with this time", "as_of", backup.FormatTime(source.AsOf))
	}
	return source, nil
}

// pointResult has the time of the state that a command has read, and those of the backup's first and last state.
type pointResult struct {
	AsOf       string `json:"as_of"`
	OldestAsOf string `json:"oldest_as_of"`
	LatestAsOf string `json:"latest_as_of"`
}

func describePoint(source *backup.Directory) pointResult {
	return pointResult{backup.FormatTime(source.AsOf), backup.FormatTime(source.OldestAsOf), backup.FormatTime(source.LatestAsOf)}
}

func formatAsOf(source *backup.Directory) string { return ", as of " + backup.FormatTime(source.AsOf) }
