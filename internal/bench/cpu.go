package bench

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"jubilee.example/jubilee/internal/admin"
	"jubilee.example/jubilee/internal/localcluster"
)

const statusTimeout = 2 * time.Second

// processCPU is the CPU time that one node has used so far.
type processCPU struct {
	name    string
	seconds float64
	// isKnown is false if the time could not be read.
	isKnown bool
	// runID changes when seconds starts again from zero.
	runID uint32
}

// cpuSample holds the CPU time of all processes at one instant, in the order of the configuration.
type cpuSample struct {
	benchSeconds               float64
	storageNodes, coordinators []processCPU
}

// sampleCPU reads the nodes of a temporary cluster from the operating system, and the storage nodes
// of any other from their status. Coordinators have no status.
func (r *runner) sampleCPU(ctx context.Context) cpuSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	sample := cpuSample{benchSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}
	if r.options.GetServerCPUTime != nil {
		cpuTime, err := r.options.GetServerCPUTime()
		sample.storageNodes = []processCPU{{name: "servers", seconds: cpuTime.Seconds(), isKnown: err == nil}}
		return sample
	}
	c := r.cluster
	if c.local != nil {
		sample.storageNodes = convertSlice(c.local.StorageNodes, readLocalCPU)
		sample.coordinators = convertSlice(c.local.Coordinators, readLocalCPU)
		return sample
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	sample.storageNodes = convertSlice(c.administrator.GetClusterStatus(ctx, nil).Nodes, func(node admin.NodeReport) processCPU {
		return processCPU{
			name: fmt.Sprintf("storage-%d", node.ID), seconds: node.Status.GetCpuSeconds(),
			isKnown: node.Status != nil, runID: node.Status.GetProcessId(),
		}
	})
	for _, node := range c.config.Coordinators {
		sample.coordinators = append(sample.coordinators, processCPU{name: fmt.Sprintf("coordinator-%d", node.ID)})
	}
	return sample
}

// readLocalCPU returns the sum over all runs of node.
func readLocalCPU(node *localcluster.Node) processCPU {
	isRunning := node.IsRunning()
	cpu := processCPU{name: node.Name, seconds: node.GetExitedCPUTime().Seconds(), isKnown: !isRunning}
	if process, err := procfs.NewProc(node.GetPID()); isRunning && err == nil {
		stat, err := process.Stat()
		cpu.seconds, cpu.isKnown = cpu.seconds+stat.CPUTime(), err == nil
	}
	return cpu
}

func subtractSamples(after, before cpuSample) CPUUsage {
	usage := CPUUsage{Bench: after.benchSeconds - before.benchSeconds}
	subtractNodes := func(after, before []processCPU) (seconds float64) {
		for index, last := range after {
			first := before[index]
			switch {
			case first.isKnown && last.isKnown && first.runID == last.runID:
				seconds += last.seconds - first.seconds
				continue
			case first.isKnown && last.isKnown: // Only the run since the restart is known.
				seconds += last.seconds
			}
			usage.NotCounted = append(usage.NotCounted, last.name)
		}
		return seconds
	}
	usage.StorageNodes = subtractNodes(after.storageNodes, before.storageNodes)
	usage.Coordinators = subtractNodes(after.coordinators, before.coordinators)
	return usage
}
