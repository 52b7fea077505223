package node

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/base/timecounters"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/server/agenthost"
)

// timeCountersAgentTimeout bounds the wait for the agents in a status with time counters, which matters most in an overload.
const timeCountersAgentTimeout = 250 * time.Millisecond

func (n *Node) getAgentStatuses(ctx context.Context, options *adminpb.StatusOptions) ([]agenthost.AgentStatus, error) {
	if !options.GetIncludeTimeCounters() {
		return n.agents.GetStatuses(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, timeCountersAgentTimeout)
	defer cancel()
	statuses, _ := n.agents.GetStatuses(ctx) // It fails only at the timeout.
	return statuses, nil
}

func (n *Node) readTimeCounters() *adminpb.TimeCounters {
	sample, loop := timecounters.ReadSample(), n.transport.GetLoop().GetStatistics()
	values := sample.Values
	values[timecounters.LoopBusy], values[timecounters.ForwardedRequests] = loop.BusyTime.Seconds(), float64(n.relays.GetForwardedCount())
	admittedShare, _ := n.agents.GetAdmittedShare()
	values[timecounters.Queueing], values[timecounters.ThrottledShare] = n.agents.GetQueueing().Seconds(), 1-admittedShare
	for _, stage := range loop.Stages {
		values[timecounters.LoopWait] += stage.WaitTime.Seconds()
		for _, count := range stage.WaitCounts {
			values[timecounters.LoopTasks] += float64(count)
		}
	}
	if n.config.External.Store == nil {
		count, totalDuration, shortestDuration := n.store.Load().GetSyncStatistics()
		values[timecounters.Syncs], values[timecounters.SyncTime] = float64(count), totalDuration.Seconds()
		values[timecounters.ShortestSync], values[timecounters.Stalled] = shortestDuration.Seconds(), n.store.Load().GetStalledDuration().Seconds()
	}
	return &adminpb.TimeCounters{Cores: sample.Cores, Values: values}
}
