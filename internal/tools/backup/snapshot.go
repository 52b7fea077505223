package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// firstLookahead and maxLookahead bound how far above the clocks a snapshot is pinned (S1). The lookahead doubles
	// each time that a clock passes it first. The clocks jump by up to the lookahead (V6), and firstLookahead expires no guard.
	firstLookahead = 250 * time.Millisecond
	maxLookahead   = 32 * time.Second
	// maxBarrierTimeout bounds how long a commit waits for a run that stalls at the barrier. The lookahead does too.
	maxBarrierTimeout = time.Second
	// barrierRetryDelay lets the commits proceed between two tries with maxBarrierTimeout.
	barrierRetryDelay = 2 * maxBarrierTimeout
	// maxRenewalInterval also bounds the time until a run notices that a shard has lost the snapshot.
	maxRenewalInterval = 5 * time.Second
	// releaseTimeout is short because the lease releases a pin anyway.
	releaseTimeout = 2 * time.Second
	// maxSnapshotCount is the number of snapshots that one run may start with.
	maxSnapshotCount = 3
)

// SnapshotOptions configures an export or a backup.
type SnapshotOptions struct {
	Options
	// Lease is how long the shards keep the snapshot after the process has stopped.
	Lease time.Duration
}

// Snapshot identifies one state of a whole cluster.
type Snapshot struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	ShardCount    int    `json:"shard_count"`
	// Timestamp is the logical time of the snapshot, and Time the cluster's wall time just before it was pinned.
	Timestamp hlc.Timestamp `json:"timestamp,string"`
	Time      time.Time     `json:"time"`
}

func (s Snapshot) isEqual(other Snapshot) bool {
	return s.getFirstChecksum(0) == other.getFirstChecksum(0)
}

// snapshotReader reads the snapshots of one run.
type snapshotReader struct {
	*Cluster
	options  SnapshotOptions
	meter    *meter
	snapshot Snapshot
	// isCopied is set if other processes may share the snapshot. It reports whether one has copied shard.
	isCopied func(shard int) bool
	// isBase and isMark are set for the snapshots of a continuous backup. Only a base has its items read.
	isBase, isMark bool
	// advanceTime is a time by which every clock had reached the snapshot, so that it has no commit that was submitted later.
	advanceTime time.Time
	// witnesses has, for each shard, an owner that has stored a ceiling at or above the snapshot (F13).
	witnesses []uint32
	// pageWindow counts each page of items as maxBatchBytes.
	pageWindow *byteWindow
	uploads    *uploadBudget
	// estimator is nil outside copyShards.
	estimator *progressEstimator
}

func (c *Cluster) newSnapshotReader(operation string, options SnapshotOptions) snapshotReader {
	return snapshotReader{
		Cluster: c, options: options, meter: startMeter(operation, options.Options),
		pageWindow: newByteWindow(options.Concurrency), uploads: newUploadBudget(options.Concurrency),
	}
}

// pinSnapshot implements S1. The snapshot has every commit that was acknowledged before the call.
func (r *snapshotReader) pinSnapshot(ctx context.Context) error {
	for lookahead, deadline := firstLookahead, time.Now().Add(r.options.Timeout); ; {
		highest, err := r.callAllShards(ctx, r.options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE})
		if err != nil {
			return fmt.Errorf("start a snapshot: %w", err)
		}
		// The random part keeps two runs from sharing a pin.
		offset := hlc.ConvertDuration(lookahead) + rand.Uint64N(hlc.ConvertDuration(lookahead/16))
		r.snapshot = Snapshot{
			FormatVersion: FormatVersion, ClusterID: r.id, ShardCount: r.shardCount,
			Timestamp: highest.ClockTs + offset, Time: getClusterTime(highest),
		}
		failedAction, err := r.pinShards(ctx, lookahead)
		if err == nil {
			return nil
		}
		if r.releaseSnapshot(ctx); !errors.Is(err, ErrSnapshotLost) {
			return fmt.Errorf("start a snapshot: %w", err)
		}
		if failedAction == message.SnapshotRequest_PIN && lookahead < maxLookahead || lookahead < maxBarrierTimeout {
			lookahead *= 2
		} else if time.Now().After(deadline) { // The error must not match ErrSnapshotLost, since a new run would not help.
			return fmt.Errorf("start a snapshot: the shards did not all accept it within %s: %s", r.options.Timeout, err.Error())
		} else if err := wait.ForDuration(ctx, barrierRetryDelay); err != nil {
			return err
		}
	}
}

// getClusterTime returns the local time while the cluster has agreed on none.
func getClusterTime(reply *message.SnapshotReply) time.Time {
	return time.UnixMilli(cmp.Or(reply.ClusterTimeMs, time.Now().UnixMilli())).UTC()
}

// pinShards pins the snapshot behind a barrier, which it ends once every clock has reached the snapshot (V6).
// If its items will be read, it then waits until no outage of a status shard can end the pin (S6), and verifies that none has.
func (r *snapshotReader) pinShards(ctx context.Context, lookahead time.Duration) (failedAction message.SnapshotRequest_Action, _ error) {
	for _, action := range []message.SnapshotRequest_Action{
		message.SnapshotRequest_PIN, message.SnapshotRequest_ADVANCE, message.SnapshotRequest_END_BARRIER, message.SnapshotRequest_AWAIT_OUTCOMES, message.SnapshotRequest_RENEW,
	} {
		request := r.newLeaseRequest(action, lookahead)
		request.IsTransient = r.isMark && !r.isBase
		request.BarrierTimeoutMs = uint32(min(lookahead, maxBarrierTimeout).Milliseconds())
		replies, err := r.collectReplies(ctx, r.options.Timeout, 0, request)
		if err != nil || action == message.SnapshotRequest_END_BARRIER && r.isMark && !r.isBase {
			return action, err
		}
		if action == message.SnapshotRequest_ADVANCE {
			r.advanceTime, r.witnesses = getClusterTime(mergeReplies(replies)).Add(time.Millisecond), listOwners(replies)
		}
	}
	return 0, nil
}

