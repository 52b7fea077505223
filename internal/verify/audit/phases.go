package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const progressInterval = 5 * time.Second

type auditRun struct {
	flags      options
	directory  string
	load       *traffic
	injector   *injector
	faultNames []string
	backups    []backup
}

// runPhases runs the traffic under faults, then the idle trials, and reads every key.
func (r *auditRun) runPhases(ctx context.Context) error {
	if err := r.runTraffic(ctx); err != nil {
		// A cluster that has not recovered may still serve, and only the final reads show every lost write.
		return errors.Join(err, r.load.readFinalState(ctx))
	}
	if err := r.runIdleTrials(ctx); err != nil {
		return err
	}
	if err := r.load.readFinalState(ctx); err != nil {
		return err
	}
	if err := r.checkCoverage(); err != nil {
		return err
	}
	for _, b := range r.backups {
		if err := r.load.observeBackup(ctx, r.injector, b); err != nil {
			return err
		}
	}
	return r.injector.cluster.waitForCollection(ctx, r.flags.IDRetention < recoveryTimeout/2)
}

// checkCoverage refuses a run in which an operation that a flag requests never succeeded, since it could not fail.
func (r *auditRun) checkCoverage() error {
	hasExport := slices.ContainsFunc(r.load.history.calls, func(c *call) bool { return c.Method == methodExport && c.Result == resultRead })
	switch {
	case r.flags.Snapshots && (!hasExport || len(r.backups) == 0):
		return errors.New("--snapshots completed no export or no backup")
	case r.flags.Rotate && r.injector.cluster.rotationStepCount == 0:
		return errors.New("--rotate completed no step; increase --duration")
	}
	return nil
}

func (r *auditRun) runTraffic(ctx context.Context) error {
	trafficContext, cancel := context.WithTimeout(ctx, r.flags.Duration)
	defer cancel()
	cluster := r.injector.cluster
	var workers sync.WaitGroup
	for index := range r.flags.Clients {
		workers.Go(func() { r.load.runClient(trafficContext, index) })
	}
	if r.flags.Snapshots {
		workers.Go(func() { r.backups = r.load.runSnapshots(ctx, trafficContext, cluster, r.directory) })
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
	return errors.Join(faultErr, rotationErr)
}

// runIdleTrials runs them after restarts of one and of all nodes, if the audit has started the cluster.
func (r *auditRun) runIdleTrials(ctx context.Context) error {
	idleClient := r.load.newClient(r.flags.Clients)
	for _, name := range append(slices.Repeat([]string{"kill"}, int(r.flags.Duration/idleRoundPeriod)), "kill-all") {
		if r.flags.Config == "" {
			if err := r.injector.runFault(ctx, name); err != nil {
				return err
			}
		}
		for range idleTrialCount {
			if err := idleClient.runIdleTrial(ctx, r.injector.cluster.ConfigPath); err != nil {
				return err
			}
		}
		if r.flags.Config != "" {
			break
		}
	}
	return nil
}
