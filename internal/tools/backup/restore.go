package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// clockMargin is how far the target's clocks are set above an estimate of the source's, and
	// maxBackupAge bounds that estimate against a wrong wall time.
	clockMargin  = time.Hour
	maxBackupAge = 365 * 24 * time.Hour
	// emptinessLease is the lease of the snapshot in which the target must be empty.
	emptinessLease = time.Minute
)

// RestoreResult describes one run of Restore.
type RestoreResult struct {
	Result
	// MissingShardCount is 0 if the cluster is open. Otherwise other runs must restore that many shards of the backup.
	MissingShardCount int `json:"missing_shard_count"`
}

// Restore stores the items of some shards of source in the cluster, which must be empty unless options.Resume is set.
// Runs with parts of the shards share one restore, and the last of them opens the cluster. client belongs to the same
// cluster. It and c need the Traffic of a restore, because the cluster serves no other meanwhile (S8).
func (c *Cluster) Restore(
	ctx context.Context, client *jubilee.Client, source *Directory, shards ShardRange, options Options,
) (result RestoreResult, err error) {
	if err := shards.checkBounds(source.ShardCount); err != nil {
		return result, err
	}
	holder, err := source.holdPoint(ctx, c.id, options.Logger)
	if err != nil {
		return result, err
	}
	defer func() {
		switch {
		case errors.Is(err, ErrInterrupted) || err == nil && result.MissingShardCount > 0: // Another run must read this point.
			holder.stopRenewal()
		case err == nil:
			holder.releaseAllRuns(ctx)
		default:
			holder.releaseRun(ctx)
		}
	}()
	selected := shards.listShards()
	if err := visitShards(ctx, selected, options.Concurrency, source.base.checkShardEnds); err != nil {
		return result, err
	}
	if options.PrepareTarget != nil {
		if err := options.PrepareTarget(ctx); err != nil {
			return result, err
		}
	}
	digest := source.getFirstChecksum(0)
	l := newLoader(client, "restore", digest[:], ConflictFail, options)
	defer func() { result.Result = l.meter.finishRun() }()
	l.lockKey, l.joinsOtherRuns = restoreLockKey, len(selected) < source.ShardCount
	lock := &restoreLock{cluster: c, loader: l, source: source.Snapshot}
	if err := lock.acquireCluster(ctx); err != nil {
		return result, err
	}
	err = (&itemLoader{restoreLock: lock, directory: source}).loadShards(ctx, selected)
	if err == nil {
		result.MissingShardCount, err = lock.finishRestore(ctx)
	}
	if errors.Is(err, ErrInvalidInput) {
		err = fmt.Errorf("%w; the cluster stays closed until a run with --resume has read undamaged files", err)
	}
	return result, markInterrupted(err)
}

func newPut(item *record.Item) jubilee.Write {
	put := jubilee.PutValue(item.Key, item.Value)
	for _, entry := range item.Entries {
		if entry.HasField {
			setElement(&put.Fields, entry.Name, entry.Field)
		}
		if entry.HasCounter {
			setElement(&put.Counters, entry.Name, entry.Counter)
		}
	}
	return put
}

func (c *Cluster) checkEmpty(ctx context.Context, options Options) error {
	r := c.newSnapshotReader("check the target", SnapshotOptions{Options: options, Lease: emptinessLease})
	defer r.meter.finishRun()
	err := r.repeatAfterLoss(func() error {
		if err := r.pinSnapshot(ctx); err != nil {
			return err
		}
		defer r.releaseSnapshot(ctx)
		return r.copyShards(ctx, listShards(0, c.shardCount), func(ctx context.Context, shard int) error {
			return r.scanShard(ctx, shard, "", func(page *message.SnapshotReply) error {
				if len(page.Items) > 0 {
					return fmt.Errorf("%w: the cluster is not empty: it has the key %q", ErrInvalidInput, page.Items[0].Key)
				}
				return nil
			})
		})
	}, nil)
	if err != nil { // The items come first, so that nobody deletes the feeds of a cluster in use.
		return err
	}
	// An agent refuses this if it is of 0.4.0, or the cluster has a feed (S12) or a write after a loss (S8).
	_, err = c.callAllShards(ctx, options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_RESTORE_ITEMS})
	if errors.Is(err, errRequestRefused) {
		return fmt.Errorf("%w: a restore needs an unused cluster of this release: %w", ErrInvalidInput, err)
	}
	return err
}

// probeShards returns the highest clock and times of the shards, once they have a cluster time.
func (c *Cluster) probeShards(ctx context.Context, timeout time.Duration) (*message.SnapshotReply, error) {
	for deadline := time.Now().Add(timeout); ; {
		highest, err := c.callAllShards(ctx, timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE})
		if err != nil || highest.ClusterTimeMs != 0 {
			return highest, err
		}
		if time.Now().After(deadline) {
			return nil, errors.New("the cluster has not agreed on a time")
		}
		if err := wait.ForDuration(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}

// chooseRestoreTime returns the time that identifies a new restore (S8).
func (c *Cluster) chooseRestoreTime(ctx context.Context, options Options) (restoreTimeMs int64, err error) {
	highest, err := c.probeShards(ctx, options.Timeout)
	return max(highest.GetClusterTimeMs(), highest.GetRestoreTimeMs()+1), err
}

// estimateClock returns a timestamp above those that the cluster of s can have issued until timeMs.
func (s Snapshot) estimateClock(timeMs int64) hlc.Timestamp {
	age := min(max(time.UnixMilli(timeMs).Sub(s.Time), 0), maxBackupAge)
	age += age / 2 // Each restore point of a continuous backup moves the clocks ahead by firstLookahead.
	return s.Timestamp + hlc.ConvertDuration(min(age, maxBackupAge)+clockMargin)
}

// supersedeSource implements S7: no version of the source, and no transaction ID below restoreTimeMs, is valid afterwards.
// It also closes the shards (S8), and is idempotent.
func (c *Cluster) supersedeSource(ctx context.Context, source Snapshot, restoreTimeMs int64, options Options) error {
	request := &message.SnapshotRequest{Action: message.SnapshotRequest_BEGIN_RESTORE, IdHorizonMs: restoreTimeMs}
	highest, err := c.callAllShards(ctx, options.Timeout, source.estimateClock(restoreTimeMs), request)
	if err == nil && highest.RestoreTimeMs > restoreTimeMs {
		return fmt.Errorf("%w: another restore has run since this one began", ErrInvalidInput)
	}
	return err
}
