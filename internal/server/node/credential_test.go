package node

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// relayHeaderBytes is the size of an envelope's header, whose first byte is its hop and whose last four are a node.
const relayHeaderBytes = 7

// service sends its own messages with the certificate of one credential.
type service struct {
	*testCluster
	id      uint64
	token   string
	network *transport.Transport
}

func (c *testCluster) addService(name, readPrefix string) service {
	credential, token, err := access.NewCredential(name, []string{readPrefix}, nil)
	require.NoError(c.t, err)
	writeFiles, err := credentials.IssueServiceCertificate(c.Config, name, credential.Id)
	require.NoError(c.t, err)
	_, err = writeFiles()
	require.NoError(c.t, err)
	require.NoError(c.t, c.admin.AddCredential(c.ctx, credential))
	_, err = c.admin.WaitForTable(c.ctx)
	require.NoError(c.t, err)
	// A transport reloads its files, and a later credential of this name replaces those of the cluster.
	config := *c.Config
	config.CredentialsDirectory = c.t.TempDir()
	require.NoError(c.t, os.CopyFS(config.CredentialsDirectory, os.DirFS(c.CredentialsDirectory)))
	loaded, err := credentials.Load(&config, credentials.Identity{Role: credentials.RoleClient, ServiceName: name})
	require.NoError(c.t, err)
	network := transport.New(transport.Config{Cluster: c.Config, Credentials: loaded})
	c.t.Cleanup(network.Close)
	return service{c, credential.Id, token, network}
}

// sendRequest returns the first reply that is not about routing. selectRelay maps the shard's leader to a relay, or to 0.
func (s service) sendRequest(request *message.Message, selectRelay func(leader topology.NodeID) topology.NodeID) *message.Message {
	for ; ; time.Sleep(redirectDelay) {
		require.NoError(s.t, s.ctx.Err())
		leader := s.admin.GetClusterStatus(s.ctx, nil).Shards[request.Shard].Leader
		if leader == 0 {
			continue
		}
		reply := s.sendCopy(request, leader, selectRelay(leader))
		if reply != nil && reply.GetFailure().GetReason() != message.Failure_NOT_OWNER {
			return reply
		}
	}
}

func (s service) sendCopy(request *message.Message, leader, relay topology.NodeID) *message.Message {
	payload, err := request.MarshalVT()
	require.NoError(s.t, err)
	node, channel, offset := leader, transport.ChannelProtocol, 0
	if relay != 0 {
		node, channel, offset = relay, transport.ChannelRelay, relayHeaderBytes
		payload = slices.Concat(binary.BigEndian.AppendUint32(make([]byte, 3), leader), payload)
	}
	replies := make(chan *message.Message, 16)
	connection, err := s.network.Dial(s.ctx, node, func(_ *transport.Connection, frames []transport.Frame) {
		for _, frame := range frames {
			if reply := new(message.Message); frame.Channel == channel && reply.UnmarshalVT(frame.Payload[offset:]) == nil {
				replies <- reply
			}
		}
	})
	require.NoError(s.t, err)
	defer connection.Close()
	connection.Send(channel, transport.Bytes(payload), 0)
	select {
	case reply := <-replies:
		return reply
	case <-time.After(5 * replyTimeout):
		return nil
	}
}

func (c *testCluster) createFeedOfAllKeys() {
	feeds, err := feedadmin.Open(c.Config, (*router.Factory).NewAdminClient)
	require.NoError(c.t, err)
	defer feeds.Close()
	require.NoError(c.t, feeds.CreateFeed(c.ctx, feedadmin.Settings{Name: "all", Retention: time.Hour, MaxShardBytes: 1 << 30}))
}

func selectNoRelay(topology.NodeID) topology.NodeID { return 0 }

