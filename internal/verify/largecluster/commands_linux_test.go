package largecluster

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const (
	shardCount, cardCount, pairCount = 2000, 1000, 100
	// stepTimeout only ends a step that is stuck. This test asserts no speed.
	stepTimeout = 5 * time.Minute
	roundTrip   = 60 * time.Millisecond
)

// On saturated cores a barrier of 2,000 shards lasts over its 1 s, and any commit then breaks it. So the defaults are mild.
var (
	dropProbability = flag.Float64("drop-probability", 0, "share of the messages that the nodes of TestEveryCommandEndsOnManyShards drop, such as 0.01")
	commitInterval  = flag.Duration("commit-interval", 4*time.Second, "pause between its background commits, such as 50ms")
)

func TestMain(m *testing.M) { testbinary.RunTests(m) }

type testCluster struct {
	*localcluster.Cluster
	// delayedConfigPath has addresses that lead to the storage nodes with roundTrip. Clients use them until the placement changes.
	delayedConfigPath string
}

func startCluster(t *testing.T, shardCount, coordinatorCount int) testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		BinaryPath: testbinary.GetPath(t), Directory: t.TempDir(), KillWithParent: true, ShardCount: shardCount, CoordinatorCount: coordinatorCount, EnableFaultHooks: true,
		Initialize: func(_ context.Context, directory string, config *topology.Config) error {
			for index := range config.StorageNodes {
				config.StorageNodes[index].Zone = fmt.Sprint("zone", index+1)
			}
			_, err := credentials.InitializeCluster(directory, config)
			return err
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	c := testCluster{cluster, filepath.Join(cluster.Directory, "delayed.yaml")}
	content, err := os.ReadFile(cluster.ConfigPath)
	require.NoError(t, err)
	var replacements []string
	for _, node := range cluster.StorageNodes {
		require.Contains(t, string(content), node.Address)
		replacements = append(replacements, node.Address, startDelayProxy(t, node.Address, roundTrip))
	}
	require.NoError(t, os.WriteFile(c.delayedConfigPath, []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
	c.runCommand(t, "set-faults", "--node-ids=1,2,3", fmt.Sprintf(`{"drop_probability": %g}`, *dropProbability))
	return c
}

func (c testCluster) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 2*stepTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, testbinary.GetPath(t), arguments...)
	command.Env = append(os.Environ(), "JUBILEE_CONFIG="+c.delayedConfigPath, "JUBILEE_TIMEOUT="+stepTimeout.String(), "XDG_CACHE_HOME="+t.TempDir(), "JUBILEE_RUNTIME_DIR="+t.TempDir())
	return command
}

// runCommand requires the exit code 0, and returns the standard output.
func (c testCluster) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	command, log, startTime := c.newCommand(t, arguments...), &bytes.Buffer{}, time.Now()
	command.Stderr = log
	output, err := command.Output()
	require.NoError(t, err, "jubilee %q: %s", arguments, log)
	t.Logf("%.1f s: %s", time.Since(startTime).Seconds(), strings.Join(arguments[:min(len(arguments), 2)], " "))
	return string(output)
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startLoad increments the counters of two keys in each transaction, until the test ends. The first has committed when it returns.
func startLoad(t *testing.T, client *jubilee.Client) {
	commitPair := func(index int) error {
		writes := []jubilee.Write{jubilee.AddCounter(fmt.Sprint("left/", index%pairCount), "count", 1), jubilee.AddCounter(fmt.Sprint("right/", index%pairCount), "count", 1)}
		_, err := client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: writes})
		return err
	}
	require.NoError(t, commitPair(0))
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for index := 1; wait.ForDuration(t.Context(), *commitInterval) == nil; index++ {
			_ = commitPair(index) // Any outcome keeps the pair equal.
		}
	})
}

