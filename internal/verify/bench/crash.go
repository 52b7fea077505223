package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// CrashClientCommand is the subcommand of the jubilee executable that calls RunCrashClient.
const CrashClientCommand = "bench-crash-client"

const (
	// maxCrashCommitCount is within the library's default bound on calls in flight.
	maxCrashCommitCount = 2000
	// maxKillDelay is about the latency of a burst of commits, so that kills meet all of their steps.
	maxKillDelay = 10 * time.Millisecond
	// warmupKeyCount keys are enough to reach every node of a temporary cluster.
	warmupKeyCount = 200
)

// crashCommit is one commit of the process that is killed.
type crashCommit struct {
	ID          uuid.UUID
	Transaction *workload.Transaction
}

// RunCrashClient is the process that ScenarioClientCrash kills. It writes one byte to output when it
// is connected, one when it has started all commits from input, and one for each that ends. It returns
// when input ends.
func RunCrashClient(ctx context.Context, configPath string, input io.Reader, output io.Writer) error {
	client, err := jubilee.Open(configPath, jubilee.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	library, selectors := newLibraryDriver(client, IDsHome), make([]workload.Selector, warmupKeyCount)
	for index := range selectors {
		selectors[index].Key = "bench/warm-up/" + strconv.Itoa(index)
	}
	if err := library.newSession().read(ctx, selectors).err; err != nil {
		return err
	}
	signal := func() { _, _ = output.Write([]byte{0}) } // Without a reader, input ends too.
	signal()
	var commits []crashCommit
	if err := gob.NewDecoder(input).Decode(&commits); err != nil {
		return fmt.Errorf("read commits: %w", err)
	}
	var starts sync.WaitGroup
	starts.Add(len(commits))
	for _, commit := range commits {
		go func() {
			starts.Done()
			library.newSession().commit(ctx, commit.ID, commit.Transaction)
			signal()
		}()
	}
	starts.Wait()
	signal()
	_, err = io.Copy(io.Discard, input)
	return err
}

// crashClients kills one new process for each burst, until the fault's phase ends.
func (s *scenario) crashClients(ctx context.Context) error {
	binaryPath, err := os.Executable()
	binaryPath = cmp.Or(s.runner.options.Cluster.BinaryPath, binaryPath)
	for err == nil && time.Now().Before(s.getFaultWindow().end) {
		err = s.crashClient(ctx, exec.CommandContext(ctx, binaryPath, CrashClientCommand, "--config", s.runner.cluster.configPath))
	}
	if err != nil {
		return fmt.Errorf("run a client to kill: %w", err)
	}
	return nil
}

func (s *scenario) crashClient(ctx context.Context, process *exec.Cmd) error {
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	process.Stderr = s.runner.options.Log
	if err := cmp.Or(inputErr, outputErr, process.Start()); err != nil {
		return err
	}
	kill := func() { _ = process.Process.Kill() } // It fails only if the process has ended.
	defer func() {
		kill()
		_ = process.Wait() // The error is the signal.
	}()
	awaitSignal := func() error {
		_, err := output.Read(make([]byte, 1))
		return err
	}
	if err := awaitSignal(); err != nil {
		return err
	}
	commits, err := s.waitForBurst(ctx)
	if len(commits) == 0 {
		return err
	}
	defer s.recordCrash(commits, s.runner.recorder.GetTime())
	if err := cmp.Or(gob.NewEncoder(input).Encode(commits), awaitSignal()); err != nil {
		return err
	}
	// The kill comes no later than the first answer. The deferred calls run after the output ends with the process.
	defer time.AfterFunc(rand.N(maxKillDelay), kill).Stop()
	answerCount := 0
	for ; awaitSignal() == nil; answerCount++ {
		kill()
	}
	s.result.CommitsInFlightAtKills = append(s.result.CommitsInFlightAtKills, len(commits)-answerCount)
	return nil
}

// waitForBurst returns the next burst with its IDs, or none at the end of the fault's phase.
func (s *scenario) waitForBurst(ctx context.Context) (commits []crashCommit, err error) {
	select {
	case burst := <-s.bursts:
		for _, transaction := range burst {
			id, idErr := s.runner.newLocalID(ctx, getHomeKey(s.runner.options.IDs, transaction))
			commits, err = append(commits, crashCommit{id, transaction}), errors.Join(err, idErr)
		}
	case <-time.After(time.Until(s.getFaultWindow().end)):
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, err
	}
	return commits, nil
}

// recordCrash records commits with unknown outcomes, which the settler then learns.
func (s *scenario) recordCrash(commits []crashCommit, invokeTime time.Duration) {
	r, window := s.runner, s.getFaultWindow()
	for _, commit := range commits {
		event := history.Event{Kind: history.KindCommit, ID: commit.ID, Invoke: invokeTime, Return: r.recorder.GetTime()}
		describeRequest(&event, commit.Transaction)
		r.recorder.Record(&event)
		r.settler.scheduleSettlement(commit.ID, event.Return-event.Invoke)
		s.timed.addReply(commit.Transaction, &reply{id: commit.ID}, window.start, window.start)
	}
}
