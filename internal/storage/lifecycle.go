package storage

import (
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// openReplicas runs before the Raft loop. It opens what is on disk and what the node should host.
func (inc *incarnation) openReplicas() error {
	self, groups := inc.config.NodeID, inc.log.ListGroups()
	if count := len(groups); count > 0 && groups[count-1] >= uint64(len(inc.node.shards)) {
		return newForeignShardError(groups[count-1], self)
	}
	inc.placement = inc.node.placement.Load()
	var candidates []*hostedShard
	for shard, hosted := range inc.node.shards {
		if inc.placement != nil {
			hosted.configuration = selectLatest(hosted.configuration, inc.placement.configurations[shard])
		}
		_, isStored := slices.BinarySearch(groups, uint64(shard))
		if isStored || slices.Contains(inc.config.Replicas[shard], self) || findMember(hosted.configuration, self) != nil {
			candidates = append(candidates, hosted)
		}
	}
	for _, hosted := range candidates {
		r, latest, err := inc.loadReplica(hosted, hosted.configuration, inc.getCacheShare(len(candidates)))
		if err != nil {
			return err
		}
		if hosted.configuration = latest; r != nil {
			inc.attachReplica(r)
		}
	}
	for _, hosted := range inc.node.shards {
		if r := hosted.replica.Load(); r != nil {
			r.publishStatus()
		} else {
			hosted.publishStatus(ShardStatus{Shard: hosted.requests.shard}, inc.config)
		}
	}
	return nil
}

func newForeignShardError(shard uint64, self NodeID) error {
	return fmt.Errorf("%w: it holds shard %d, which Replicas does not assign to node %d", errIncompatible, shard, self)
}

// loadReplica opens the stored replica of a shard, with its stored configuration. If there is none, it creates
// one if the node is a member of latest, the later of known and the stored configuration. It is safe for concurrent use.
func (inc *incarnation) loadReplica(hosted *hostedShard, known *configuration, cacheBytes int) (r *replica, latest *configuration, err error) {
	r = &replica{incarnation: inc, shard: uint32(hosted.requests.shard), hosted: hosted, cacheBytes: cacheBytes}
	r.recovery.replica, r.conflicts.replica, r.knownCommits.replica, r.moves.replica = r, r, r, r
	r.membership.replica, r.history.replica, r.quiescence.replica, r.handovers.replica = r, r, r, r
	group, metadata := uint64(r.shard), &storagepb.ReplicaMetadata{}
	logState, isStored := inc.log.GetState(group)
	if err := metadata.UnmarshalVT(logState.Metadata); err != nil {
		return nil, nil, fmt.Errorf("%w: decode metadata of shard %d: %w", raftlog.ErrCorrupt, r.shard, err)
	}
	store, state, err := r.openStore(metadata.IsDeleted)
	if err != nil {
		return nil, nil, err
	}
	r.configuration, r.membership.proposed, r.conflicts.authoredTerm = metadata.Committed, metadata.Proposed, metadata.AuthoredTerm
	latest = selectLatest(known, selectLatest(metadata.Committed, state.Configuration))
	initial := newInitialConfiguration(inc.config.Replicas[r.shard])
	switch {
	case metadata.IsDeleted || (!isStored && state.Applied == nil):
		if r.configuration = latest; findMember(latest, inc.config.NodeID) == nil {
			return nil, latest, nil
		}
		// The metadata precedes the first snapshot, which may be from before this replica joined.
		if latest.Generation > 0 {
			err = inc.log.Write([]raftlog.Update{{Group: group, Metadata: encodeMessage(&storagepb.ReplicaMetadata{Committed: latest})}}, true)
		}
	case r.configuration.GetGeneration() > 0:
	case findMember(initial, inc.config.NodeID) == nil:
		err = newForeignShardError(group, inc.config.NodeID)
	case len(state.InitialVoters) > 0 && !slices.Equal(state.InitialVoters, initial.Voters):
		err = fmt.Errorf("%w: shard %d has replicas %v, but Replicas lists %v", errIncompatible, r.shard, state.InitialVoters, initial.Voters)
	default:
		r.configuration = initial
	}
	if err != nil {
		return nil, nil, err
	}
	r.disks = diskRegistry{replica: r, storedID: metadata.DiskId, claims: metadata.DiskClaims, syncedClaims: metadata.DiskClaims}
	r.recovery.State = recovery.DecodeState(metadata, r.configuration.HistoryId)
	applied := state.Applied.DecodePosition()
	if r.log, err = openReplicaLog(inc.log, group, applied); err != nil {
		return nil, nil, err
	}
	r.log.placeholderData, r.log.truncatedSample = inc.config.getPlaceholderData(), metadata.TruncatedSample
	r.applier = &applier{replica: r, store: store, initialVoters: initial.Voters, configuration: state.Configuration, tasks: newMailbox[func() error]()}
	r.applier.receiver.applier = r.applier
	r.applier.receiver.admission = snapshotAdmission{config: inc.config, reservation: inc.space.NewReservation()}
	r.applier.appliedIndex.Store(applied.Index)
	r.synced, r.dispatchedIndex, r.flushedIndex = r.log.last, applied.Index, applied.Index
	return r, latest, nil
}

// openStore completes an interrupted deletion if isDeleted is set.
func (r *replica) openStore(isDeleted bool) (*engine.Shard, *storagepb.ShardState, error) {
	store := r.incarnation.engine.OpenShard(r.shard, r.cacheBytes)
	if isDeleted && r.incarnation.engine.GetState(r.shard) != nil {
		if err := store.Delete(); err != nil {
			return nil, nil, err
		}
	}
	state, err := decodeShardState(r.incarnation.engine.GetState(r.shard))
	return store, state, err
}

func (inc *incarnation) attachReplica(r *replica) {
	r.partition = inc.selectPartition()
	r.partition.replicaCount++
	r.setConfiguration(r.configuration)
	r.updatePreference()
	r.applier.lifetime, r.applier.stop = context.WithCancel(inc.lifetime)
	r.handovers.applyProgressTick, r.recovery.startTick = inc.tickCount, inc.tickCount
	r.recovery.isAssumptionStored = r.configuration.TrustedPosition != nil
	inc.replicas[r.shard], inc.checkpointOrder = r, append(inc.checkpointOrder, r)
	r.hosted.replica.Store(r)
}

// reconcileReplica creates, reconfigures or deletes the replica of a shard to match hosted.configuration.
func (inc *incarnation) reconcileReplica(hosted *hostedShard) {
	shard := uint32(hosted.requests.shard)
	switch r, self := inc.replicas[shard], findMember(hosted.configuration, inc.config.NodeID); {
	case inc.busyShards[shard]: // It is reconciled afterwards.
	case r == nil && self != nil:
		inc.startCreation(hosted)
	case r == nil:
	case r.history.isSuperseded():
		if r.raft != nil {
			r.stepDown()
		}
		r.publishStatus()
	case r.log.last != r.retainedLast && r.describeLog().MayHaveAbandonedEntries(hosted.configuration):
		inc.stop(errRetentionRequired)
	case self == nil || self.JoinGeneration != r.joinGeneration || r.describeLog().IsAbandonedBy(hosted.configuration, inc.id):
		r.startDeletion()
	case hosted.configuration.Generation > r.configuration.Generation:
		r.membership.switchConfiguration(hosted.configuration)
	}
}

func (inc *incarnation) startCreation(hosted *hostedShard) {
	shard, known, cacheBytes := uint32(hosted.requests.shard), hosted.configuration, inc.getCacheShare(len(inc.replicas)+1)
	inc.busyShards[shard] = true
	inc.startWorker(func() error {
		r, latest, err := inc.loadReplica(hosted, known, cacheBytes)
		if err != nil {
			return err
		}
		inc.events.pushItem(func() {
			delete(inc.busyShards, shard)
			if hosted.configuration = selectLatest(hosted.configuration, latest); r != nil {
				inc.config.Logger.Info("created a replica", "shard_id", shard, "generation", r.configuration.Generation)
				inc.attachReplica(r)
				inc.startWorker(r.applier.runTasks)
				r.recovery.advanceRecovery()
				r.markDirty()
			}
			inc.reconcileReplica(hosted)
		})
		return nil
	})
}

// startDeletion takes the replica out of service and replaces its log by a tombstone, which keeps the
// term and the configuration. The keys are deleted once that is durable, since a log without them is corrupt.
func (r *replica) startDeletion() {
	inc, hosted := r.incarnation, r.hosted
	for _, peer := range r.peers {
		peer.cancelTransfer()
	}
	r.raft, r.leadership, r.isDeleted = nil, nil, true
	r.applier.isDeleted.Store(true)
	delete(inc.replicas, r.shard)
	r.partition.replicaCount--
	inc.checkpointOrder = slices.DeleteFunc(inc.checkpointOrder, func(other *replica) bool { return other == r })
	inc.busyShards[r.shard] = true
	hosted.stopServing(ShardStatus{Shard: int(r.shard)}, "the replica was removed", inc.config)
	tombstone := &storagepb.ReplicaMetadata{Committed: hosted.configuration, IsDeleted: true}
	r.writeUpdate(raftlog.Update{Reset: &position{}, Metadata: encodeMessage(tombstone)})
	inc.releaseLostMarkers(r.peers)
}

// finishDeletion is the applier's last task.
func (r *replica) finishDeletion() {
	inc, a := r.incarnation, r.applier
	a.tasks.pushItem(func() error {
		defer a.stop()
		a.receiver.discardIncoming()
		if err := a.store.Delete(); err != nil {
			return err
		}
		inc.config.Logger.Info("deleted a replica", "shard_id", r.shard)
		inc.events.pushItem(func() {
			delete(inc.busyShards, r.shard)
			inc.reconcileReplica(r.hosted)
		})
		return nil
	})
}
