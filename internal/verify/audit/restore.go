package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"jubilee.example/jubilee"
)

// A restore is killed, so are all nodes of its target, and it is resumed. Meanwhile a client reads single
// keys. The target must show nothing of the backup until it shows everything.
const (
	restoreShardCount = 7
	// interruptedRestoreTime is how long the first attempt runs after the target has refused a read.
	interruptedRestoreTime = time.Second
	probeInterval          = 2 * time.Millisecond
)

// probe is a successful read of one key of the target.
type probe struct {
	key    string
	exists bool
}

// observeBackup restores b into a new cluster with another shard count, and records that cluster's content.
func (t *traffic) observeBackup(ctx context.Context, parent *injector, b backup) error {
	directory := b.directory + "-restored"
	defer os.RemoveAll(directory)
	target, err := startCluster(ctx, options{Binary: parent.cluster.binary, StorageNodes: 3, Shards: restoreShardCount, IDRetention: time.Minute}, directory)
	if err != nil {
		return err
	}
	defer target.stopProcesses()
	library, err := jubilee.Open(target.configPath, jubilee.Options{})
	if err != nil {
		return err
	}
	defer library.Close()

	probeContext, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	attemptContext, stopAttempt := context.WithTimeout(ctx, recoveryTimeout)
	defer stopAttempt()
	probeResults := make(chan []probe, 1)
	go func() { probeResults <- t.runProbes(probeContext, library, stopAttempt) }()
	i := &injector{cluster: target, random: parent.random, maxStepTime: parent.maxStepTime, logger: parent.logger, faultContext: ctx}
	if err := i.restoreWithCrash(attemptContext, b.directory); err != nil {
		return err
	}
	output, err := target.runCommand(ctx, "export", "-", "--rate-per-shard=0")
	if err != nil {
		return err
	}
	if err := target.waitForTickets(ctx); err != nil {
		return err
	}
	stopProbes()
	t.observeExport(b.call, output)
	items, _ := decodeExport(output) // observeExport has recorded an error.
	if err := checkProbes(<-probeResults, items); err != nil {
		b.call.Result, b.call.Message = resultInvalid, err.Error()
	}
	return nil
}

// restoreWithCrash runs a slow restore until attemptContext ends, restarts every node, and resumes the restore.
func (i *injector) restoreWithCrash(attemptContext context.Context, directory string) error {
	_, err := i.cluster.runCommand(attemptContext, "restore", directory, "--rate-per-shard=5", "--batch-size=2", "--concurrency=4")
	if err == nil || attemptContext.Err() == nil {
		return err
	}
	i.logger.Printf("interrupted the restore of %s", directory)
	i.restartNodes(syscall.SIGKILL, i.cluster.storageNodes, nil)
	i.waitForRecovery()
	if i.sleepOneStep(); i.err != nil {
		return i.err
	}
	// Both are refused if the first attempt had just finished. The export shows whether it had.
	for _, flag := range []string{"--resume", "--resume=false"} {
		if _, err = i.cluster.runCommand(i.faultContext, "restore", directory, flag, "--rate-per-shard=0"); getExitCode(err) != 2 {
			return err
		}
	}
	i.logger.Printf("not resumed: %v", err)
	return nil
}

// runProbes reads until ctx ends. It calls interruptRestore interruptedRestoreTime after a failed read.
func (t *traffic) runProbes(ctx context.Context, library *jubilee.Client, interruptRestore func()) (probes []probe) {
	for hasFailed := false; ctx.Err() == nil; time.Sleep(probeInterval) {
		keys := t.setFamilies[rand.N(len(t.setFamilies))].getKeys(0)
		key := keys[rand.N(len(keys))]
		readContext, cancel := context.WithTimeout(ctx, callTimeout)
		read, err := library.NewSession().Read(readContext, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
		cancel()
		if err == nil {
			probes = append(probes, probe{key, read.Items[0].Exists})
		} else if !hasFailed {
			hasFailed = true
			time.AfterFunc(interruptedRestoreTime, interruptRestore)
		}
	}
	return probes
}

// checkProbes requires that no read misses an item of the backup after another read has seen one.
func checkProbes(probes []probe, restored map[string]item) error {
	first := slices.IndexFunc(probes, func(p probe) bool { return p.exists })
	for index, p := range probes {
		if first >= 0 && index > first && p.exists != restored[p.key].Exists {
			return fmt.Errorf("a read missed %q after another had seen %q of the same restore", p.key, probes[first].key)
		}
	}
	return nil
}
