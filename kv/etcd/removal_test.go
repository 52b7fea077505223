package etcd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/kv"
)

func TestReadsUseTheLogUnlessAProbeExcludesTwoVoters(t *testing.T) {
	t.Parallel()
	c := newProbedCluster(t, storeserver.StartEtcd(t))
	m := c.members[0]
	getRaftIndex := func() uint64 {
		status, err := m.client.Status(t.Context(), m.config.Endpoints[0])
		require.NoError(t, err)
		return status.RaftIndex
	}
	require.NotZero(t, m.getState().quorumSeenAt)
	for expectedEntryCount, seenAt := range []time.Time{time.Now().Add(time.Hour), {}} {
		m.getState().quorumSeenAt = seenAt
		startIndex := getRaftIndex()
		executeOperation(t, c, kv.Operation{Kind: kv.Get, Key: "key"})
		require.EqualValues(t, expectedEntryCount, getRaftIndex()-startIndex)
	}
}

func TestHasOneOtherVoter(t *testing.T) {
	members := []*etcdserverpb.Member{{ID: 1}, {ID: 2}, {ID: 3, IsLearner: true}, {ID: 4}}
	for bounds, expected := range map[[2]int]bool{{0, 1}: false, {0, 2}: true, {1, 2}: true, {0, 3}: true, {0, 4}: false} {
		list := &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{MemberId: 1}, Members: members[bounds[0]:bounds[1]]}
		require.Equal(t, expected, hasOneOtherVoter(list), "members %v", list.Members)
	}
}
