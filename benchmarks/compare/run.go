package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/workload"
)

const startTimeout = 2 * time.Minute

// scenario is a workload and the systems that it compares.
type scenario struct {
	name, workload string
	// abandonRate is the number of commits abandoned per second.
	abandonRate float64
	// postgresWriterCount, if positive, replaces the default. Writers that wait for a hot row only cost CPU time.
	postgresWriterCount int
	systems             []string
}

var (
	peerSystems    = []string{systemJubilee, systemPostgres, systemEtcd}
	classicSystems = []string{systemJubilee, systemClassic}
	scenarios      = []scenario{
		{name: "peer-mix", workload: "peer-mix", postgresWriterCount: 12, systems: peerSystems},
		{name: "peer-write", workload: "peer-write", postgresWriterCount: 12, systems: peerSystems},
		{name: "peer-uniform", workload: "peer-uniform", systems: peerSystems},
		{name: "hot-list", workload: "hot-list", systems: []string{systemJubilee, systemClassic, systemPostgres, systemOnPostgres, systemEtcd, systemOnEtcd}},
		{name: "hot-update", workload: "hot-update", postgresWriterCount: 4, systems: []string{systemJubilee, systemPostgres}},
		{name: "boards", workload: "boards", postgresWriterCount: 12, systems: []string{
			systemJubilee, systemAgents, systemClassic, systemPostgres, systemOnPostgres, systemEtcd, systemOnEtcd,
		}},
		{name: "boards-orphans", workload: "boards", abandonRate: 300, systems: classicSystems},
	}
)

func formatWorkloadNames() string {
	var names []string
	for _, current := range scenarios {
		names = append(names, current.name)
	}
	return strings.Join(names, ",")
}

// run is one measurement of one system, on a new cluster.
type run struct {
	Workload string `json:"workload"`
	System   string `json:"system"`
	Version  string `json:"version,omitempty"`
	// Either Result or Error is set once the run has ended.
	Result *bench.Result `json:"result,omitempty"`
	Error  string        `json:"error,omitempty"`

	scenario scenario
	seed     uint64
}

// report is the JSON output.
type report struct {
	ServerCoreCount int    `json:"server_cores"`
	ClientCoreCount int    `json:"client_cores"`
	Rows            []row  `json:"rows"`
	Runs            []*run `json:"runs"`
}

// listRuns alternates the systems. Those of one round and workload get the same data and traffic.
func (c *command) listRuns() (runs []*run) {
	for range c.Repeats {
		for _, current := range scenarios {
			seed := 1 + rand.Uint64N(1<<53-1)
			for _, system := range current.systems {
				if slices.Contains(c.Workloads, current.name) && slices.Contains(c.Systems, system) {
					runs = append(runs, &run{Workload: current.name, System: system, scenario: current, seed: seed})
				}
			}
		}
	}
	return runs
}

// runComparison continues after a failed run, and then returns its error after the report.
func (c *command) runComparison(ctx context.Context, output, log io.Writer) (err error) {
	cores, err := splitCores(c.ServerCores)
	if err != nil {
		return err
	}
	jsonOutput := output
	if c.JSONOutput != "" {
		file, err := os.Create(c.JSONOutput)
		if err != nil {
			return err
		}
		defer file.Close()
		jsonOutput = file
	}
	buildDirectory, err := os.MkdirTemp(c.DataDir, "jubilee-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	runs, binaryPaths := c.listRuns(), map[string]string{}
	for _, current := range runs {
		for _, program := range listPrograms(current.System) {
			if _, isLocated := binaryPaths[program]; !isLocated {
				if binaryPaths[program], err = c.locateBinary(ctx, program, buildDirectory); err != nil {
					return err
				}
			}
		}
	}
	for _, current := range runs {
		fmt.Fprintf(log, "== %s on %s\n", current.Workload, current.System)
		if runErr := c.executeRun(ctx, current, binaryPaths, cores, log); ctx.Err() != nil {
			return ctx.Err()
		} else if runErr != nil {
			current.Result, current.Error = nil, runErr.Error()
			err = errors.Join(err, fmt.Errorf("%s on %s: %w", current.Workload, current.System, runErr))
		}
	}
	summary := report{ServerCoreCount: cores.servers.Count(), ClientCoreCount: cores.clients.Count(), Rows: summarizeRuns(runs), Runs: runs}
	return errors.Join(err, writeTable(output, summary.Rows), json.NewEncoder(jsonOutput).Encode(summary))
}

func (c *command) executeRun(ctx context.Context, current *run, binaryPaths map[string]string, cores *coreSplit, log io.Writer) (err error) {
	// No run may inherit the dirty pages or the heap size of its predecessor.
	syscall.Sync()
	debug.FreeOSMemory()
	directory, err := os.MkdirTemp(c.DataDir, "jubilee-compare-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := pinProcess(&cores.servers); err != nil {
		return err
	}
	system, err := c.startStack(ctx, current, binaryPaths, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, system.close()) }()
	if err := pinProcess(&cores.clients); err != nil {
		return err
	}
	options := bench.Options{
		Workload:   workload.Config{Name: current.scenario.workload, Seed: current.seed, KeyCount: c.Keys},
		ConfigPath: system.configPath, System: system.client, GetServerCPUTime: getDescendantCPUTime,
		Rate: c.Rate, SearchDuration: 4 * c.Duration, Warmup: c.Duration / 8, Duration: c.Duration,
		ClosedLoopConcurrencies: c.Concurrencies, ClosedLoopDuration: c.ClosedLoopDuration,
		AbandonRate: &current.scenario.abandonRate, Log: log,
	}
	options.Cluster.Directory, options.Cluster.StorageNodeCount = c.DataDir, c.StorageNodes
	current.Version = system.version
	current.Result, err = bench.Run(ctx, options)
	return err
}
