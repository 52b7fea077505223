// Package timecounters reads what a process and its cores have spent their time on, for the time accounting of benchmarks.
// It keeps no state, so it costs nothing between two calls.
package timecounters

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// The names in Sample.Values. Each value only grows while the process runs.
const (
	// Elapsed is the monotonic time since the start of the process.
	Elapsed = "elapsed_seconds"
	// User and System are the CPU times of the process. GC is the Go runtime's estimate of a part of User.
	User   = "user_seconds"
	System = "system_seconds"
	GC     = "gc_seconds"
	// Runnable is the time that the threads of the process have waited for a core.
	Runnable = "runnable_seconds"
	// These are sums over Sample.Cores, for all processes. CoreBusy includes CoreInterrupts.
	CoreBusy       = "core_busy_seconds"
	CoreInterrupts = "core_interrupt_seconds"
	CoreSteal      = "core_steal_seconds"
	CoreIOWait     = "core_iowait_seconds"
	CoreIdle       = "core_idle_seconds"
	// These count the TCP segments of the network namespace.
	SentSegments          = "sent_segments"
	RetransmittedSegments = "retransmitted_segments"

	// A storage node adds the rest. LoopWait is the time from the scheduling of its LoopTasks to their start.
	LoopBusy          = "loop_busy_seconds"
	LoopWait          = "loop_wait_seconds"
	LoopTasks         = "loop_tasks"
	SyncTime          = "sync_seconds"
	Syncs             = "syncs"
	ForwardedRequests = "forwarded_requests"
	// Stalled is the sum of the delays of 500 ms or more of the node's timer.
	Stalled = "stalled_seconds"
	// ShortestSync is no counter, but the least duration of any sync.
	ShortestSync = "shortest_sync_seconds"
	// Queueing and ThrottledShare are no counters either, but what the node now reports to its clients.
	Queueing       = "queueing_seconds"
	ThrottledShare = "throttled_share"
)

var startTime = time.Now()

// Sample holds the counters at one instant.
type Sample struct {
	// Cores are those on which the process may run. Without /proc it is empty, and Values has only Elapsed, User, System and GC.
	Cores  []uint32
	Values map[string]float64
}

// ReadSample returns the counters of this process.
func ReadSample() Sample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	collector := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(collector)
	sample := Sample{Values: map[string]float64{
		Elapsed: time.Since(startTime).Seconds(), GC: collector[0].Value.Float64(),
		User: time.Duration(usage.Utime.Nano()).Seconds(), System: time.Duration(usage.Stime.Nano()).Seconds(),
	}}
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		sample.addKernelCounters(filesystem)
	}
	return sample
}

func (s *Sample) addKernelCounters(filesystem procfs.FS) {
	machine, machineErr := filesystem.Stat()
	process, processErr := filesystem.Self()
	if machineErr != nil || processErr != nil {
		return
	}
	status, _ := process.NewStatus() // An error leaves no cores.
	for _, index := range status.CpusAllowedList {
		if core, isOnline := machine.CPU[int64(index)]; isOnline {
			s.Cores = append(s.Cores, uint32(index))
			s.Values[CoreBusy] += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
			s.Values[CoreInterrupts] += core.IRQ + core.SoftIRQ
			s.Values[CoreSteal] += core.Steal
			s.Values[CoreIOWait] += core.Iowait
			s.Values[CoreIdle] += core.Idle
		}
	}
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // The pattern is valid.
	for _, path := range paths {
		var runNanoseconds, waitNanoseconds int64
		content, _ := os.ReadFile(path) // A thread that has ended counts as 0.
		_, _ = fmt.Sscan(string(content), &runNanoseconds, &waitNanoseconds)
		s.Values[Runnable] += time.Duration(waitNanoseconds).Seconds()
	}
	if network, err := process.Snmp(); err == nil && network.OutSegs != nil && network.RetransSegs != nil {
		s.Values[SentSegments], s.Values[RetransmittedSegments] = *network.OutSegs, *network.RetransSegs
	}
}
