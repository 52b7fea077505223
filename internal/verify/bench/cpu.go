package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"jubilee.example/jubilee/internal/base/diskstat"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

const (
	statusTimeout     = 2 * time.Second
	coordinatorPrefix = "coordinator-"
)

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
	time                       time.Time
	benchSeconds               float64
	storageNodes, coordinators []processCPU
	// disks holds the devices of the storage nodes, by host and number. Nodes can share one.
	disks map[string]diskstat.Counters
	// shards is set for a cluster that is not temporary.
	shards []admin.ShardReport
}

func readOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// needsNodeStatus reports whether only the status of the storage nodes has their CPU time.
func (r *runner) needsNodeStatus() bool {
	return r.options.GetServerCPUTime == nil && r.cluster.local == nil
}

// sampleLocalCPU reads the processes that need no status. Coordinators have none, so only those of a temporary cluster are known.
func (r *runner) sampleLocalCPU() cpuSample {
	sample := cpuSample{time: time.Now(), benchSeconds: readOwnCPUSeconds(), disks: map[string]diskstat.Counters{}}
	if r.options.GetServerCPUTime != nil {
		cpuTime, err := r.options.GetServerCPUTime()
		sample.storageNodes = []processCPU{{name: "servers", seconds: cpuTime.Seconds(), isKnown: err == nil}}
		return sample
	}
	c := r.cluster
	if c.local != nil {
		sample.storageNodes = convertSlice(c.local.StorageNodes, readLocalCPU)
		sample.disks["local"] = diskstat.ReadCounters(getParentDirectory(&r.options))
		sample.coordinators = convertSlice(c.local.Coordinators, readLocalCPU)
		return sample
	}
	for _, node := range c.config.Coordinators {
		sample.coordinators = append(sample.coordinators, processCPU{name: fmt.Sprint(coordinatorPrefix, node.ID)})
	}
	return sample
}

// sampleCPU is sampleLocalCPU with the storage nodes that answer soon, for progress lines.
func (r *runner) sampleCPU(ctx context.Context) cpuSample {
	sample := r.sampleLocalCPU()
	if !r.needsNodeStatus() {
		return sample
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status := r.cluster.administrator.GetClusterStatus(ctx, nil)
	sample.shards = status.Shards
	sample.storageNodes = convertSlice(status.Nodes, func(node admin.NodeReport) processCPU {
		return processCPU{
			name: fmt.Sprintf("storage-%d", node.ID), seconds: node.Status.GetCpuSeconds(),
			isKnown: node.Status != nil, runID: node.Status.GetProcessId(),
		}
	})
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
	usage := CPUUsage{Bench: after.benchSeconds - before.benchSeconds, Nodes: compareNodes(after, before)}
	subtractNodes := func(after, before []processCPU) (seconds float64) {
		firsts := indexByName(before)
		for _, last := range after {
			first := firsts[last.name]
			switch {
			case first.isKnown && last.isKnown && first.runID == last.runID:
				seconds += last.seconds - first.seconds
				continue
			case first.isKnown && last.isKnown: // The time around the restart is missing.
				seconds += last.seconds
			}
			usage.NotCounted = append(usage.NotCounted, last.name)
		}
		return seconds
	}
	for name, last := range after.disks {
		if first, isKnown := before.disks[name]; isKnown { // A reboot resets the counters.
			usage.disks.ReadCount += last.ReadCount - min(first.ReadCount, last.ReadCount)
			usage.disks.ReadBytes += last.ReadBytes - min(first.ReadBytes, last.ReadBytes)
			usage.disks.WrittenBytes += last.WrittenBytes - min(first.WrittenBytes, last.WrittenBytes)
		}
	}
	usage.StorageNodes = subtractNodes(after.storageNodes, before.storageNodes)
	usage.Coordinators = subtractNodes(after.coordinators, before.coordinators)
	return usage
}

// indexByName matches the nodes of two samples, between which nodes may join or leave.
func indexByName(nodes []processCPU) map[string]processCPU {
	byName := make(map[string]processCPU, len(nodes))
	for _, node := range nodes {
		byName[node.name] = node
	}
	return byName
}

// compareNodes ranks the storage nodes that ran from one sample to the other. It returns nil if none did.
func compareNodes(after, before cpuSample) *NodeLoad {
	var used []processCPU
	firsts := indexByName(before.storageNodes)
	for _, last := range after.storageNodes {
		if first := firsts[last.name]; first.isKnown && last.isKnown && first.runID == last.runID {
			used = append(used, processCPU{name: last.name, seconds: last.seconds - first.seconds})
		}
	}
	if len(used) == 0 {
		return nil
	}
	slices.SortFunc(used, func(a, b processCPU) int { return cmp.Compare(a.seconds, b.seconds) })
	busiest, elapsedSeconds := used[len(used)-1], after.time.Sub(before.time).Seconds()
	return &NodeLoad{len(used), used[len(used)/2].seconds / elapsedSeconds, busiest.seconds / elapsedSeconds, busiest.name}
}
