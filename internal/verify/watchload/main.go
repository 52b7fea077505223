// Command watchload measures watches on a temporary local cluster with one coordinator. See journal/watches.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

type options struct {
	Scenarios []string      `arg:"" enum:"idle,delivery,slow,list,list-fields" help:"Scenarios to run, each on a new cluster."`
	Binary    string        `required:"" help:"The jubilee executable."`
	IdleCount int           `default:"100000" help:"Number of watches of the scenario idle."`
	Duration  time.Duration `default:"3s" help:"Duration of one sample."`
}

// environment is a running cluster and its clients.
type environment struct {
	options
	cluster *localcluster.Cluster
	library *jubilee.Client
}

var scenarios = map[string]func(*environment, context.Context) error{
	"idle": (*environment).measureIdleWatches, "delivery": (*environment).measureDelivery,
	"slow":        (*environment).measureSlowWatchers,
	"list":        func(e *environment, ctx context.Context) error { return e.measureHotList(ctx, false) },
	"list-fields": func(e *environment, ctx context.Context) error { return e.measureHotList(ctx, true) },
}

func main() {
	var flags options
	kong.Parse(&flags)
	for _, name := range flags.Scenarios {
		if err := runScenario(flags, name); err != nil {
			log.Fatalf("scenario %s: %v", name, err)
		}
	}
}

func runScenario(flags options, name string) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	e := &environment{options: flags}
	defer cancel()
	if e.cluster, err = localcluster.Start(ctx, localcluster.Options{BinaryPath: flags.Binary, CoordinatorCount: 1}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.cluster.Close()) }()
	if e.library, err = jubilee.Open(e.cluster.ConfigPath, jubilee.Options{}); err != nil {
		return err
	}
	defer e.library.Close()
	defer cancel()
	fmt.Println(name)
	return scenarios[name](e, ctx)
}

// connectCoordinator returns a gRPC client with a connection of its own.
func (e *environment) connectCoordinator() (*apiclient.Client, error) {
	clientOptions, err := apiclient.LoadClientOptions(e.cluster.Config, e.cluster.Config.Coordinators[0])
	return apiclient.NewClient(clientOptions), err
}

func (e *environment) commitWrites(ctx context.Context, writes ...jubilee.Write) error {
	_, err := e.library.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: writes})
	return err
}
