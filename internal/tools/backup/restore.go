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

// Restore verifies the whole of source, and then commits its items through client, which belongs to
// the same cluster. That cluster must be empty, unless options.Resume is set. c and client need the
// Traffic of a restore, because the cluster serves no other until the last item is committed (S8).
func (c *Cluster) Restore(ctx context.Context, client *jubilee.Client, source *Directory, options Options) (Result, error) {
	verification, idHorizonMs, err := source.verifyBlocks(ctx, options.Concurrency, options.Logger)
	if err != nil {
		return Result{}, err
	}
	// S8: the time that a resumption ends is read before its progress, so it is not that of a later restore.
	highest, err := c.probeShards(ctx, options.Timeout)
	if err != nil {
		return Result{}, err
	}
	digest := source.getFirstChecksum(0)
	l := newLoader(client, "restore", digest[:], ConflictFail, options)
	l.lockKey = restoreLockKey
	lock := &restoreLock{cluster: c, loader: l, source: source.Snapshot, restoreTimeMs: highest.RestoreTimeMs, idHorizonMs: idHorizonMs}
	return l.runLoad(ctx, verification, func() error { return lock.prepareLock(ctx) }, func() error {
		if err := lock.closeEmptyCluster(ctx); err != nil {
			return err
		}
		if err := visitShards(ctx, listShards(0, source.ShardCount), options.Concurrency, func(ctx context.Context, shard int) error {
			return c.loadShard(ctx, l, source, shard)
		}); err != nil {
			return err
		}
		return lock.openShards(ctx) // Before the progress item is deleted, so that a resumption can repeat it.
	})
}

func (c *Cluster) loadShard(ctx context.Context, l *loader, source *Directory, shard int) error {
	p, position := l.newPartition(shard, getShardPath(source.path, shard)+": item"), int64(0)
	err := source.visitBlocks(ctx, shard, func(item *record.Item) error {
		position++
		return p.addItem(ctx, &loadItem{Write: newPut(item), position: position, byteCount: item.SizeVT()})
	}, func(block *record.ItemBlock) error {
		return c.restoreIDs(ctx, block.DecidedIds, source.ShardCount, l.options)
	})
	if err != nil {
		return err
	}
	return p.commitBatch(ctx)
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
	return r.repeatAfterLoss(func() error {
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
	})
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

// chooseRestoreTime returns the time that identifies a new restore (S8). It is at least idHorizonMs.
func (c *Cluster) chooseRestoreTime(ctx context.Context, idHorizonMs int64, options Options) (restoreTimeMs int64, err error) {
	highest, err := c.probeShards(ctx, options.Timeout)
	if err != nil {
		return 0, err
	}
	restoreTimeMs = max(highest.ClusterTimeMs, highest.RestoreTimeMs+1, idHorizonMs)
	if restoreTimeMs > highest.ClusterTimeMs+time.Second.Milliseconds() {
		options.Logger.Warn("the backup may hold transaction IDs that are ahead of the cluster time; earlier IDs are refused, but those that Jubilee generates are valid",
			"first_valid_id_time", time.UnixMilli(restoreTimeMs).UTC())
	}
	return restoreTimeMs, nil
}

// estimateClock returns a timestamp above those that the cluster of s can have issued until timeMs.
func (s Snapshot) estimateClock(timeMs int64) hlc.Timestamp {
	return s.Timestamp + hlc.ConvertDuration(min(max(time.UnixMilli(timeMs).Sub(s.Time), 0), maxBackupAge)+clockMargin)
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
