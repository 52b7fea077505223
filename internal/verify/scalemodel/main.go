// Command scalemodel runs the production agents and writers of a large cluster in simulated time, and prints their
// latencies and message counts as JSON. It has no flow control or message loss, and checks no answer.
// docs/internals/simulation.md describes it.
package main

import (
	"encoding/json"
	"errors"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Workload     string  `group:"Load" default:"boards" help:"Workload of jubilee bench."`
	Rate         float64 `group:"Load" default:"300000" help:"Transactions per second."`
	Keys         int     `group:"Load" default:"20000000" help:"Number of cards."`
	ValueBytes   int     `group:"Load" default:"${min_value_bytes}" help:"Size of a value. 0 selects the workload's distribution."`
	Seed         uint64  `group:"Load" default:"1" help:"Seed of the traffic and the latencies."`
	HotKeyFactor float64 `group:"Load" default:"1" help:"Factor on the share of the hottest keys, as in jubilee bench."`
	Sample       float64 `group:"Load" default:"1" help:"Fraction of the transactions without a hot key that run. Shards and clients shrink with the load."`

	WarmUp   time.Duration `group:"Simulated time" default:"1200ms" help:"Load before the measurement."`
	Duration time.Duration `group:"Simulated time" default:"400ms" help:"Length of the measurement."`
	CoolDown time.Duration `group:"Simulated time" default:"300ms" help:"Load after the measurement."`

	Shards              int           `group:"Cluster" default:"2000" help:"Number of shards. A node has five."`
	Clients             int           `group:"Cluster" default:"1000" help:"Number of clients."`
	Hop                 time.Duration `group:"Cluster" default:"7ms" help:"Mean latency of one network hop."`
	Fsync               time.Duration `group:"Cluster" default:"5ms" help:"Mean latency of an fsync."`
	Cycle               time.Duration `group:"Cluster" default:"1ms" help:"Period of an agent's Flush."`
	Slowdown            float64       `group:"Cluster" default:"1" help:"Factor on the hops to and from the slow nodes."`
	SlowNodeFraction    float64       `group:"Cluster" default:"1" help:"Fraction of the nodes that are slow."`
	HotNodesAreSlow     bool          `group:"Cluster" help:"Add the nodes of the hot keys to the slow ones."`
	MessageCost         time.Duration `group:"Cluster" help:"Processor time of a node for each message that it sends or receives."`
	Queueing            time.Duration `group:"Cluster" help:"Median wait of a node's input from --slowdown-at on. One node in 20 has four times as much."`
	SequencerQueueing   time.Duration `group:"Cluster" help:"The same, for the node of shard 0 alone."`
	AggregatorQueueing  time.Duration `group:"Cluster" help:"The same, for the node of the first aggregator alone."`
	Stall               time.Duration `group:"Cluster" help:"Mean duration of a node's stalls, which are exponentially distributed."`
	StallInterval       time.Duration `group:"Cluster" default:"1s" help:"Mean time between two stalls of a node."`
	DemandPerTicket     int           `group:"Cluster" default:"32" help:"Least number of requests of a node per ticket. Lower it with the load of a node."`
	MinTimeout          time.Duration `group:"Cluster" default:"500ms" help:"Least retransmission timeout of a client."`
	SlowdownAt          time.Duration `group:"Cluster" help:"Time since the start of the load from which those nodes are slow."`
	Outage              time.Duration `group:"Cluster" help:"How long the sequencer receives no request."`
	OutageAt            time.Duration `group:"Cluster" help:"Time since the start of the load at which that begins."`
	CutAt               time.Duration `group:"Cluster" help:"Time since the start of the load from which shard 1 is cut off. Calls with a key on it are not measured."`
	RestartPeriod       time.Duration `group:"Cluster" help:"Replace each client once per period."`
	OldClientFraction   float64       `group:"Cluster" help:"Fraction of the clients that send only messages of the previous release."`
	OldClientsOnlyWrite bool          `group:"Cluster" help:"Give the reads of those clients to the others."`

	CPUProfile string `type:"path" placeholder:"FILE" help:"Write a CPU profile of the model."`
}

// Validate is called by kong.
func (o *options) Validate() error {
	if min(o.Shards, o.Clients) < 1 || min(o.Duration, o.Hop, o.Cycle) < time.Microsecond || o.Rate <= 0 {
		return errors.New("--shards, --clients, --duration, --hop, --cycle and --rate must be positive")
	}
	if o.Sample <= 0 || o.Sample > 1 || o.Slowdown < 1 {
		return errors.New("--sample must be in (0, 1], and --slowdown at least 1")
	}
	return nil
}

// Run is called by kong.
func (o *options) Run() error {
	if o.CPUProfile != "" {
		file, err := os.Create(o.CPUProfile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	result, err := runModel(*o)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", " ")
	return encoder.Encode(result)
}

func main() {
	debug.SetGCPercent(200)
	command := kong.Parse(&options{}, defaultVariables)
	command.FatalIfErrorf(command.Run())
}
