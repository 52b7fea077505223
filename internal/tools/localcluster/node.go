package localcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// stopTimeout is how long Stop waits for a graceful shutdown before it kills the process.
const stopTimeout = 5 * time.Second

// Node is a storage node or a coordinator. Its fields do not change, and its methods are safe for
// concurrent use. Nothing restarts a node automatically.
type Node struct {
	ID topology.NodeID
	// Name is "storage-N" or "coordinator-N".
	Name    string
	Address string
	// URL is set for a coordinator.
	URL string
	// DataDirectory is set for a storage node.
	DataDirectory string
	// LogPath receives the standard output and standard error of every run of the node.
	LogPath string
	// Command is the argument vector that starts the node.
	Command []string

	variables      []string
	killWithParent bool
	logger         *slog.Logger

	startMutex    sync.Mutex
	process       atomic.Pointer[process]
	exitedCPUTime atomic.Int64
}

// process is one run of a node.
type process struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
}

// Start starts a node that is not running. It does not wait until the node serves requests.
func (n *Node) Start() error {
	n.startMutex.Lock()
	defer n.startMutex.Unlock()
	if n.IsRunning() {
		return fmt.Errorf("start %s: process %d is still running", n.Name, n.GetPID())
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	defer logFile.Close()
	run := &process{command: exec.Command(n.Command[0], n.Command[1:]...), exited: make(chan struct{})}
	run.command.Stdout, run.command.Stderr, run.command.Env = logFile, logFile, n.variables
	if n.killWithParent {
		run.command.SysProcAttr = newKillWithParentAttributes()
	}
	startResult := make(chan error)
	go n.runProcess(run, startResult)
	if err := <-startResult; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process.Store(run)
	return nil
}

func (n *Node) runProcess(run *process, startResult chan<- error) {
	// Linux sends the parent-death signal when the starting thread ends, so that thread must
	// outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(run.exited)
	err := run.command.Start()
	if startResult <- err; err != nil {
		return
	}
	err = run.command.Wait()
	if state := run.command.ProcessState; state != nil {
		n.exitedCPUTime.Add(int64(state.UserTime() + state.SystemTime()))
	}
	if err != nil && !run.isExitExpected.Load() {
		n.logger.Warn("node exited", "node", n.Name, "error", err, "log_path", n.LogPath)
	}
}

// GetPID returns the process ID of the node's latest run.
func (n *Node) GetPID() int { return n.process.Load().command.Process.Pid }

// GetExitedCPUTime returns the CPU time of the node's runs that have ended.
func (n *Node) GetExitedCPUTime() time.Duration { return time.Duration(n.exitedCPUTime.Load()) }

// IsRunning reports whether the node's process exists. A paused node is running.
func (n *Node) IsRunning() bool {
	run := n.process.Load()
	if run == nil {
		return false
	}
	select {
	case <-run.exited:
		return false
	default:
		return true
	}
}

// GetExitError returns an error with the end of the node's log if the node has exited although
// neither Kill nor Stop was called, and otherwise nil.
func (n *Node) GetExitError() error {
	run := n.process.Load()
	if run == nil || run.isExitExpected.Load() {
		return nil
	}
	select {
	case <-run.exited:
	default:
		return nil
	}
	const maxTailBytes = 1000
	log, _ := os.ReadFile(n.LogPath)
	tail := strings.TrimSpace(string(log[max(0, len(log)-maxTailBytes):]))
	return fmt.Errorf("%s exited (%s); the end of %s is:\n%s", n.Name, run.command.ProcessState, n.LogPath, tail)
}

// Pause suspends the node's process with SIGSTOP. On Linux it returns once all its threads have stopped.
func (n *Node) Pause() error {
	run := n.process.Load()
	if err := n.sendSignal(run, syscall.SIGSTOP); err != nil {
		return err
	}
	waitUntilSuspended(run.command.Process.Pid)
	return nil
}

// Resume continues a paused process.
func (n *Node) Resume() error { return n.sendSignal(n.process.Load(), syscall.SIGCONT) }

func (n *Node) sendSignal(run *process, signal syscall.Signal) error {
	if err := run.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send signal %q to %s: %w", signal, n.Name, err)
	}
	return nil
}

// Kill ends a running node with SIGKILL and waits until it has exited.
func (n *Node) Kill() error { return n.endProcess(syscall.SIGKILL) }

// Stop ends a running node with SIGTERM, or with SIGKILL after 5 seconds, and waits until it has exited.
func (n *Node) Stop() error { return n.endProcess(syscall.SIGTERM, syscall.SIGCONT) }

func (n *Node) endProcess(signals ...syscall.Signal) error {
	if !n.IsRunning() {
		return nil
	}
	run := n.process.Load()
	run.isExitExpected.Store(true)
	for _, signal := range signals {
		if err := n.sendSignal(run, signal); err != nil {
			return err
		}
	}
	defer time.AfterFunc(stopTimeout, func() { _ = run.command.Process.Kill() }).Stop()
	<-run.exited
	return nil
}

// Wipe kills the node and deletes its data directory.
func (n *Node) Wipe() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return os.RemoveAll(n.DataDirectory)
}

// Restart kills the node if it is running, and starts it.
func (n *Node) Restart() error {
	if err := n.Kill(); err != nil {
		return err
	}
	return n.Start()
}
