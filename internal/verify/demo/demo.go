// Package demo implements `jubilee demo`: the contractor case and a node failure under checked
// load, on a temporary cluster of real processes.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The load is small enough for a machine with two cores.
const (
	storageNodeCount = 3
	loadRate         = 500
	loadKeyCount     = 2000
	loadDuration     = 8 * time.Second
	killDelay        = 3 * time.Second
	startTimeout     = time.Minute
)

// Result describes a demo in which every assertion held.
type Result struct {
	KilledNode string        `json:"killed_node"`
	Load       *bench.Result `json:"load"`
}

func (r *Result) String() string {
	return fmt.Sprintf("Passed: %d transactions checked with %d violations, and %d of %d written keys read back without %s.",
		r.Load.CheckedTransactionCount, r.Load.ViolationCount, r.Load.Report.ReadBackKeyCount, r.Load.Report.WrittenKeyCount, r.KilledNode)
}

// Run plays the demo and narrates it to output. This process must be the jubilee executable, which
// the nodes also run. A wrong answer gives an error that matches bench.ErrViolation. When Run
// returns, the nodes have exited and their files are deleted.
func Run(ctx context.Context, output io.Writer) (result *Result, err error) {
	narrate := log.New(output, "", 0).Printf
	narrate("1. Starting %d storage nodes, each in its own process, with three replicas of every shard.", storageNodeCount)
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, localcluster.Options{StorageNodeCount: storageNodeCount})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	var servers [2]*jubilee.Client
	for index := range servers {
		if servers[index], err = jubilee.Open(cluster.ConfigPath, jubilee.Options{}); err != nil {
			return nil, err
		}
		defer servers[index].Close()
	}
	narrate("\n2. The contractor case, on two application servers.")
	board := newContractorCase(servers, narrate)
	if err := board.playCase(ctx); err != nil {
		return nil, err
	}

	target := cluster.StorageNodes[0]
	narrate("\n3. Offering %d transactions a second for %v. Every request and answer is recorded and checked.", loadRate, loadDuration)
	load, err := runLoad(ctx, cluster.ConfigPath, target, output)
	if err != nil {
		return nil, err
	}
	narrate("\n4. The board, with %s still dead.", target.Name)
	if err := board.verifyFinalState(ctx); err != nil {
		return nil, err
	}
	narrate("\n5. Stopping the cluster and deleting its files.\n\n")
	return &Result{KilledNode: target.Name, Load: load}, nil
}

// runLoad runs the boards workload, kills target during it, and requires that commits resume.
func runLoad(ctx context.Context, configPath string, target *localcluster.Node, output io.Writer) (result *bench.Result, err error) {
	group, ctx := errgroup.WithContext(ctx)
	killNode := func() error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(killDelay):
			fmt.Fprintf(output, "Killing %s (process %d) with SIGKILL.\n", target.Name, target.GetPID())
			return errors.Join(target.GetExitError(), target.Kill())
		}
	}
	group.Go(func() (err error) {
		result, err = bench.Run(ctx, bench.Options{
			Workload:   workload.Config{Name: "boards", KeyCount: loadKeyCount},
			ConfigPath: configPath, Rate: loadRate, Duration: loadDuration, RecoveryTimeout: startTimeout,
			Log: output, ShowProgress: true, OnTimedRunStart: func() { group.Go(killNode) },
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// A node that is killed may delay the transactions of a few seconds, but not all that follow.
	for _, second := range result.Timeline {
		if second.ElapsedSeconds > (killDelay+2*time.Second).Seconds() && second.CommitsPerSecond > 0 {
			return result, nil
		}
	}
	return nil, fmt.Errorf("run load: commits did not resume within %v of the kill of %s", loadDuration-killDelay, target.Name)
}
