// Package ticketuse tells whether a running cluster uses tickets. Every call also succeeds without them, so a
// checked history alone does not show that they were tested, or that they resume after a fault.
package ticketuse

import (
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/protocol/sequencer"
)

const pollInterval = 200 * time.Millisecond

// Counts sums up the counters of the current agents.
type Counts struct{ ReceivedTickets, ReadsWithTickets uint64 }

// GetCounts also reports whether the cluster version permits tickets.
func GetCounts(ctx context.Context, client *admin.Client) (counts Counts, arePermitted bool) {
	status := client.GetClusterStatus(ctx, &adminpb.StatusOptions{IncludePathCounts: true})
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			counts.ReceivedTickets += replica.Agent.GetPathCounts()["N1 ticket received"]
			counts.ReadsWithTickets += replica.Agent.GetPathCounts()["N5 known ticket reported"]
		}
	}
	return counts, status.ReachableNodeCount == 0 || status.ClusterVersion >= sequencer.Feature.Version
}

// WaitForUse waits until both counts have increased, unless the cluster version forbids that. The cluster must be serving reads.
func WaitForUse(ctx context.Context, client *admin.Client) error {
	least, arePermitted := GetCounts(ctx, client)
	if !arePermitted {
		return nil
	}
	return wait.ForSuccess(ctx, pollInterval, func() error {
		counts, _ := GetCounts(ctx, client)
		if counts.ReceivedTickets > least.ReceivedTickets && counts.ReadsWithTickets > least.ReadsWithTickets {
			return nil
		}
		// The counters of a new agent start at 0.
		least = Counts{min(least.ReceivedTickets, counts.ReceivedTickets), min(least.ReadsWithTickets, counts.ReadsWithTickets)}
		return fmt.Errorf("the cluster uses no tickets: its counts remain %+v", counts)
	})
}
