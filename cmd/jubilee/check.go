package main

import (
	"context"
	"fmt"

	"jubilee.example/jubilee/internal/history"
)

func init() {
	registerCommand[checkCommand]("check", "Check recorded histories against the promises.")
}

type checkCommand struct {
	Files []string `arg:"" name:"file" help:"The history files of one run, one per process."`
}

func (c *checkCommand) Run(ctx context.Context, env *environment) error {
	report, err := history.CheckFiles(ctx, c.Files...)
	if err != nil {
		return err
	}
	if err := env.printResult(report, report.String()); err != nil || report.ViolationCount == 0 {
		return err
	}
	return withExitCode(exitViolation, fmt.Errorf("check history: %d events violate a promise", report.ViolationCount))
}
