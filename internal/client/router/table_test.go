package router

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// tableFixture is a Table on a fake network and clock. Shard 0 has the replicas 1, 2 and 3, and
// shard 6 the replicas 1, 3 and 2. Nodes 4 to 6 hold other shards.
type tableFixture struct {
	*Table
	t            *testing.T
	elapsed      time.Duration
	failures     map[topology.NodeID]error
	destinations []topology.NodeID
	checkedNodes []topology.NodeID
}

func newTableFixture(t *testing.T) *tableFixture {
	cluster := &topology.Config{ShardCount: 12}
	for _, id := range []topology.NodeID{1, 4, 2, 5, 3, 6} {
		cluster.StorageNodes = append(cluster.StorageNodes, topology.Node{ID: id, Zone: string(rune('a' + len(cluster.StorageNodes)))})
	}
	f := &tableFixture{t: t, elapsed: time.Hour, failures: map[topology.NodeID]error{}}
	f.Table = NewTable(topology.NewPlacement(cluster), fakeNetwork{f})
	f.getElapsed = func() time.Duration { return f.elapsed }
	require.Equal(t, []topology.NodeID{1, 2, 3}, f.GetPlacement().GetReplicas(0))
	return f
}

type fakeNetwork struct{ fixture *tableFixture }

func (n fakeNetwork) Send(node topology.NodeID, _ transport.Channel, _ transport.Payload, _ time.Duration) bool {
	n.fixture.destinations = append(n.fixture.destinations, node)
	return n.GetFailure(node) == nil
}

func (n fakeNetwork) GetFailure(node topology.NodeID) error { return n.fixture.failures[node] }

func (n fakeNetwork) CheckPath(node topology.NodeID) {
	n.fixture.checkedNodes = append(n.fixture.checkedNodes, node)
}

const (
	firstCopy, afterTimeout = false, true
	denseThreshold          = minReplyTimeout + time.Microsecond
)

// expectDestinations sends a request for shard 0.
func (f *tableFixture) expectDestinations(isRetry bool, expected ...topology.NodeID) {
	f.t.Helper()
	f.destinations = nil
	f.Send(&message.Message{}, isRetry, 0)
	require.ElementsMatch(f.t, expected, f.destinations)
}

func (f *tableFixture) observeSuccess(from topology.NodeID, shard uint32) {
	f.Observe(from, []*message.Message{{Shard: shard, Body: &message.Message_Outcome{Outcome: &message.Outcome{}}}})
}

// observeTraffic makes each replica of shard 0 send replies that are gap apart.
func (f *tableFixture) observeTraffic(gap time.Duration) {
	for range 200 {
		f.elapsed += gap
		for _, node := range f.GetPlacement().GetReplicas(0) {
			f.observeSuccess(node, 1) // They do not hold that shard, so no route moves.
		}
	}
}

// suspectLeader lets a request to node 1 time out, after dense traffic.
func (f *tableFixture) suspectLeader() {
	f.t.Helper()
	f.observeTraffic(0)
	f.expectDestinations(firstCopy, 1)
	f.elapsed += denseThreshold
	f.expectDestinations(afterTimeout, 2, 1)
}

func (f *tableFixture) observeNotOwner(from, hint topology.NodeID) {
	failure := &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: hint}
	f.Observe(from, []*message.Message{{Body: &message.Message_Failure{Failure: failure}}})
}

func TestHintsMoveTheRoute(t *testing.T) {
	f := newTableFixture(t)
	f.expectDestinations(firstCopy, 1)
	f.observeNotOwner(1, 1) // The leader's agent is not ready yet.
	f.expectDestinations(firstCopy, 1)
	f.observeNotOwner(1, 3)
	f.observeNotOwner(1, 2) // A late reply of a former target.
	f.expectDestinations(firstCopy, 3)
	require.Equal(t, []int{0, 4, 10}, f.GetRoutedShards(3))
	f.observeNotOwner(3, 0)
	f.expectDestinations(firstCopy, 1)
}

func TestNodesOutsideTheShardAreNeverTargets(t *testing.T) {
	f := newTableFixture(t)
	f.observeSuccess(4, 0)
	f.observeSuccess(99, 0)
	f.observeSuccess(1, 99)
	f.expectDestinations(firstCopy, 1)
	f.observeNotOwner(1, 99)
	f.expectDestinations(firstCopy, 2)
	require.False(t, f.Send(&message.Message{Shard: 12}, firstCopy, 0))
}

func TestKilledLeaderIsSkipped(t *testing.T) {
	f := newTableFixture(t)
	f.failures[1] = errors.New("connection refused")
	f.expectDestinations(firstCopy, 2)
	f.observeNotOwner(2, 1) // The election has not started.
	f.expectDestinations(firstCopy, 2)
	f.observeNotOwner(2, 3)
	f.expectDestinations(firstCopy, 3)
	f.failures[2], f.failures[3] = f.failures[1], f.failures[1]
	require.False(t, f.Send(&message.Message{}, firstCopy, 0))
	delete(f.failures, 1)
	f.expectDestinations(firstCopy, 1)
}

func TestPathIsCheckedOnlyForANodeThatNoReplicaReplaces(t *testing.T) {
	f := newTableFixture(t)
	f.failures[1] = errors.New("connection refused")
	f.expectDestinations(firstCopy, 2)
	f.observeNotOwner(2, 3)
	require.Empty(t, f.checkedNodes)
	f.observeNotOwner(3, 1)
	require.Equal(t, []topology.NodeID{1}, f.checkedNodes, "a replica still names it")
	f.failures[2], f.failures[3] = f.failures[1], f.failures[1]
	f.expectDestinations(firstCopy, 3)
	require.Equal(t, []topology.NodeID{1, 3}, f.checkedNodes, "no replica is reachable")
}

