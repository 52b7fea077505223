package placementtest

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

// getShardKey returns the first key with prefix on shard.
func (c *testCluster) getShardKey(prefix string, shard int) string {
	for key := prefix; ; key += "+" {
		if record.GetKeyShard(key, c.Config.ShardCount) == shard {
			return key
		}
	}
}

func (c *testCluster) commitWrite(session *jubilee.Session, write jubilee.Write) error {
	_, err := session.Commit(c.ctx, jubilee.CommitRequest{Writes: []jubilee.Write{write}})
	return err
}

func (c *testCluster) readItem(session *jubilee.Session, key string) jubilee.Item {
	result, err := session.Read(c.ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	require.NoError(c.t, err)
	return result.Items[0]
}

// startSession returns a session that has written key, on a client that has heard from every shard and then stays idle.
func (c *testCluster) startSession(key string) (*jubilee.Client, *jubilee.Session) {
	client := c.openClient(c.ConfigPath)
	for shard := range c.Config.ShardCount {
		c.readItem(client.NewSession(), c.getShardKey("other", shard))
	}
	session := client.NewSession()
	require.NoError(c.t, c.commitWrite(session, jubilee.PutValue(key, []byte("removed"))))
	c.readItem(session, key)
	return client, session
}

// postWithTokens returns the error of a commit in a session that has merged tokens.
func (c *testCluster) postWithTokens(client *jubilee.Client, post jubilee.Write, tokens ...jubilee.Token) error {
	session := client.NewSession()
	for _, token := range tokens {
		if err := session.MergeToken(token); err != nil {
			return err
		}
	}
	return c.commitWrite(session, post)
}

// requireRefusals starts sessions that write a key, and checks that none can post on another shard after loseWrites.
func (c *testCluster) requireRefusals(loseWrites func()) {
	t, key, post := c.t, c.getShardKey("acl", 1), jubilee.PutValue(c.getShardKey("card", 2), []byte("confidential"))
	_, unawareSession := c.startSession(key)
	unawareClient, tokenSession := c.startSession(key)
	mergingClient, _ := c.startSession(key)
	awareClient, exportingSession := c.startSession(key)
	token := tokenSession.GetToken()
	loseWrites()

	require.ErrorIs(t, c.commitWrite(unawareSession, post), jubilee.ErrInvalidToken, "the client's first call since the loss")
	_, err := unawareSession.Commit(c.ctx, jubilee.CommitRequest{ID: c.newTransactionID(), Writes: []jubilee.Write{post}})
	require.ErrorIs(t, err, jubilee.ErrInvalidArgument, "a retry, which must not have an unknown outcome")
	require.ErrorIs(t, c.postWithTokens(unawareClient, post, token), jubilee.ErrInvalidToken, "a token that the client has verified before the loss")
	_, err = unawareClient.ResumeSession(token)
	require.ErrorIs(t, err, jubilee.ErrInvalidToken)
	require.ErrorIs(t, c.postWithTokens(c.openClient(c.ConfigPath), post, token), jubilee.ErrInvalidToken, "a new client")

	newSession := awareClient.NewSession()
	require.False(t, c.readItem(newSession, key).Exists)
	require.ErrorIs(t, c.postWithTokens(c.openClient(c.ConfigPath), post, exportingSession.GetToken()), jubilee.ErrInvalidToken, "a token from after the loss")
	require.ErrorIs(t, c.postWithTokens(mergingClient, post, token, newSession.GetToken()), jubilee.ErrInvalidToken, "a merge with a valid token")

	require.False(t, c.readItem(newSession, post.Key).Exists)
	require.NoError(t, c.postWithTokens(c.openClient(c.ConfigPath), post, newSession.GetToken()))
}

func (c *testCluster) newTransactionID() jubilee.TransactionID {
	id, err := c.client.NewTransactionID(c.ctx)
	require.NoError(c.t, err)
	return id
}

// stopThirdNode lets node 3 miss the next writes.
func (c *testCluster) stopThirdNode() {
	c.runNodeCommand("wait-stoppable", 1)
	require.NoError(c.t, c.getNode(3).Stop())
}

// resumeFromThirdNode erases nodes 1 and 2, and accepts their loss. Node 3 must be stopped.
func (c *testCluster) resumeFromThirdNode() {
	c.restartEmpty(c.StorageNodes[:2])
	require.NoError(c.t, c.getNode(3).Start())
	c.waitForStatus("the nodes have decided", func(status *admin.ClusterStatus) bool {
		return strings.Contains(status.Format(false), "Shards [0 1 2] wait: nodes [1 2] have lost their data.")
	})
	c.runNodeCommand("accept-loss", 1, 2, "--discard-writes")
}

func (c *testCluster) eraseAndBootstrap() {
	c.restartEmpty(c.StorageNodes)
	c.runNodeCommand("bootstrap", "--discard-writes")
}

func TestRestoreUnderTheSameClusterIDRefusesEarlierSessions(t *testing.T) {
	c, directory := startCluster(t, 3, "", "", ""), filepath.Join(t.TempDir(), "backup")
	c.runCommand("backup", directory)
	c.requireRefusals(func() {
		c.eraseAndBootstrap()
		c.runCommand("restore", directory)
	})
}

func TestAcceptedLossRefusesOnlySessionsWithALostPosition(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	key := c.getShardKey("intact", 1)
	_, intactSession := c.startSession(key)
	intactToken := intactSession.GetToken()
	c.addMarkers()
	c.stopThirdNode()
	c.requireRefusals(c.resumeFromThirdNode)
	require.NoError(t, c.commitWrite(intactSession, jubilee.DeleteKey(key)))
	require.NoError(t, c.postWithTokens(c.openClient(c.ConfigPath), jubilee.DeleteKey(key), intactToken))
}

func TestSessionWhoseLastShardIsIntactIsRefusedForAnotherShard(t *testing.T) {
	c := startCluster(t, 2, "", "", "", "", "", "")
	key, otherKey := c.getShardKey("acl", 1), c.getShardKey("card", 0)
	_, session := c.startSession(key)
	c.readItem(session, otherKey)
	c.eraseShard(1)
	c.runNodeCommand("bootstrap", "--discard-writes")
	require.False(t, c.readItem(c.client.NewSession(), key).Exists)
	err := c.commitWrite(session, jubilee.PutValue(otherKey, []byte("confidential")))
	if !errors.Is(err, jubilee.ErrInvalidToken) {
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, "token-misses-loss-of-other-shard", func(t require.TestingT) { require.ErrorIs(t, err, jubilee.ErrInvalidToken) })
}

func TestRemovalBetweenBootstrapAndRestoreIsRefusedOrLasts(t *testing.T) {
	c, directory := startCluster(t, 1, "", "", ""), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, c.commitWrite(c.client.NewSession(), jubilee.SetField("acl", "carl", nil)))
	c.runCommand("backup", directory)
	c.eraseAndBootstrap()
	session := c.client.NewSession()
	require.NoError(t, c.commitWrite(session, jubilee.DeleteField("acl", "carl")))
	output, err := exec.CommandContext(c.ctx, testbinary.GetPath(t), "restore", directory, "--config", c.ConfigPath, "--timeout=90s").CombinedOutput()
	require.EqualError(t, err, "exit status 2", "%s", output)
	require.Contains(t, string(output), "has received writes since")
	require.NotContains(t, c.readItem(session, "acl").Fields, "carl")

	c.restartEmpty(c.StorageNodes)
	c.runCommand("restore", directory, "--discard-writes")
	require.Contains(t, c.readItem(c.client.NewSession(), "acl").Fields, "carl")
	require.ErrorIs(t, c.commitWrite(session, jubilee.PutValue("card", []byte("confidential"))), jubilee.ErrInvalidToken)
}

