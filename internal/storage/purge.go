package storage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Purge returns once no file of the log, the engine, a staged snapshot or a damaged state holds a value whose deletion or replacement the node had
// applied before the call. Its flushes and merges yield to requests.
func (n *Node) Purge(ctx context.Context) error {
	n.diskMutex.RLock()
	defer n.diskMutex.RUnlock()
	inc := n.current.Load()
	if inc == nil {
		return errors.New("the node is closed or its disk failed")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(inc.lifetime, cancel)()
	purgedReplicas := make([]*replica, len(n.shards))
	var postponedReplicas []*replica // The other shards and the log may free the space that these lack.
	for shard, hosted := range n.shards {
		if r := hosted.replica.Load(); r != nil {
			purgedReplicas[shard] = r
			if err := r.purgeTables(ctx, hosted); errors.Is(err, engine.ErrInsufficientSpace) {
				postponedReplicas = append(postponedReplicas, r)
			} else if err != nil {
				return fmt.Errorf("purge shard %d: %w", r.shard, err)
			}
		}
	}
	if err := inc.purgeLog(ctx, 0); err != nil {
		return err
	}
	for _, r := range postponedReplicas {
		if err := r.applier.store.Purge(ctx); err != nil {
			return fmt.Errorf("purge shard %d: %w", r.shard, err)
		}
	}
	if err := inc.awaitReplicaDeletions(ctx, purgedReplicas); err != nil {
		return fmt.Errorf("wait for the deletion of removed replicas: %w", err)
	}
	return inc.awaitDamagedRelease(ctx)
}

// awaitReplicaDeletions returns once the replicas that have been removed so far have no table files. purgedReplicas is indexed by shard.
func (inc *incarnation) awaitReplicaDeletions(ctx context.Context, purgedReplicas []*replica) error {
	busyCounts := make(chan int, 1)
	for {
		inc.events.pushItem(func() { busyCounts <- len(inc.busyShards) })
		select {
		case <-ctx.Done():
		case busyCount := <-busyCounts:
			if busyCount == 0 {
				return inc.engine.WaitForRemovals(ctx, func(shard uint32) bool {
					return purgedReplicas[shard] == nil || purgedReplicas[shard].applier.isDeleted.Load()
				})
			}
		}
		if err := wait.ForDuration(ctx, inc.config.TickInterval); err != nil {
			return err
		}
	}
}

// mayPredatePurge makes an empty replica that has been purged refuse records in a first chunk, which no acknowledgment
// has invited. A sender that still runs repeats the offer without them.
func (a *applier) mayPredatePurge(chunk *storagepb.SnapshotChunk) bool {
	return chunk.SequenceNumber == 0 && len(chunk.Records) > 0 && a.appliedIndex.Load() == 0 && a.purgeTimestamp.Load() > 0
}

// dropAppendsBeforePurge removes the appends that an empty log would accept, if frame may have been sent before the
// last purge. The echo of a frame never exceeds this node's timestamp at its departure. It is safe for concurrent use.
func (inc *incarnation) dropAppendsBeforePurge(frame *storagepb.Frame) {
	frame.RaftMessages = slices.DeleteFunc(frame.RaftMessages, func(message *storagepb.RaftMessage) bool {
		if message.Index > 0 || len(message.Entries) == 0 || frame.EchoTimeUs == 0 || int(message.Shard) >= len(inc.node.shards) {
			return false
		}
		r := inc.node.shards[message.Shard].replica.Load()
		return r != nil && frame.EchoTimeUs < r.applier.purgeTimestamp.Load()
	})
}

// purgeTables first waits until the snapshot that is being staged is discarded, or is installed and visible in the status of hosted.
func (r *replica) purgeTables(ctx context.Context, hosted *hostedShard) error {
	a := r.applier
	a.purgeTimestamp.Store(r.incarnation.balancer.getTimestamp())
	a.activePurgeCount.Add(1)
	defer a.activePurgeCount.Add(-1)
	waitForValue := func(getValue func() uint64, minimum uint64) error {
		for getValue() < minimum && hosted.replica.Load() == r {
			if err := wait.ForDuration(ctx, r.incarnation.config.TickInterval); err != nil {
				return fmt.Errorf("wait for the incoming snapshot: %w", err)
			}
		}
		return nil
	}
	if err := waitForValue(a.receiver.endedStagingCount.Load, a.receiver.startedStagingCount.Load()); err != nil {
		return err
	}
	if err := waitForValue(func() uint64 { return hosted.getStatus().AppliedIndex }, a.appliedIndex.Load()); err != nil {
		return err
	}
	return a.store.Purge(ctx)
}

// awaitDamagedRelease deletes nothing itself, because a damaged state may hold the last copy of a write.
func (inc *incarnation) awaitDamagedRelease(ctx context.Context) error {
	for {
		names, err := inc.node.directory.listDamaged()
		if err != nil || len(names) == 0 {
			return err
		}
		if err := wait.ForDuration(ctx, inc.config.TickInterval); err != nil {
			return fmt.Errorf("wait for the rebuild that deletes %s: %w", inc.node.directory.getPath(names[0]), err)
		}
	}
}

// purgeLog removes every byte that the log has written so far. It starts to force their truncation after delay.
func (inc *incarnation) purgeLog(ctx context.Context, delay time.Duration) error {
	segmentNumber, err := inc.log.StartPurge()
	if err != nil {
		return err
	}
	if err := wait.ForDuration(ctx, delay); err != nil {
		return err
	}
	inc.events.pushItem(func() { inc.firstKeptSegment = max(inc.firstKeptSegment, segmentNumber) })
	for inc.log.GetUsage().FirstSegment < segmentNumber {
		if err := wait.ForDuration(ctx, inc.config.TickInterval); err != nil {
			return fmt.Errorf("wait for the truncation of the log before segment %d: %w", segmentNumber, err)
		}
	}
	return inc.log.SyncDirectory()
}

// purgeLogPeriodically keeps a byte in the log for at most 7/8 of PurgeInterval, and otherwise lets a follower be absent
// for at least 1/8 of it. The pauses are random, so that nodes which started together do not flush together.
func (inc *incarnation) purgeLogPeriodically() error {
	for eighth := inc.config.PurgeInterval / 8; ; {
		if err := inc.purgeLog(inc.lifetime, eighth+rand.N(eighth+1)); err != nil {
			return err
		}
		if !inc.awaitDelay(2*eighth + rand.N(eighth+1)) {
			return nil
		}
	}
}
