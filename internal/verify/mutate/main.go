// Command mutate shows that the simulation can fail. It breaks one clause of the protocol at a
// time, with go build -overlay, and requires the simulation to report a violation.
//
//	go run ./internal/verify/mutate [-run REGEXP] [-seeds N]
//
// It must run in the module's root directory. docs/simulation.md describes the results.
package main

import (
	"cmp"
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
	originals := map[string]string{} // By testPackage.
	for _, m := range selected {
		if originals[m.testPackage] == "" {
			path := filepath.Join(directory, "original"+strconv.Itoa(len(originals)))
			if originals[m.testPackage], err = buildTests(ctx, path, m.testPackage, nil); err != nil {
				return err
			}
		}
	}
	var survivorCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(*workerCount, 1))
	for index, m := range selected {
		group.Go(func() error {
			start := time.Now()
			evidence, err := checkMutation(ctx, m, originals[m.testPackage], filepath.Join(directory, strconv.Itoa(index)))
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

// checkMutation returns a description of a failure that only the mutated build has, or "".
func checkMutation(ctx context.Context, m mutation, original, directory string) (string, error) {
	defer os.RemoveAll(directory)
	mutated, err := buildTests(ctx, directory, m.testPackage, m.edits)
	if err != nil {
		return "", err
	}
	detector := m.detector
	if *detectorFlag != "" && m.testPackage == "" {
		detector = *detectorFlag
	}
	arguments := []string{"-test.run", "^" + detector + "$", "-test.timeout", "5m"}
	if !strings.HasPrefix(detector, "Test") {
		arguments = getSearchArguments(detector, strconv.FormatUint(*firstSeed, 10), *seedCount)
	}
	output, hasFailed, err := runTests(ctx, mutated, arguments)
	if err != nil || !hasFailed {
		return "", err
	}
	evidence := testFailurePattern.FindString(output)
	if violation := violationPattern.FindStringSubmatch(output); violation != nil {
		evidence, arguments = violation[0], getSearchArguments(violation[2], violation[1], 1)
	} else if evidence == "" || !strings.HasPrefix(detector, "Test") {
		return "", fmt.Errorf("the tests failed without a violation:\n%s", output)
	}
	if output, hasFailed, err = runTests(ctx, original, arguments); hasFailed {
		return "", fmt.Errorf("the unmodified code fails too:\n%s", output)
	}
	return evidence, err
}

func getSearchArguments(profile, seed string, count uint64) []string {
	return []string{
		"-test.run", "^TestSelectedSeeds$", "-test.timeout", "15m", "-simulation.profile", profile,
		"-simulation.seed", seed, "-simulation.seeds", strconv.FormatUint(count, 10),
	}
}

// buildTests compiles the tests of testPackage, or of the simulation, with edits applied, and returns the executable's path.
func buildTests(ctx context.Context, directory, testPackage string, edits []edit) (string, error) {
	overlayPath, err := writeOverlay(".", directory, edits)
	if err != nil {
		return "", err
	}
	executable := filepath.Join(directory, "package.test")
	build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlayPath, "-o", executable, cmp.Or(testPackage, "./internal/verify/simulation"))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the tests: %w\n%s", err, output)
	}
	return executable, nil
}

// runTests runs a test executable on one core.
func runTests(ctx context.Context, executable string, arguments []string) (output string, hasFailed bool, err error) {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
	combined, err := command.CombinedOutput()
	if _, isExit := errors.AsType[*exec.ExitError](err); isExit && ctx.Err() == nil {
		return string(combined), true, nil
	}
	return string(combined), false, err
}
