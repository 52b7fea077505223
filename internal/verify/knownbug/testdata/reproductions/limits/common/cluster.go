package main

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee"
)

const (
	exitCorrect    = 0
	exitFault      = 1
	exitSetupError = 2
	// metricsPortOffset plus a node ID is the offset of its metrics port from $BASE_PORT.
	metricsPortOffset = 50
)

var (
	isControl    = flag.Bool("control", false, "run without the trigger")
	processMutex sync.Mutex
	processes    []*exec.Cmd
	// startRequests is served by one locked thread, because Pdeathsig applies to the thread that starts a process.
	startRequests = make(chan func())
)

func init() {
	go func() {
		runtime.LockOSThread()
		for start := range startRequests {
			start()
		}
	}()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { exitProgram(exitSetupError, "setup error: received %v", <-signals) }()
	time.AfterFunc(15*time.Minute, func() { exitProgram(exitSetupError, "setup error: the run exceeded 15 minutes") })
}

// startProcess starts command. exitProgram kills it.
func startProcess(command *exec.Cmd) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	result := make(chan error)
	startRequests <- func() { result <- command.Start() }
	requireSuccess("start "+command.Path, <-result)
	processMutex.Lock()
	processes = append(processes, command)
	processMutex.Unlock()
	go command.Wait()
}

// exitProgram kills all started processes, prints the last line and exits with code.
func exitProgram(code int, format string, arguments ...any) {
	processMutex.Lock()
	for _, command := range processes {
		command.Process.Kill()
	}
	time.Sleep(500 * time.Millisecond)
	if directory := os.Getenv("LOG_DIRECTORY"); directory != "" {
		exec.Command("sh", "-c", `mkdir -p "$0" && cp "$WORK_DIRECTORY"/cluster/*.log "$0"`, directory).Run()
	}
	fmt.Printf(format+"\n", arguments...)
	os.Exit(code)
}

// exitWithResult exits with exitFault if isFault is set or the checker has found a violation.
func exitWithResult(isFault bool, format string, arguments ...any) {
	fmt.Printf("checker: %d answers, %d violations\n", checkedCount.Load(), violationCount.Load())
	if violationCount.Load() > 0 {
		exitProgram(exitSetupError, "the checker found a wrong answer, which is not the known bug")
	}
	if isFault {
		exitProgram(exitFault, "FAULT: "+format, arguments...)
	}
	exitProgram(exitCorrect, "correct: "+format, arguments...)
}

func requireSuccess(action string, err error) {
	if err != nil {
		exitProgram(exitSetupError, "setup error: %s: %v", action, err)
	}
}

// Cluster is a set of `jubilee storage` processes. Node N listens on 127.0.0.1, port $BASE_PORT + N.
type Cluster struct {
	NodeCount, ShardCount int
	InitArguments         []string
	// ConfigSuffix is appended to cluster.yaml.
	ConfigSuffix string
	// Host is the host of every node in cluster.yaml. The default is 127.0.0.1, which the nodes always bind.
	Host string
	// NodeEnvironment is added to the environment of each node.
	NodeEnvironment []string
	// ConfigureNode may modify the command of a node before it starts.
	ConfigureNode         func(nodeID int, command *exec.Cmd)
	Directory, ConfigPath string
	Nodes                 map[int]*exec.Cmd
}

func getPort(offset int) int {
	basePort, err := strconv.Atoi(os.Getenv("BASE_PORT"))
	requireSuccess("parse BASE_PORT", err)
	return basePort + offset
}

func getAddress(offset int) string { return fmt.Sprint("127.0.0.1:", getPort(offset)) }

