package agent

import (
	"math/bits"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// These factors, times the duration of a pause that delays a write, are the least period of the pauses of its key.
// Conditional writes run one at a time, so pauses limit their rate. The others wait concurrently, and only accumulate.
const conditionalPauseFactor, unconditionalPauseFactor = 8, 3

// syncMember takes a Read through the steps of a synchronized round (V5).
type syncMember struct {
	read *readRequest
	// rootReply is the latest reply of the root. It names the current step.
	rootReply *message.SyncReply
	// report is the report that has no reply yet, or nil.
	report        *message.Message
	redirectCount int
	// pauseTs is the watermark above which the writes of the keys are paused, or 0.
	pauseTs        hlc.Timestamp
	pausedAt       time.Duration
	pausedPrepares []*task
	// deferredUntil is the end of the wait in waitForPauseInterval, or 0.
	deferredUntil time.Duration
	// isReading means that the Read or ReadAt of the current step is in progress.
	isReading bool
}

func (a *Agent) newSyncMember(read *readRequest) *syncMember {
	m := &syncMember{read: read, rootReply: &message.SyncReply{}}
	read.hasWaited = true
	a.scheduleAfter(a.getSyncTimeout(), m.handleTimeout)
	return m
}

// handleTimeout lets a pause that began late last for three quarters of the timeout. A canceled round has delayed the writes in vain.
func (m *syncMember) handleTimeout() {
	if m.pauseTs != 0 {
		a := m.read.agent
		//mutation:V5.latePause false
		if remaining := m.pausedAt + a.getSyncTimeout()*3/4 - a.now; remaining > 0 {
			a.scheduleAfter(remaining, m.cancelRound)
			return
		}
	}
	m.cancelRound()
}

// getSyncTimeout leaves a request half of its time for the ordinary Read that follows a cancellation.
func (a *Agent) getSyncTimeout() time.Duration {
	return (a.config.RequestTimeout + a.getTimeoutExtension()) / 2
}

// runStep starts the current step, and reports whether that executes the request as a Read or ReadAt.
func (m *syncMember) runStep() bool {
	r := m.read
	if m.isReading || m.report != nil {
		return m.isReading
	}
	switch m.rootReply.Step {
	case message.SyncStep_SYNC_LOAD:
		//mutation:V5.interval true 2 of 2
		if r.waitForLoads() && m.waitForPauseInterval() {
			m.sendReport(0)
		}
	case message.SyncStep_SYNC_PAUSE:
		m.pauseWrites()
		m.sendReport(m.pauseTs)
	case message.SyncStep_SYNC_READ_AT:
		m.startRead(m.rootReply.SnapshotTs)
	default:
		m.startRead(0)
	}
	return m.isReading
}

// startRead executes the request as if it arrived now, with snapshotTs.
func (m *syncMember) startRead(snapshotTs hlc.Timestamp) {
	r, a := m.read, m.read.agent
	m.isReading, a.flushTs = true, a.clock.Tick()
	r.phase, r.snapshotTs, r.reply, r.arrivalCheckCount = readLoading, snapshotTs, nil, a.startedCheckCount
	r.isChecking, r.isPassed = false, false
}

// finishRead takes the confirmed reply of startRead, and reports whether that goes to the reader.
func (m *syncMember) finishRead() bool {
	reply := m.read.reply.GetReadReply()
	if m.isReading = false; reply == nil || m.rootReply.Step == message.SyncStep_SYNC_CANCEL {
		return true
	}
	if m.rootReply.Step == message.SyncStep_SYNC_READ {
		//mutation:V5.snapshotTs replace max(reply.ValidUntilTs, reply.MinSnapshotTs) => 0
		m.sendReport(max(reply.ValidUntilTs, reply.MinSnapshotTs))
		return false
	}
	reply.IsSynchronized, reply.MinSnapshotTs, reply.ReadTs = true, m.rootReply.SnapshotTs, m.rootReply.WatermarkTs
	return true
}

// newReport returns the report of the current step.
func (m *syncMember) newReport(timestamp hlc.Timestamp) *message.Message {
	a, member := m.read.agent, m.read.body.SyncMember
	a.lastQueryID++
	return &message.Message{Shard: member.RootShard, RequestId: a.lastQueryID, Clock: a.clock.Read(), Body: &message.Message_SyncReport{
		SyncReport: &message.SyncReport{Member: member, Step: m.rootReply.Step, Incarnation: m.rootReply.Incarnation, Owner: a.config.Owner, Timestamp: timestamp},
	}}
}

// sendReport reports the current step until the root answers.
func (m *syncMember) sendReport(timestamp hlc.Timestamp) {
	r := m.read
	r.blockingKey, r.blockingShard = "", r.agent.config.Shard
	m.report = m.newReport(timestamp)
	r.agent.syncReporters[m.report.RequestId] = m
	r.agent.transmitSyncReport(m.report.RequestId, 0)
}

// transmitSyncReport backs off while round trips are slow: each copy then lengthens the queue of the root, and its reply that of this node.
func (a *Agent) transmitSyncReport(requestID uint64, retryCount int) {
	if m := a.syncReporters[requestID]; m != nil {
		a.environment.SendRequest(m.report, retryCount > 0)
		timeout := a.config.RetryInterval
		if !a.isFast(a.queryRoundTrip) {
			timeout = a.getRetransmissionTimeout(0, retryCount)
		}
		a.scheduleAfter(timeout, func() { a.transmitSyncReport(requestID, retryCount+1) })
	}
}

func (a *Agent) handleSyncFailure(requestID uint64, failure *message.Failure) {
	if m := a.syncReporters[requestID]; m != nil && failure.GetOwnerNode() != 0 && m.redirectCount < maxQueryRedirects {
		m.redirectCount++
		a.environment.SendRequest(m.report, false)
	}
}

func (a *Agent) handleSyncReply(requestID uint64, reply *message.SyncReply) {
	m := a.syncReporters[requestID]
	if m == nil || reply.GetStep() <= m.rootReply.Step || reply.Step > message.SyncStep_SYNC_CANCEL || reply.SnapshotTs > hlc.MaxValid {
		return
	}
	if reply.Step == message.SyncStep_SYNC_READ_AT && reply.Owner != a.config.Owner { // V1: the watermark is that of another agent.
		reply = &message.SyncReply{Step: message.SyncStep_SYNC_CANCEL}
	}
	a.clock.Observe(reply.SnapshotTs)
	m.enterStep(reply)
}

func (m *syncMember) enterStep(reply *message.SyncReply) {
	a := m.read.agent
	if m.report != nil {
		delete(a.syncReporters, m.report.RequestId)
	}
	if m.report, m.rootReply = nil, reply; reply.Step >= message.SyncStep_SYNC_READ_AT {
		m.resumeWrites()
	}
	a.wakeTask(&m.read.task)
}

// cancelRound makes the request an ordinary Read, unless it has its snapshot. If the report is lost, the other members time out.
func (m *syncMember) cancelRound() {
	if m.rootReply.Step >= message.SyncStep_SYNC_READ_AT {
		return
	}
	m.read.agent.countPath(pathSyncCanceled)
	m.enterStep(&message.SyncReply{Step: message.SyncStep_SYNC_CANCEL})
	m.read.agent.environment.SendRequest(m.newReport(0), false)
}

// releaseResources also drops the request, so that the timer of cancelRound does not keep its reply in memory.
func (m *syncMember) releaseResources() {
	m.cancelRound()
	m.read = nil
}

// waitForPauseInterval reports whether the member may start its round. It waits once, until the nextPauseAt of its keys. No member
// of the round pauses a key meanwhile, and the rounds that waited for one key then run concurrently.
func (m *syncMember) waitForPauseInterval() bool {
	a := m.read.agent
	if m.deferredUntil == 0 {
		for _, pin := range m.read.pins {
			m.deferredUntil = max(m.deferredUntil, pin.key.nextPauseAt)
		}
		if m.deferredUntil > a.now {
			a.scheduleAfter(m.deferredUntil-a.now, func() {
				if m.read != nil {
					a.wakeTask(&m.read.task)
				}
			})
		}
	}
	return m.deferredUntil <= a.now
}

// startPauseInterval defers the next pauses of k, unless they are deferred already. A deferred round keeps a third of its timeout.
// The interval ends at a multiple of a power of two on the clock. The rounds that waited for different keys then also run concurrently.
func (a *Agent) startPauseInterval(k *keyState, factor time.Duration) {
	if k.nextPauseAt > a.now || k.lastPauseDuration == 0 {
		return
	}
	period := hlc.Timestamp(1) << bits.Len64(hlc.ConvertDuration(min(factor*k.lastPauseDuration, a.getSyncTimeout()/3)))
	//mutation:V5.alignedInterval replace a.clock.Read()|(period-1) => a.clock.Read()+period
	k.nextPauseAt = a.now + a.clock.GetTimeUntil(a.clock.Read()|(period-1))
}

func (m *syncMember) pauseWrites() {
	m.pauseTs, m.pausedAt = m.read.agent.clock.Tick(), m.read.agent.now
	for _, pin := range m.read.pins {
		pin.key.pausingMembers = append(pin.key.pausingMembers, m)
	}
}

func (m *syncMember) resumeWrites() {
	if m.pauseTs == 0 {
		return
	}
	for _, pin := range m.read.pins {
		pin.key.pausingMembers = removeElement(pin.key.pausingMembers, m)
		pin.key.lastPauseDuration = m.read.agent.now - m.pausedAt
	}
	m.pauseTs = 0
	m.read.agent.wakeTasks(&m.pausedPrepares)
}

// waitForWritePauses reports whether the pauses that began before the Prepare executed have ended. Later ones do not delay it.
func (r *prepareRequest) waitForWritePauses() bool {
	for index := range r.keys {
		key := &r.keys[index]
		//mutation:V5.laterPauses true 3 of 3
		if members := key.key.pausingMembers; key.version != nil && len(members) > 0 && members[0].pauseTs <= r.executedTs {
			r.agent.countPath(pathWritePaused)
			factor := time.Duration(unconditionalPauseFactor)
			if r.body.HasConditions {
				factor = conditionalPauseFactor
			}
			r.agent.startPauseInterval(key.key, factor)
			r.hasWaited, members[0].pausedPrepares = true, append(members[0].pausedPrepares, &r.task)
			return false
		}
	}
	return true
}
