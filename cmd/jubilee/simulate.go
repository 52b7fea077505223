package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/verify/simulation"
)

func init() {
	registerCommand[simulateCommand]("simulate", "Run the protocol in a deterministic simulation with faults.")
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.Vars{"profiles": strings.Join(simulation.GetProfileNames(), ", ")}
	})
}

type simulateCommand struct {
	Seed          uint64 `default:"1" help:"First seed. Without --seeds, the only one."`
	Seeds         uint64 `default:"1" help:"Number of consecutive seeds. They run in parallel."`
	Profile       string `default:"all" help:"Bias toward a group of rare paths: ${profiles}. With all, each seed selects one."`
	Trace         bool   `help:"Write every event to standard error."`
	Paths         bool   `help:"Print how often each path ran. --json always includes it."`
	MaxViolations int    `default:"20" help:"Stop after this many violations; 0 means never."`
}

type simulateResult struct {
	Seeds      uint64                 `json:"seeds"`
	Violations int                    `json:"violations"`
	Failures   []simulation.Violation `json:"failures"`
	PathCounts map[string]uint64      `json:"path_counts"`
}

func (c *simulateCommand) Run(ctx context.Context, env *environment) error {
	options := simulation.Options{FirstSeed: c.Seed, SeedCount: c.Seeds, Profile: c.Profile, MaxViolations: c.MaxViolations}
	if c.Trace {
		options.Trace = env.Stderr
	}
	// A seed retains almost nothing, so the default setting would collect garbage continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(1600))
	report, err := simulation.Run(ctx, options)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	return cmp.Or(c.printReport(env, report), ctx.Err())
}

func (c *simulateCommand) printReport(env *environment, report simulation.Report) error {
	result := simulateResult{report.SeedCount, len(report.Violations), append([]simulation.Violation{}, report.Violations...), report.PathCounts}
	if err := env.printResult(result, c.formatResult(result)); err != nil {
		return err
	}
	if result.Violations > 0 {
		first := result.Failures[0]
		return withExitCode(exitViolation, fmt.Errorf("%d of %d seeds have a violation; replay the first with --seed %d --profile %s --trace",
			result.Violations, result.Seeds, first.Seed, first.Profile))
	}
	return nil
}

func (c *simulateCommand) formatResult(result simulateResult) string {
	var text strings.Builder
	if c.Paths {
		for _, name := range slices.Sorted(maps.Keys(result.PathCounts)) {
			fmt.Fprintf(&text, "%12d  %s\n", result.PathCounts[name], name)
		}
	}
	for _, failure := range result.Failures {
		fmt.Fprintln(&text, failure)
	}
	fmt.Fprintf(&text, "seeds: %d, violations: %d", result.Seeds, result.Violations)
	return text.String()
}