func TestCertificateDecidesTheRightsOnEveryPath(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, false)
	search, auditor := c.addService("search", "card/"), c.addService("auditor", "")
	checkPaths := func(key string, expected message.Failure_Reason) {
		for path, selectRelay := range map[string]func(topology.NodeID) topology.NodeID{
			"direct":              selectNoRelay,
			"leader as relay":     func(leader topology.NodeID) topology.NodeID { return leader },
			"other node as relay": func(leader topology.NodeID) topology.NodeID { return leader%3 + 1 },
		} {
			for _, claimedID := range []uint64{0, auditor.id} {
				request := newRead(key)
				request.CredentialId = claimedID
				require.Equal(t, expected, search.sendRequest(request, selectRelay).GetFailure().GetReason(), "%s, key %s, ID %x", path, key, claimedID)
			}
		}
	}
	checkPaths("card/1", message.Failure_REASON_UNSPECIFIED)
	checkPaths("acl/7", message.Failure_PERMISSION_DENIED)

	isFound, err := c.admin.RevokeCredential(c.ctx, "search")
	require.NoError(t, err)
	require.True(t, isFound)
	c.addService("search", "card/") // The name does not revive the earlier certificate.
	checkPaths("card/1", message.Failure_PERMISSION_DENIED)
}

func TestFeedIsReadableOnlyUnderItsOwnPrefix(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, false)
	search, auditor := c.addService("search", "card/"), c.addService("auditor", "")
	c.createFeedOfAllKeys()
	c.commitValue("acl/7", "secret")

	shard := uint32(record.GetKeyShard("acl/7", testShardCount))
	newPage := func(body *message.FeedRequest) *message.Message {
		return &message.Message{Shard: shard, Body: &message.Message_Feed{Feed: body}}
	}
	definition := search.sendRequest(newPage(&message.FeedRequest{}), selectNoRelay).GetFeedReply().State.Catalog.Feeds[0]
	for prefix, expected := range map[string]message.Failure_Reason{"": message.Failure_PERMISSION_DENIED, "card/": message.Failure_INVALID} {
		pin := &message.SnapshotRequest{Action: message.SnapshotRequest_PIN, FeedId: definition.Id, KeyPrefix: prefix, SnapshotTs: 1 << 50, LeaseMs: 1000}
		for _, request := range []*message.Message{
			newPage(&message.FeedRequest{FeedId: definition.Id, AfterTs: definition.StartTs, KeyPrefix: prefix}),
			{Shard: shard, Body: &message.Message_Snapshot{Snapshot: pin}},
		} {
			failure := search.sendRequest(request, selectNoRelay).GetFailure()
			require.Equal(t, expected, failure.GetReason(), "%v", request)
			require.Contains(t, failure.Detail, "prefix")
		}
	}

	var changes [][]byte
	transporttest.WaitUntil(t, "the feed has the write", func() bool {
		page := newPage(&message.FeedRequest{FeedId: definition.Id, AfterTs: definition.StartTs, MaxBytes: 1 << 20})
		changes = auditor.sendRequest(page, selectNoRelay).GetFeedReply().GetChanges()
		return len(changes) > 0
	})
	var change record.Change
	require.NoError(t, change.UnmarshalVT(changes[0]))
	require.Zero(t, change.Attempt.Nonce)
}

