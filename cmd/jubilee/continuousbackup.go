package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/server/monitoring"
	"jubilee.example/jubilee/internal/tools/backup"
)

const continuousGroup = "Continuous backup"

type continuousFlags struct {
	Continuous    bool          `env:"-" help:"Keep running, and add restore points. Repeating the command continues the backup."`
	Retention     time.Duration `group:"Continuous backup" env:"-" default:"168h" help:"How far back the restore points reach."`
	BaseInterval  time.Duration `group:"Continuous backup" env:"-" default:"24h" help:"Time between two full copies."`
	PointInterval time.Duration `group:"Continuous backup" env:"-" default:"20s" help:"Time between two restore points, from 1s to 45s."`
	metricsFlag   `group:"Continuous backup"`
}

// BeforeApply refuses the flags of a continuous backup without --continuous, which would ignore them.
func (*backupCommand) BeforeApply(parsed *kong.Context) error {
	var unused []string
	for _, element := range parsed.Path {
		switch flag := element.Flag; {
		case flag == nil || element.Resolved:
		case flag.Name == "continuous":
			return nil
		case flag.Group != nil && flag.Group.Key == continuousGroup:
			unused = append(unused, "--"+flag.Name)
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
	monitor, stopMonitor, err := c.startMonitor(ctx, env, config)
	if err != nil {
		return err
	}
	defer stopMonitor()
	defer memlimit.AllocateBallast(loadBallastBytes)()
	process, err := cluster.OpenContinuousBackup(ctx, c.Directory, shards, backup.ContinuousOptions{
		SnapshotOptions: options, CreateFeed: func(ctx context.Context) error { return c.createFeed(ctx, config) },
		PointInterval: c.PointInterval, BaseInterval: c.BaseInterval, Retention: c.Retention,
	})
	if err == nil {
		monitor.SetProcess(backupMonitor{process})
		err = process.Run(ctx)
	}
	if ctx.Err() != nil {
		return nil
	}
	return classifyTransferError(err)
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
	AsOf *string `env:"-" placeholder:"TIME" help:"Use the last restore point of the backup at or before this RFC 3339 time (default: the latest)."`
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
	if asOf != nil && asOf.Sub(source.AsOf) > backup.MaxPointAge {
		env.Logger.Warn("the last restore point before --as-of is more than a minute older", "as_of", backup.FormatTime(source.AsOf))
	} else if source.IsContinuous() {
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
