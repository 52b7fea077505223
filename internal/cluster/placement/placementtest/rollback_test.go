package placementtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

func TestRunningClientRefusesOldCopiesOfAllDisks(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	copyDirectory := t.TempDir()
	restartAll := func(changeDisk func(dataDirectory, copyPath string)) {
		for _, node := range c.StorageNodes {
			require.NoError(t, node.Kill())
		}
		for _, node := range c.StorageNodes {
			// As in a reboot, the sync records are lost.
			if recordPath, err := os.ReadFile(filepath.Join(node.DataDirectory, "sync-record-path")); err == nil {
				require.NoError(t, os.RemoveAll(string(recordPath)))
			}
			changeDisk(node.DataDirectory, filepath.Join(copyDirectory, node.Name))
			require.NoError(t, node.Start())
		}
	}
	client := c.openClient(c.ConfigPath)
	c.checkMarkers(client)
	restartAll(func(dataDirectory, copyPath string) { require.NoError(t, os.CopyFS(copyPath, os.DirFS(dataDirectory))) })
	key, _ := getMarker(0)
	session := client.NewSession()
	_, err := session.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(key)}})
	require.NoError(t, err)
	restartAll(func(dataDirectory, copyPath string) {
		require.NoError(t, os.Rename(dataDirectory, dataDirectory+".current"))
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyPath)))
	})
	c.checkMarkers(c.openClient(c.ConfigPath)) // A new client cannot detect the copies.

	for err == nil || !strings.Contains(err.Error(), "restart this process") {
		require.NoError(t, c.ctx.Err())
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		_, err = client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
		cancel()
		require.Error(t, err)
	}

	// A token exposes the copies to a new client, also once they have a higher term and log index.
	read := jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}}
	var newClient *jubilee.Client
	var refused *jubilee.Session
	for range 2 {
		newClient = c.openClient(c.ConfigPath)
		refused, err = newClient.ResumeSession(session.GetToken())
		require.NoError(t, err)
		_, err = refused.Read(c.ctx, read)
		require.ErrorIs(t, err, jubilee.ErrShardUnavailable)
		require.ErrorContains(t, err, "older than the session token")
		for range 30 {
			_, err = newClient.NewSession().Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(key, []byte("copy"))}})
			require.NoError(t, err)
		}
		restartAll(func(string, string) {})
	}

	c.checkRotationInvalidatesToken(refused, newClient, client)

	restartAll(func(dataDirectory, _ string) {
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.Rename(dataDirectory+".current", dataDirectory))
	})
	resumed, err := c.openClient(c.ConfigPath).ResumeSession(session.GetToken())
	require.NoError(t, err)
	for _, reader := range []*jubilee.Session{resumed, session} {
		result, err := reader.Read(c.ctx, read)
		require.NoError(t, err)
		require.False(t, result.Items[0].Exists)
	}
}

// checkRotationInvalidatesToken takes the token of refused once all clients sign with the new session token key.
func (c *testCluster) checkRotationInvalidatesToken(refused *jubilee.Session, clients ...*jubilee.Client) {
	var refusedToken jubilee.Token
	c.rotateTokenKey(func() { refusedToken = refused.GetToken() }, clients...)
	_, err := c.openClient(c.ConfigPath).ResumeSession(refusedToken)
	require.ErrorIs(c.t, err, jubilee.ErrInvalidToken)
}

// rotateTokenKey calls beforeFinish once all clients sign with the new session token key.
func (c *testCluster) rotateTokenKey(beforeFinish func(), clients ...*jubilee.Client) {
	runStep := func(step string) {
		output, err := exec.CommandContext(c.ctx, testbinary.GetPath(c.t), "rotate", "session-token-key", step, "--config", c.ConfigPath).CombinedOutput()
		require.NoError(c.t, err, string(output))
	}
	formatEmptyToken := func(client *jubilee.Client) string {
		return (*writerhost.Handle)(client).GetHost().GetTokens().Format(0)
	}
	oldToken := formatEmptyToken(clients[0])
	runStep("begin")
	runStep("switch")
	for _, client := range clients {
		require.Eventually(c.t, func() bool { return formatEmptyToken(client) != oldToken }, time.Minute, 10*time.Millisecond)
	}
	beforeFinish()
	runStep("finish")
}

func TestRotationDiscardsDeferredPosition(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	c.waitUntilFinal()
	shardCount := len(c.admin.GetClusterStatus(c.ctx, nil).Shards)
	deferredKey, _ := getMarker(0)
	otherKey := deferredKey
	for index := 1; record.GetKeyShard(otherKey, shardCount) == record.GetKeyShard(deferredKey, shardCount); index++ {
		otherKey, _ = getMarker(index)
	}
	session := c.client.NewSession()
	_, err := session.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(deferredKey)}})
	require.NoError(t, err)

	// The token defers a position whose term is later than that of its shard, as after a return to old disks.
	codec := (*writerhost.Handle)(c.client).GetHost().GetTokens()
	timestamp, evidence, err := codec.ParseWithEvidence(nil, string(session.GetToken()))
	require.NoError(t, err)
	evidence[0].Term += 1000
	evidence[0].IsDeferred, evidence[0].TableVersion = true, 0
	sessionToken := jubilee.Token(codec.FormatWithEvidence(timestamp, evidence[0]))

	c.rotateTokenKey(func() {
		session, err = c.client.ResumeSession(sessionToken)
		require.NoError(t, err)
		_, err = session.Read(c.ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: otherKey}}})
		require.NoError(t, err)
		sessionToken = session.GetToken()
	}, c.client)

	session, err = c.openClient(c.ConfigPath).ResumeSession(sessionToken)
	require.NoError(t, err, "a routine rotation must not invalidate an active session")
	_, err = session.Read(c.ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: deferredKey}}})
	require.NoError(t, err)
}