func TestSuspectThatAnswersAPingIsTrustedAgain(t *testing.T) {
	f := newTableFixture(t)
	f.suspectLeader()
	f.observeNotOwner(2, 1)
	f.expectDestinations(firstCopy, 2)
	f.ObservePingAnswer(1)
	f.observeNotOwner(2, 1)
	f.expectDestinations(firstCopy, 1)
}

func TestManyTimeoutsMoveTheRouteOnce(t *testing.T) {
	f := newTableFixture(t)
	f.suspectLeader()
	for range 1000 {
		f.expectDestinations(afterTimeout, 2)
	}
	f.elapsed += denseThreshold
	f.expectDestinations(afterTimeout, 3, 2)
}

func TestTimeoutKeepsATargetThatAnswersOtherShards(t *testing.T) {
	f := newTableFixture(t)
	f.expectDestinations(firstCopy, 1)
	f.elapsed += time.Second
	f.observeSuccess(1, 6)
	f.expectDestinations(afterTimeout, 1)
}

func TestReplyTimeoutFollowsTheTraffic(t *testing.T) {
	for gap, expected := range map[time.Duration]time.Duration{
		time.Millisecond: 54 * time.Millisecond, 50 * time.Millisecond: 250 * time.Millisecond, time.Minute: 500 * time.Millisecond,
	} {
		f := newTableFixture(t)
		f.observeTraffic(gap)
		f.elapsed += time.Minute // A node that was asked nothing is not silent.
		f.expectDestinations(afterTimeout, 1)
		f.elapsed += expected - time.Microsecond
		f.expectDestinations(afterTimeout, 1)
		f.elapsed += 2 * time.Microsecond
		f.expectDestinations(afterTimeout, 1, 2)
	}
}

func TestSuspectGetsFewCopies(t *testing.T) {
	f := newTableFixture(t)
	f.suspectLeader()
	f.destinations = nil
	for range 2000 {
		f.elapsed += time.Millisecond
		f.Send(&message.Message{}, firstCopy, 0)
	}
	require.Len(t, f.destinations, 2000+5)
}

func TestLeaderChangesOnlyWithAResult(t *testing.T) {
	f := newTableFixture(t)
	f.suspectLeader()
	f.observeNotOwner(2, 3)
	leader, _ := f.GetLeader(0)
	require.EqualValues(t, 1, leader)
	f.observeSuccess(3, 0)
	leader, _ = f.GetLeader(0)
	require.EqualValues(t, 3, leader)
}

func TestPausedLeaderDoesNotAttractRequests(t *testing.T) {
	f := newTableFixture(t)
	f.suspectLeader()
	for range 5 {
		f.elapsed += maxProbeInterval
		f.observeNotOwner(2, 1)
		f.expectDestinations(firstCopy, 2, 1)
	}
	f.observeNotOwner(2, 0)
	f.expectDestinations(firstCopy, 3)
	f.observeNotOwner(3, 0)
	f.expectDestinations(firstCopy, 2)
	f.observeSuccess(2, 0)
	f.elapsed += maxProbeInterval
	f.expectDestinations(firstCopy, 2)
}

func TestWronglySuspectedLeaderIsRestored(t *testing.T) {
	for name, proveAlive := range map[string]func(*tableFixture){
		"by its reply to the probe": func(f *tableFixture) { f.observeSuccess(1, 0) },
		"by another shard's reply":  func(f *tableFixture) { f.observeSuccess(1, 6); f.observeNotOwner(2, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTableFixture(t)
			f.suspectLeader()
			f.elapsed += time.Millisecond
			proveAlive(f)
			f.expectDestinations(firstCopy, 1)
		})
	}
}

func TestRoutesFollowAMove(t *testing.T) {
	f := newTableFixture(t)
	setShard := func(shard *topologypb.Shard) []int {
		table := proto.CloneOf(f.GetPlacement().GetTable())
		for _, node := range table.Nodes {
			node.Address = fmt.Sprint("node:", node.Id)
		}
		table.Shards[0] = shard
		next, err := topology.NewPlacementFromTable(table)
		require.NoError(t, err)
		return f.SetPlacement(next)
	}
	require.Empty(t, setShard(&topologypb.Shard{Replicas: []uint32{4, 2, 3}, Move: &topologypb.Move{Source: 1, Target: 4}}))
	f.expectDestinations(firstCopy, 1)
	f.observeNotOwner(1, 4)
	f.expectDestinations(firstCopy, 4)

	require.Equal(t, []int{0}, setShard(&topologypb.Shard{Replicas: []uint32{5, 2, 3}}))
	f.observeSuccess(4, 0)
	f.expectDestinations(firstCopy, 5)
}

func TestResolveAlsoReachesASilentLeader(t *testing.T) {
	f := newTableFixture(t)
	expectResolve := func(expected ...topology.NodeID) {
		t.Helper()
		f.destinations = nil
		f.Send(&message.Message{Body: &message.Message_Resolve{Resolve: &message.Resolve{}}}, firstCopy, 0)
		require.ElementsMatch(t, expected, f.destinations)
	}
	expectResolve(1)
	f.suspectLeader()
	expectResolve(1, 2)
	f.elapsed += time.Second
	f.Send(&message.Message{}, afterTimeout, 0) // Node 2 becomes the suspect.
	expectResolve(1, 2, 3)
	f.observeSuccess(3, 0)
	expectResolve(3)
}
