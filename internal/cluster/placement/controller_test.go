package placement

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// newTestFollower returns a Follower that answers on the address of node, or that of a client if node is 0.
func newTestFollower(t *testing.T, cluster *transporttest.Cluster, config *topology.Config, node topology.NodeID, neighbors ...topology.NodeID) *Follower {
	role := credentials.RoleStorage
	if node == 0 {
		role = credentials.RoleClient
	}
	var follower *Follower
	network := transport.New(transport.Config{
		Cluster: config, Credentials: cluster.LoadCredentials(t, role, node),
		Handler: func(connection *transport.Connection, frames []transport.Frame) {
			for _, frame := range frames {
				follower.Receive(connection, frame.Payload)
			}
		},
	})
	t.Cleanup(network.Close)
	follower = NewFollower(FollowerConfig{
		Cluster: config, Initial: topology.NewPlacement(config), Transport: network, GetNeighbors: func() []topology.NodeID { return neighbors },
	})
	t.Cleanup(follower.Close)
	if node != 0 {
		network.Serve(cluster.TakeListener(t, node))
	}
	return follower
}

func newTestController(t *testing.T, cluster *transporttest.Cluster, store kv.Store) *Controller {
	controller := NewController(ControllerConfig{
		Store: store, Follower: newTestFollower(t, cluster, cluster.Config, 0), GetHistoryID: func() uint64 { return 0 }, Logger: slog.New(slog.DiscardHandler),
	})
	controller.SetLeader(true)
	return controller
}

func TestConcurrentControllersLoseNoChange(t *testing.T) {
	const controllerCount, changeCount = 4, 20
	cluster, store := transporttest.NewCluster(t, 3, 3), memory.NewStore(1)
	var group sync.WaitGroup
	for index := range topology.NodeID(controllerCount) {
		controller := newTestController(t, cluster, store)
		group.Go(func() {
			for offset := range topology.NodeID(changeCount) {
				for err := ErrUnavailable; err != nil && t.Context().Err() == nil; {
					_, err = controller.Change(t.Context(), newAddition(4+index*changeCount+offset, "", 0))
				}
			}
		})
	}
	group.Wait()
	final, err := newTestController(t, cluster, store).Change(t.Context(), newSettingsChange(&topologypb.Change_SetSettings{}))
	require.NoError(t, err)
	require.Len(t, final.GetNodes(), 3+controllerCount*changeCount)
	require.EqualValues(t, topology.InitialVersion+controllerCount*changeCount, final.GetVersion())
}

