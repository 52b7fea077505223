package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// purgeCatchUpTimeout is how long a round of a purge waits for every replica, so that a short lag costs no second round.
const purgeCatchUpTimeout = 2 * time.Second

// purgeRetryDelay lets a node that is stopping exit before the next round.
const purgeRetryDelay = 2 * time.Second

var errNoPurgeReply = errors.New("no reply to the purge request")

// Purger is a Node with the bundled store.
type Purger interface {
	// Purge removes the deleted and overwritten values from all files of the node.
	Purge(ctx context.Context) error
}

// Purge returns once the data that was deleted or overwritten before the call is in no file of any storage
// node. It waits for nodes that are down, because their disks hold such data. purgeRecords must remove that data from the current records.
func (c *Client) Purge(ctx context.Context, purgeRecords func() error) (nodeCount int, err error) {
	storageClient := c
	if store := c.cluster.Store; store != nil {
		if storageClient, err = openStorageCluster(store); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		defer storageClient.Close()
	} else if slices.ContainsFunc(c.GetClusterStatus(ctx, nil).Nodes, func(node NodeReport) bool { return node.Status.GetHasExternalAgents() }) {
		return 0, fmt.Errorf("%w: the nodes have --external-agents, whose records can hold deleted data: use the cluster.yaml of the agents", ErrRefused)
	}
	if err := purgeRecords(); err != nil {
		return 0, err
	}
	return storageClient.purgeFiles(ctx)
}

func openStorageCluster(store *topology.Store) (*Client, error) {
	if store.Kind != topology.StoreBundled {
		return nil, errors.New("only the outside store can purge its files")
	}
	cluster, err := topology.Load(store.Servers[0])
	if err != nil {
		return nil, err
	}
	return NewClient(cluster)
}

func (c *Client) purgeFiles(ctx context.Context) (nodeCount int, err error) {
	return runPurgeRounds(ctx, func() *ClusterStatus { return c.GetClusterStatus(ctx, nil) }, func(id topology.NodeID) error {
		reply, err := c.sendRequest(ctx, id, &adminpb.Request{Body: &adminpb.Request_Purge{Purge: &adminpb.PurgeOptions{}}})
		if err != nil && reply == nil {
			return fmt.Errorf("%w: %w", errNoPurgeReply, err)
		}
		return err
	})
}

// runPurgeRounds purges every node, and again each whose replicas have changed since, because they may have
// received deleted data from a node that was not purged yet. For the same reason, the last purge of a node with an empty replica,
// which may have staged such data, follows that of all others.
// A failed request may be that of a node that is stopping, so the rounds start again unless one process replies with a second error.
func runPurgeRounds(ctx context.Context, getStatus func() *ClusterStatus, purgeNode func(topology.NodeID) error) (nodeCount int, err error) {
	progress := purgeProgress{getStatus: getStatus}
	var previousStates map[topology.NodeID]nodePurgeState
	type process struct {
		id          topology.NodeID
		startTimeNs int64
	}
	hasFailed := map[process]bool{}
	for roundIndex, hadChanges := 0, false; ; roundIndex++ {
		states, err := progress.waitForRound(ctx, previousStates == nil)
		if err != nil {
			return 0, err
		}
		var pendingIDs []topology.NodeID
		hasChanges := false
		for _, id := range slices.Sorted(maps.Keys(states)) {
			state, previous := states[id], previousStates[id]
			isRestarted := state.processID != previous.processID || state.startTimeNs != previous.startTimeNs
			isChanged := previous.replicas == nil || isRestarted || !maps.Equal(state.replicas, previous.replicas)
			// Only the first round has stale senders. Its snapshots also reveal a replica that it has removed and added again.
			isChanged = isChanged || (roundIndex == 1 && state.snapshotCount != previous.snapshotCount)
			if hasChanges = hasChanges || isChanged; isChanged || (hadChanges && state.hasEmptyReplica) {
				pendingIDs = append(pendingIDs, id)
			}
		}
		if len(pendingIDs) == 0 {
			return len(states), nil
		}
		previousStates, hadChanges = states, hasChanges
		errs := purgeNodes(pendingIDs, purgeNode)
		for index, id := range pendingIDs {
			if errs[index] == nil {
				continue
			}
			failed, isReply := process{id, states[id].startTimeNs}, !errors.Is(errs[index], errNoPurgeReply)
			if isReply && hasFailed[failed] {
				return 0, errors.Join(errs...)
			}
			hasFailed[failed], previousStates, roundIndex = hasFailed[failed] || isReply, nil, -1
		}
		if previousStates == nil && wait.ForDuration(ctx, purgeRetryDelay) != nil {
			return 0, errors.Join(errs...)
		}
	}
}

