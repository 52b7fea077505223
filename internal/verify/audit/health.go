package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
)

// detectionTime exceeds the time in which the nodes notice a fault and elect new leaders.
const detectionTime = 2 * time.Second

// steadyFaults keep one fault in effect during run. nodes[0] keeps running.
var steadyFaults = []func(i *injector, nodes []*node, run func()){
	func(_ *injector, _ []*node, run func()) { run() },
	func(i *injector, nodes []*node, run func()) {
		i.stopNodes(syscall.SIGKILL, nodes[1:2])
		run()
		i.startNodes(nodes[1:2])
	},
	func(i *injector, nodes []*node, run func()) {
		i.applyToNodes(nodes[1:3], (*node).Pause)
		run()
		i.applyToNodes(nodes[1:3], (*node).Resume)
	},
	func(i *injector, nodes []*node, run func()) {
		i.runWithMessageFaults(nodes[1:2], &adminpb.Faults{BlockedDestinations: []uint32{nodes[2].ID}}, run)
	},
	func(i *injector, nodes []*node, run func()) {
		i.runWithMessageFaults(nodes[:3], &adminpb.Faults{BlockedSources: []uint32{nodes[0].ID, nodes[1].ID, nodes[2].ID}}, run)
	},
}

// checkHealthReports compares the results of the commands that report health with those of commits, during one of steadyFaults.
func (i *injector) checkHealthReports(nodes []*node) {
	index := i.random.IntN(len(steadyFaults))
	i.logger.Printf("steady fault %d", index)
	steadyFaults[index](i, nodes, func() {
		time.Sleep(detectionTime)
		i.compareStatusWithCommits()
		i.compareStoppabilityWithCommits(nodes[0])
	})
}

// compareStatusWithCommits repeats the comparison, because a timeout on a busy machine can fail either side.
func (i *injector) compareStatusWithCommits() {
	if i.err != nil {
		return
	}
	i.err = waitUntil(i.faultContext, func(ctx context.Context) error {
		ctx = context.WithoutCancel(ctx) // The end of the wait would fail both sides, which would then agree.
		_, statusErr := i.cluster.runCommand(ctx, "status", "--check", "--no-status-records", fmt.Sprint("--timeout=", callTimeout))
		if commitErr := i.commitOnEveryShard(ctx); (statusErr == nil) != (commitErr == nil) {
			return fmt.Errorf("`status --check` has exit code %d, but a commit on every shard has the opposite result: %w", getExitCode(statusErr), errors.Join(statusErr, commitErr))
		}
		i.logger.Printf("`status --check` has exit code %d, and a commit agrees", getExitCode(statusErr))
		return nil
	})
}

// compareStoppabilityWithCommits kills n if `node wait-stoppable` permits its stop. Every shard must then commit without it.
func (i *injector) compareStoppabilityWithCommits(n *node) {
	if i.err != nil {
		return
	}
	if _, err := i.cluster.runCommand(i.faultContext, "node", "wait-stoppable", fmt.Sprint(n.ID), fmt.Sprint("--timeout=", callTimeout)); err != nil {
		i.logger.Print(err)
		return
	}
	i.logger.Printf("node %d is stoppable", n.ID)
	i.restartNodes(syscall.SIGKILL, []*node{n}, func(*node) error {
		if err := waitUntil(i.faultContext, i.commitOnEveryShard); err != nil {
			return fmt.Errorf("`node wait-stoppable %d` succeeded, but commits fail without that node: %w", n.ID, err)
		}
		return nil
	})
}

// commitOnEveryShard deletes keys that no client reads.
func (i *injector) commitOnEveryShard(ctx context.Context) error {
	var request jubilee.CommitRequest
	for shard := range i.cluster.shardCount {
		request.Writes = append(request.Writes, jubilee.DeleteKey(i.load.newKeyOnShard(shard, i.cluster.shardCount)))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := i.load.libraries[0].client.NewSession().Commit(ctx, request)
	return err
}
