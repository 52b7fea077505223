package main

import (
	"reflect"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/sequencer"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// process is the part of the environment that agents and writers have in common.
type process struct {
	*machine
	cluster *cluster
	address agent.Address
	// receiveMessage passes a message to the state machine. runTimers returns the time of its next call.
	receiveMessage func(from agent.Address, m *message.Message)
	runTimers      func() time.Duration
	timerAt        time.Duration
	// lastArrivals keeps the order of the messages to each process, as a connection does.
	lastArrivals map[agent.Address]time.Duration
	// messageCounts counts the measured messages that the process has sent or received, by kind.
	messageCounts map[string]float64
}

func newProcess(c *cluster, m *machine, address int) process {
	return process{
		machine: m, cluster: c, address: agent.Address(address), timerAt: writer.Never,
		lastArrivals: map[agent.Address]time.Duration{}, messageCounts: map[string]float64{},
	}
}

func (p *process) GetElapsed() time.Duration { return p.now }
func (p *process) GetRandom() uint64         { return p.random.Uint64() }

func (p *process) isMeasuring() bool {
	return p.now >= p.cluster.startTime && p.now < p.cluster.endTime
}

func (p *process) SendRequest(request *message.Message, _ bool) {
	if p.isMeasuring() {
		p.requestCounts[getMessageKind(request)]++
	}
	if request.GetTicket() != nil && request.Shard == sequencer.RootShard && p.cluster.isSequencerCutOff(p.now) {
		return
	}
	p.sendMessage(&p.cluster.shards[request.Shard].process, request)
}

func getMessageKind(m *message.Message) string {
	switch {
	case m.GetRead().GetSnapshotTs() != 0:
		return "ReadAt"
	case m.GetRead().GetSyncMember() != nil:
		return "synchronized Read"
	case m.GetFailure() != nil:
		return "Failure " + m.GetFailure().Reason.String()
	case m.GetPrepare().GetIsValidation():
		return "repeated Prepare"
	}
	return reflect.TypeOf(m.Body).Elem().Name()[len("Message_"):]
}

// sendMessage encodes m, since its sender may modify it while another thread runs target.
func (p *process) sendMessage(target *process, m *message.Message) {
	if p.cluster.isCutOff(p, p.now) || p.cluster.isCutOff(target, p.now) {
		return
	}
	encoded, _ := m.MarshalVT() // It has no failing case.
	isMeasured, kind := p.isMeasuring(), getMessageKind(m)
	if isMeasured {
		p.counts[countMessages]++
		p.messageCounts[kind]++
	}
	hopCount := p.cluster.countHops(p.machine, target.machine)
	if m.GetTicket() != nil || m.GetTicketReply() != nil { // They use no relay.
		hopCount = min(hopCount, 1)
	}
	latency := p.cluster.drawHopLatency(p.machine, target.machine, hopCount)
	arrivalTime := max(p.lastArrivals[target.address], p.now+latency)
	p.lastArrivals[target.address] = arrivalTime
	p.busyUntil = max(p.busyUntil, p.now) + p.messageCost
	deliver := func() {
		received := &message.Message{}
		if err := received.UnmarshalVT(encoded); err != nil {
			panic(err)
		}
		if isMeasured {
			target.messageCounts[kind]++
		}
		target.receiveMessage(p.address, received)
	}
	p.scheduleOn(target.machine, arrivalTime, func() { target.queueWork(target.messageCost, deliver) })
}

func (p *process) flushStateMachine() {
	if deadline := p.runTimers(); deadline < p.timerAt {
		p.timerAt = deadline
		p.scheduleAfter(max(deadline-p.now, 0), func() {
			if p.timerAt == deadline {
				p.timerAt = writer.Never
				p.flushStateMachine()
			}
		})
	}
}
