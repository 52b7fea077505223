package agenthost

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/throttle"
)

var forwardingFeature = version.Feature{Name: "the forwarding of throttle reports", Version: 5}

// serverThrottle runs the throttle.Controller of the shards on one server of the store.
type serverThrottle struct {
	host        *Host
	task        *eventloop.Task
	isScheduled atomic.Bool
	// maxQueueing is the highest time.Duration since the latest update, and shard the one that has reported it.
	maxQueueing, shard atomic.Int64

	// Only task uses these.
	controller throttle.Controller
	dueAt      time.Duration
}

func newServerThrottle(host *Host) *serverThrottle {
	t := &serverThrottle{host: host}
	t.task = host.config.Loop.NewTask(eventloop.Execute, t.updateReport)
	return t
}

// addQueueing is safe for concurrent use. A value that is lost to a concurrent one only costs a sample.
func (t *serverThrottle) addQueueing(shard int, queueing time.Duration) {
	isScheduled := t.isScheduled.Load()
	if !isScheduled && queueing <= throttle.TriggerQueueing || int64(queueing) <= t.maxQueueing.Load() ||
		t.host.config.NodeID == 0 || t.host.clients.getCount() < throttle.MinClientCount {
		return
	}
	t.maxQueueing.Store(int64(queueing))
	if t.shard.Store(int64(shard)); !isScheduled {
		t.task.Schedule()
	}
}

func (t *serverThrottle) updateReport() {
	h := t.host
	now := time.Since(h.startTime)
	if now < t.dueAt {
		t.task.ScheduleWithin(t.dueAt - now)
		return
	}
	maxDelay := h.reportTable.GetMaxDelay(h.estimateNodeCount(), now)
	report, needsUpdate := t.controller.Update(h.config.NodeID, int(t.shard.Load()), time.Duration(t.maxQueueing.Swap(0)), maxDelay, now)
	if t.isScheduled.Store(needsUpdate); needsUpdate {
		t.dueAt = now + throttle.Period
		t.task.ScheduleWithin(throttle.Period)
	}
	if report == 0 {
		return
	}
	if h.reportTable.AddReport(report, now); h.config.VersionGate.PermitsFeature(forwardingFeature) {
		h.forwardReport(report)
	}
}

// estimateNodeCount returns the approximate number of storage nodes.
func (h *Host) estimateNodeCount() int { return h.config.ShardCount / h.config.ExpectedAgentCount }

// forwardReport always selects the same shards, so that a reply carries at most about throttle.ForwarderCount reports.
// Their leaders may omit a node, so in a cluster of up to throttle.MinGeneralNodeCount it adds a shard of each other leader.
func (h *Host) forwardReport(report throttle.Report) {
	body := &message.Message_ThrottleReport{ThrottleReport: uint64(report)}
	var recipientIDs []uint32
	sendReport := func(shard int) {
		if h.supervisors[shard].Load() == nil {
			recipientIDs = append(recipientIDs, h.config.GetLeaderHint(shard))
			h.config.Outbox.SendRequest(&message.Message{Shard: uint32(shard), Body: body}, false)
		}
	}
	for index := range throttle.ForwarderCount {
		sendReport(int(uint64(int(h.config.NodeID)*throttle.ForwarderCount+index) * hashMultiplier >> 32 % uint64(h.config.ShardCount)))
	}
	if h.estimateNodeCount() > throttle.MinGeneralNodeCount {
		return
	}
	for shard := range h.config.ShardCount {
		if leaderID := h.config.GetLeaderHint(shard); leaderID != 0 && leaderID != h.config.NodeID && !slices.Contains(recipientIDs, leaderID) {
			sendReport(shard)
		}
	}
}

// GetAdmittedShare returns the least share in the reports of h, and whether one of them sheds.
func (h *Host) GetAdmittedShare() (share float64, isShedding bool) {
	share = 1
	for _, encoded := range h.reportTable.GetReports(time.Since(h.startTime)) {
		if report := throttle.Report(encoded); report.GetNodeID() == h.config.NodeID {
			share, isShedding = min(share, math.Exp2(-report.GetLevel())), isShedding || report.IsShedding()
		}
	}
	return share, isShedding
}