// startNodes runs `jubilee init`, starts every node, and waits until every shard commits.
func (c *Cluster) startNodes() {
	c.Directory, c.Nodes = filepath.Join(os.Getenv("WORK_DIRECTORY"), "cluster"), map[int]*exec.Cmd{}
	c.ConfigPath = getConfigPath()
	var hosts []string
	for nodeID := 1; nodeID <= c.NodeCount; nodeID++ {
		hosts = append(hosts, fmt.Sprintf("%s:%d", cmp.Or(c.Host, "127.0.0.1"), getPort(nodeID)))
	}
	arguments := append([]string{"init", "--output-dir", c.Directory, "--storage-hosts", strings.Join(hosts, ","), "--shards", strconv.Itoa(c.ShardCount)}, c.InitArguments...)
	output, err := exec.Command(os.Getenv("JUBILEE_BINARY"), arguments...).CombinedOutput()
	requireSuccess("jubilee init: "+string(output), err)
	content, err := os.ReadFile(c.ConfigPath)
	requireSuccess("read cluster.yaml", err)
	requireSuccess("write cluster.yaml", os.WriteFile(c.ConfigPath, append(content, c.ConfigSuffix...), 0o600))
	for nodeID := 1; nodeID <= c.NodeCount; nodeID++ {
		c.startNode(nodeID)
	}
	client := openClients(1)[0]
	defer client.Close()
	deadline := time.Now().Add(2 * time.Minute)
	runConcurrently(16, c.ShardCount, func(shard int) {
		for {
			err := commitWrites(client, 5*time.Second, jubilee.PutValue(findKeyOnShard("ready/", shard, c.ShardCount), []byte("1")))
			if err == nil {
				return
			}
			if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
				requireSuccess(fmt.Sprint("commit on shard ", shard), err)
			}
		}
	})
}

// runConcurrently calls run for each index below indexCount, on workerCount goroutines.
func runConcurrently(workerCount, indexCount int, run func(index int)) {
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	for range workerCount {
		group.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < indexCount; index = int(nextIndex.Add(1) - 1) {
				run(index)
			}
		})
	}
	group.Wait()
}

// getProcessStatus returns the number in the line name of /proc/PID/status, or 0 if the process has exited.
func getProcessStatus(processID int, name string) (value int) {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, rest, _ := strings.Cut(string(content), name+":")
	fmt.Sscan(rest, &value)
	return value
}

// listMemoryMiB returns the line name of /proc/PID/status for each node, in the order of the node IDs.
func (c *Cluster) listMemoryMiB(name string) (values []int) {
	for nodeID := 1; nodeID <= c.NodeCount; nodeID++ {
		values = append(values, getProcessStatus(c.Nodes[nodeID].Process.Pid, name)>>10)
	}
	return values
}

// getSetting returns the integer in the environment variable name, or defaultValue.
func getSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

func getConfigPath() string {
	return filepath.Join(os.Getenv("WORK_DIRECTORY"), "cluster", "cluster.yaml")
}

func (c *Cluster) startNode(nodeID int) {
	command := exec.Command(os.Getenv("JUBILEE_BINARY"), "storage", "--config", c.ConfigPath, "--node-id", strconv.Itoa(nodeID), "--enable-fault-hooks",
		"--listen-address", getAddress(nodeID), "--metrics-address", getAddress(metricsPortOffset+nodeID),
		"--data-dir", filepath.Join(c.Directory, fmt.Sprint("data-", nodeID)), "--runtime-dir", filepath.Join(os.Getenv("RUNTIME_DIRECTORY"), fmt.Sprint("node-", nodeID)))
	command.Env = append(append(os.Environ(), "GOMAXPROCS=2"), c.NodeEnvironment...)
	if c.ConfigureNode != nil {
		c.ConfigureNode(nodeID, command)
	}
	logFile, err := os.OpenFile(filepath.Join(c.Directory, fmt.Sprintf("node-%d.log", nodeID)), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireSuccess("open the log of a node", err)
	defer logFile.Close()
	command.Stderr = logFile
	startProcess(command)
	c.Nodes[nodeID] = command
}

// runCommand runs a subcommand of the executable with --config.
func (c *Cluster) runCommand(arguments ...string) (string, error) {
	output, err := exec.Command(os.Getenv("JUBILEE_BINARY"), append(arguments, "--config", c.ConfigPath, "--log-level", "error")...).CombinedOutput()
	return string(output), err
}

// setFaults runs `jubilee set-faults` for all nodes.
func (c *Cluster) setFaults(faults string) {
	var nodeIDs []string
	for nodeID := 1; nodeID <= c.NodeCount; nodeID++ {
		nodeIDs = append(nodeIDs, strconv.Itoa(nodeID))
	}
	output, err := c.runCommand("set-faults", "--node-ids", strings.Join(nodeIDs, ","), faults)
	requireSuccess("jubilee set-faults: "+output, err)
}

var clusterLabelPattern = regexp.MustCompile(`cluster_id="[^"]*",?`)

// getMetrics returns the metrics of a node by name and labels, without cluster_id. It is empty if the node does not answer.
func (c *Cluster) getMetrics(nodeID int) map[string]float64 {
	metrics := map[string]float64{}
	response, err := (&http.Client{Timeout: 3 * time.Second}).Get("http://" + getAddress(metricsPortOffset+nodeID) + "/metrics")
	if err != nil {
		return metrics
	}
	defer response.Body.Close()
	for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
		line := strings.Replace(clusterLabelPattern.ReplaceAllString(scanner.Text(), ""), "{}", "", 1)
		if index := strings.LastIndexByte(line, ' '); index > 0 && line[0] != '#' {
			metrics[line[:index]], _ = strconv.ParseFloat(line[index+1:], 64)
		}
	}
	return metrics
}

