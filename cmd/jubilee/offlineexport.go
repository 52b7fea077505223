package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/backup"
	"jubilee.example/jubilee/internal/tools/offline"
)

// offlineExportFlags ignore JUBILEE_SHARDS, which is the shard count of `init`.
type offlineExportFlags struct {
	asOfFlag
	FromBackup      *string  `placeholder:"DIRECTORY" help:"Read this backup instead of the cluster. --config is not needed."`
	Prefix          []string `sep:"none" placeholder:"PREFIX" help:"With --from-backup or --from-data-dir: export only the keys that begin with this text. Repeatable."`
	FromDataDir     []string `sep:"none" placeholder:"DIR" help:"Read this data directory of a stopped node, or retained-N, instead of the cluster. It is not modified, and --config is not needed."`
	Shards          []int    `env:"-" placeholder:"SHARD" help:"With --from-data-dir: export only these shards."`
	AssumeCommitted []string `placeholder:"ID/NONCE[@VERSION]" help:"With --from-data-dir: apply the writes of these undecided attempts, in the order of the versions from 'settle --json'."`
	MoreDirectories []string `arg:"" optional:"" name:"dir" help:"Further directories for --from-data-dir."`
}

// BeforeApply makes --config optional beside --from-data-dir and --from-backup.
func (*exportCommand) BeforeApply(parsed *kong.Context) error { //nolint:unparam // kong requires this signature.
	isOffline := slices.ContainsFunc(parsed.Flags(), func(flag *kong.Flag) bool {
		return flag.Set && (flag.Name == "from-data-dir" || flag.Name == "from-backup")
	})
	for _, flag := range parsed.Flags() {
		if flag.Name == "config" {
			flag.Required = !isOffline
		}
	}
	return nil
}

// writeItems writes c.File. If that is standard output, it redirects the command's result to standard error.
func (c *exportCommand) writeItems(ctx context.Context, env *environment, export backup.ItemExport) (result backup.Result, err error) {
	if c.File == "-" {
		result, err = export.WriteStream(env.Stdout)
		env.Stdout = env.Stderr
	} else {
		result, err = export.WriteFile(ctx, c.File)
	}
	if err == nil && result.ItemCount == 0 && len(c.Prefix) > 0 {
		env.Logger.Warn("no key begins with a prefix, so the export is empty", "prefixes", c.Prefix)
	}
	return result, classifyTransferError(err)
}

type backupExportResult struct {
	backup.Result
	pointResult
	Snapshot backup.Snapshot `json:"snapshot"`
}

func (c *exportCommand) exportBackup(ctx context.Context, env *environment) error {
	source, err := c.openBackup(ctx, env, *c.FromBackup)
	if err != nil {
		return err
	}
	result, err := c.writeItems(ctx, env, source.NewExport(ctx, c.Prefix, runtime.GOMAXPROCS(0), env.Logger))
	if err != nil {
		return err
	}
	text := formatTransfer("exported", result) + formatAsOf(source)
	return env.printResult(backupExportResult{result, describePoint(source), source.Snapshot}, text)
}

type offlineExportResult struct {
	backup.Result
	offline.Report
	HasIDHorizon bool `json:"has_id_horizon"`
}

func (c *exportCommand) exportDirectories(ctx context.Context, env *environment) (err error) {
	if name := getVariableName("shards"); len(c.Shards) == 0 && os.Getenv(name) != "" {
		return withExitCode(exitUsage, fmt.Errorf("%s is the shard count of `init`, and selects no shards here: unset it, or pass --shards", name))
	}
	startTime, paths := time.Now(), slices.Concat(c.FromDataDir, c.MoreDirectories)
	for _, directory := range paths {
		if names, _ := fs.Glob(os.DirFS(directory), "retained-*"); len(names) > 0 {
			env.Logger.Warn("reading the current data of a directory whose abandoned data is in subdirectories",
				"directory", directory, "subdirectories", names)
		}
	}
	source, err := offline.Open(ctx, offline.Options{
		Paths: paths, Shards: c.Shards, AssumedAttempts: c.AssumeCommitted, ConfigPath: c.Config,
	})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	var result offlineExportResult
	export := backup.ItemExport{Prefixes: c.Prefix, VisitItems: func(consume func(*record.Item) error) (_ time.Time, err error) {
		result.Report, err = source.VisitItems(ctx, consume)
		return time.Time{}, err
	}}
	if export.IDHorizon, err = source.FindIDHorizon(ctx); err != nil {
		return err
	}
	if result.Result, err = c.writeItems(ctx, env, export); err != nil {
		return err
	}
	result.HasIDHorizon, result.ElapsedSeconds = !export.IDHorizon.IsZero(), time.Since(startTime).Seconds()
	if err := env.printResult(result, result.formatText()); err != nil || result.IsComplete() {
		return err
	}
	return withExitCode(exitOutcomeUnknown, errors.New("the export was written, but may lack or reorder committed writes: "+
		`see "Exporting abandoned data" in docs/recovery.md`))
}

func (r *offlineExportResult) formatText() string {
	lines := []string{fmt.Sprintf("%s from shards %v", formatTransfer("exported", r.Result), r.Shards)}
	if len(r.MissingShards) > 0 {
		lines = append(lines, fmt.Sprintf("missing: shards %v are in none of the directories", r.MissingShards))
	}
	if len(r.UnconfirmedShards) > 0 {
		lines = append(lines, fmt.Sprintf(
			"unconfirmed: shards %v have too few replicas in the directories, and may lack their last writes", r.UnconfirmedShards))
	}
	for _, name := range slices.Sorted(maps.Keys(r.UndecidedKeys)) {
		lines = append(lines, fmt.Sprintf(
			"undecided: %s may have committed, but keys %q are exported without its writes", name, r.UndecidedKeys[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(r.UnorderedKeys)) {
		lines = append(lines, fmt.Sprintf(
			"unordered: keys %q may be wrong, because %s has concurrent writes; add @VERSION to it", r.UnorderedKeys[name], name))
	}
	if len(r.CopiedDirectories) > 0 {
		lines = append(lines, fmt.Sprintf(
			"copied: %q are copies, and lack any write that their nodes have saved after the copy began", r.CopiedDirectories))
	}
	if !r.HasIDHorizon {
		lines = append(lines, "import it with --source=old-export: the directories do not bound the transaction IDs of all shards")
	}
	return strings.Join(lines, "\n")
}
