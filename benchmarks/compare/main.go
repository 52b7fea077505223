// Command compare measures Jubilee, the classic design, PostgreSQL and etcd with one generator on
// the same cores. It runs on Linux. docs/comparisons.md describes the method.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/benchmarks/classic"
	"jubilee.example/jubilee/internal/base/memlimit"
)

type command struct {
	Workloads   []string `default:"${workloads}" enum:"${workloads}" help:"Workloads to run."`
	Systems     []string `default:"jubilee,classic,postgres,etcd" enum:"jubilee,classic,postgres,etcd,jubilee-postgres,jubilee-etcd,jubilee-agents" help:"Systems to run, on those workloads that compare them."`
	Repeats     int      `default:"1" help:"Rounds of all systems in turn, each with a new seed."`
	ServerCores int      `default:"12" help:"Cores of the servers. The load generator gets the others. 0 lets both use all."`
	JSONOutput  string   `name:"json-output" type:"path" placeholder:"FILE" help:"Write the JSON to this file instead of the standard output."`

	Rate               float64       `group:"Load" placeholder:"R" help:"Transactions offered per second in the open loop (default: search for the highest rate within the limits)."`
	Duration           time.Duration `group:"Load" default:"8s" help:"Length of the timed open loop. The search takes at most 4 times this."`
	ClosedLoopDuration time.Duration `group:"Load" default:"4s" help:"Length of each closed loop."`
	Concurrencies      []int         `group:"Load" default:"32,256,2048" help:"Transactions in progress in each closed loop."`
	Keys               int           `group:"Load" placeholder:"N" help:"Number of keys (default: that of jubilee bench)."`

	StorageNodes  int    `group:"Servers" default:"6" help:"Storage nodes of Jubilee and of the classic design."`
	AgentNodes    int    `group:"Servers" default:"3" help:"Agent nodes in front of PostgreSQL or etcd. The bundled store gets one per storage node."`
	DataDir       string `group:"Servers" type:"existingdir" placeholder:"DIR" help:"Directory under which temporary files are created and deleted (default: the system's)."`
	JubileeBinary string `group:"Servers" type:"existingfile" placeholder:"FILE" help:"jubilee executable (default: build it)."`
	EtcdBinary    string `group:"Servers" type:"existingfile" placeholder:"FILE" help:"etcd executable (default: build the release in tools/etcd)."`
	PostgresDir   string `group:"Servers" type:"existingdir" placeholder:"DIR" help:"Directory of the PostgreSQL executables (default: search PATH)."`

	ClassicExpiry   time.Duration `group:"Tuning" placeholder:"DURATION" help:"Age at which a tentative version may be aborted."`
	ClassicBackoff  time.Duration `group:"Tuning" placeholder:"DURATION" help:"Longest delay after a conflict."`
	ClassicNoQueues bool          `group:"Tuning" help:"Let commits on one key retry independently, as on many application servers."`
	PostgresReaders int           `group:"Tuning" placeholder:"N" help:"Connections for reads."`
	PostgresWriters int           `group:"Tuning" placeholder:"N" help:"Connections for commits."`
	PostgresSetting []string      `group:"Tuning" sep:"none" placeholder:"NAME=VALUE" help:"Server setting; repeatable."`
	EtcdConnections int           `group:"Tuning" placeholder:"N" help:"gRPC connections."`
	EtcdGCPercent   int           `group:"Tuning" name:"etcd-gc-percent" placeholder:"N" help:"GOGC of the members."`
	EtcdFlag        []string      `group:"Tuning" sep:"none" placeholder:"FLAG" help:"Extra argument for each member; repeatable."`
}

// Validate is called by kong.
func (c *command) Validate() error {
	if c.Repeats < 1 || c.Duration <= 0 || c.ClosedLoopDuration <= 0 || c.StorageNodes < 1 || len(c.Concurrencies) == 0 {
		return fmt.Errorf("--repeats %d, --duration %s, --closed-loop-duration %s, --storage-nodes %d and --concurrencies %v must be positive",
			c.Repeats, c.Duration, c.ClosedLoopDuration, c.StorageNodes, c.Concurrencies)
	}
	if len(c.listRuns()) == 0 {
		return fmt.Errorf("none of --systems %v is compared on --workloads %v", c.Systems, c.Workloads)
	}
	return nil
}

func newParser(target *command) *kong.Kong {
	return kong.Must(target, kong.Name("compare"), kong.Vars{"workloads": formatWorkloadNames()},
		kong.Description("Measure Jubilee and other systems side by side."))
}

func main() {
	if err := runCommandLine(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func runCommandLine(arguments []string) error {
	if len(arguments) > 0 && arguments[0] == classic.NodeCommand {
		return classic.RunNode(arguments[1:])
	}
	var c command
	if _, err := newParser(&c).Parse(arguments); err != nil {
		return err
	}
	memlimit.Configure()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return c.runComparison(ctx, os.Stdout, os.Stderr)
}
