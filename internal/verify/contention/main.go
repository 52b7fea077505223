// Command contention runs transactions that conflict with each other, measures them, and checks the data
// that they leave.
//
//	go run ./internal/verify/contention --binary ./jubilee transfers lists
//
// docs/internals/verification.md describes the workloads.
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

type command struct {
	Workloads []string `arg:"" enum:"${workloads}" help:"Workloads to run, in order: ${enum}."`

	Binary  string `xor:"target" required:"" type:"existingfile" help:"jubilee executable with which to start three temporary nodes."`
	Cluster string `xor:"target" required:"" type:"existingfile" help:"cluster.yaml of a running cluster. The keys under contention/ are not deleted."`

	Clients  uint          `default:"2" help:"Number of library clients."`
	Rates    []uint        `xor:"load" help:"Calls started per second, with one run for each value (default: that of the workload)."`
	Workers  uint          `xor:"load" help:"Calls in progress in a closed loop (default: that of the workload)."`
	Keys     uint          `help:"Number of contended keys (default: that of the workload)."`
	Duration time.Duration `default:"5s" help:"Time in which a run starts calls."`
	Timeout  time.Duration `default:"10s" help:"Timeout of each call."`
}

// Validate is called by kong.
func (c *command) Validate() error {
	if c.Clients == 0 || c.Duration <= 0 || c.Timeout <= 0 || slices.Contains(c.Rates, 0) {
		return fmt.Errorf("--clients %d, --duration %s, --timeout %s and --rates %v must be positive", c.Clients, c.Duration, c.Timeout, c.Rates)
	}
	if c.Keys == 1 || c.Keys > maxKeyCount {
		return fmt.Errorf("--keys %d is outside 2 to %d", c.Keys, maxKeyCount)
	}
	return nil
}

func main() {
	var c command
	parsed := kong.Parse(&c, kong.Vars{"workloads": strings.Join(slices.Sorted(maps.Keys(definitions)), ",")})
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := c.runOnCluster(ctx)
	stop()
	parsed.FatalIfErrorf(err)
}

func (c *command) runOnCluster(ctx context.Context) error {
	if c.Binary != "" {
		cluster, err := localcluster.Start(ctx, localcluster.Options{BinaryPath: c.Binary})
		if err != nil {
			return err
		}
		defer cluster.Close()
		c.Cluster = cluster.ConfigPath
	}
	var clients []*jubilee.Client
	for range c.Clients {
		client, err := jubilee.Open(c.Cluster, jubilee.Options{DefaultTimeout: c.Timeout})
		if err != nil {
			return err
		}
		defer client.Close()
		clients = append(clients, client)
	}
	return c.runWorkloads(ctx, clients, os.Stdout)
}

func (c *command) runWorkloads(ctx context.Context, clients []*jubilee.Client, output io.Writer) error {
	for _, name := range c.Workloads {
		definition := definitions[name]
		for _, offered := range c.listLoads(definition.defaultLoad) {
			traffic := definition.newWorkload(newKeys(cmp.Or(int(c.Keys), definition.keyCount)))
			result, err := runWorkload(ctx, clients, traffic, offered, c.Duration)
			if err != nil {
				return fmt.Errorf("workload %s: %w", name, err)
			}
			fmt.Fprintf(output, "%s, %v: %v\n", name, offered, result)
		}
	}
	return nil
}

func (c *command) listLoads(defaultLoad load) (loads []load) {
	for _, rate := range c.Rates {
		loads = append(loads, load{rate: int(rate)})
	}
	if c.Workers > 0 {
		loads = append(loads, load{workerCount: int(c.Workers)})
	}
	if loads == nil {
		return []load{defaultLoad}
	}
	return loads
}
