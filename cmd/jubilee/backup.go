package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/tools/backup"
	"jubilee.example/jubilee/internal/verify/backupcheck"
	"jubilee.example/jubilee/internal/verify/history"
)

func init() {
	registerCommand[backupCommand]("backup", "Write a transactionally consistent copy of a running cluster.")
	registerCommand[restoreCommand]("restore", "Load a backup into an empty cluster with any number of shards.")
	registerCommand[verifyBackupCommand]("verify-backup", "Check that a backup is complete and undamaged.")
	registerCommand[releaseSnapshotCommand]("release-snapshot", "Release the snapshot of an abandoned backup or export.")
}

type backupCommand struct {
	snapshotFlags
	Directory  string `arg:"" help:"New or empty directory to write, or s3://BUCKET/PREFIX."`
	ShardRange string `placeholder:"FIRST-LAST" help:"Copy only these shards. Other processes copy the rest, with --resume or --continuous."`
	continuousFlags
}

func parseShardRange(text string, shardCount int) (backup.ShardRange, error) {
	if text == "" {
		return backup.ShardRange{Last: shardCount - 1}, nil
	}
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.Atoi(firstText)
	last, lastErr := strconv.Atoi(lastText)
	if firstErr != nil || lastErr != nil || first > last || last >= shardCount {
		return backup.ShardRange{}, withExitCode(exitUsage, fmt.Errorf("--shard-range %q is not FIRST-LAST within 0-%d", text, shardCount-1))
	}
	return backup.ShardRange{First: first, Last: last}, nil
}

func (c *backupCommand) Run(ctx context.Context, env *environment) error {
	ctx = c.withRetryPolicy(ctx, env)
	for _, name := range c.ignoredVariables {
		env.Logger.Warn("ignored environment variable; its flag needs --continuous", "name", name)
	}
	for {
		if err := c.connectAndCopy(ctx, env); !errors.Is(err, errConnectionsChanged) {
			return err
		}
		env.Logger.Info("the backup connects again, because its configuration has other nodes or credentials", "path", c.Config)
		if c.waitForCredentials(ctx, env) != nil {
			return nil // A signal has ended the continuous backup.
		}
	}
}

func (c *backupCommand) connectAndCopy(ctx context.Context, env *environment) error {
	cluster, config, err := c.connectAsAdmin()
	if err != nil {
		return err
	}
	defer cluster.Close()
	shards, err := parseShardRange(c.ShardRange, config.ShardCount)
	if err != nil {
		return err
	}
	options, err := c.getSnapshotOptions(env, config, shards.Last-shards.First+1)
	if err != nil {
		return err
	}
	if c.Continuous {
		return c.runContinuously(ctx, env, cluster, config, shards, options)
	}
	result, err := cluster.WriteBackup(ctx, c.Directory, shards, options)
	if err != nil {
		return classifyTransferError(err)
	}
	state := "the backup is complete, as of " + result.Snapshot.Time.Format(time.RFC3339)
	if result.MissingShardCount > 0 {
		state = fmt.Sprintf("the backup still lacks %d shards", result.MissingShardCount)
	}
	return env.printResult(result, formatTransfer("copied", result.Result)+"; "+state)
}

type restoreCommand struct {
	transferFlags
	asOfFlag
	DiscardWrites bool   `env:"-" help:"First start the shards of a cluster whose nodes are all erased. They serve nothing until the restore is complete."`
	Directory     string `arg:"" help:"Directory of the backup, or s3://BUCKET/PREFIX."`
	ShardRange    string `placeholder:"FIRST-LAST" help:"Restore only these shards of the backup. The cluster opens when other processes have restored the rest."`
}

