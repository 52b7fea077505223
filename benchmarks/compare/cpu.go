package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// clockTick is the unit of the CPU times in /proc.
const clockTick = 10 * time.Millisecond

// coreSplit divides the cores of this process between the servers and the load generator.
type coreSplit struct{ servers, clients unix.CPUSet }

// splitCores gives the servers the first serverCoreCount cores. If that is 0, both sides get all.
func splitCores(serverCoreCount int) (*coreSplit, error) {
	split := &coreSplit{}
	if err := unix.SchedGetaffinity(0, &split.clients); err != nil {
		return nil, err
	}
	if coreCount := split.clients.Count(); serverCoreCount < 0 || serverCoreCount >= coreCount {
		return nil, fmt.Errorf("--server-cores %d is outside 0 to %d: the load generator needs one of the %d cores", serverCoreCount, coreCount-1, coreCount)
	}
	if serverCoreCount == 0 {
		split.servers = split.clients
	}
	for core := 0; split.servers.Count() < serverCoreCount; core++ {
		if split.clients.IsSet(core) {
			split.clients.Clear(core)
			split.servers.Set(core)
		}
	}
	return split, nil
}

// pinProcess moves every thread of this process to cores. New threads and children inherit them.
func pinProcess(cores *unix.CPUSet) error {
	runtime.GOMAXPROCS(cores.Count())
	// A thread that starts during a pass may inherit the old cores.
	for isChanged := true; isChanged; {
		isChanged = false
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			var current unix.CPUSet
			if err = unix.SchedGetaffinity(threadID, &current); err == nil && current != *cores {
				isChanged, err = true, unix.SchedSetaffinity(threadID, cores)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the cores of thread %d: %w", threadID, err)
			}
		}
	}
	return nil
}

// getDescendantCPUTime returns the CPU time of all running descendants of this process, and of the
// children that those have waited for.
func getDescendantCPUTime() (time.Duration, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	children := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil { // It fails if the process has ended.
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	tickCount := 0
	for pending := children[os.Getpid()]; len(pending) > 0; pending = append(pending[1:], children[pending[0].PID]...) {
		tickCount += int(pending[0].UTime+pending[0].STime) + pending[0].CUTime + pending[0].CSTime
	}
	return time.Duration(tickCount) * clockTick, nil
}
