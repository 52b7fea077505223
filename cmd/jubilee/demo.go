package main

import (
	"context"
	"errors"

	"jubilee.example/jubilee/internal/verify/bench"
	"jubilee.example/jubilee/internal/verify/demo"
)

func init() {
	registerCommand[demoCommand]("demo", "Play the contractor case and kill a node under checked load, on a temporary cluster.")
}

type demoCommand struct{}

func (c *demoCommand) Run(ctx context.Context, env *environment) error {
	narration := env.Stdout
	if env.JSON {
		narration = env.Stderr
	}
	result, err := demo.Run(ctx, narration)
	if errors.Is(err, bench.ErrViolation) {
		return withExitCode(exitViolation, err)
	} else if err != nil {
		return err
	}
	return env.printResult(result, result.String())
}