// requireSnapshot requires that export has every card, and whole transactions of startLoad. It returns the items by key.
func requireSnapshot(t *testing.T, export string) map[string]string {
	items := map[string]string{}
	for line := range strings.Lines(export) {
		var item struct {
			Key, Value string
			Counters   json.RawMessage
		}
		require.NoError(t, json.Unmarshal([]byte(line), &item))
		require.NotContains(t, items, item.Key)
		items[item.Key] = item.Value + string(item.Counters)
	}
	for index := range cardCount {
		require.Equal(t, fmt.Sprint("text", index), items[fmt.Sprint("card/", index)])
	}
	require.NotEmpty(t, items["left/0"])
	for index := range pairCount {
		require.Equal(t, items[fmt.Sprint("left/", index)], items[fmt.Sprint("right/", index)])
	}
	return items
}

// TestEveryCommandEndsOnManyShards has no timed assertion. It finds the steps whose duration or risk of failure grows with the shard count.
func TestEveryCommandEndsOnManyShards(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startCluster(t, shardCount, 1)
	client, err := jubilee.Open(c.delayedConfigPath, jubilee.Options{DefaultTimeout: stepTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	var lines strings.Builder
	var cardKeys []string
	for index := range cardCount {
		cardKeys = append(cardKeys, fmt.Sprint("card/", index))
		fmt.Fprintf(&lines, `{"key":%q,"value":"text%d"}`+"\n", cardKeys[index], index)
	}
	slices.Sort(cardKeys)
	startLoad(t, client)
	c.runCommand(t, "import", "--source=other", writeFile(t, lines.String()))
	runSteps(t, map[string]func(*testing.T){
		"calls":             func(t *testing.T) { c.checkCalls(t, client) },
		"feed":              c.checkFeed,
		"backup":            c.checkBackup,
		"continuous backup": c.checkContinuousBackup,
		"scan and export": func(t *testing.T) {
			require.Equal(t, cardKeys, slices.Sorted(strings.FieldsSeq(c.runCommand(t, "scan", "--prefix=card/"))))
			requireSnapshot(t, c.runCommand(t, "export", "-"))
		},
	})
	c.checkCredentials(t)
	c.checkMembership(t)
	require.Contains(t, c.runCommand(t, "get", "card/7"), "text7")
}

// runSteps runs steps concurrently, whatever -parallel is.
func runSteps(t *testing.T, steps map[string]func(*testing.T)) {
	var group sync.WaitGroup
	for name, step := range steps {
		group.Go(func() { t.Run(name, step) })
	}
	if group.Wait(); t.Failed() {
		t.FailNow()
	}
}

func (c testCluster) checkCalls(t *testing.T, client *jubilee.Client) {
	c.runCommand(t, "put", "note", "first")
	require.Contains(t, c.runCommand(t, "watch", "note", "--count=1"), "first")
	var result struct {
		ID string `json:"transaction_id"`
	}
	request := writeFile(t, `{"writes": [{"key": "note", "addCounter": {"counter": "views", "delta": "1"}}]}`)
	require.NoError(t, json.Unmarshal([]byte(c.runCommand(t, "commit", "--generate-id", "--json", request)), &result))
	require.Contains(t, c.runCommand(t, "settle", result.ID), "committed")
	session := client.NewSession()
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, func(ctx context.Context, transaction *jubilee.Transaction) error {
		card, err := transaction.GetItem(ctx, "card/1")
		if err != nil {
			return err
		}
		return transaction.AddWrites(jubilee.PutValue("note", card.Value))
	})
	require.NoError(t, err)
	var note, card jubilee.Item
	_, err = session.RunReadOnly(t.Context(), func(ctx context.Context, snapshot *jubilee.Snapshot) (err error) {
		if note, err = snapshot.GetItem(ctx, "note"); err == nil {
			card, err = snapshot.GetItem(ctx, "card/2")
		}
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []string{"text1", "text2"}, []string{string(note.Value), string(card.Value)})
	c.runCommand(t, "delete", "note")
	require.Contains(t, c.callCoordinator(t, "Read", `{"keys": [{"key": "card/1"}]}`), "dGV4dDE=")
}

func (c testCluster) callCoordinator(t *testing.T, method, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Coordinators[0].URL+"/jubilee.v1.TransactionService/"+method, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.APIToken}, "Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"60000"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func (c testCluster) checkFeed(t *testing.T) {
	c.runCommand(t, "put", "task/old", "x")
	c.runCommand(t, "feed", "create", "tasks", "--prefix=task/")
	c.runCommand(t, "put", "task/new", "y")
	require.Contains(t, c.runCommand(t, "feed", "list"), "tasks")
	changes := c.runCommand(t, "feed", "read", "tasks")
	require.Contains(t, changes, `"task/new"`)
	require.NotContains(t, changes, `"task/old"`)
	require.Regexp(t, `(?s)"task/old".*snapshot is complete`, c.runCommand(t, "feed", "read", "tasks", "--start=snapshot"))
	c.runCommand(t, "feed", "delete", "tasks")
}

func (c testCluster) checkBackup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	c.runCommand(t, "backup", path)
	c.runCommand(t, "verify-backup", path)
	expected := requireSnapshot(t, c.runCommand(t, "export", "-", "--from-backup", path))
	target := startCluster(t, 67, 0)
	target.runCommand(t, "restore", path)
	target.runCommand(t, "node", "purge") // A node purges its replicas in turn, which takes over a minute for 2,000.
	require.Equal(t, expected, requireSnapshot(t, target.runCommand(t, "export", "-")))
}

