package agenthost

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

const noDeadline = time.Duration(math.MaxInt64)

// event is a call to run on the loop, or else a message for the agent of target.
type event struct {
	call    func()
	target  *slot
	from    agent.Address
	message *message.Message
}

// loopSet is a set of loop indexes. Posting a batch collects the loops to wake in one, so that a
// loop does not start on half of the batch.
type loopSet uint64

func (h *Host) wakeLoops(loops *loopSet) {
	for ; *loops != 0; *loops &= *loops - 1 {
		h.loops[bits.TrailingZeros64(uint64(*loops))].signalEvents()
	}
}

// loop is one goroutine that runs several agents. Each iteration handles all queued events, flushes
// each agent that received one or whose deadline has passed. The loop then flushes the outbox.
type loop struct {
	host          *Host
	index         int
	wakeups       chan struct{}
	assignedCount int

	inboxMutex sync.Mutex
	inbox      []event
	inboxBytes agent.Backlog

	// Only the loop's goroutine uses the remaining fields.
	outbox         Outbox
	events         []event
	slots          []*slot
	touchedSlots   []*slot
	pendingWakeups loopSet
	elapsed        time.Duration
	// nextDeadline is at most the deadline of every slot.
	nextDeadline time.Duration
}

func newLoop(host *Host, index int) *loop {
	return &loop{host: host, index: index, wakeups: make(chan struct{}, 1), outbox: host.config.NewOutbox(), nextDeadline: noDeadline}
}

// signalEvents makes the loop handle the queued events, at once or in the next round.
func (l *loop) signalEvents() {
	if !l.host.pacer.isActive.Load() {
		signalChannel(l.wakeups)
	}
}

// postCall queues call regardless of the bounds of the inbox. The number of calls is bounded by
// the store requests in flight.
func (l *loop) postCall(call func()) {
	l.inboxMutex.Lock()
	l.inbox = append(l.inbox, event{call: call})
	l.inboxMutex.Unlock()
	l.signalEvents()
}

// postMessage queues m unless the inbox is full. The caller must wake pendingWakeups.
func (l *loop) postMessage(target *slot, from agent.Address, m *message.Message, pendingWakeups *loopSet) bool {
	limitFactor := 2
	switch m.Body.(type) {
	case *message.Message_Read, *message.Message_Prepare, *message.Message_Begin:
		limitFactor = 1
	}
	size := m.SizeVT()
	config := &l.host.config
	l.inboxMutex.Lock()
	defer l.inboxMutex.Unlock()
	if len(l.inbox) >= limitFactor*config.MaxInboxMessages || l.inboxBytes.GetClassBytes(size) >= limitFactor*config.MaxInboxBytes {
		return false
	}
	l.inbox = append(l.inbox, event{target: target, from: from, message: m})
	l.inboxBytes.AddItem(size)
	*pendingWakeups |= 1 << l.index
	return true
}

func (l *loop) runIterations(ctx context.Context) {
	timer := time.NewTimer(noDeadline)
	defer timer.Stop()
	timerDeadline := noDeadline
	for {
		select {
		case <-l.wakeups:
		case <-timer.C:
			timerDeadline = noDeadline
		case <-ctx.Done():
			return
		}
		l.runIteration()
		if l.host.pacer.isActive.Load() {
			l.runIteration() // A read of the store's cache has completed inside the first.
		}
		l.finishRound()
		if l.nextDeadline < timerDeadline && !l.host.pacer.isActive.Load() {
			timerDeadline = l.nextDeadline
			timer.Reset(timerDeadline - time.Since(l.host.startTime))
		}
	}
}

func (l *loop) runIteration() {
	l.inboxMutex.Lock()
	l.events, l.inbox, l.inboxBytes = l.inbox, l.events[:0], agent.Backlog{}
	l.inboxMutex.Unlock()
	l.elapsed = time.Since(l.host.startTime)
	messageCount := 0
	for _, event := range l.events {
		if event.call != nil {
			event.call()
		} else {
			messageCount++
			event.target.receiveMessage(event.from, event.message)
		}
	}
	clear(l.events)
	l.host.countMessages(messageCount, l.elapsed)
	if l.nextDeadline <= l.elapsed {
		l.nextDeadline = noDeadline
		for _, slot := range l.slots {
			if slot.deadline <= l.elapsed {
				slot.markTouched()
			} else {
				l.nextDeadline = min(l.nextDeadline, slot.deadline)
			}
		}
	}
	for _, slot := range l.touchedSlots {
		slot.flushAgent()
		l.nextDeadline = min(l.nextDeadline, slot.deadline)
	}
	l.touchedSlots = l.touchedSlots[:0]
	l.host.wakeLoops(&l.pendingWakeups)
}

func (l *loop) sendReply(to agent.Address, reply *message.Message) {
	switch {
	case reply == nil:
	case to&localAddressBit != 0:
		l.host.postReply(int(to&^localAddressBit), reply, &l.pendingWakeups)
	default:
		l.outbox.SendReply(to, reply)
	}
}

func (l *loop) addSlot(added *slot) {
	l.slots = append(l.slots, added)
	added.createAgent()
}

func (l *loop) removeSlot(removed *slot) {
	l.slots = slices.DeleteFunc(l.slots, func(other *slot) bool { return other == removed })
	removed.agent, removed.deadline = nil, noDeadline
}

func (l *loop) getStatuses() []AgentStatus {
	statuses := make([]AgentStatus, len(l.slots))
	for index, slot := range l.slots {
		statuses[index] = AgentStatus{Shard: slot.shard, ReplacementCount: slot.replacementCount, LastError: slot.lastError}
		if slot.agent != nil {
			statuses[index].IsReady, statuses[index].Statistics = slot.agent.IsReady(), slot.agent.GetStatistics()
		}
	}
	return statuses
}
