package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func newSearchCredential(t *testing.T) (*topologypb.Credential, string) {
	credential, token, err := NewCredential("search", []string{"card/"}, []string{"outbox/"})
	require.NoError(t, err)
	return credential, token
}

func TestRequestsAreCheckedKeyByKey(t *testing.T) {
	credential, _ := newSearchCredential(t)
	newRead := func(key string) *message.Message {
		return &message.Message{Body: &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{{Key: "card/1"}, {Key: key}}}}}
	}
	newPrepare := func(key string, conditions []*record.Condition, operations []*record.Operation) *message.Message {
		keys := []*message.KeyPrepare{{Key: "outbox/1", Operations: operations}, {Key: key, Conditions: conditions, Operations: operations}}
		return &message.Message{Body: &message.Message_Prepare{Prepare: &message.PrepareRequest{Keys: keys}}}
	}
	newFeed := func(feedID uint64, prefix string) *message.Message {
		return &message.Message{Body: &message.Message_Feed{Feed: &message.FeedRequest{FeedId: feedID, KeyPrefix: prefix}}}
	}
	newSnapshot := func(feedID uint64, prefix string) *message.Message {
		return &message.Message{Body: &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{FeedId: feedID, KeyPrefix: prefix}}}
	}
	conditions, operations, restoringRead := []*record.Condition{{}}, []*record.Operation{{}}, newRead("card/2")
	restoringRead.TrafficClass = message.TrafficClass_RESTORE
	for _, test := range []struct {
		request  *message.Message
		expected Denial
	}{
		{newRead("card/2"), Denial{}},
		{newRead("outbox/"), Denial{}},
		{newRead("card"), Denial{actionRead, "card"}},
		{newRead("acl/card/"), Denial{actionRead, "acl/card/"}},
		{newPrepare("outbox/2", conditions, operations), Denial{}},
		{newPrepare("card/1", conditions, nil), Denial{}},
		{newPrepare("card/1", nil, operations), Denial{actionWrite, "card/1"}},
		{newPrepare("acl/7", conditions, nil), Denial{actionRead, "acl/7"}},
		{newFeed(0, ""), Denial{}},
		{&message.Message{Body: &message.Message_Feed{Feed: &message.FeedRequest{Barrier: &message.FeedBarrierRequest{}}}}, Denial{Action: actionList}},
		{newFeed(1, "card/7/"), Denial{}},
		{newFeed(1, "car"), Denial{actionList, "car"}},
		{newFeed(1, ""), Denial{Action: actionList}},
		{newSnapshot(1, "card/"), Denial{}},
		{newSnapshot(1, "acl/"), Denial{actionList, "acl/"}},
		{newSnapshot(0, "card/"), Denial{Action: actionInternal}},
		{&message.Message{Body: &message.Message_KeyScan{KeyScan: &message.KeyScanRequest{KeyPrefix: "card/7"}}}, Denial{}},
		{&message.Message{Body: &message.Message_KeyScan{KeyScan: &message.KeyScanRequest{KeyPrefix: "c"}}}, Denial{actionList, "c"}},
		{restoringRead, Denial{Action: actionInternal}},
		{&message.Message{Body: &message.Message_Vote{}}, Denial{Action: actionInternal}},
		{&message.Message{Body: &message.Message_SyncReport{}}, Denial{Action: actionInternal}},
		{&message.Message{Body: &message.Message_Ticket{}}, Denial{Action: actionInternal}},
	} {
		require.Equal(t, test.expected, CheckRequest(credential, test.request), "%v", test.request)
	}
}

func TestOnlyDeniedRegistrationsAreRemoved(t *testing.T) {
	credential, _ := newSearchCredential(t)
	permitted := &message.WatchRegistration{Id: 2, Selection: &message.KeyRead{Key: "card/1"}}
	request := &message.WatchRequest{Added: []*message.WatchRegistration{{}, {Id: 1, Selection: &message.KeyRead{Key: "acl/7"}}, permitted}}
	require.Equal(t, Denial{actionWatch, "acl/7"}, RemoveDeniedRegistrations(credential, request))
	require.Equal(t, []*message.WatchRegistration{permitted}, request.Added)
}

func TestTokenEndsWithItsCredential(t *testing.T) {
	table := &topologypb.Table{}
	first, firstToken := newSearchCredential(t)
	second, secondToken := newSearchCredential(t)
	require.NoError(t, AddCredential(table, first))
	require.NoError(t, AddCredential(table, first))
	require.ErrorContains(t, AddCredential(table, second), "credential search exists")
	require.Equal(t, []uint64{first.Id, 0}, []uint64{FindToken(table, firstToken), FindToken(table, secondToken)})
	RemoveCredential(table, first.Id)
	require.NoError(t, AddCredential(table, second))
	require.Equal(t, []uint64{0, second.Id}, []uint64{FindToken(table, firstToken), FindToken(table, secondToken)})
}

func TestEachChangeOfTheCredentialsRaisesTheRevocationVersion(t *testing.T) {
	table := &topologypb.Table{Version: 1}
	credential, _ := newSearchCredential(t)
	for range 2 {
		require.NoError(t, AddCredential(table, credential))
		require.EqualValues(t, 2, table.RevocationVersion)
		table.Version++
	}
	RemoveCredential(table, credential.Id)
	require.EqualValues(t, 4, table.RevocationVersion)
}

func TestInvalidCredentialsAreRefused(t *testing.T) {
	for _, name := range []string{"", "default", "Search", "../ca", "a.b", "-a", "a\n", strings.Repeat("a", 49)} {
		_, _, err := NewCredential(name, []string{""}, nil)
		require.ErrorContains(t, err, "name", "%q", name)
	}
	for _, prefixes := range [][]string{nil, {"\xff"}, {strings.Repeat("a", 1025)}, make([]string, 65)} {
		_, _, err := NewCredential("search", nil, prefixes)
		require.ErrorContains(t, err, "prefix")
	}
	var err error
	for table, index := (&topologypb.Table{}), 0; err == nil && index < 256; index++ {
		credential, _, _ := NewCredential(fmt.Sprint(index), []string{strings.Repeat("a", 1024)}, nil)
		err = AddCredential(table, credential)
	}
	require.ErrorContains(t, err, "exceeds the limit 262144")
}

func TestCredentialWritesOnlyTheProgressOfItsOwnImports(t *testing.T) {
	credential, _ := newSearchCredential(t)
	ownKey := GetImportProgressPrefix(credential.Name) + "00"
	require.True(t, canWrite(credential, ownKey))
	for _, key := range []string{GetImportProgressPrefix(credential.Name+"2") + "00", ProgressKeyPrefix + "import/00", ProgressKeyPrefix + "restore/00"} {
		require.False(t, canRead(credential, key), "%q", key)
	}
	credential.WritePrefixes = nil
	require.False(t, canRead(credential, ownKey))
}