// checkContinuousBackup requires a point with a commit that only a log has.
func (c testCluster) checkContinuousBackup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	process := c.newCommand(t, "backup", path, "--continuous", "--point-interval=10s", "--log-level=warn")
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	defer func() {
		assert.NoError(t, process.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, process.Wait())
		c.runCommand(t, "feed", "delete", "backup")
	}()
	countFiles := func(pattern string) int {
		paths, _ := filepath.Glob(filepath.Join(path, pattern)) // The pattern is valid.
		return len(paths)
	}
	require.Eventually(t, func() bool { return countFiles("bases/*.started") > 0 }, stepTimeout, 100*time.Millisecond)
	c.runCommand(t, "put", "logged", "value")
	for deadline, pointCount := time.Now().Add(stepTimeout), 0; ; pointCount = countFiles("points/*Z") {
		require.Eventually(t, func() bool { return countFiles("points/*Z") > pointCount }, time.Until(deadline), 100*time.Millisecond)
		if requireSnapshot(t, c.runCommand(t, "export", "-", "--from-backup", path))["logged"] == "value" {
			return
		}
	}
}

func (c testCluster) checkCredentials(t *testing.T) {
	c.runCommand(t, "credential", "add", "reader", "--read=card/")
	require.Contains(t, c.runCommand(t, "credential", "list"), "reader")
	require.Contains(t, c.runCommand(t, "get", "card/3", "--credential=reader"), "text3")
	c.runCommand(t, "credential", "revoke", "reader")
	require.Error(t, c.newCommand(t, "get", "card/3", "--credential=reader", "--timeout=5s").Run())
	for _, step := range []string{"begin", "switch", "finish"} {
		c.runCommand(t, "rotate", "certificates", step)
	}
}

// checkMembership moves no replica, since that takes time in proportion to their number.
func (c testCluster) checkMembership(t *testing.T) {
	c.runCommand(t, "upgrade", "finalize")
	c.runCommand(t, "node", "wait-balanced")
	c.runCommand(t, "node", "wait-stoppable", "1")
	require.Contains(t, c.runCommand(t, "status"), fmt.Sprint(shardCount))
	require.Contains(t, c.runCommand(t, "node", "print-config"), "seeds:")
	c.runCommand(t, "profile", "--node-id=1", "--kind=heap", "--output", filepath.Join(t.TempDir(), "profile"))
	c.runCommand(t, "node", "configure", "--max-moves=0")
	address, err := freeport.ReserveAddress(t.Context())
	require.NoError(t, err)
	c.runCommand(t, "node", "add", address+"@zone1")
	c.runCommand(t, "node", "drain", "4", "--wait", stepTimeout.String())
	c.runCommand(t, "node", "remove", "4", "--wait", stepTimeout.String())
	c.runCommand(t, "node", "move-leaders", "--from-zone=zone1", "--wait", stepTimeout.String())
}
