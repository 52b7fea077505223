package bench

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/diskstat"
	"jubilee.example/jubilee/internal/base/timecounters"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/verify/accounting"
)

const (
	// A poll costs a TLS handshake and a status, so 400 nodes are polled every 10 s.
	minPollInterval, pollIntervalPerNode = time.Second, 25 * time.Millisecond
	// pollTimeout ends a poll whose connection is dead. lastPollTimeout delays the next phase if a node is silent.
	pollTimeout, lastPollTimeout = 15 * time.Second, 5 * time.Second

	roundTripProbeCount, roundTripTimeout = 5, 3 * time.Second
)

// The counters that every release reports in its status.
const (
	counterDiskReads, counterDiskReadBytes, counterDiskWrittenBytes = "disk_reads", "disk_read_bytes", "disk_written_bytes"
)

// nodePoller measures one storage node in one window. Rates come from the node's own clock, so late answers do not distort them.
type nodePoller struct {
	machine    *accounting.Machine
	diskDevice string
	// ledTerms has the term of each shard that the node led at the previous poll.
	ledTerms map[uint32]uint64
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // The address has been validated.
	return host
}

// pollNodes measures every storage node from now until endTime, or until ctx ends.
func (c *cluster) pollNodes(ctx context.Context, endTime time.Time) []*nodePoller {
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(lastPollTimeout))
	defer cancel()
	nodes := c.administrator.GetPlacement().GetNodes()
	interval := max(minPollInterval, time.Duration(len(nodes))*pollIntervalPerNode)
	var pollers []*nodePoller
	var group sync.WaitGroup
	for index, node := range nodes {
		poller := &nodePoller{machine: accounting.NewMachine(fmt.Sprintf("storage-%d", node.ID), getHost(node.Address))}
		pollers, poller.machine.NodeID = append(pollers, poller), node.ID
		group.Go(func() {
			// The polls between the first and the last are spread over the interval.
			for delay := interval * time.Duration(index+1) / time.Duration(len(nodes)); ; delay = interval {
				isLast := !time.Now().Before(endTime)
				if poller.pollNode(ctx, c); isLast || wait.ForDuration(ctx, min(delay, time.Until(endTime))) != nil {
					return
				}
			}
		})
	}
	group.Wait()
	return pollers
}

func (p *nodePoller) pollNode(ctx context.Context, c *cluster) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	startTime := time.Now()
	status, err := c.administrator.GetNodeStatus(ctx, p.machine.NodeID, &adminpb.StatusOptions{IncludeTimeCounters: true})
	if err != nil {
		p.machine.FailedPollCount++
		return
	}
	p.machine.SlowestPoll = max(p.machine.SlowestPoll, time.Since(startTime))
	p.addCounters(status)
	p.addGauges(status)
}

func (p *nodePoller) addCounters(status *adminpb.NodeStatus) {
	values := map[string]float64{
		timecounters.Elapsed: status.UptimeSeconds, accounting.CPU: status.CpuSeconds,
		accounting.Frames: float64(status.ReceivedFrameCount), accounting.DroppedFrames: float64(status.DroppedFrameCount),
		counterDiskReads: float64(status.DiskReadCount), counterDiskReadBytes: float64(status.DiskReadBytes), counterDiskWrittenBytes: float64(status.DiskWrittenBytes),
	}
	for _, load := range status.Credentials {
		values[accounting.Requests] += float64(load.Total.GetRequests())
	}
	for name, value := range status.TimeCounters.GetValues() {
		switch {
		case name == timecounters.Queueing, name == timecounters.ThrottledShare, name == timecounters.ShortestSync && value > 0:
			p.machine.AddGauge(name, value)
		case name != timecounters.ShortestSync:
			values[name] = value
		}
	}
	p.diskDevice = status.DiskDevice
	// Older releases lack the start time.
	p.machine.AddSample(timecounters.Sample{Cores: status.TimeCounters.GetCores(), Values: values}, status.StartTimeNs+int64(status.ProcessId))
}

func (p *nodePoller) addGauges(status *adminpb.NodeStatus) {
	ledTerms, hasAgents := map[uint32]uint64{}, false
	var pendingCount, hottestWrites uint32
	var hottestReads uint64
	for _, replica := range status.Replicas {
		if replica.Role == string(storage.RoleLeader) {
			ledTerms[replica.Shard] = replica.Term
		}
		hasAgents, pendingCount = hasAgents || replica.Agent != nil, pendingCount+replica.Agent.GetPendingRequests()
		for _, key := range replica.Agent.GetHotKeys() {
			hottestWrites = max(hottestWrites, key.WritesPerSecond)
		}
	}
	for _, key := range status.ReadHotKeys {
		hottestReads = max(hottestReads, key.ReadsPerSecond)
	}
	for shard, term := range p.ledTerms {
		if ledTerms[shard] != term {
			p.machine.EndedLeadershipCount++
		}
	}
	p.ledTerms = ledTerms
	p.machine.AddGauge(accounting.Leaders, float64(len(ledTerms)))
	p.machine.AddGauge(accounting.HottestKeyReads, float64(hottestReads))
	if hasAgents || len(ledTerms) == 0 { // Otherwise the agents have not answered in time.
		p.machine.AddGauge(accounting.PendingRequests, float64(pendingCount))
		p.machine.AddGauge(accounting.HottestKeyWrites, float64(hottestWrites))
	}
}

// addPolledNodes gives each node its measured rates for the whole time from before to after.
func addPolledNodes(after, before *cpuSample, pollers []*nodePoller) {
	for _, poller := range pollers {
		machine := poller.machine
		estimate := func(name string) float64 { return machine.GetRate(name) * after.time.Sub(before.time).Seconds() }
		before.storageNodes = append(before.storageNodes, processCPU{name: machine.Name, isKnown: true})
		after.storageNodes = append(after.storageNodes, processCPU{machine.Name, estimate(accounting.CPU), machine.IsMeasured(), uint32(machine.RestartCount)})
		if device := machine.Host + " " + poller.diskDevice; machine.IsMeasured() {
			before.disks[device], after.disks[device] = diskstat.Counters{}, diskstat.Counters{
				ReadCount: uint64(estimate(counterDiskReads)), ReadBytes: uint64(estimate(counterDiskReadBytes)), WrittenBytes: uint64(estimate(counterDiskWrittenBytes)),
			}
		}
	}
}

// measureRoundTrips returns the shortest time to open a TCP connection to each storage node that accepts one.
func (c *cluster) measureRoundTrips(ctx context.Context) map[topology.NodeID]time.Duration {
	var mutex sync.Mutex
	var group sync.WaitGroup
	roundTrips := map[topology.NodeID]time.Duration{}
	for index, node := range c.administrator.GetPlacement().GetNodes() {
		group.Go(func() {
			_ = wait.ForDuration(ctx, time.Duration(index)*pollIntervalPerNode/roundTripProbeCount) // Concurrent probes would delay each other.
			if roundTrip := measureRoundTrip(ctx, node.Address); roundTrip > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				roundTrips[node.ID] = roundTrip
			}
		})
	}
	group.Wait()
	return roundTrips
}

func measureRoundTrip(ctx context.Context, address string) (shortest time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, roundTripTimeout)
	defer cancel()
	for range roundTripProbeCount {
		startTime := time.Now()
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			break
		}
		if duration := time.Since(startTime); shortest == 0 || duration < shortest {
			shortest = duration
		}
		address = connection.RemoteAddr().String() // Later probes need no name lookup.
		_ = connection.Close()                     // Nothing was sent.
	}
	return shortest
}
