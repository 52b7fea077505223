package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// recoveryTimeout bounds the return to full service after a fault has ended.
const recoveryTimeout = 2 * time.Minute

// node is an entry of the JSON line of `jubilee up`.
type node struct {
	ID            uint32   `json:"id"`
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log"`
	Command       []string `json:"command"`
	// IsAdded is set for a node that cluster.yaml does not list.
	IsAdded bool `json:"-"`
	process *os.Process
}

type cluster struct {
	ConfigPath   string  `json:"config"`
	APIToken     string  `json:"api_token"`
	Coordinators []*node `json:"coordinators"`
	StorageNodes []*node `json:"storage_nodes"`
	// retiredNodes are dead or removed.
	retiredNodes []*node
	// up is nil for a cluster that the audit did not start.
	up                *exec.Cmd
	binary            string
	coordinatorURLs   []string
	shardCount        int
	rotationStepCount int
}

// clusterStatus is part of the output of `jubilee status --json`.
type clusterStatus struct {
	TentativeVersions int  `json:"tentative_versions"`
	StatusRecords     int  `json:"status_records"`
	Tombstones        int  `json:"tombstones"`
	AreCountsComplete bool `json:"are_counts_complete"`
	Shards            []shardStatus
}

type shardStatus struct {
	IsServing          bool `json:"is_serving"`
	VotingReplicaCount int  `json:"voting_replica_count"`
}

func startCluster(flags options, directory string) (*cluster, error) {
	c := &cluster{shardCount: flags.Shards, binary: flags.Binary}
	c.up = exec.Command(flags.Binary, "up", "--json", "--log-level=error", "--enable-fault-hooks", "--base-port=0", "--data-dir", directory,
		fmt.Sprint("--storage-nodes=", flags.StorageNodes), fmt.Sprint("--shards=", flags.Shards), fmt.Sprint("--id-retention=", flags.IDRetention))
	if flags.Store != "" {
		c.up.Args = append(c.up.Args, "--store", flags.Store)
	}
	var stderr bytes.Buffer
	c.up.Stderr = &stderr
	stdout, err := c.up.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	if err := json.NewDecoder(stdout).Decode(c); err != nil {
		c.stopProcesses()
		return nil, fmt.Errorf("decode the output of jubilee up: %w: %s", err, &stderr)
	}
	for _, n := range c.getNodes() {
		n.process, _ = os.FindProcess(n.PID) // It always succeeds on Unix.
	}
	c.coordinatorURLs = convertSlice(c.Coordinators, func(n *node) string { return n.URL })
	return c, nil
}

func (c *cluster) getNodes() []*node { return slices.Concat(c.StorageNodes, c.Coordinators) }

// runCommand runs jubilee on this cluster, and returns its standard output.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.binary, append(slices.Clip(arguments), "--log-level=error", "--config", c.ConfigPath)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("jubilee %v: %w: %s", arguments, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}

// getExitCode returns 0 if err is not from a command that has exited.
func getExitCode(err error) int {
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return exitError.ExitCode()
	}
	return 0
}

func (c *cluster) readCredential(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(filepath.Dir(c.ConfigPath), "credentials", name))
}

func (c *cluster) stopProcesses() {
	if c.up == nil {
		return
	}
	for _, n := range slices.Concat(c.getNodes(), c.retiredNodes) {
		_ = n.process.Kill()
	}
	_ = c.up.Process.Signal(syscall.SIGTERM)
	_ = c.up.Wait()
}

// waitUntil repeats check until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return wait.ForSuccess(ctx, 50*time.Millisecond, func() error { return check(ctx) })
}

func (c *cluster) waitForStatus(ctx context.Context, flag string, isExpected func(clusterStatus) bool) error {
	return waitUntil(ctx, func(ctx context.Context) error {
		text, err := c.runCommand(ctx, "status", "--json", "--timeout=5s", flag)
		var status clusterStatus
		if err == nil {
			err = json.Unmarshal(text, &status)
		}
		if err == nil && !isExpected(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// waitForRecovery waits until every shard serves with three voting replicas.
func (c *cluster) waitForRecovery(ctx context.Context) error {
	for _, n := range c.getNodes() {
		if !n.isRunning() {
			return fmt.Errorf("a node exited by itself; see %s", n.LogPath)
		}
	}
	expected := slices.Repeat([]shardStatus{{IsServing: true, VotingReplicaCount: 3}}, c.shardCount)
	return c.waitForStatus(ctx, "--no-status-records", func(status clusterStatus) bool { return slices.Equal(status.Shards, expected) })
}

// waitForCollection waits until the idle cluster has collected its metadata.
func (c *cluster) waitForCollection(ctx context.Context, includesStatusRecords bool) error {
	err := c.waitForStatus(ctx, "--status-records", func(status clusterStatus) bool {
		return status.AreCountsComplete && status.TentativeVersions == 0 && status.Tombstones == 0 &&
			(status.StatusRecords == 0 || !includesStatusRecords)
	})
	if err != nil {
		return fmt.Errorf("wait for garbage collection: %w", err)
	}
	return nil
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// checkLogs looks for stored values, the API token and crashes.
func (c *cluster) checkLogs() ([]violation, error) {
	var violations []violation
	for _, n := range slices.Concat(c.getNodes(), c.retiredNodes) {
		text, err := os.ReadFile(n.LogPath)
		if err != nil {
			return violations, err
		}
		if containsStoredValue(string(text)) || bytes.Contains(text, []byte(c.APIToken)) {
			violations = append(violations, violation{"disclosure", n.LogPath + " contains a stored value or the API token"})
		}
		if crashPattern.Match(text) {
			violations = append(violations, violation{"crash", n.LogPath + " contains a panic or a data race"})
		}
	}
	return violations, nil
}

func (n *node) isRunning() bool { return n.process.Signal(syscall.Signal(0)) == nil }

func (n *node) sendSignal(signal syscall.Signal) error {
	if err := n.process.Signal(signal); err != nil {
		return fmt.Errorf("send signal %q to the node of %s: %w", signal, n.LogPath, err)
	}
	return nil
}

func (n *node) startProcess() error {
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	n.process = command.Process
	go func() { _ = command.Wait() }()
	return nil
}
