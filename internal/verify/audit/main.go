// Command audit checks the guarantees of docs/guarantees.md from outside. It starts a local
// cluster, records the calls of concurrent clients while nodes fail, and checks that history.
// With --config it uses a running cluster, whose faults the caller injects.
//
// It shares no code with the benchmark or with `jubilee check`, and it compares no timestamps or
// versions for order: a key's content names the transactions that wrote it.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/config/topology"
)

const maxPrintedViolations = 20

type options struct {
	Seed            uint64        `default:"1" help:"Seed of the traffic and of the fault schedule. Timing is not reproduced."`
	Duration        time.Duration `default:"2m" help:"Duration of the traffic, which continues until the last fault has ended and each workload has read."`
	Clients         int           `default:"32" help:"Number of concurrent clients, at least 8. Half as many more run watches."`
	StorageNodes    int           `help:"Number of storage nodes. The default is the replica count."`
	ReplicaCount    int           `default:"3" enum:"3,5" help:"Replicas of each shard. With 5, a fault of one node or disk applies to two."`
	Shards          int           `default:"15" help:"Number of shards."`
	IDRetention     time.Duration `name:"id-retention" default:"5s" help:"ID retention of the cluster."`
	Faults          []string      `help:"Faults to draw from; all tolerated ones by default. 'restore-all' is not tolerated, and must cause violations."`
	FaultTime       time.Duration `default:"3s" help:"Longest duration of one step of a fault."`
	Binary          string        `help:"The jubilee executable. By default it is built from this module."`
	BulkPercent     int           `default:"14" help:"Percentage of the steps on sets that use the family with 672 KB values."`
	Overlap         bool          `xor:"faults" help:"Run rounds of concurrent faults and membership changes in place of --faults. Needs 3 more storage nodes than replicas."`
	Snapshots       bool          `help:"Also take exports and backups, restore the newest backups, and check each as a read of every key."`
	Feed            bool          `help:"Also follow a change feed of all keys, and check it against the history and the data. It keeps every write on disk."`
	Rotate          bool          `help:"Also rotate the credentials. The nodes must share the audit's credentials directory."`
	Store           string        `xor:"faults" help:"URL of an empty outside store, as for 'jubilee up'. Select --faults that need no data directory."`
	Tuning          string        `help:"Tuning of the cluster as YAML fields, such as 'relay_min_nodes: 1, relay_start_rate: 1'."`
	Config          string        `xor:"faults" help:"cluster.yaml of a running, empty cluster, beside its credentials directory. The audit then injects no faults. Set --shards and --id-retention to the cluster's."`
	CoordinatorURLs []string      `name:"coordinator-url" help:"Coordinators of the cluster of --config."`
}

func main() {
	var flags options
	kong.Parse(&flags, kong.Description("Check Jubilee's guarantees under faults. Exits with 4 on a violation and 1 on another error."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	directory, err := os.MkdirTemp("", "jubilee-audit-")
	if err != nil {
		log.Fatal(err)
	}
	violations, err := runAudit(ctx, flags, directory, os.Stdout)
	stop()
	for _, found := range violations[:min(len(violations), maxPrintedViolations)] {
		fmt.Printf("VIOLATION %s: %s\n", found.Kind, found.Detail)
	}
	if err == nil && len(violations) == 0 {
		fmt.Println("no violation")
		os.RemoveAll(directory)
		return
	}
	fmt.Printf("%d violations; the history, logs and data are in %s\n", len(violations), directory)
	if err != nil {
		fmt.Println("error:", err)
	}
	if len(violations) > 0 {
		os.Exit(4)
	}
	os.Exit(1)
}

// runAudit returns the violations that it found. An error means that the audit is incomplete, which
// includes a cluster that did not recover.
func runAudit(ctx context.Context, flags options, directory string, output io.Writer) ([]violation, error) {
	if flags.Clients < minClientCount {
		return nil, fmt.Errorf("--clients %d is below the minimum %d", flags.Clients, minClientCount)
	}
	flags.ReplicaCount = cmp.Or(flags.ReplicaCount, topology.DefaultReplicaCount)
	flags.StorageNodes = cmp.Or(flags.StorageNodes, flags.ReplicaCount)
	if minCount := flags.ReplicaCount + minSpareNodeCount + 1; flags.Overlap && flags.StorageNodes < minCount {
		return nil, fmt.Errorf("--storage-nodes %d is below the minimum %d of --overlap", flags.StorageNodes, minCount)
	}
	faultNames, err := selectFaults(flags.Faults, flags.StorageNodes)
	if err != nil {
		return nil, err
	}
	if flags.Binary == "" {
		flags.Binary = filepath.Join(directory, "jubilee")
		build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", flags.Binary, "jubilee.example/jubilee/cmd/jubilee")
		if text, err := build.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("build jubilee: %w: %s", err, text)
		}
	}
	cluster, err := openCluster(ctx, flags, filepath.Join(directory, "cluster"))
	if err != nil {
		return nil, err
	}
	defer cluster.stopProcesses()
	load, err := newTraffic(ctx, cluster, flags)
	if err != nil {
		return nil, err
	}
	defer load.closeEndpoints()
	run := &auditRun{flags: flags, directory: directory, load: load, faultNames: faultNames, injector: &injector{
		cluster: cluster, load: load, random: rand.New(rand.NewPCG(flags.Seed, 0)), maxStepTime: flags.FaultTime,
		logger: log.New(output, "", log.Ltime|log.Lmicroseconds),
	}}
	if flags.Feed {
		if run.feed, err = startFeedAudit(ctx, cluster, load, flags.Duration/4); err != nil {
			return nil, err
		}
		defer run.feed.closeClient()
	}
	runErr := run.runPhases(ctx)
	if runErr != nil {
		status, _ := cluster.runCommand(ctx, "status", "--no-status-records") // runErr is the error to report.
		fmt.Fprintf(output, "%s", status)
	}

	violations := checkHistory(load.history, flags.IDRetention)
	logViolations, err := cluster.checkLogs()
	violations = append(violations, logViolations...)
	load.history.printSummary(output)
	if run.feed != nil {
		violations = append(violations, run.feed.checkFeed(load.history)...)
		fmt.Fprintf(output, "checked %d transactions of the feed\n", len(run.feed.consumers[0].delivered))
	}
	if len(violations) > 0 || runErr != nil {
		err = errors.Join(err, load.history.writeFile(filepath.Join(directory, "history.jsonl")))
	}
	return violations, errors.Join(runErr, err)
}

// openCluster starts a cluster in directory, unless --config names one.
func openCluster(ctx context.Context, flags options, directory string) (*cluster, error) {
	if flags.Config == "" {
		return startCluster(ctx, flags, directory)
	}
	if len(flags.CoordinatorURLs) == 0 {
		return nil, errors.New("--config needs at least one --coordinator-url")
	}
	return &cluster{configPath: flags.Config, coordinatorURLs: flags.CoordinatorURLs, binary: flags.Binary, shardCount: flags.Shards}, nil
}
