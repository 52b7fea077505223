// Package faults injects a seeded sequence of faults into a cluster of real processes.
//
// Process faults and network faults form two tracks that run concurrently. Each track has one fault
// at a time. The process track waits after each fault until every replica votes again, so at most
// one replica of a shard lacks acknowledged data at any time.
package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// A node may be paused or dead, so each call to it is short.
	callTimeout   = 2 * time.Second
	retryInterval = 100 * time.Millisecond
)

// Process controls the process of one node.
type Process interface {
	Kill() error
	Start() error
	Pause() error
	Resume() error
}

// Node is a storage node or a coordinator.
type Node struct {
	Process
	ID            topology.NodeID
	Name          string
	DataDirectory string
}

// Administrator is the part of admin.Client that injection needs.
type Administrator interface {
	SetFaults(ctx context.Context, node topology.NodeID, faults *adminpb.Faults) error
	GetClusterStatus(ctx context.Context, options *adminpb.StatusOptions) *admin.ClusterStatus
}

// Cluster is the target of the faults.
type Cluster struct {
	Administrator
	StorageNodes, Coordinators []Node
	ShardCount                 int
}

// Options configures Inject.
type Options struct {
	Kinds []Kind
	Seed  uint64
	// Duration is the time after which no fault starts.
	Duration time.Duration
	// Interval is the mean time for which a fault is held. The mean gap after it is half as long.
	Interval time.Duration
	// RecoveryTimeout bounds the undoing of one fault, including the cluster's recovery.
	RecoveryTimeout time.Duration
	// Logf receives one line when a fault starts, and one when it ends.
	Logf func(format string, arguments ...any)
}

// Event describes one fault. Times are seconds since the call of Inject.
type Event struct {
	Kind         Kind    `json:"kind"`
	Description  string  `json:"description"`
	StartSeconds float64 `json:"start_seconds"`
	// EndSeconds includes, for a process fault, the recovery of all replicas.
	EndSeconds float64 `json:"end_seconds"`
}

// fault is a fault that is drawn but not yet injected.
type fault struct {
	description string
	// inject applies the fault, calls hold one or more times, and undoes the fault.
	inject func(ctx context.Context, hold func()) error
}

type injector struct {
	cluster   Cluster
	options   Options
	startTime time.Time
	// scheduleContext ends after Options.Duration.
	scheduleContext context.Context

	mutex  sync.Mutex
	events []Event
}

// Inject injects faults for options.Duration, and returns them once the last is undone. An error
// means that a fault could not be injected or that the cluster did not recover from it.
func Inject(ctx context.Context, cluster Cluster, options Options) ([]Event, error) {
	group, ctx := errgroup.WithContext(ctx)
	scheduleContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	in := &injector{cluster: cluster, options: options, startTime: time.Now(), scheduleContext: scheduleContext}
	group.Go(func() error { return in.runTrack(ctx, 1, processKinds, in.drawProcessFault) })
	group.Go(func() error { return in.runTrack(ctx, 2, networkKinds, in.drawNetworkFault) })
	err := group.Wait()
	return in.events, err
}

// runTrack injects the selected kinds among trackKinds in shuffled rounds, so that each occurs once
// before any occurs twice.
func (in *injector) runTrack(ctx context.Context, stream uint64, trackKinds []Kind, drawFault func(Kind, *rand.Rand) fault) error {
	kinds := slices.DeleteFunc(slices.Clone(trackKinds), func(kind Kind) bool {
		return !slices.Contains(in.options.Kinds, kind) || kind == KillCoordinator && len(in.cluster.Coordinators) == 0
	})
	random := rand.New(rand.NewPCG(in.options.Seed, stream<<32))
	for len(kinds) > 0 {
		for _, index := range random.Perm(len(kinds)) {
			if in.waitForDuration(in.drawDuration(random) / 2); in.scheduleContext.Err() != nil {
				return nil
			}
			if err := in.injectFault(ctx, kinds[index], drawFault(kinds[index], random), in.drawDuration(random)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (in *injector) injectFault(ctx context.Context, kind Kind, drawn fault, holdDuration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 2*holdDuration+in.options.RecoveryTimeout)
	defer cancel()
	event := Event{Kind: kind, Description: drawn.description, StartSeconds: time.Since(in.startTime).Seconds()}
	in.options.Logf("%6.1f s  fault %s starts: %s", event.StartSeconds, kind, drawn.description)
	if err := drawn.inject(ctx, func() { in.waitForDuration(holdDuration) }); err != nil {
		return fmt.Errorf("fault %s (%s): %w", kind, drawn.description, err)
	}
	event.EndSeconds = time.Since(in.startTime).Seconds()
	in.options.Logf("%6.1f s  fault %s ends", event.EndSeconds, kind)
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.events = append(in.events, event)
	return nil
}

func (in *injector) drawDuration(random *rand.Rand) time.Duration {
	return time.Duration((0.25 + 1.5*random.Float64()) * float64(in.options.Interval))
}

// retryCall repeats call until it succeeds or ctx ends.
func retryCall(ctx context.Context, call func(context.Context) error) error {
	return wait.ForSuccess(ctx, retryInterval, func() error {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return call(callContext)
	})
}

// waitForDuration waits for duration, or until the schedule ends.
func (in *injector) waitForDuration(duration time.Duration) {
	_ = wait.ForDuration(in.scheduleContext, duration)
}
