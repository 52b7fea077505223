package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// Node 3 is down. Node 4 is a learner with the most recent log.
func TestOutageSelectsALearnerOnlyWithoutTwoCompleteVoters(t *testing.T) {
	for isSecondIncomplete, expected := range map[bool]struct{ survivors, lostNodes []topology.NodeID }{
		false: {[]topology.NodeID{2, 1, 4}, []topology.NodeID{3}},
		true:  {[]topology.NodeID{4, 2, 1}, []topology.NodeID{2, 3}},
	} {
		var replicas []nodeReplica
		for _, node := range []topology.NodeID{1, 2, 4} {
			replicas = append(replicas, nodeReplica{node, &adminpb.ReplicaStatus{
				Voters: []uint32{1, 2, 3}, Learners: []uint32{4}, LastTerm: 1, LastIndex: uint64(node), IsIncomplete: node == 2 && isSecondIncomplete,
			}})
		}
		actual := findOutage(replicas, []topology.NodeID{1, 2, 4}, map[topology.NodeID]bool{1: true, 2: true, 4: true})
		require.Equal(t, expected.survivors, actual.survivors)
		require.Equal(t, expected.lostNodes, actual.listLostNodes())
	}
}

func TestOutageIgnoresADemotedNodeThatNoVoterWaitsFor(t *testing.T) {
	status := &adminpb.ReplicaStatus{Voters: []uint32{1, 2}, Learners: []uint32{3}, LastIndex: 5}
	replicas, holders := []nodeReplica{{1, status}, {2, status}}, []topology.NodeID{1, 2, 3}
	require.Nil(t, findOutage(replicas, holders, map[topology.NodeID]bool{1: true, 2: true}))
	require.Contains(t, findOutage(replicas[:1], holders, map[topology.NodeID]bool{1: true}).describeOutage(),
		"start one with an empty data directory and run `jubilee node accept-loss 2 3`")
}

// Node 4 has a superseded replica, and is no member of the bootstrapped history.
func TestOutageNamesAcceptLossIfOnlyAFormerReplicaHasData(t *testing.T) {
	voters := []topology.NodeID{1, 2, 3}
	empty := &adminpb.ReplicaStatus{Voters: voters, IsIncomplete: true, IsAwaitingBootstrap: true}
	replicas := []nodeReplica{{1, empty}, {2, empty}, {3, empty}, {4, &adminpb.ReplicaStatus{Voters: voters, LastIndex: 5}}}
	outage := findOutage(replicas, voters, map[topology.NodeID]bool{1: true, 2: true, 3: true, 4: true})
	require.EqualValues(t, 4, outage.survivors[0])
	require.Contains(t, outage.describeOutage(), "`jubilee node accept-loss 1 2 3`")
}

func TestOutageRequiresThatAllVotersLackAKnownCommit(t *testing.T) {
	voters, isRunning := []topology.NodeID{1, 2, 3}, map[topology.NodeID]bool{1: true, 2: true, 3: true}
	var replicas []nodeReplica
	for _, node := range voters {
		replicas = append(replicas, nodeReplica{node, &adminpb.ReplicaStatus{Voters: voters, LastIndex: 5, LacksKnownCommit: node != 3}})
	}
	require.Nil(t, findOutage(replicas, voters, isRunning))
	replicas[2].LacksKnownCommit = true
	require.Contains(t, findOutage(replicas, voters, isRunning).describeOutage(), "`jubilee node accept-loss 1 2 3`")
	replicas[1].IsIncomplete = true
	require.Contains(t, findOutage(replicas, voters, isRunning).describeOutage(), "`jubilee node accept-loss 1 2 3`")
}

// The command for a single node promises that no write is lost.
func TestOutageNamesAMajorityIfAKnownCommitIsLost(t *testing.T) {
	voters := []topology.NodeID{1, 2, 3}
	for isCommitLost, expected := range map[bool][]topology.NodeID{false: {3}, true: {1, 2, 3}} {
		replicas := []nodeReplica{
			{1, &adminpb.ReplicaStatus{Voters: voters, LastIndex: 5, LacksKnownCommit: true}},
			{2, &adminpb.ReplicaStatus{Voters: voters, LastIndex: 6, LacksKnownCommit: isCommitLost}},
		}
		require.Equal(t, expected, findOutage(replicas, voters, map[topology.NodeID]bool{1: true, 2: true}).listLostNodes())
		require.Equal(t, []topology.NodeID{2, 3}, findOutage([]nodeReplica{{1, replicas[0].ReplicaStatus}}, voters, map[topology.NodeID]bool{1: true}).listLostNodes())
	}
}

func TestOutageNamesAnUnconfirmedCopy(t *testing.T) {
	voters, isRunning := []topology.NodeID{1, 2, 3}, map[topology.NodeID]bool{1: true, 2: true, 3: true}
	original, duplicate := &adminpb.ReplicaStatus{Voters: voters, LastIndex: 5}, &adminpb.ReplicaStatus{Voters: voters, LastIndex: 5, IsUnconfirmedCopy: true}
	empty := &adminpb.ReplicaStatus{Voters: voters, IsIncomplete: true, IsQuorumIncomplete: true}
	require.Nil(t, findOutage([]nodeReplica{{1, original}, {2, duplicate}, {3, original}}, voters, isRunning))
	for _, outage := range []*ShardOutage{
		findOutage([]nodeReplica{{1, original}, {2, duplicate}, {3, empty}}, voters, isRunning),
		findOutage([]nodeReplica{{1, original}, {2, duplicate}}, voters, map[topology.NodeID]bool{1: true, 2: true}),
	} {
		require.Contains(t, outage.describeOutage(), "nodes [2] run on copied files, which may be old")
		require.Contains(t, outage.describeOutage(), "`jubilee node accept-loss 2 3`")
	}
}

func TestDiskErrorsAreNotReportedAsMissingData(t *testing.T) {
	nodes := []topology.NodeID{1, 2, 3}
	outage := &ShardOutage{DownNodes: nodes, diskErrorNodes: nodes}
	require.Equal(t, "nodes [1 2 3] are down, and only they can have the data. Nodes [1 2 3] report a disk error: add space or repair their disks, and keep their data",
		outage.describeOutage())
	outage.diskErrorNodes = nodes[:1]
	require.Contains(t, outage.describeOutage(), "Nodes [1] report a disk error: add space or repair their disks, and keep their data. Start the others with their data")
	require.Contains(t, formatNode(NodeReport{Status: &adminpb.NodeStatus{DiskError: "full"}}), "\t-\tdisk error: full")
}
