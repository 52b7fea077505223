package placementtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/commitfault"
)

// runContendedTransactions overwrites and reads keys on all shards from several goroutines. The writers send no
// Resolve, so each agent needs the statuses of the others. It logs the slowest call.
func (c *testCluster) runContendedTransactions(description string, client *jubilee.Client) {
	const callerCount, callCount = 4, 15
	var keys []string
	var request jubilee.CommitRequest
	for index := range 4 * c.Config.ShardCount {
		keys = append(keys, fmt.Sprint("contended/", index))
		request.Writes = append(request.Writes, jubilee.PutValue(keys[index], []byte("value")))
	}
	request.Writes = append(request.Writes, jubilee.PutValue(getMarker(0))) // It exceeds the size that relays batch.
	var callers sync.WaitGroup
	latencies := make([]time.Duration, callerCount)
	for caller := range callerCount {
		callers.Go(func() {
			for range callCount {
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(c.ctx, serviceTransactionTimeout)
				var err error
				if caller%2 == 0 {
					_, err = client.NewSession().Commit(commitfault.AttachFault(ctx, commitfault.Fault{AbandonAt: commitfault.BeforeResolve}), request)
					if errors.Is(err, commitfault.ErrAbandoned) {
						err = nil
					}
				} else {
					_, err = client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(keys...)})
				}
				cancel()
				if latencies[caller] = max(latencies[caller], time.Since(startTime)); !assert.NoError(c.t, err, description) {
					return
				}
			}
		})
	}
	callers.Wait()
	c.t.Logf("%s: slowest call %s", description, slices.Max(latencies).Round(time.Millisecond))
}

func TestServiceContinuesThroughPartialPartitions(t *testing.T) {
	startCluster(t, 6, "", "", "", "", "", "").runPartialPartitions()
}

func TestServiceContinuesThroughPartialPartitionsInAClusterWithCells(t *testing.T) {
	values := tuning.Values{RelayMinNodes: 1, RelayStartRate: 1, RelayCellSize: 3}
	startTunedCluster(t, values, topology.DefaultReplicaCount, 6, "", "", "", "", "", "").runPartialPartitions()
}

func (c *testCluster) runPartialPartitions() {
	t := c.t
	holders := c.admin.GetPlacement().GetReplicas(0)
	leader, follower, otherNode := holders[0], holders[1], c.admin.GetPlacement().GetReplicas(1)[0]
	withoutClients := &adminpb.Faults{BlocksSendingToClients: true, BlocksReceivingFromClients: true}
	for description, faults := range map[string]map[topology.NodeID]*adminpb.Faults{
		"replies to clients are dropped":   {leader: {BlocksSendingToClients: true}},
		"requests of clients are dropped":  {leader: {BlocksReceivingFromClients: true}},
		"clients reach no replica":         {holders[0]: withoutClients, holders[1]: withoutClients, holders[2]: withoutClients},
		"the link of two replicas is cut":  {leader: {BlockedDestinations: []uint32{follower}, BlockedSources: []uint32{follower}}},
		"a link between groups is one-way": {leader: {BlockedDestinations: []uint32{otherNode}}},
	} {
		client := c.openClient(c.ConfigPath)
		c.checkMarkers(client)
		for id, fault := range faults {
			require.NoError(t, c.admin.SetFaults(c.ctx, id, fault))
		}
		c.runContendedTransactions(description, client)
		for id := range faults {
			require.NoError(t, c.admin.SetFaults(c.ctx, id, nil))
		}
	}

	silentAddress := transporttest.NewCluster(t, 3, 1).StorageNodes[0].Address
	for description, address := range map[string]string{"connections are refused": transporttest.ReserveAddress(t), "handshakes time out": silentAddress} {
		config := *c.Config
		config.StorageNodes = slices.Clone(config.StorageNodes)
		config.StorageNodes[leader-1].Address = address
		c.runContendedTransactions(description, c.openClient(c.writeConfig(&config)))
	}
}