func purgeNodes(ids []topology.NodeID, purgeNode func(topology.NodeID) error) []error {
	errs := make([]error, len(ids))
	var requests sync.WaitGroup
	for index, id := range ids {
		requests.Go(func() {
			if err := purgeNode(id); err != nil {
				errs[index] = fmt.Errorf("storage node %d: %w", id, err)
			}
		})
	}
	requests.Wait()
	return errs
}

// replicaPurgeState compares a replica with purgeProgress.commitIndexes.
type replicaPurgeState int

const (
	replicaCurrent replicaPurgeState = iota
	// replicaEmpty has no state and no log, and no leader is sending it a snapshot.
	replicaEmpty
	replicaStale
)

// nodePurgeState describes a node before a round.
type nodePurgeState struct {
	processID       uint32
	startTimeNs     int64
	snapshotCount   uint64
	replicas        map[uint32]replicaPurgeState
	hasEmptyReplica bool
}

type purgeProgress struct {
	getStatus func() *ClusterStatus
	// commitIndexes, by shard, cover the writes that removed the data from the records.
	commitIndexes map[uint32]uint64
}

// waitForRound waits until all replicas are current. After purgeCatchUpTimeout it accepts empty ones, and
// in the first round stale ones too, whose snapshots may fit only once the senders are purged.
func (p *purgeProgress) waitForRound(ctx context.Context, isFirstRound bool) (states map[topology.NodeID]nodePurgeState, err error) {
	var deadline time.Time
	err = repeatUntilSuccess(ctx, func() (err error) {
		status := p.getStatus()
		if err := checkPurgeAvailability(status); err != nil {
			deadline = time.Time{}
			return err
		}
		if p.commitIndexes == nil {
			p.commitIndexes = getShardMaximums(status, (*adminpb.ReplicaStatus).GetCommitIndex)
		}
		maxState := replicaCurrent
		switch {
		case deadline.IsZero():
			deadline = time.Now().Add(purgeCatchUpTimeout)
		case time.Now().Before(deadline):
		case isFirstRound:
			maxState = replicaStale
		default:
			maxState = replicaEmpty
		}
		states, err = p.classifyReplicas(status, maxState)
		return err
	})
	return states, err
}

func checkPurgeAvailability(status *ClusterStatus) error {
	if len(status.UnavailableShards) > 0 {
		return fmt.Errorf("%d of %d shards are serving", status.ServingShardCount, len(status.Shards))
	}
	for _, node := range status.Nodes {
		if node.Status == nil {
			return fmt.Errorf("storage node %d does not answer: %s", node.ID, node.Error)
		}
		if node.Status.DiskError != "" {
			return fmt.Errorf("storage node %d has a disk error: %s", node.ID, node.Status.DiskError)
		}
	}
	return nil
}

func getShardMaximums(status *ClusterStatus, getValue func(*adminpb.ReplicaStatus) uint64) map[uint32]uint64 {
	maximums := map[uint32]uint64{}
	for _, node := range status.Nodes {
		for _, replica := range node.Status.Replicas {
			maximums[replica.Shard] = max(maximums[replica.Shard], getValue(replica))
		}
	}
	return maximums
}

// classifyReplicas returns an error if the state of a replica exceeds maxState.
func (p *purgeProgress) classifyReplicas(status *ClusterStatus, maxState replicaPurgeState) (map[topology.NodeID]nodePurgeState, error) {
	states := map[topology.NodeID]nodePurgeState{}
	snapshotBytes := getShardMaximums(status, (*adminpb.ReplicaStatus).GetSnapshotBytes)
	for _, node := range status.Nodes {
		nodeState := nodePurgeState{
			processID: node.Status.ProcessId, startTimeNs: node.Status.StartTimeNs,
			snapshotCount: node.Status.InstalledSnapshotCount, replicas: map[uint32]replicaPurgeState{},
		}
		for _, replica := range node.Status.Replicas {
			state, expected := replicaStale, p.commitIndexes[replica.Shard]
			if replica.AppliedIndex >= expected {
				state = replicaCurrent
			} else if replica.Role != "failed" && replica.AppliedIndex == 0 && replica.LastIndex == 0 && snapshotBytes[replica.Shard] == 0 {
				state, nodeState.hasEmptyReplica = replicaEmpty, true
			}
			if state > maxState {
				return nil, fmt.Errorf("storage node %d has applied index %d of shard %d, expected %d", node.ID, replica.AppliedIndex, replica.Shard, expected)
			}
			nodeState.replicas[replica.Shard] = state
		}
		states[node.ID] = nodeState
	}
	return states, nil
}