func (c *restoreCommand) Run(ctx context.Context, env *environment) error {
	ctx = c.withRetryPolicy(ctx, env)
	source, err := c.openBackup(ctx, env, c.Directory)
	if err != nil {
		return err
	}
	shards, err := parseShardRange(c.ShardRange, source.ShardCount)
	if err != nil {
		return err
	}
	c.traffic.IsRestore = true
	cluster, config, err := c.connectAsAdmin()
	if err != nil {
		return err
	}
	defer cluster.Close()
	options, err := c.getOptions(env, config, max(config.ShardCount*(shards.Last-shards.First+1)/source.ShardCount, 1))
	if err != nil {
		return err
	}
	if c.DiscardWrites {
		options.PrepareTarget = c.startErasedShards
	}
	defer memlimit.AllocateBallast(loadBallastBytes)()
	client, err := c.connectAsClient(config, &router.Factory{})
	if err != nil {
		return err
	}
	defer client.Close()
	result, err := cluster.Restore(ctx, client, source, shards, options)
	if err != nil {
		return classifyTransferError(err)
	}
	text := formatTransfer("restored", result.Result) + formatAsOf(source)
	if result.MissingShardCount > 0 {
		text += fmt.Sprintf("; the cluster stays closed until %d more shards of the backup are restored", result.MissingShardCount)
	}
	return env.printResult(struct {
		backup.RestoreResult
		pointResult
	}{result, describePoint(source)}, text)
}

func (c *restoreCommand) startErasedShards(ctx context.Context) error {
	if err := c.runAdministration(ctx, c.Timeout, func(ctx context.Context, client *admin.Client) error { return client.BootstrapForRestore(ctx) }); err != nil {
		return fmt.Errorf("start the erased shards: %w", err)
	}
	return nil
}

type verifyBackupCommand struct {
	asOfFlag
	Directory    string   `arg:"" help:"Directory of the backup, or s3://BUCKET/PREFIX."`
	HistoryFiles []string `name:"history-file" sep:"none" placeholder:"FILE" help:"Also require the backup to be one snapshot of this history from bench. Repeatable."`
}

func (c *verifyBackupCommand) Run(ctx context.Context, env *environment) error {
	source, err := c.openBackup(ctx, env, c.Directory)
	if err != nil {
		return err
	}
	result, err := source.Verify(ctx, runtime.GOMAXPROCS(0), env.Logger)
	if err != nil {
		return classifyTransferError(err)
	}
	text := formatTransfer("verified", result) + formatAsOf(source)
	if len(c.HistoryFiles) > 0 {
		if err := c.checkHistory(ctx, source); err != nil {
			return err
		}
		text += "; they are one snapshot of the history"
	}
	if !source.OldestAsOf.Equal(source.LatestAsOf) {
		text += fmt.Sprintf("; the restore points are from %s to %s", backup.FormatTime(source.OldestAsOf), backup.FormatTime(source.LatestAsOf))
	}
	return env.printResult(struct {
		backup.Result
		pointResult
	}{result, describePoint(source)}, text)
}

func (c *verifyBackupCommand) checkHistory(ctx context.Context, source *backup.Directory) error {
	files, err := history.ReadFiles(c.HistoryFiles...)
	if err != nil {
		return err
	}
	report, err := backupcheck.CheckHistory(ctx, source.VisitShard, source.ShardCount, source.Time, files...)
	if err == nil && report.ViolationCount > 0 {
		err = withExitCode(exitViolation, fmt.Errorf("check the backup against the history: %s", report))
	}
	return err
}

type releaseSnapshotCommand struct {
	configFlag
	Snapshot uint64        `arg:"" help:"Timestamp of the snapshot, as 'status' lists it."`
	Timeout  time.Duration `default:"30s" help:"Longest wait for one shard."`
}

func (c *releaseSnapshotCommand) Run(ctx context.Context, env *environment) error {
	if err := checkFlagMinimum("timeout", &c.Timeout, time.Millisecond); err != nil {
		return withExitCode(exitUsage, err)
	}
	cluster, _, err := (&transferFlags{configFlag: c.configFlag}).connectAsAdmin()
	if err != nil {
		return err
	}
	defer cluster.Close()
	shardCount, err := cluster.ReleaseSnapshot(ctx, c.Snapshot, c.Timeout)
	if err != nil {
		return classifyTransferError(err)
	}
	return env.printResult(map[string]int{"shard_count": shardCount}, fmt.Sprintf("released the snapshot on %d shards", shardCount))
}