func TestControllerRestoresATableThatTheStoreHasLost(t *testing.T) {
	cluster, noChange := transporttest.NewCluster(t, 3, 3), newSettingsChange(&topologypb.Change_SetSettings{})
	controller := newTestController(t, cluster, memory.NewStore(1))
	_, err := controller.Change(t.Context(), newAddition(4, "", 0))
	require.NoError(t, err)
	controller.config.Store = memory.NewStore(1)
	_, err = controller.Change(t.Context(), noChange)
	require.NoError(t, err)
	restored, err := newTestController(t, cluster, controller.config.Store).Change(t.Context(), noChange)
	require.NoError(t, err)
	require.Len(t, restored.GetNodes(), 4)

	controller.SetLeader(false)
	_, err = controller.Change(t.Context(), noChange)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestTableOfAnEarlierHistoryDoesNotRevertAChange(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	lost, survivor := newTestController(t, cluster, memory.NewStore(1)), newTestController(t, cluster, memory.NewStore(1))
	for id := range topology.NodeID(5) {
		_, err := lost.Change(t.Context(), newAddition(10+id, "", 0))
		require.NoError(t, err)
	}
	survivor.config.GetHistoryID = func() uint64 { return 1 << 20 }
	expected, err := survivor.Change(t.Context(), newAddition(4, "", 0))
	require.NoError(t, err)
	require.NoError(t, survivor.config.Follower.Install(lost.config.Follower.GetPlacement()))
	actual, err := survivor.Change(t.Context(), newSettingsChange(&topologypb.Change_SetSettings{}))
	require.NoError(t, err)
	require.Equal(t, expected.GetNodes(), actual.GetNodes())
	require.Equal(t, expected.GetVersion(), actual.GetVersion())
}

func TestMonitorProbesRarelyAndDetectsMissingReports(t *testing.T) {
	const nodeCount, silentNode, duration = 400, 7, 2 * time.Minute
	current, active, probeCount := newModel(t, 1, nodeCount, 2000, 1).current, newMonitor(nil), 0
	for range duration / tickInterval {
		for _, node := range active.advanceClock(current) {
			if probeCount++; node != silentNode || active.now < duration/2 {
				active.recordReport(node, &topologypb.Message{Report: &topologypb.Report{IsHealthy: node != silentNode+1}})
			}
		}
	}
	require.Less(t, probeCount, 30*int(duration/time.Second))
	health := active.getObservation().Health
	require.True(t, health[1].IsInService)
	require.Equal(t, Health{Duration: duration - tickInterval}, health[silentNode+1], "the node has a disk failure")
	require.False(t, health[silentNode].IsInService)
	require.InDelta(t, duration/2-maxProbeInterval/2, health[silentNode].Duration, float64(maxProbeInterval))
}

// Each controller is active for a tenth of the dead node timeout, and its successor hears only its own probes.
func TestOutageTimersSurviveChangesOfTheController(t *testing.T) {
	const tenure = topology.DefaultDeadNodeTimeout / 10
	current := newModel(t, 1, 9, 9, 1).current
	holders := current.GetHolders(TableShard)
	others := slices.DeleteFunc(slices.Clone(current.GetNodes()), func(node topology.Node) bool { return slices.Contains(holders, node.ID) })
	silentNode, returningNode := others[0].ID, others[1].ID
	controllers := map[topology.NodeID]*Controller{}
	for _, node := range current.GetNodes() {
		controllers[node.ID] = NewController(ControllerConfig{})
	}
	var plan Plan
	termCount := 0
	for ; plan.Next == nil; termCount++ {
		require.Less(t, termCount, 25, "no node is marked dead")
		active := newMonitor(controllers[holders[termCount%len(holders)]].getInheritedOutages())
		require.Zero(t, active.getObservation().Health[silentNode].Duration, "the node has had no time to answer")
		for range tenure / tickInterval {
			for _, node := range active.advanceClock(current) {
				// returningNode answers only at the end of every fourth term.
				if node != silentNode && (node != returningNode || termCount%4 == 3 && active.now > tenure-time.Second) {
					controllers[node].HandleProbe(active.newProbe())
					active.recordReport(node, &topologypb.Message{Report: &topologypb.Report{IsHealthy: true}})
				}
			}
		}
		plan = ComputePlan(current.GetTable(), active.getObservation())
	}
	require.GreaterOrEqual(t, termCount, 10)
	require.True(t, topology.FindNode(plan.Next, silentNode).IsDead)
	require.False(t, topology.FindNode(plan.Next, returningNode).IsDead)

	controller := controllers[holders[0]]
	require.Contains(t, controller.getInheritedOutages(), silentNode)
	controller.lastProbe.Load().receivedAt = time.Now().Add(-maxProbeAge - time.Second)
	require.Empty(t, controller.getInheritedOutages())
}

func TestRestartedControllerContinuesOutageTimers(t *testing.T) {
	const silentNode, returnedNode, outage = 5, 6, 4 * time.Minute
	current, active := topology.NewPlacement(transporttest.NewCluster(t, 6, 6).Config), newMonitor(nil)
	for range 2 * replyTimeout / tickInterval {
		for _, node := range slices.DeleteFunc(active.advanceClock(current), func(node topology.NodeID) bool { return node == silentNode }) {
			peer, outageMs := NewController(ControllerConfig{}), uint64(outage.Milliseconds())
			peer.HandleProbe(&topologypb.Message{OutageDurationsMs: map[topology.NodeID]uint64{silentNode: outageMs, returnedNode: outageMs}})
			active.recordReport(node, &topologypb.Message{Report: &topologypb.Report{IsHealthy: true}, OutageDurationsMs: peer.HandleProbe(active.newProbe())})
		}
	}
	health := active.getObservation().Health
	require.InDelta(t, outage+2*replyTimeout, health[silentNode].Duration, float64(time.Minute))
	require.LessOrEqual(t, health[returnedNode].Duration, 2*replyTimeout)
	require.InDelta(t, outage, health[returnedNode].PreviousOutage, float64(time.Minute))
	require.Less(t, health[1].PreviousOutage, time.Minute)
}

func TestTableSpreadsToNeighborsAndThroughSeeds(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	nodes := []*Follower{
		newTestFollower(t, cluster, cluster.Config, 1, 2), newTestFollower(t, cluster, cluster.Config, 2, 3), newTestFollower(t, cluster, cluster.Config, 3),
	}
	for _, follower := range nodes {
		follower.Start()
	}
	next, err := ApplyChange(nodes[0].GetPlacement(), newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(1))}))
	require.NoError(t, err)
	require.NoError(t, nodes[0].Install(next))
	transporttest.WaitUntil(t, "the last node has the table", func() bool { return nodes[2].GetPlacement().GetVersion() == next.GetVersion() })
	require.NoError(t, nodes[2].Install(topology.NewPlacement(cluster.Config)))
	require.Equal(t, next.GetVersion(), nodes[2].GetPlacement().GetVersion())

	seedConfig := *cluster.Config
	seedConfig.StorageNodes, seedConfig.Seeds = nil, []string{cluster.StorageNodes[2].Address}
	client := newTestFollower(t, cluster, &seedConfig, 0)
	require.NoError(t, client.Fetch(t.Context()))
	require.Equal(t, next.Encode(), client.GetPlacement().Encode())

	resharded := seedConfig
	resharded.ShardCount++
	client = newTestFollower(t, cluster, &resharded, 0)
	require.Error(t, client.Fetch(t.Context()))
	require.ErrorContains(t, client.GetError(), "the placement table has 3 shards, but shard_count is 4")

	foreignCluster := transporttest.NewCluster(t, 3, 3)
	require.ErrorContains(t, newTestFollower(t, foreignCluster, &seedConfig, 0).Fetch(t.Context()), "unknown authority")
}