func TestCoordinatorActsWithTheRightsOfItsCaller(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, false)
	search := c.addService("search", "card/")
	c.createFeedOfAllKeys()
	client, err := jubilee.Open(c.ConfigPath, jubilee.Options{})
	require.NoError(t, err)
	defer client.Close()
	server, err := coordinator.NewServer(client, coordinator.Options{APITokens: credentials.NewFixedSecrets("unused"), DefaultTimeout: transporttest.Timeout})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", transporttest.ReserveAddress(t))
	require.NoError(t, err)
	ctx, stopServer := context.WithCancel(c.ctx)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stopServer()
	serving.Go(func() { _ = server.Serve(ctx, listener) })

	startCall := func(method, body string) *http.Response {
		url := "http://" + listener.Addr().String() + "/jubilee.v1.TransactionService/" + method
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + search.token}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		return response
	}
	getStatusCode := func(method, body string) int {
		response := startCall(method, body)
		defer response.Body.Close()
		return response.StatusCode
	}
	transporttest.WaitUntil(t, "a read is permitted", func() bool { return getStatusCode("Read", `{"keys": [{"key": "card/1"}]}`) == http.StatusOK })
	require.Equal(t, http.StatusOK, getStatusCode("ScanKeys", `{"prefix": "card/"}`))
	for method, body := range map[string]string{"Read": `{"keys": [{"key": "acl/7"}]}`, "ScanKeys": `{}`, "ScanChanges": `{"feed": "all"}`} {
		require.Equal(t, http.StatusForbidden, getStatusCode(method, body), method)
	}

	// With its duration, this reservation would delay the commit for 5 s.
	reservingRead := `{"keys": [{"key": "card/1"}], "reserveDurationMs": 5000, "reserveForTransactionId": "` + uuid.Must(uuid.NewV7()).String() + `"}`
	require.Equal(t, http.StatusOK, getStatusCode("Read", reservingRead))
	commitContext, cancelCommit := context.WithTimeout(ctx, 4*time.Second)
	defer cancelCommit()
	_, err = client.NewSession().Commit(commitContext, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("card/1", nil)}})
	require.NoError(t, err)

	idleWatch := startCall("Watch", `{"keys": [{"key": "card/1"}]}`)
	defer idleWatch.Body.Close()
	_, err = c.admin.RevokeCredential(ctx, "search")
	require.NoError(t, err)
	lines, err := io.ReadAll(idleWatch.Body)
	require.NoError(t, err)
	require.Regexp(t, `(?s)"snapshot".*"permission_denied"`, string(lines))
}

// Only the frames of the store can spread this version, since no table has it yet.
func TestNodeThatLacksAKnownRevocationServesNoService(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, false)
	search := c.addService("search", "card/")
	c.addService("auditor", "")
	request, nextVersion := newRead("card/1"), c.admin.GetPlacement().GetVersion()+100
	request.CredentialId = search.id
	requireDecision := func(isExpected bool) {
		for id, node := range c.nodes {
			require.Eventually(t, func() bool {
				isPermitted, _ := node.authorizer.AuthorizeRequest(request)
				return isPermitted == isExpected
			}, transporttest.Timeout, 10*time.Millisecond, "node %d", id)
		}
	}
	_, err := c.admin.RevokeCredential(c.ctx, "auditor")
	require.NoError(t, err)
	_, err = c.admin.WaitForRevocations(c.ctx)
	require.NoError(t, err)
	require.Greater(t, c.nodes[1].membership.revocationVersion.GetVersion(), uint64(topology.InitialVersion))
	requireDecision(true)

	c.nodes[1].membership.revocationVersion.RaiseVersion(nextVersion)
	c.commitValue("card/1", "secret")
	requireDecision(false)
}

func TestNodeWithoutReplicaPeersConfirmsNoTable(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startTestCluster(t, false)
	c.commitValue("card/1", "secret")
	isolated := c.nodes[1]
	require.Eventually(t, isolated.isTableConfirmed, transporttest.Timeout, 10*time.Millisecond)
	c.stopNode(2)
	c.stopNode(3)
	require.Eventually(t, func() bool { return !isolated.isTableConfirmed() }, transporttest.Timeout, 10*time.Millisecond)
}

// The other nodes of a cut-off zone still send gossip.
func TestOnlyARaftFrameEndsAnIsolation(t *testing.T) {
	table := contactTable{contacts: map[topology.NodeID]contact{}}
	table.recordFrame(&transport.Connection{}, transport.ChannelGossip)
	require.Zero(t, table.raftFrameTime)
	table.recordFrame(&transport.Connection{}, transport.ChannelRaft)
	require.NotZero(t, table.raftFrameTime)
}
