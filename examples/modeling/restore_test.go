package modeling

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// These tests follow the restore procedures of docs/runbook.md on real processes, while the recipes run as the application.

const (
	// stepTimeout only ends a step that is stuck.
	stepTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, func() bool { return t.Failed() || condition() }, stepTimeout, pollInterval, description)
}

type processCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startProcessCluster(t *testing.T, shardCount int) processCluster {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{BinaryPath: testbinary.GetPath(t), ShardCount: shardCount, EnableFaultHooks: true})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	return processCluster{cluster, t}
}

func (c processCluster) runCommand(arguments ...string) {
	c.t.Helper()
	output, err := exec.CommandContext(c.t.Context(), testbinary.GetPath(c.t), append(arguments, "--config", c.ConfigPath, "--timeout", stepTimeout.String())...).CombinedOutput()
	require.NoError(c.t, err, "%q: %s", arguments, output)
}

func (c processCluster) createFeedAndCredential() {
	c.runCommand("feed", "create", "search", "--prefix", "card/")
	c.runCommand("credential", "add", "search", "--read", "card/")
}

func (c processCluster) openSession() *jubilee.Session {
	client, err := jubilee.Open(c.ConfigPath, jubilee.Options{DefaultTimeout: stepTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, client.Close()) })
	return client.NewSession()
}

// copyFiles gives the host with hostDirectory the files that the application needs.
func (c processCluster) copyFiles(hostDirectory string) {
	require.NoError(c.t, os.MkdirAll(filepath.Join(hostDirectory, "credentials"), 0o700))
	for _, name := range strings.Fields("cluster.yaml credentials/ca.crt credentials/session-token.key credentials/client.crt credentials/client.key " +
		"credentials/service-search.crt credentials/service-search.key") {
		content, err := os.ReadFile(filepath.Join(c.Directory, name))
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(filepath.Join(hostDirectory, name), content, 0o600))
	}
}

// startContinuousBackup returns once a backup in a new directory has a restore point.
func (c processCluster) startContinuousBackup() (path string, stopBackup func()) {
	path = filepath.Join(c.t.TempDir(), "backup")
	process := exec.Command(testbinary.GetPath(c.t), "backup", path, "--continuous", "--point-interval=1s", "--config", c.ConfigPath)
	process.Stderr = c.t.Output()
	require.NoError(c.t, process.Start())
	stopBackup = sync.OnceFunc(func() {
		assert.NoError(c.t, errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	})
	c.t.Cleanup(stopBackup)
	waitUntil(c.t, "the backup has a restore point", func() bool { return exec.Command(process.Path, "verify-backup", path).Run() == nil })
	return path, stopBackup
}

// application runs the recipes for live updates and for a search index. An error of either fails the test.
type application struct {
	t                        *testing.T
	hostDirectory            string
	shownCards, indexedCards atomic.Pointer[[]string]
	stopConsumers            func()
}

func (a *application) startRecipes(options jubilee.Options, recipes ...func(context.Context, *jubilee.Client) error) (stopRecipes func()) {
	client, err := jubilee.Open(filepath.Join(a.hostDirectory, "cluster.yaml"), options)
	require.NoError(a.t, err)
	ctx, cancel := context.WithCancel(a.t.Context())
	var runners sync.WaitGroup
	for _, runRecipe := range recipes {
		runners.Go(func() { assert.ErrorIs(a.t, runRecipe(ctx, client), context.Canceled) })
	}
	stopRecipes = sync.OnceFunc(func() {
		cancel()
		runners.Wait()
		assert.NoError(a.t, client.Close())
	})
	a.t.Cleanup(stopRecipes)
	return stopRecipes
}

// startConsumers starts one consumer that follows the feed, and one that polls it so that its index can be read.
func (a *application) startConsumers(index *searchIndex) {
	a.stopConsumers = a.startRecipes(jubilee.Options{CredentialName: "search", DefaultTimeout: stepTimeout}, func(ctx context.Context, client *jubilee.Client) error {
		return updateIndex(ctx, client, newSearchIndex(), true)
	}, func(ctx context.Context, client *jubilee.Client) error {
		for ; ; time.Sleep(pollInterval) {
			if err := updateIndex(ctx, client, index, false); err != nil {
				return err
			}
			a.indexedCards.Store(new(slices.Sorted(maps.Values(index.documents))))
		}
	})
}

// waitForCards requires expected in ascending order.
func (a *application) waitForCards(expected []string) {
	a.t.Helper()
	for name, cards := range map[string]*atomic.Pointer[[]string]{"board": &a.shownCards, "index": &a.indexedCards} {
		waitUntil(a.t, "the "+name+" has the expected cards", func() bool { return cards.Load() != nil && slices.Equal(*cards.Load(), expected) })
	}
}

// runRestore backs up a board with cards of 1 MiB, edits one, and calls restoreBackup, which returns the cluster that serves afterwards.
func runRestore(t *testing.T, restoreBackup func(lost processCluster, backupPath string, app *application, index *searchIndex) processCluster) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	lost, app, index := startProcessCluster(t, 4), &application{t: t, hostDirectory: t.TempDir()}, newSearchIndex()
	lost.createFeedAndCredential()
	lost.copyFiles(app.hostDirectory)
	session := lost.openSession()
	cards := createBoard(t, session, "7", strings.Repeat("x", 1<<20-3), 3)
	app.startConsumers(index)
	// A read stays on the lost cluster until its timeout. The recipe repeats one that a slow host delays.
	app.startRecipes(jubilee.Options{DefaultTimeout: 5 * time.Second}, func(ctx context.Context, client *jubilee.Client) error {
		return watchBoardAcrossRestores(ctx, client, "ana", "7", func(cards []jubilee.Item) { app.shownCards.Store(new(getValues(cards))) })
	})
	backupPath, stopBackup := lost.startContinuousBackup()
	stopBackup()
	editCard := func(session *jubilee.Session, text string) {
		commitWrites(t, session, jubilee.PutValue("card/7-2", []byte(text)), incrementRevision("7"))
		app.waitForCards([]string{cards[0], cards[1], text})
	}
	editCard(session, "y: after the backup")

	require.NoError(t, exec.Command(testbinary.GetPath(t), "verify-backup", backupPath).Run())
	restored := restoreBackup(lost, backupPath, app, index)
	app.waitForCards(cards)
	editCard(restored.openSession(), "z: after the restore")
	_, stopBackup = restored.startContinuousBackup()
	stopBackup()
}

