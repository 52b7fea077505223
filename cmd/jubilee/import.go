package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/tools/backup"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

func init() {
	registerCommand[importCommand]("import", "Load items from a JSON Lines file.")
	registerCommand[exportCommand]("export", "Write one snapshot of all items as JSON Lines.")
}

type importCommand struct {
	transferFlags
	credentialFlag
	File       string                `arg:"" help:"File or s3:// URL with one item per line, plain or compressed with gzip, or - for standard input."`
	Source     backup.Source         `env:"-" default:"" enum:",other,old-export" placeholder:"other|old-export" help:"Origin of a file without id_horizon: other for your own file or another store's dump, old-export for lines from 'jubilee export'."`
	OnConflict backup.ConflictPolicy `default:"fail" enum:"fail,skip,overwrite" help:"What to do with an item whose key exists with different content: fail, skip or overwrite."`
}

func (c *importCommand) Run(ctx context.Context, env *environment) error {
	ctx = c.withRetryPolicy(ctx, env)
	defer memlimit.AllocateBallast(loadBallastBytes)()
	routers := &router.Factory{ServiceName: c.Credential}
	cluster, config, err := c.connectCluster(routers.NewClient)
	if err != nil {
		return err
	}
	defer cluster.Close()
	client, err := c.connectAsClient(config, routers)
	if err != nil {
		return err
	}
	defer client.Close()
	options, err := c.getOptions(env, config, config.ShardCount)
	if err != nil {
		return err
	}
	options.CredentialName = c.Credential
	var result backup.Result
	if c.File == "-" {
		result, err = cluster.ImportFromStream(ctx, client, env.Stdin, c.Source, c.OnConflict, options)
	} else {
		result, err = cluster.Import(ctx, client, c.File, c.Source, c.OnConflict, options)
	}
	if errors.Is(err, backup.ErrConflict) {
		return fmt.Errorf("import %s: %w; continue with --resume and --on-conflict=skip or --on-conflict=overwrite", c.File, err)
	}
	if err != nil {
		return classifyTransferError(fmt.Errorf("import %s: %w", c.File, err))
	}
	return env.printResult(result, formatTransfer("imported", result))
}

type exportCommand struct {
	snapshotFlags
	File string `arg:"" help:"New file or s3:// URL to write, or - for standard output."`
	offlineExportFlags
}

func (c *exportCommand) Run(ctx context.Context, env *environment) error {
	ctx = c.withRetryPolicy(ctx, env)
	switch hasDirectories, hasBackup := len(c.FromDataDir) > 0, c.FromBackup != nil; {
	case hasDirectories && hasBackup:
		return withExitCode(exitUsage, errors.New("--from-data-dir and --from-backup exclude each other"))
	case (hasDirectories || hasBackup) && c.Resume:
		return withExitCode(exitUsage, errors.New("an export with --from-data-dir or --from-backup cannot be resumed: repeat it without --resume"))
	case c.AsOf != nil && !hasBackup:
		return withExitCode(exitUsage, errors.New("--as-of needs --from-backup"))
	case slices.Contains(c.Prefix, ""):
		return withExitCode(exitUsage, errors.New("--prefix is empty: omit it to export every key"))
	case hasDirectories:
		return c.exportDirectories(ctx, env)
	case len(c.Shards)+len(c.AssumeCommitted)+len(c.MoreDirectories) > 0:
		return withExitCode(exitUsage, errors.New("--shards, --assume-committed and further arguments need --from-data-dir"))
	case hasBackup:
		return c.exportBackup(ctx, env)
	case len(c.Prefix) > 0:
		return withExitCode(exitUsage, errors.New("--prefix needs --from-backup or --from-data-dir"))
	case (c.File == "-" || objectstore.IsURL(c.File)) && c.Resume:
		return withExitCode(exitUsage, errors.New("--resume needs a file instead of standard output or a URL"))
	}
	cluster, config, err := c.connectAsAdmin()
	if err != nil {
		return err
	}
	defer cluster.Close()
	options, err := c.getSnapshotOptions(env, config, config.ShardCount)
	if err != nil {
		return err
	}
	if c.File == "-" {
		_, err := cluster.ExportToStream(ctx, env.Stdout, options)
		return classifyTransferError(err)
	}
	result, err := cluster.ExportToFile(ctx, c.File, options)
	if err != nil {
		return classifyTransferError(err)
	}
	return env.printResult(result, formatTransfer("exported", result))
}