func TestErasedClusterServesNothingBeforeItsRestore(t *testing.T) {
	c, directory := startCluster(t, 3, "", "", ""), filepath.Join(t.TempDir(), "backup")
	c.runCommand("backup", directory)
	c.restartEmpty(c.StorageNodes)
	require.NoError(t, c.admin.BootstrapForRestore(c.ctx))
	requireClosed := func() {
		for shard := range c.Config.ShardCount {
			key := c.getShardKey("acl", shard)
			require.ErrorContains(t, c.commitWrite(c.client.NewSession(), jubilee.DeleteField(key, "carl")), "closed until `jubilee restore` completes")
			_, err := c.client.NewSession().Read(c.ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
			require.ErrorContains(t, err, "closed until `jubilee restore` completes")
		}
	}
	requireClosed()
	c.stopThirdNode()
	c.resumeFromThirdNode()
	c.runNodeCommand("wait-balanced") // Further configurations have added the erased nodes again.
	for _, node := range c.StorageNodes {
		require.NoError(t, errors.Join(node.Stop(), node.Start()))
	}
	requireClosed()
	c.runCommand("restore", directory, "--discard-writes")
	c.checkMarkers(c.client)

	c.restartEmpty(c.StorageNodes)
	c.runCommand("restore", directory, "--discard-writes")
	c.checkMarkers(c.client)
}

func TestRestoreStartsNoShardOfAPartlyErasedCluster(t *testing.T) {
	c := startCluster(t, 2, "", "", "", "", "", "")
	c.eraseShard(1)
	require.ErrorContains(t, c.admin.BootstrapForRestore(c.ctx), "still has data")
	require.Contains(t, c.runNodeCommand("bootstrap", "--discard-writes"), "1 shards were started empty")
}

// eraseShard erases the nodes of shard, which must hold no other.
func (c *testCluster) eraseShard(shard int) {
	var nodes []*localcluster.Node
	for _, id := range c.admin.GetPlacement().GetHolders(shard) {
		require.Equal(c.t, []int{shard}, c.admin.GetPlacement().GetShards(id))
		nodes = append(nodes, c.getNode(id))
	}
	c.restartEmpty(nodes)
}
