package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/peergroup"
)

func init() {
	registerCommand[checkCommand]("check", "Check recorded histories against the guarantees.")
}

// peerFlags make a command one of several processes that work together.
type peerFlags struct {
	ProcessIndex int      `group:"Processes" placeholder:"I" help:"Index of this process, from 0."`
	ProcessCount int      `group:"Processes" default:"1" help:"Number of processes."`
	Peers        []string `group:"Processes" placeholder:"HOST:PORT" help:"Address of every process, in the order of their indexes. They authenticate with the client certificate of --config."`
	PeerListen   string   `group:"Processes" placeholder:"HOST:PORT" help:"Address to bind (default: this process's address in --peers)."`
}

func (f *peerFlags) validatePeers() error {
	if f.ProcessCount != max(1, len(f.Peers)) {
		return fmt.Errorf("--process-count is %d, but --peers has %d addresses", f.ProcessCount, len(f.Peers))
	}
	if f.ProcessIndex < 0 || f.ProcessIndex >= f.ProcessCount {
		return fmt.Errorf("--process-index %d is outside 0 to %d", f.ProcessIndex, f.ProcessCount-1)
	}
	for _, address := range f.Peers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--peers: %w", err)
		}
	}
	return nil
}

type checkCommand struct {
	Files []string `arg:"" name:"file" help:"The history files of one run. With --peers, those of this process."`
	peerFlags
	Config         string        `group:"Processes" placeholder:"FILE" help:"cluster.yaml, for its credentials. The cluster need not run."`
	ConnectTimeout time.Duration `group:"Processes" default:"2m" help:"Longest wait for another process to start."`
}

// Validate is called by kong.
func (c *checkCommand) Validate() error {
	if len(c.Peers) > 0 && c.Config == "" {
		return errors.New("--peers needs --config")
	}
	return c.validatePeers()
}

func (c *checkCommand) checkFiles(ctx context.Context) (*history.Report, error) {
	if len(c.Peers) == 0 {
		return history.CheckFiles(ctx, c.Files...)
	}
	config, err := topology.Load(c.Config)
	if err != nil {
		return nil, err
	}
	peers, err := peergroup.Open(config, peergroup.Options{
		Addresses: c.Peers, Index: c.ProcessIndex, ListenAddress: c.PeerListen, ConnectTimeout: c.ConnectTimeout,
	})
	if err != nil {
		return nil, err
	}
	defer peers.Close()
	return bench.CheckTogether(ctx, peers, c.Files)
}

func (c *checkCommand) Run(ctx context.Context, env *environment) error {
	report, err := c.checkFiles(ctx)
	if err != nil {
		return err
	}
	if err := env.printResult(report, report.String()); err != nil || report.ViolationCount == 0 {
		return err
	}
	return withExitCode(exitViolation, fmt.Errorf("check history: %d events violate a guarantee", report.ViolationCount))
}
