package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
)

const (
	// demotionTimeout is the shortest outage that may cost a replica its vote.
	demotionTimeout = 6 * time.Second
	statusTimeout   = 5 * time.Second
)

// faultInterval includes the whole time during which a node had a temporary fault.
type faultInterval struct {
	nodeID             uint32
	startTime, endTime time.Time
}

// listDemotableNodes returns the nodes whose fault had lasted for demotionTimeout before failureTime.
func listDemotableNodes(intervals []faultInterval, failureTime time.Time) (nodeIDs []uint32) {
	for _, interval := range intervals {
		if min(interval.endTime.Sub(interval.startTime), failureTime.Sub(interval.startTime)) >= demotionTimeout {
			nodeIDs = append(nodeIDs, interval.nodeID)
		}
	}
	return nodeIDs
}

// acceptDocumentedLoss handles the one order of faults in a round that needs an operator by docs/guarantees.md: a node of
// demotableIDs lost its vote, and node deadID failed before its promotion. Any other outage must end by itself. No write may be lost.
func (i *injector) acceptDocumentedLoss(deadID uint32, demotableIDs []uint32) {
	if i.err != nil || len(demotableIDs) == 0 {
		return
	}
	client, err := i.cluster.newAdminClient()
	if i.err = err; err != nil {
		return
	}
	defer client.Close()
	var blockedShards []int
	i.err = waitUntil(i.faultContext, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		blockedShards, err = listBlockedShards(client.GetClusterStatus(ctx, &adminpb.StatusOptions{}), deadID, demotableIDs)
		return err
	})
	if len(blockedShards) > 0 {
		i.logger.Printf("shards %v wait for node %d, which failed after a demotion among nodes %v", blockedShards, deadID, demotableIDs)
		// The learner may be incomplete, which requires the flag. The checker still reports any lost write.
		i.runCommand("node", "accept-loss", "--discard-writes", fmt.Sprint(deadID))
	}
}

// listBlockedShards returns the shards that do not serve. It fails unless exactly those have deadID among a bare quorum of voters, and a learner in demotableIDs.
func listBlockedShards(status *admin.ClusterStatus, deadID uint32, demotableIDs []uint32) (shards []int, err error) {
	latestByShard := map[int]*adminpb.ReplicaStatus{}
	for _, report := range status.Nodes {
		for _, replica := range report.Status.GetReplicas() {
			if shard := int(replica.Shard); replica.Generation >= latestByShard[shard].GetGeneration() {
				latestByShard[shard] = replica
			}
		}
	}
	isDemotable := func(id uint32) bool { return slices.Contains(demotableIDs, id) }
	for shard := range status.Shards {
		voters, learners := latestByShard[shard].GetVoters(), latestByShard[shard].GetLearners()
		hasBareQuorum := len(voters) == max(int(latestByShard[shard].GetQuorumSize()), 2)
		isBlocked := hasBareQuorum && slices.Contains(voters, deadID) && slices.ContainsFunc(learners, isDemotable)
		// A leader that has just lost its other voter still reports that it serves.
		if isServing := status.Shards[shard].IsServing; isServing == isBlocked {
			return nil, fmt.Errorf("shard %d has is_serving %t with voters %v and learners %v, after node %d failed and nodes %v had long faults",
				shard, isServing, voters, learners, deadID, demotableIDs)
		} else if isBlocked {
			shards = append(shards, shard)
		}
	}
	return shards, nil
}