func TestTokenKeepsItsOwnPositionBesideAnUnverifiedOne(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	key, _ := getMarker(0)
	codec := (*writerhost.Handle)(c.client).GetHost().GetTokens()
	for _, isDeferred := range []bool{false, true} {
		session := c.client.NewSession()
		_, err := session.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(key)}})
		require.NoError(t, err)
		timestamp, own, err := codec.ParseWithEvidence(nil, string(session.GetToken()))
		require.NoError(t, err)

		// The varints of this position leave no room for a second one in its element.
		unverified := token.SignedEvidence{Evidence: continuity.Evidence{
			Shard: 1 - min(own[0].Shard, 1), IsDeferred: isDeferred,
			Position: continuity.Position{HistoryID: 1 << 62, Generation: 1 << 63, Term: 1 << 63, CommitIndex: 1 << 63},
		}}
		require.NoError(t, session.MergeToken(jubilee.Token(codec.FormatWithEvidence(timestamp, unverified))))
		_, actual, err := codec.ParseWithEvidence(nil, string(session.GetToken()))
		require.NoError(t, err)
		require.Len(t, actual, 2)
		require.Equal(t, unverified.Position, actual[0].Position)
		require.Equal(t, own[0].Shard, actual[1].Shard)
		require.GreaterOrEqual(t, actual[1].CommitIndex, own[0].CommitIndex)
	}
}

func TestDeferredPositionIsPassedOnAndRestrictsOutcomeQueries(t *testing.T) {
	c := startCluster(t, 4, "", "", "", "")
	c.waitUntilFinal()
	shards := c.admin.GetClusterStatus(c.ctx, nil).Shards
	losesQuorum := func(shard admin.ShardReport) bool {
		return slices.Contains(shard.Replicas, 1) && slices.Contains(shard.Replicas, 2)
	}
	var unavailableKey, availableKey string
	for index := range c.markerCount {
		if key, _ := getMarker(index); losesQuorum(shards[record.GetKeyShard(key, len(shards))]) {
			unavailableKey = key
		} else {
			availableKey = key
		}
	}
	session := c.client.NewSession()
	commit, err := session.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(unavailableKey)}})
	require.NoError(t, err)

	// This token is that of a copy of the cluster in which the shard has a later term.
	codec := (*writerhost.Handle)(c.client).GetHost().GetTokens()
	timestamp, expected, err := codec.ParseWithEvidence(nil, string(session.GetToken()))
	require.NoError(t, err)
	expected[0].Term += 1000
	require.NoError(t, c.getNode(1).Stop())
	require.NoError(t, c.getNode(2).Stop())
	resumeWithDeferredPosition := func() *jubilee.Session {
		resumed, err := c.openClient(c.ConfigPath).ResumeSession(jubilee.Token(codec.FormatWithEvidence(timestamp, expected[0])))
		require.NoError(t, err)
		require.Eventually(t, func() bool { // A leader can answer until it notices the loss of its quorum.
			_, err := resumed.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.DeleteKey(availableKey)}})
			return err == nil
		}, time.Minute, 10*time.Millisecond)
		_, actual, err := codec.ParseWithEvidence(nil, string(resumed.GetToken()))
		require.NoError(t, err)
		require.Equal(t, expected[0].Position, actual[0].Position)
		require.True(t, actual[0].IsDeferred)
		require.Len(t, actual, 2)
		require.EqualValues(t, record.GetKeyShard(availableKey, len(shards)), actual[1].Shard)
		return resumed
	}
	settling, committing := resumeWithDeferredPosition(), resumeWithDeferredPosition()

	// Both calls begin before the shard can answer.
	results := make(chan error, 2)
	go func() {
		_, err := settling.Settle(c.ctx, commit.ID)
		results <- err
	}()
	go func() {
		_, err := committing.Commit(c.ctx, jubilee.CommitRequest{
			Writes: []jubilee.Write{jubilee.DeleteKey(availableKey)}, AfterTransactionIDs: []jubilee.TransactionID{commit.ID},
		})
		results <- err
	}()
	time.Sleep(200 * time.Millisecond)
	c.startNodes(1, 2)
	for range cap(results) {
		require.ErrorContains(t, <-results, "older than the session token")
	}

	// A call on another shard does not wait for the deferred shard, whose reply would cause a refusal.
	expected[0].IsDeferred, expected[0].TableVersion = true, 0
	resumed, err := c.openClient(c.ConfigPath).ResumeSession(jubilee.Token(codec.FormatWithEvidence(timestamp, expected[0])))
	require.NoError(t, err)
	for range 5 {
		_, err = resumed.Read(c.ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: availableKey}}})
		require.NoError(t, err)
	}
	_, err = resumed.Read(c.ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: unavailableKey}}})
	require.ErrorContains(t, err, "older than the session token")
}
