package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/commitfault"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// startMonitoredUp gives every node a free metrics port, and a JSON log that names it.
func startMonitoredUp(t *testing.T, flags ...string) *upProcess {
	t.Setenv("JUBILEE_METRICS_ADDRESS", ":0")
	t.Setenv("JUBILEE_LOG_FORMAT", "json")
	t.Setenv("JUBILEE_LOG_LEVEL", "debug")
	return startUp(t, filepath.Join(t.TempDir(), "cluster"), append([]string{"--shards=3", "--coordinators=1"}, flags...)...)
}

// getMetricsAddress also checks the format of every line of the node's log.
func getMetricsAddress(t *testing.T, node upNode) (address string) {
	t.Helper()
	for line := range strings.Lines(readTextFile(t, node.Log)) {
		if !strings.HasSuffix(line, "\n") {
			break
		}
		entry := decodeObject(t, line)
		for name := range entry {
			require.Regexp(t, `^[a-z]+(_[a-z]+)*$`, name, line)
		}
		if entry["msg"] == "metrics listener started" {
			address = entry["listen_address"].(string)
		}
	}
	require.True(t, strings.HasPrefix(address, "127.0.0.1:"), "an address without a host is loopback, but it is %q", address)
	return address
}

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func sendHTTPRequest(t *testing.T, method, url, body string, header http.Header) (statusCode int, replyBody string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func fetchMonitoringPage(t *testing.T, node upNode, path string) (statusCode int, body string) {
	t.Helper()
	return sendHTTPRequest(t, http.MethodGet, "http://"+getMetricsAddress(t, node)+path, "", http.Header{})
}

// sumMetric adds the samples of the nodes whose name and labels match pattern.
func sumMetric(t *testing.T, pattern string, nodes ...upNode) (sum float64) {
	t.Helper()
	for _, node := range nodes {
		_, page := fetchMonitoringPage(t, node, "/metrics")
		matches := regexp.MustCompile(`(?m)^`+pattern+`.*\} (\S+)$`).FindAllStringSubmatch(page, -1)
		require.NotEmpty(t, matches, pattern)
		for _, match := range matches {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

func (u *upProcess) readThroughAPI(t *testing.T, traceparent string) {
	t.Helper()
	header := http.Header{"Authorization": {"Bearer " + u.APIToken}, "Content-Type": {"application/json"}, "Traceparent": {traceparent}}
	statusCode, body := sendHTTPRequest(t, http.MethodPost, u.Coordinators[0].URL+"/jubilee.v1.TransactionService/Read", `{"keys": [{"key": "private-key"}]}`, header)
	require.Equal(t, http.StatusOK, statusCode, body)
}

func TestMetricsFollowTheClusterAndCoverRulesDashboardAndDocs(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	up := startMonitoredUp(t)
	for range 3 {
		up.runClient(t, exitSuccess, "", "put", "private-key", "private-value")
	}
	up.readThroughAPI(t, "")
	require.Equal(t, 1.0, sumMetric(t, `jubilee_coordinator_calls_total\{.*code="ok",method="Read"`, up.Coordinators...))
	require.Positive(t, sumMetric(t, `jubilee_agent_events_total\{.*event="C5 commit CAS"`, up.StorageNodes...))
	require.Positive(t, sumMetric(t, `jubilee_agent_largest_item_usage_ratio`, up.StorageNodes...))

	backup, stopBackup := startContinuousBackup(t, up.Config, t.TempDir())
	require.Less(t, sumMetric(t, "jubilee_backup_restore_point_age_seconds", backup), processTimeout.Seconds())
	var pages string
	for _, node := range []upNode{up.StorageNodes[0], up.StorageNodes[1], up.StorageNodes[2], up.Coordinators[0], backup} {
		_, page := fetchMonitoringPage(t, node, "/metrics")
		pages += page
	}
	stopBackup()
	require.NotContains(t, pages, "private-")
	require.NotContains(t, pages, up.APIToken)
	require.NotContains(t, pages, "shard_id")
	namePattern := regexp.MustCompile(`\b(jubilee|process)_[a-z_]+`)
	documentation := readTextFile(t, "../../docs/operations.md")
	for _, text := range []string{readTextFile(t, "../../deploy/prometheus/alerts.yml"), readTextFile(t, "../../deploy/grafana/jubilee.json"), documentation} {
		names := namePattern.FindAllString(text, -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			assert.True(t, strings.Contains(pages, "\n"+name+"{") || strings.Contains(pages, "TYPE "+name+" "), "%s is not exported", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (jubilee_\w+)`).FindAllStringSubmatch(pages, -1) {
		assert.True(t, strings.Contains(documentation, "`"+match[1]), "%s is not documented", match[1])
	}

	killUpNode(t, up.StorageNodes[0])
	transporttest.WaitUntil(t, "the other nodes serve three degraded shards", func() bool {
		return sumMetric(t, "jubilee_node_serving_shards", up.StorageNodes[1:]...) == 3 && sumMetric(t, "jubilee_storage_degraded_shards", up.StorageNodes[1:]...) == 3
	})
	takeoverCount := sumMetric(t, `jubilee_agent_events_total\{.*event="O1 takeover"`, up.StorageNodes[2])
	killUpNode(t, up.StorageNodes[1])
	transporttest.WaitUntil(t, "no shard is served", func() bool { return sumMetric(t, "jubilee_node_serving_shards", up.StorageNodes[2]) == 0 })
	require.GreaterOrEqual(t, sumMetric(t, `jubilee_agent_events_total\{.*event="O1 takeover"`, up.StorageNodes[2]), takeoverCount)
	require.Contains(t, up.runClient(t, exitSuccess, "", "status").stdout, "unavailable shards  [0 1 2]")
}

func TestNodeIsNotReadyWhileItRecovers(t *testing.T) {
	up := startMonitoredUp(t)
	for _, node := range []upNode{up.StorageNodes[0], up.Coordinators[0]} {
		transporttest.WaitUntil(t, "the node is ready", func() bool {
			statusCode, _ := fetchMonitoringPage(t, node, "/readyz")
			return statusCode == http.StatusOK
		})
	}
	for _, node := range up.StorageNodes {
		killUpNode(t, node)
	}
	restarted := restartUpNode(t, up.StorageNodes[0])
	transporttest.WaitUntil(t, "the node reports its recovery", func() bool {
		statusCode, body := fetchMonitoringPage(t, restarted, "/readyz?verbose")
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		return body == "startup: ok\nshutdown: ok\ndisk: ok\nrecovery: failed\n"
	})
	for node, path := range map[*upNode]string{&restarted: "/livez", &up.Coordinators[0]: "/readyz"} {
		statusCode, _ := fetchMonitoringPage(t, *node, path)
		require.Equal(t, http.StatusOK, statusCode)
	}
}

// restartUpNode returns once the node serves its metrics.
func restartUpNode(t *testing.T, node upNode) upNode {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	require.NoError(t, err)
	defer logFile.Close()
	process := exec.Command(node.Command[0], node.Command[1:]...)
	process.Stderr, node.Log = logFile, logFile.Name()
	startProcessGroup(t, process)
	transporttest.WaitUntil(t, "the node logs its address", func() bool { return countInFile(t, node.Log, "metrics listener started") > 0 })
	return node
}

func TestCoordinatorContinuesOnlySampledTraces(t *testing.T) {
	var mutex sync.Mutex
	var exported string
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		exported += string(body)
	}))
	defer collector.Close()
	t.Setenv("JUBILEE_TRACE_ENDPOINT", collector.URL+"/v1/traces")
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "10")
	up := startMonitoredUp(t)
	up.readThroughAPI(t, fmt.Sprintf("00-%x-%x-00", "unsampled-trace!", "parentid"))
	up.readThroughAPI(t, fmt.Sprintf("00-%x-%x-01", "trace-of-the-app", "parentid"))
	transporttest.WaitUntil(t, "the span arrives", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return strings.Contains(exported, "trace-of-the-app")
	})
	require.Contains(t, exported, "parentid")
	require.Contains(t, exported, "jubilee.Read")
	require.NotContains(t, exported, "unsampled-trace!")
	require.NotContains(t, exported, "private-key")
}

func TestStatusNamesTheBlockerOfAKey(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, filepath.Join(t.TempDir(), "cluster"), "--shards=3", "--coordinators=0", "--enable-fault-hooks")
	client, err := jubilee.Open(up.Config, jubilee.Options{DefaultTimeout: processTimeout})
	require.NoError(t, err)
	defer client.Close()
	homeKey, statusShard := "home", record.GetKeyShard("home", 3)
	key := "card"
	for record.GetKeyShard(key, 3) == statusShard {
		key += "x"
	}
	up.runClient(t, exitSuccess, "", "put", key, "text")
	_, err = client.NewSession().Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)}) // Finds the shard's leader.
	require.NoError(t, err)
	require.Contains(t, up.runClient(t, exitSuccess, "", "status", "--key", key).stdout, "blockers: 0,")
	id, err := client.NewTransactionID(t.Context(), homeKey)
	require.NoError(t, err)

	// The writer crashes after its Prepare for key, and no agent can reach the status shard.
	up.runClient(t, exitSuccess, "", "set-faults", "--node-ids=1,2,3", fmt.Sprintf(`{"cut_off_shards": [%d]}`, statusShard))
	ctx := commitfault.AttachFault(t.Context(), commitfault.Fault{AbandonAt: commitfault.AfterSomePrepares, PrepareCount: 1})
	transporttest.WaitUntil(t, "the Prepare arrives", func() bool {
		_, err = client.NewSession().Commit(ctx, jubilee.CommitRequest{ID: id, Writes: []jubilee.Write{jubilee.PutValue(key, nil), jubilee.PutValue(homeKey, nil)}})
		require.ErrorIs(t, err, commitfault.ErrAbandoned)
		return !strings.Contains(up.runClient(t, exitSuccess, "", "status", "--no-status-records", "--key", key).stdout, "blockers: 0,")
	})
	var text string
	transporttest.WaitUntil(t, "the key is blocked", func() bool {
		text = up.runClient(t, exitSuccess, "", "status", "--no-status-records", "--key", key).stdout
		return strings.Contains(text, "(unreachable)")
	})
	require.Regexp(t, fmt.Sprintf(`%s +write +\S+ +%d \(unreachable\)`, id, statusShard), text)
	require.Regexp(t, fmt.Sprintf(`oldest undecided +%s`, id), text)
	require.Regexp(t, fmt.Sprintf(`unavailable shards +\[%d\]`, statusShard), text)
	require.Contains(t, up.runClient(t, exitSuccess, "", "status", "--json", "--key", key).stdout, `"transaction_id":"`+id.String())
	require.Contains(t, up.runClient(t, exitSuccess, "", "status", "--key", homeKey).stdout, "which is unavailable")
	require.Contains(t, up.runClient(t, exitUsage, "", "status", "--key=").stderr, "--key")

	up.runClient(t, exitSuccess, "", "set-faults", "--node-ids=1,2,3", "{}")
	require.Equal(t, "text", up.runClient(t, exitSuccess, "", "get", key, "--raw").stdout, "the repair of the status shard releases the key")
}
