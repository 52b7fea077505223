// Command mutate shows that the simulation can fail. It breaks one clause of the protocol at a
// time, and requires the simulation to report a violation.
//
//	go run ./internal/verify/mutate [-run REGEXP] [-seeds N]
//
// Directive comments in the product's code define the mutations. The command turns them into run-time
// switches in a go build -overlay, so it builds each test package once, and a release contains no switch.
//
// It must run in the module's root directory. docs/internals/simulation.md describes the directives.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	runPattern   = flag.String("run", "", "check only the mutations whose name matches this regular expression")
	seedCount    = flag.Uint64("seeds", 30_000, "number of seeds to search for each mutation")
	firstSeed    = flag.Uint64("seed", 1, "first seed")
	workerCount  = flag.Int("workers", runtime.GOMAXPROCS(0), "number of mutations to check in parallel")
	detectorFlag = flag.String("detector", "", "use this profile or test for every mutation of the simulation, the redundant ones included")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := checkMutations(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func checkMutations(ctx context.Context) error {
	pattern, err := regexp.Compile(*runPattern)
	if err != nil {
		return fmt.Errorf("parse -run: %w", err)
	}
	selected := slices.DeleteFunc(listMutations(), func(m mutation) bool {
		return !pattern.MatchString(m.name) || m.redundancy != "" && *detectorFlag == ""
	})
	if len(selected) == 0 {
		return fmt.Errorf("-run %q selects no mutation", *runPattern)
	}
	directory, err := os.MkdirTemp("", "jubilee-mutate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executables, err := buildTests(ctx, directory, selected)
	if err != nil {
		return err
	}
	c := checker{executables: executables}
	var survivorCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(*workerCount, 1))
	for _, m := range selected {
		group.Go(func() error {
			start := time.Now()
			evidence, err := c.checkMutation(ctx, m)
			if err != nil {
				return fmt.Errorf("mutation %q: %w", m.name, err)
			}
			if evidence == "" {
				survivorCount.Add(1)
				evidence = "SURVIVED"
			}
			fmt.Printf("%-28s %5.1fs  %s\n", m.name, time.Since(start).Seconds(), evidence)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if survivorCount.Load() > 0 {
		return fmt.Errorf("%d of %d mutations survived", survivorCount.Load(), len(selected))
	}
	fmt.Printf("all %d mutations were detected\n", len(selected))
	return nil
}

var (
	violationPattern   = regexp.MustCompile(`seed (\d+), profile ([\w-]+): [\w-]+`)
	testFailurePattern = regexp.MustCompile(`--- FAIL: \S+`)
)

// checker runs detectors. Its methods are safe for concurrent use.
type checker struct {
	executables map[string]string // By testPackage.
	controlRuns sync.Map          // Maps a command line to a memoized func() error.
}

// checkMutation returns a description of a failure that occurs only while m is active, or "".
func (c *checker) checkMutation(ctx context.Context, m mutation) (string, error) {
	executable := c.executables[m.testPackage]
	detector := m.detector
	if *detectorFlag != "" && m.testPackage == "" {
		detector = *detectorFlag
	}
	arguments := []string{"-test.run", "^" + detector + "$", "-test.timeout", "5m", "-test.failfast"}
	if !strings.HasPrefix(detector, "Test") {
		arguments = getSearchArguments(detector, strconv.FormatUint(*firstSeed, 10), *seedCount)
	}
	output, hasFailed, err := runTests(ctx, executable, m.name, arguments)
	if err != nil || !hasFailed {
		return "", err
	}
	evidence := testFailurePattern.FindString(output)
	if violation := violationPattern.FindStringSubmatch(output); violation != nil {
		evidence, arguments = violation[0], getSearchArguments(violation[2], violation[1], 1)
	} else if evidence == "" || !strings.HasPrefix(detector, "Test") {
		return "", fmt.Errorf("the tests failed without a violation:\n%s", output)
	}
	return evidence, c.runControl(ctx, executable, arguments)
}

// runControl requires the tests to pass while no mutation is active. Equal command lines share one run.
func (c *checker) runControl(ctx context.Context, executable string, arguments []string) error {
	run, _ := c.controlRuns.LoadOrStore(fmt.Sprint(executable, arguments), sync.OnceValue(func() error {
		output, hasFailed, err := runTests(ctx, executable, "", arguments)
		if hasFailed {
			return fmt.Errorf("the unmodified code fails too:\n%s", output)
		}
		return err
	}))
	return run.(func() error)()
}

func getSearchArguments(profile, seed string, count uint64) []string {
	return []string{
		"-test.run", "^TestSelectedSeeds$", "-test.timeout", "15m", "-simulation.profile", profile,
		"-simulation.seed", seed, "-simulation.seeds", strconv.FormatUint(count, 10),
	}
}

// buildTests compiles the test packages of mutations with a switch for each of them, and returns the paths of the
// executables by testPackage.
func buildTests(ctx context.Context, outputDirectory string, mutations []mutation) (map[string]string, error) {
	files, err := loadSourceFiles(".")
	if err != nil {
		return nil, err
	}
	if err := checkOrphans(files, listMutations()); err != nil {
		return nil, err
	}
	overlayPath, err := writeOverlay(outputDirectory, instrumentFiles(files, mutations))
	if err != nil {
		return nil, err
	}
	executables := map[string]string{}
	for _, m := range mutations {
		if executables[m.testPackage] != "" {
			continue
		}
		executable := filepath.Join(outputDirectory, strconv.Itoa(len(executables))+".test")
		build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-tags=integration", "-ldflags=-s -w",
			"-overlay", overlayPath, "-o", executable, m.getTestPackage())
		if output, err := build.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("build the tests of %s: %w\n%s", m.getTestPackage(), err, output)
		}
		executables[m.testPackage] = executable
	}
	return executables, nil
}

// runTests runs a test executable on one core. mutationName is the active mutation, or "" for none.
func runTests(ctx context.Context, executable, mutationName string, arguments []string) (output string, hasFailed bool, err error) {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", switchVariable+"="+mutationName)
	combined, err := command.CombinedOutput()
	if _, isExit := errors.AsType[*exec.ExitError](err); isExit && ctx.Err() == nil {
		return string(combined), true, nil
	}
	return string(combined), false, err
}