func TestApplicationFollowsARestoreIntoANewCluster(t *testing.T) {
	runRestore(t, func(lost processCluster, backupPath string, app *application, _ *searchIndex) processCluster {
		// The watch does not use the shard of this card, so the recipe is still repeating readBoard at the switch.
		lost.runCommand("set-faults", "--node-ids=1,2,3", fmt.Sprintf(`{"cut_off_shards": [%d]}`, record.GetKeyShard("card/7-1", lost.Config.ShardCount)))
		commitWrites(t, lost.openSession(), incrementRevision("7"))
		time.Sleep(time.Second) // If the watch needs longer, it reports the switch itself.
		for _, node := range lost.StorageNodes {
			require.NoError(t, node.Kill())
		}
		restored := startProcessCluster(t, 3)
		restored.runCommand("restore", backupPath)
		restored.createFeedAndCredential()
		restored.copyFiles(app.hostDirectory)
		return restored
	})
}

func TestApplicationFollowsARestoreIntoErasedNodes(t *testing.T) {
	runRestore(t, func(c processCluster, backupPath string, app *application, index *searchIndex) processCluster {
		addNode := func() {
			_, err := c.AddStorageNode(t.Context(), "", 0)
			require.NoError(t, err)
			c.runCommand("node", "wait-balanced")
		}
		addNode()
		app.stopConsumers()
		for _, node := range c.StorageNodes {
			require.NoError(t, node.Wipe())
		}
		for _, name := range []string{"storage-4.crt", "storage-4.key"} {
			require.NoError(t, os.Remove(filepath.Join(c.Config.CredentialsDirectory, name)))
		}
		for _, node := range c.StorageNodes[:3] {
			require.NoError(t, node.Start())
		}
		c.runCommand("restore", "--discard-writes", backupPath)
		c.createFeedAndCredential()
		c.copyFiles(app.hostDirectory)
		app.startConsumers(index)
		addNode()
		return c
	})
}
