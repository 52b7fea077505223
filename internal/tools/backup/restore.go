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
	restoreTimeMs := highest.RestoreTimeMs
	digest := source.getFirstChecksum(0)
	l := newLoader(client, "restore", digest[:], ConflictFail, options)
	return l.runLoad(ctx, verification, func() (err error) {
		if err := c.checkEmpty(ctx, options); err != nil {
			return err
		}
		restoreTimeMs, err = c.supersedeSource(ctx, source.Snapshot, idHorizonMs, options)
		return err
	}, func() error {
		err := visitShards(ctx, listShards(0, source.ShardCount), options.Concurrency, func(ctx context.Context, shard int) error {
			return c.loadShard(ctx, l, source, shard)
		})
		if err == nil { // Before the progress item is deleted, so that a resumption can repeat it.
			_, err = c.callAllShards(ctx, options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_END_RESTORE, IdHorizonMs: restoreTimeMs})
		}
		return err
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
	r := &snapshotReader{Cluster: c, options: SnapshotOptions{Options: options, Lease: emptinessLease}, meter: startMeter("check the target", options)}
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

// supersedeSource implements S7: no version of the source, and no transaction ID below idHorizonMs, is valid afterwards.
// It also closes the shards, and returns the time that identifies this restore (S8).
func (c *Cluster) supersedeSource(ctx context.Context, source Snapshot, idHorizonMs int64, options Options) (restoreTimeMs int64, err error) {
	highest, err := c.probeShards(ctx, options.Timeout)
	if err != nil {
		return 0, err
	}
	age := min(max(time.UnixMilli(highest.ClusterTimeMs).Sub(source.Time), 0), maxBackupAge)
	clockTs := source.Timestamp + hlc.ConvertDuration(age+clockMargin)
	if clockTs > hlc.MaxValid-hlc.ConvertDuration(maxBackupAge) {
		return 0, fmt.Errorf("%w: timestamp %d of the backup is within two years of the limit %d", ErrInvalidInput, source.Timestamp, hlc.MaxValid)
	}
	restoreTimeMs = max(highest.ClusterTimeMs, highest.RestoreTimeMs+1, idHorizonMs)
	if restoreTimeMs > highest.ClusterTimeMs+time.Second.Milliseconds() {
		options.Logger.Warn("the backup may hold transaction IDs that are ahead of the cluster time; earlier IDs are refused, but those that Jubilee generates are valid",
			"first_valid_id_time", time.UnixMilli(restoreTimeMs).UTC())
	}
	_, err = c.callAllShards(ctx, options.Timeout, clockTs, &message.SnapshotRequest{Action: message.SnapshotRequest_BEGIN_RESTORE, IdHorizonMs: restoreTimeMs})
	return restoreTimeMs, err
}