func (r *snapshotReader) newLeaseRequest(action message.SnapshotRequest_Action, lookahead time.Duration) *message.SnapshotRequest {
	return &message.SnapshotRequest{Action: action, SnapshotTs: r.snapshot.Timestamp, LeaseMs: uint32((lookahead + r.options.Lease).Milliseconds())}
}

// adoptSnapshot continues with the snapshot that the file at path names.
func (r *snapshotReader) adoptSnapshot(snapshot Snapshot, path string) error {
	if err := snapshot.validateFields(); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalidInput, path, err)
	}
	if snapshot.ClusterID != r.id || snapshot.ShardCount != r.shardCount {
		return fmt.Errorf("%w: %s is of cluster %s with %d shards, not of cluster %s with %d", ErrInvalidInput, path, snapshot.ClusterID, snapshot.ShardCount, r.id, r.shardCount)
	}
	r.snapshot = snapshot
	return nil
}

func (s Snapshot) validateFields() error {
	switch {
	case s.FormatVersion < 1 || s.FormatVersion > FormatVersion:
		return fmt.Errorf("format version %d is outside the supported versions 1 to %d", s.FormatVersion, FormatVersion)
	case s.ShardCount < 1 || s.ShardCount > hlc.MaxShardCount:
		return fmt.Errorf("shard_count %d is outside 1 to %d", s.ShardCount, hlc.MaxShardCount)
	case s.Timestamp > hlc.MaxValid:
		return fmt.Errorf("timestamp %d exceeds the limit %d", s.Timestamp, hlc.MaxValid)
	}
	return nil
}

func (r *snapshotReader) releaseShard(ctx context.Context, shard int) {
	release := &message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: r.snapshot.Timestamp}
	_, _ = r.callShard(context.WithoutCancel(ctx), releaseTimeout, shard, release) // After a failure the lease expires.
}

func (r *snapshotReader) releaseSnapshot(ctx context.Context) {
	_ = r.visitAllShards(context.WithoutCancel(ctx), func(ctx context.Context, round *Cluster, shard int) error {
		r.useCluster(round).releaseShard(ctx, shard)
		return nil
	})
}

// useCluster returns a copy of r that sends its requests through view.
func (r *snapshotReader) useCluster(view *Cluster) *snapshotReader {
	reader := *r
	reader.Cluster = view
	return &reader
}

// startRenewals renews the leases of all shards until stop is called. A step that needs a lost pin notices that itself.
func (r *snapshotReader) startRenewals(ctx context.Context) (stop func()) {
	var renewals sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for shard := range r.shardCount {
		renewals.Go(func() {
			if r.waitForRenewal(ctx) == nil {
				r.renewLease(ctx, shard, func(error) {})
			}
		})
	}
	return func() {
		cancel()
		renewals.Wait()
	}
}

// copyShards calls copyShard for each of shards. It renews the lease of a shard until that call has
// succeeded, and then releases it. After an error the remaining shards stay pinned, for a resumption.
func (r *snapshotReader) copyShards(ctx context.Context, shards []int, copyShard func(ctx context.Context, shard int) error) error {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopRenewal := map[int]context.CancelFunc{}
	for _, shard := range shards {
		renewalCtx, stop := context.WithCancel(ctx)
		stopRenewal[shard] = stop
		renewals.Go(func() { r.renewLease(renewalCtx, shard, cancel) })
	}
	r.estimator = newProgressEstimator(r.meter, shards)
	defer func() { r.estimator = nil }()
	err := visitShards(ctx, shards, r.options.Concurrency, func(ctx context.Context, shard int) error {
		err := copyShard(ctx, shard)
		if err == nil {
			stopRenewal[shard]()
			r.releaseShard(ctx, shard)
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if errors.Is(err, ErrSnapshotLost) && r.isCopied == nil {
		r.releaseSnapshot(ctx)
	}
	return err
}

func (r *snapshotReader) renewLease(ctx context.Context, shard int, onLoss func(error)) {
	for ctx.Err() == nil {
		_, err := r.callShard(ctx, r.options.Timeout, shard, r.newLeaseRequest(message.SnapshotRequest_RENEW, 0))
		if errors.Is(err, ErrSnapshotLost) && ctx.Err() == nil && (r.isCopied == nil || !r.isCopied(shard)) {
			onLoss(err)
		}
		_ = r.waitForRenewal(ctx)
	}
}

func (r *snapshotReader) waitForRenewal(ctx context.Context) error {
	interval := min(r.options.Lease/4, maxRenewalInterval)
	return wait.ForDuration(ctx, interval/2+rand.N(interval/2+1))
}

// repeatAfterLoss calls run until it does not lose its snapshot, at most maxSnapshotCount times. After a loss,
// discardOutput must succeed, unless it is nil because run leaves no output.
func (r *snapshotReader) repeatAfterLoss(run func() error, discardOutput func() bool) error {
	for count := 1; ; count++ {
		err := run()
		if !errors.Is(err, ErrSnapshotLost) || discardOutput != nil && !discardOutput() || count == maxSnapshotCount {
			return err
		}
		r.options.Logger.Warn("starting again with a new snapshot", "error", err)
		r.meter.itemCount.Store(0)
		r.meter.byteCount.Store(0)
	}
}
