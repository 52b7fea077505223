package placement

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

const (
	// maxProbeInterval separates the probes of a node, and the plans, of an idle cluster. A fifth of
	// the dead node timeout replaces it if that is shorter.
	maxProbeInterval = 20 * time.Second
	// busyPlanInterval separates the plans while work is pending, which may wait for a timeout.
	busyPlanInterval = 2 * time.Second
	// suspectProbeInterval applies to a node that is recovering, or has not answered and is not dead.
	suspectProbeInterval = 600 * time.Millisecond
	// replyTimeout is how long a node may leave its probes unanswered and still count as in service.
	replyTimeout = 2 * time.Second
)

// nodeRecord holds times on the clock of a monitor.
type nodeRecord struct {
	isInService      bool
	hasAnswered      bool
	recoveringShards []uint32
	space            *topologypb.SpaceReport
	awaitedSince     map[topology.NodeID]time.Duration
	// changedAt is the start of the current period in or out of service.
	changedAt, nextProbeAt time.Duration
	// unansweredSince is 0, or the time of the first probe after the last healthy report.
	unansweredSince time.Duration
	// inheritedOutage is how long the node had been out of service at changedAt, under earlier controllers.
	inheritedOutage time.Duration
	// previousOutage is how long a node in service was out of it before.
	previousOutage time.Duration
}

// monitor schedules the probes of an active Controller and collects the reports. Its clock counts
// ticks, so that a controller that was paused does not conclude that all nodes are dead.
type monitor struct {
	mutex                      sync.Mutex
	now, plannedAt, nextPlanAt time.Duration
	placement                  *topology.Placement
	movingNodes                map[topology.NodeID]bool // The holders of the shards that are moving.
	records                    map[topology.NodeID]*nodeRecord
	convergences               map[int]Convergence
	newHistories               map[uint32][]byte // Reported for placement.
	// outageDurationsMs is the value for the next probes. Each tick replaces the map.
	outageDurationsMs map[topology.NodeID]uint64
	// hasPredecessorProbe means that the monitor started with the timers of a recent probe.
	hasPredecessorProbe bool
}

// newMonitor continues the timers of inheritedOutages, which may be nil.
func newMonitor(inheritedOutages map[topology.NodeID]time.Duration) *monitor {
	m := &monitor{convergences: map[int]Convergence{}, records: map[topology.NodeID]*nodeRecord{}, hasPredecessorProbe: inheritedOutages != nil}
	for node, duration := range inheritedOutages {
		m.records[node] = &nodeRecord{inheritedOutage: duration}
	}
	return m
}

func (m *monitor) getProbeInterval() time.Duration {
	return min(cmp.Or(getDeadNodeTimeout(m.placement.GetTable())/5, maxProbeInterval), maxProbeInterval)
}

// advanceClock counts one tick and returns the nodes to probe.
func (m *monitor) advanceClock(current *topology.Placement) (dueNodes []topology.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.now += tickInterval
	if current != m.placement {
		m.setPlacement(current)
	}
	m.updateOutages()
	probeInterval := m.getProbeInterval()
	for _, node := range current.GetTable().Nodes {
		record := m.records[node.Id]
		if record == nil {
			continue
		}
		if record.isInService && record.unansweredSince != 0 && m.now-record.unansweredSince >= replyTimeout {
			record.isInService, record.changedAt, m.nextPlanAt = false, record.unansweredSince, 0
		}
		if m.now < record.nextProbeAt && (!m.movingNodes[node.Id] || !record.isInService) {
			continue
		}
		dueNodes = append(dueNodes, node.Id)
		record.unansweredSince = cmp.Or(record.unansweredSince, m.now)
		if record.nextProbeAt = m.now + probeInterval; !node.IsDead {
			record.nextProbeAt = m.now + min(probeInterval, suspectProbeInterval)
		}
	}
	return dueNodes
}

// updateOutages makes the probes of the possible successors due whenever an outage starts or ends.
func (m *monitor) updateOutages() {
	durationsMs := map[topology.NodeID]uint64{}
	for _, node := range m.placement.GetTable().Nodes {
		if record := m.records[node.Id]; record != nil && !record.isInService && !node.IsDead {
			if duration := m.now - record.changedAt + record.inheritedOutage; duration >= replyTimeout {
				durationsMs[node.Id] = uint64(duration.Milliseconds())
			}
		}
	}
	if hasSameNodes := maps.EqualFunc(durationsMs, m.outageDurationsMs, func(_, _ uint64) bool { return true }); !hasSameNodes {
		for _, node := range m.placement.GetHolders(TableShard) {
			m.records[node].nextProbeAt = 0
		}
	}
	m.outageDurationsMs = durationsMs
}

// isSuspected reports whether node has left a probe of an earlier tick unanswered, or is dead and so gets no second probe in time.
func (m *monitor) isSuspected(node topology.NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	unansweredSince := m.records[node].unansweredSince
	return unansweredSince != 0 && unansweredSince < m.now || topology.FindNode(m.placement.GetTable(), node).IsDead
}

