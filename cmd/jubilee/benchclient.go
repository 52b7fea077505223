package main

import (
	"context"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/verify/bench"
)

func init() {
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.DynamicCommand(bench.CrashClientCommand, "The process that bench --scenario client-crash kills.", "", &crashClientCommand{}, `hidden:""`)
	})
}

type crashClientCommand struct{ configFlag }

func (c *crashClientCommand) Run(ctx context.Context, env *environment) error {
	return bench.RunCrashClient(ctx, c.Config, env.Stdin, env.Stdout)
}
