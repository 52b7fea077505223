package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	progressInterval = 5 * time.Second
	// takeoverDelay is more than a snapshot needs to pin its timestamp, and less than the clocks need to reach it.
	takeoverDelay = 200 * time.Millisecond
)

type auditRun struct {
	flags      options
	directory  string
	load       *traffic
	injector   *injector
	faultNames []string
	// feed is nil without --feed.
	feed *feedAudit
	// backups holds the newest backups that have succeeded.
	backups       []backup
	hasExport     bool
	snapshotCount int
}

// runPhases runs the traffic under faults, then the idle trials, reads every key, and runs the progress trials.
func (r *auditRun) runPhases(ctx context.Context) error {
	if err := r.runTraffic(ctx); err != nil {
		// A cluster that has not recovered may still serve, and only the final reads show every lost write.
		return errors.Join(err, r.load.readFinalState(ctx))
	}
	if r.feed != nil {
		r.feed.stop() // The polls of its consumers would remove the skew of the clocks. They read these commits later.
	}
	if err := r.runIdleTrials(ctx); err != nil {
		return err
	}
	if err := r.load.readFinalState(ctx); err != nil {
		return err
	}
	if r.feed != nil {
		if err := r.feed.finishConsumers(ctx); err != nil {
			return err
		}
	}
	if err := r.checkCoverage(); err != nil {
		return err
	}
	for _, b := range r.backups {
		if err := r.load.observeBackup(ctx, r.injector, b); err != nil {
			return err
		}
	}
	if err := r.injector.cluster.waitForCollection(ctx, r.flags.IDRetention < recoveryTimeout/2); err != nil {
		return err
	}
	r.load.runProgressTrials(ctx)
	return nil
}

// checkCoverage refuses a run in which an operation that a flag requests never succeeded, since it could not fail.
func (r *auditRun) checkCoverage() error {
	switch {
	case r.flags.Snapshots && (!r.hasExport || len(r.backups) == 0):
		return errors.New("--snapshots completed no export or no backup")
	case r.flags.Rotate && r.injector.cluster.rotationStepCount == 0:
		return errors.New("--rotate completed no step; increase --duration")
	}
	return nil
}

func (r *auditRun) runTraffic(ctx context.Context) error {
	trafficContext, cancel := context.WithTimeout(ctx, r.flags.Duration)
	defer cancel()
	// The clients outlast the last fault, which may pause them for all of --duration.
	clientContext, stopClients := context.WithCancel(ctx)
	cluster := r.injector.cluster
	var clients, workers sync.WaitGroup
	for index := range r.flags.Clients {
		clients.Go(func() { r.load.runClient(clientContext, index) })
	}
	// The last trial of a watch needs a cluster that has recovered.
	watchContext, abandonWatches := context.WithCancel(ctx)
	defer abandonWatches()
	for index := range r.flags.Clients / 2 {
		clients.Go(func() { r.load.runWatchClient(watchContext, clientContext, r.flags.Clients+1+index) })
	}
	if r.flags.Snapshots {
		workers.Go(func() { r.runSnapshots(ctx, trafficContext) })
	}
	var faultErr, rotationErr error
	if r.flags.Rotate {
		workers.Go(func() {
			rotationErr = rotateCredentials(ctx, trafficContext, cluster)
			r.injector.logger.Printf("took %d rotation steps", cluster.rotationStepCount)
		})
	}
	switch {
	case r.flags.Config != "":
		for wait.ForDuration(trafficContext, progressInterval) == nil {
			r.injector.logger.Print(r.load.history.countRecentResults(progressInterval))
		}
		faultErr = cluster.waitForRecovery(ctx)
	case r.flags.Overlap:
		faultErr = r.injector.injectOverlappingFaults(ctx, trafficContext)
	default:
		faultErr = r.injector.injectFaults(ctx, trafficContext, r.faultNames)
	}
	cancel()
	workers.Wait()
	err := errors.Join(faultErr, rotationErr)
	if err == nil {
		err = errors.Join(r.load.waitForProgress(ctx), cluster.waitForTickets(ctx))
	}
	if err != nil {
		abandonWatches()
	}
	stopClients()
	defer time.AfterFunc(recoveryTimeout, abandonWatches).Stop()
	clients.Wait()
	return err
}

// runIdleTrials runs them, and the skew trials, after restarts of one and of all nodes, if the audit has started the cluster.
func (r *auditRun) runIdleTrials(ctx context.Context) error {
	idleClient := r.load.newClient(r.flags.Clients)
	runTrials := func() (err error) {
		for index := 0; index < idleTrialCount && err == nil; index++ {
			err = idleClient.runIdleTrial(ctx, r.injector.cluster.configPath)
		}
		return err
	}
	if r.flags.Config != "" {
		return runTrials()
	}
	for index, name := range append(slices.Repeat([]string{"kill"}, int(r.flags.Duration/idleRoundPeriod)), "kill-all") {
		if err := errors.Join(r.injector.runSkewRound(ctx, index), r.injector.runWhileTerminated(runTrials), r.injector.runFault(ctx, name), runTrials()); err != nil {
			return err
		}
	}
	if !r.flags.Snapshots {
		return nil
	}
	return errors.Join(r.runIdleSnapshot(ctx, idleClient), r.runIdleSnapshot(ctx, idleClient))
}

// runIdleSnapshot takes a snapshot during commits without tokens, while a change of leaders moves some clocks past it.
func (r *auditRun) runIdleSnapshot(ctx context.Context, idleClient *client) error {
	snapshotContext, endSnapshot := context.WithCancel(ctx)
	var snapshot sync.WaitGroup
	defer snapshot.Wait()
	snapshot.Go(func() {
		defer endSnapshot()
		r.recordSnapshot(ctx)
	})
	time.Sleep(takeoverDelay)
	return r.injector.runWhileTerminated(func() error { return idleClient.commitWithoutTokens(snapshotContext, r.injector.cluster.configPath) })
}
