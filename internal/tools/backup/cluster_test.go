package backup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const testTimeout = time.Minute

// testCluster runs the production agents on an in-memory store. All have one cluster ID and one token key.
type testCluster struct {
	*Cluster
	t        *testing.T
	client   *jubilee.Client
	agents   *agenthost.InProcess
	store    kv.Store
	isCutOff []atomic.Bool
}

func startCluster(t *testing.T, shardCount int) *testCluster {
	return startClusterWithClock(t, shardCount, nil)
}

// startClusterWithClock uses the system clock if getClusterTimeMs is nil.
func startClusterWithClock(t *testing.T, shardCount int, getClusterTimeMs func() int64) *testCluster {
	c := &testCluster{t: t, store: memory.NewStore(shardCount), isCutOff: make([]atomic.Bool, shardCount)}
	c.agents = agenthost.NewInProcess(agenthost.Config{
		Store: c.store, ShardCount: shardCount, IDRetention: 10 * time.Minute, IsShardCutOff: func(shard int) bool { return c.isCutOff[shard].Load() },
		GetClusterTimeMs: getClusterTimeMs,
	})
	t.Cleanup(c.agents.Close)
	connect := func(receiver router.Receiver) (router.Router, error) { return c.agents.Connect(receiver), nil }
	host, err := writerhost.NewHandle(
		writerhost.Cluster{ShardCount: shardCount, Tokens: token.NewCodec([]byte("secret"), "test"), Connect: connect},
		writerhost.Options{DefaultTimeout: testTimeout})
	require.NoError(t, err)
	c.client = (*jubilee.Client)(host)
	t.Cleanup(func() { require.NoError(t, c.client.Close()) })
	c.Cluster, err = Connect("test", shardCount, connect)
	require.NoError(t, err)
	return c
}

func newOptions() SnapshotOptions {
	return SnapshotOptions{Options{Concurrency: 4, BatchSize: 7, Timeout: testTimeout, Logger: slog.New(slog.DiscardHandler)}, testTimeout}
}

func newResumeOptions() SnapshotOptions {
	options := newOptions()
	options.Resume = true
	return options
}

// newSlowOptions makes a run of some hundred items last until it is canceled.
func newSlowOptions() SnapshotOptions {
	options := newOptions()
	options.Rate = 20
	return options
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "items.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// generateLines returns count lines in key order.
func generateLines(count int) (lines string) {
	for index := range count {
		lines += fmt.Sprintf(`{"key":"key%04d","value":"value%d"}`+"\n", index, index)
	}
	return lines
}

// Only the first and the last line of an export have an id_horizon.
var (
	firstIDHorizonPattern = regexp.MustCompile(`^(.*),"id_horizon":"[^"]+"}\n`)
	lastIDHorizonPattern  = regexp.MustCompile(`,"id_horizon":"[^"]+000002Z"}\n$`)
)

// sortLines returns the items of an export in key order.
func sortLines(text string) string {
	text = lastIDHorizonPattern.ReplaceAllString(firstIDHorizonPattern.ReplaceAllString(text, "$1}\n"), "}\n")
	return strings.Join(slices.Sorted(strings.Lines(text)), "")
}

func (c *testCluster) importLines(lines string) Result {
	result, err := c.Import(c.t.Context(), c.client, writeTemporaryFile(c.t, lines), SourceOther, ConflictFail, newOptions().Options)
	require.NoError(c.t, err)
	return result
}

// exportLines returns the content of the cluster in key order.
func (c *testCluster) exportLines() string {
	return sortLines(c.exportContent())
}

func (c *testCluster) restartAgents() {
	for shard := range c.shardCount {
		c.agents.StopAgent(shard)
		c.agents.StartAgent(shard)
	}
}

func (c *testCluster) commitWrites(writes ...jubilee.Write) jubilee.CommitResult {
	result, err := c.client.NewSession().Commit(c.t.Context(), jubilee.CommitRequest{Writes: writes})
	require.NoError(c.t, err)
	return result
}

func getShardPath(directory string, shard int) string {
	return filepath.Join(directory, shardFiles{}.getName(shard))
}

func (c *testCluster) getAllShards() ShardRange { return ShardRange{Last: c.shardCount - 1} }

func (c *testCluster) writeBackup() string {
	path := filepath.Join(c.t.TempDir(), "backup")
	result, err := c.WriteBackup(c.t.Context(), path, c.getAllShards(), newOptions())
	require.NoError(c.t, err)
	require.Zero(c.t, result.MissingShardCount)
	return path
}

func (c *testCluster) restoreBackup(ctx context.Context, path string, options SnapshotOptions) error {
	return c.restorePoint(ctx, path, nil, options)
}

func (c *testCluster) restorePoint(ctx context.Context, path string, asOf *time.Time, options SnapshotOptions) error {
	source, err := OpenDirectory(ctx, path, asOf)
	if err == nil {
		cluster, client := c.connectTraffic(&Traffic{IsRestore: true})
		_, err = cluster.Restore(ctx, client, source, ShardRange{Last: source.ShardCount - 1}, options.Options)
	}
	return err
}

func (c *testCluster) connectTraffic(traffic *Traffic) (*Cluster, *jubilee.Client) {
	return c.connectThrough(traffic, func(receiver router.Receiver) (router.Router, error) { return c.agents.Connect(receiver), nil })
}

func (c *testCluster) connectThrough(traffic *Traffic, connect Connector) (*Cluster, *jubilee.Client) {
	connect = traffic.MarkRequests(connect)
	cluster, err := Connect("test", c.shardCount, connect)
	require.NoError(c.t, err)
	client, err := OpenClient(c.shardCount, connect)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, client.Close()) })
	return cluster, client
}

// listStoreKeys returns the store keys of all shards that begin with prefix, without it.
func (c *testCluster) listStoreKeys(prefix string) (keys []string) {
	for _, entry := range c.listStoreEntries(prefix) {
		keys = append(keys, entry.Key[len(prefix):])
	}
	return keys
}

func (c *testCluster) listStoreEntries(prefix string) (entries []kv.Entry) {
	for shard := range c.shardCount {
		pages := make(chan kv.ScanResult, 1)
		c.store.Scan(shard, kv.ScanRequest{Start: prefix, End: prefix + "\xff", Limit: 10_000}, func(page kv.ScanResult, err error) {
			assert.NoError(c.t, err)
			pages <- page
		})
		entries = append(entries, (<-pages).Entries...)
	}
	return entries
}

// listExistingKeys returns the keys of generateLines that exist.
func (c *testCluster) listExistingKeys() (keys []string) {
	if stored := c.listStoreKeys(record.DataKeyPrefix + "key"); len(stored) > 0 {
		for index := range stored {
			stored[index] = "key" + stored[index]
		}
		result, _ := c.client.NewSession().Read(c.t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(stored...)})
		for _, item := range result.Items {
			if item.Exists {
				keys = append(keys, item.Key)
			}
		}
	}
	return keys
}

// interruptWhen cancels run once isDue is true, and requires an error that permits a resumption.
func interruptWhen(t *testing.T, isDue func() bool, run func(ctx context.Context) error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	require.Eventually(t, isDue, testTimeout, 5*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, ErrInterrupted)
}