// newProbe returns the message for the nodes that advanceClock has returned.
func (m *monitor) newProbe() *topologypb.Message {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &topologypb.Message{Version: m.placement.GetVersion(), RequestsReport: true, OutageDurationsMs: m.outageDurationsMs}
}

func (m *monitor) setPlacement(current *topology.Placement) {
	records := map[topology.NodeID]*nodeRecord{}
	for _, node := range current.GetNodes() {
		records[node.ID] = cmp.Or(m.records[node.ID], &nodeRecord{changedAt: m.now})
	}
	m.placement, m.records, m.movingNodes, m.nextPlanAt = current, records, map[topology.NodeID]bool{}, 0
	m.newHistories = map[uint32][]byte{}
	for _, record := range records { // The dead node timeout may have become shorter.
		record.nextProbeAt = min(record.nextProbeAt, m.now+m.getProbeInterval()*5/4)
	}
	for index, shard := range current.GetTable().Shards {
		if shard.Move == nil {
			delete(m.convergences, index)
			continue
		}
		for _, node := range current.GetHolders(index) {
			m.movingNodes[node] = true
		}
	}
}

// inheritOutages continues the timers in the first report of a node, if this monitor started without any.
// Later reports repeat this monitor's own probes.
func (m *monitor) inheritOutages(from topology.NodeID, durationsMs map[topology.NodeID]uint64) {
	hasNeverAnswered := func(node topology.NodeID) bool {
		record := m.records[node]
		return record != nil && !record.hasAnswered
	}
	if m.hasPredecessorProbe || !hasNeverAnswered(from) {
		return
	}
	for node, durationMs := range durationsMs {
		if record := m.records[node]; hasNeverAnswered(node) {
			record.inheritedOutage = max(record.inheritedOutage, time.Duration(durationMs)*time.Millisecond-(m.now-record.changedAt))
		}
	}
}

func (m *monitor) recordReport(from topology.NodeID, message *topologypb.Message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.records[from]
	if record == nil || !message.Report.GetIsHealthy() {
		return
	}
	if !record.isInService {
		m.inheritOutages(from, message.OutageDurationsMs)
		record.previousOutage = m.now - record.changedAt + record.inheritedOutage
		record.isInService, record.changedAt, record.inheritedOutage, m.nextPlanAt = true, m.now, 0, 0
		record.hasAnswered = true
	}
	if !slices.Equal(record.recoveringShards, message.Report.RecoveringShards) {
		record.recoveringShards, m.nextPlanAt = message.Report.RecoveringShards, 0
	}
	awaitedSince := map[topology.NodeID]time.Duration{}
	for _, node := range message.Report.AwaitedNodes {
		awaitedSince[node] = cmp.Or(record.awaitedSince[node], m.now)
	}
	record.awaitedSince, record.space = awaitedSince, message.Report.Space
	probeInterval := m.getProbeInterval()
	if len(record.recoveringShards) > 0 || len(message.Report.NewHistories) > 0 {
		probeInterval = min(probeInterval, suspectProbeInterval)
	}
	record.unansweredSince, record.nextProbeAt = 0, m.now+probeInterval*3/4+rand.N(probeInterval/2)
	if len(message.Report.NewHistories) > 0 && m.placement != nil && message.Version == m.placement.GetVersion() {
		maps.Copy(m.newHistories, message.Report.NewHistories)
		m.nextPlanAt = 0
	}
	for shard, configuration := range message.Report.ConvergedShards {
		if int(shard) < m.placement.GetShardCount() && message.Version > m.convergences[int(shard)].Version {
			m.convergences[int(shard)], m.nextPlanAt = Convergence{Version: message.Version, Configuration: configuration}, 0
		}
	}
}

func (m *monitor) requestProbe(node topology.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.records[node]; record != nil {
		record.nextProbeAt = 0
	}
}

func (m *monitor) requestPlan() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nextPlanAt = 0
}

// takePlanRequest reports whether anything has happened, or enough time has passed, since it last reported true.
func (m *monitor) takePlanRequest(hasPendingWork bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.now < m.nextPlanAt && (!hasPendingWork || m.now < m.plannedAt+busyPlanInterval) {
		return false
	}
	m.plannedAt, m.nextPlanAt = m.now, m.now+m.getProbeInterval()
	return true
}

func (m *monitor) getObservation() Observation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	observation := Observation{Health: make(map[topology.NodeID]Health, len(m.records)), Convergences: maps.Clone(m.convergences), NewHistories: maps.Clone(m.newHistories)}
	for node, record := range m.records {
		duration := m.now - record.changedAt
		if duration >= replyTimeout { // Until then, a node that has returned may not have answered this controller.
			duration += record.inheritedOutage
		}
		health := Health{
			IsInService: record.isInService, Duration: duration, PreviousOutage: record.previousOutage,
			RecoveringShards: record.recoveringShards, Space: record.space,
		}
		if len(record.awaitedSince) > 0 {
			health.WaitDurations = map[topology.NodeID]time.Duration{}
		}
		for awaited, since := range record.awaitedSince {
			health.WaitDurations[awaited] = m.now - since
		}
		observation.Health[node] = health
	}
	return observation
}