// sumMetrics returns the sums of getMetrics over all nodes.
func (c *Cluster) sumMetrics() map[string]float64 {
	sums := map[string]float64{}
	for nodeID := 1; nodeID <= c.NodeCount; nodeID++ {
		for name, value := range c.getMetrics(nodeID) {
			sums[name] += value
		}
	}
	return sums
}

// listMetric returns one metric of each node, in the order of the node IDs.
func (c *Cluster) listMetric(name string) (values []float64) {
	for nodeID := 1; nodeID <= c.NodeCount; nodeID++ {
		values = append(values, c.getMetrics(nodeID)[name])
	}
	return values
}

func getEventMetric(event string) string {
	return fmt.Sprintf("jubilee_agent_events_total{event=%q}", event)
}

func openClients(clientCount int) (clients []*jubilee.Client) {
	for range clientCount {
		client, err := jubilee.Open(getConfigPath(), jubilee.Options{})
		requireSuccess("open a client", err)
		clients = append(clients, client)
	}
	return clients
}

// startChildProcess runs this program again with its arguments, and with role in $CHILD_ROLE.
func startChildProcess(role string) *exec.Cmd {
	command := exec.Command(os.Args[0], os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "CHILD_ROLE="+role), os.Stdout, os.Stderr
	startProcess(command)
	return command
}

func getKeyShard(key string, shardCount int) int {
	return int(xxhash.Sum64String(key) % uint64(shardCount))
}

// findKeyOnShard returns the first key of the form prefix + number that is on shard.
func findKeyOnShard(prefix string, shard, shardCount int) string {
	for number := 0; ; number++ {
		if key := prefix + strconv.Itoa(number); getKeyShard(key, shardCount) == shard {
			return key
		}
	}
}

func commitWrites(client *jubilee.Client, timeout time.Duration, writes ...jubilee.Write) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: writes})
	return err
}

func runShell(script string) string {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	requireSuccess(script+": "+string(output), err)
	return string(output)
}

// printEventRates prints the rates of the agents' events whose names have one of prefixes, between two results of sumMetrics.
func printEventRates(before, after map[string]float64, duration time.Duration, prefixes ...string) {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(after)) {
		event, isEvent := strings.CutPrefix(name, `jubilee_agent_events_total{event="`)
		hasPrefix := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(event, prefix) })
		if rate := (after[name] - before[name]) / duration.Seconds(); isEvent && hasPrefix && rate >= 0.5 {
			parts = append(parts, fmt.Sprintf("%s %.0f", strings.TrimSuffix(event, `"}`), rate))
		}
	}
	fmt.Println("  events/s:", strings.Join(parts, "; "))
}

// startMemorySampler returns a function that returns the highest anonymous resident memory of any node so far, in MiB.
func (c *Cluster) startMemorySampler() (getPeakMiB func() int) {
	var peakMiB atomic.Int64
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			peakMiB.Store(max(peakMiB.Load(), int64(slices.Max(c.listMemoryMiB("RssAnon")))))
		}
	}()
	return func() int { return int(peakMiB.Load()) }
}
