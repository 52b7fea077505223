package peers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	startTimeout      = time.Minute
	startPollInterval = 50 * time.Millisecond
	maxLogTailBytes   = 1000
)

// serverGroup runs the processes of one peer. They end with this process.
type serverGroup struct {
	// directory holds their data and their common log.
	directory string
	// stopSignal ends a server and its children at once.
	stopSignal syscall.Signal
	// credential is nil for the user of this process.
	credential *syscall.Credential
	variables  []string
	servers    []*exec.Cmd
}

func (g *serverGroup) getLogPath() string { return filepath.Join(g.directory, "servers.log") }

func (g *serverGroup) startProcess(path string, arguments ...string) (*exec.Cmd, error) {
	log, err := os.OpenFile(g.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(path, arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = g.directory, g.variables, log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: g.stopSignal, Credential: g.credential}
	return command, command.Start()
}

// runTool runs a program to its end.
func (g *serverGroup) runTool(path string, arguments ...string) error {
	command, err := g.startProcess(path, arguments...)
	if err == nil {
		err = command.Wait()
	}
	return g.explainError("run "+path, err)
}

func (g *serverGroup) startServer(path string, arguments ...string) error {
	command, err := g.startProcess(path, arguments...)
	if err == nil {
		g.servers = append(g.servers, command)
	}
	return err
}

// waitUntilReady repeats check until it returns nil, for at most startTimeout.
func (g *serverGroup) waitUntilReady(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return g.explainError("wait for the servers", wait.ForSuccess(ctx, startPollInterval, func() error { return check(ctx) }))
}

// explainError adds the end of the log to err, unless it is nil.
func (g *serverGroup) explainError(operation string, err error) error {
	if err == nil {
		return nil
	}
	log, _ := os.ReadFile(g.getLogPath())
	return fmt.Errorf("%s: %w; the log ends with:\n%s", operation, err, log[max(0, len(log)-maxLogTailBytes):])
}

func (g *serverGroup) stopAll() (err error) {
	for _, server := range g.servers {
		err = errors.Join(err, server.Process.Signal(g.stopSignal))
	}
	for _, server := range g.servers {
		_ = server.Wait() // The signal causes an error status.
	}
	return err
}
