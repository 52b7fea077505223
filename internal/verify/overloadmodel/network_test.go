package overloadmodel

import (
	"math/rand/v2"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// tickDuration is the resolution of the model. The events of one tick share the wake-ups of the event loops.
	tickDuration = 4 * time.Millisecond
	meanHop      = 8 * time.Millisecond
	nodesPerCell = 4
	// loadScale is the ratio of a real node's request rate to that of a modelled one. Tickets and throttle reports
	// have their real rates, so they cost that much less than other messages.
	loadScale = 12
)

// scheduler runs callbacks on one goroutine, each at the first tick after its time.
type scheduler struct {
	origin time.Time

	mutex    sync.Mutex
	random   *rand.Rand
	nextTick int64
	events   map[int64][]func()
}

func (s *scheduler) getElapsed() time.Duration { return time.Since(s.origin) }

// addEvent requires s.mutex.
func (s *scheduler) addEvent(eventTime time.Duration, callback func()) {
	tick := max(int64((eventTime+tickDuration/2)/tickDuration), s.nextTick)
	s.events[tick] = append(s.events[tick], callback)
}

// scheduleAfterHops runs callback after delay and hopCount hops, half of whose mean is exponentially distributed.
func (s *scheduler) scheduleAfterHops(delay time.Duration, hopCount int, callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range hopCount {
		delay += meanHop/2 + time.Duration(s.random.ExpFloat64()*float64(meanHop/2))
	}
	s.addEvent(s.getElapsed()+delay, callback)
}

// runTick waits for the next tick, and runs its events.
func (s *scheduler) runTick() {
	time.Sleep(time.Duration(s.nextTick)*tickDuration - s.getElapsed())
	for {
		s.mutex.Lock()
		events := s.events[s.nextTick]
		if delete(s.events, s.nextTick); len(events) == 0 {
			s.nextTick++
			s.mutex.Unlock()
			return
		}
		s.mutex.Unlock()
		for _, callback := range events {
			callback()
		}
	}
}

// processor serves the input of one node in arrival order. The mutex of the scheduler guards it.
type processor struct {
	// unitCost is the time for a message. unitCount sums the weights of all work.
	unitCost, busyUntil time.Duration
	unitCount           float64
}

// queueWork runs callback once p has finished the earlier work, and weight further units.
func (s *scheduler) queueWork(p *processor, weight float64, callback func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.unitCount += weight
	if p.busyUntil = max(p.busyUntil, s.getElapsed()) + time.Duration(weight*float64(p.unitCost)); callback != nil {
		s.addEvent(p.busyUntil, callback)
	}
}

func isTicket(m *message.Message) bool { return m.GetTicket() != nil || m.GetTicketReply() != nil }

func getWeight(m *message.Message) float64 {
	if isTicket(m) || m.GetThrottleReport() != 0 {
		return 1.0 / loadScale
	}
	return 1
}

// findRelay returns the node of target's cell through which origin reaches it, or nil for a direct path.
func (c *cluster) findRelay(origin, target *process) *process {
	cellIndex := target.index / nodesPerCell
	relay := c.processes[cellIndex*nodesPerCell+origin.index%nodesPerCell]
	if relay == target || origin.index/nodesPerCell == cellIndex {
		return nil
	}
	return relay
}

// sendMessage charges the sender, the relay and the receiver. A reply returns on the path of its request.
func (p *process) sendMessage(receiver *process, m *message.Message) {
	const relayWeight = 0.25
	c, weight := p.cluster, getWeight(m)
	c.queueWork(&p.processor, weight, nil)
	deliver := func() { c.queueWork(&receiver.processor, weight, func() { receiver.receiveMessage(p, m) }) }
	origin, target := p, receiver
	if message.IsReply(m) {
		origin, target = receiver, p
	}
	if weight == 1 {
		c.messageCount.Add(1)
	}
	if relay := c.findRelay(origin, target); relay != nil && !isTicket(m) {
		c.scheduleAfterHops(0, 1, func() {
			c.queueWork(&relay.processor, relayWeight*weight, func() { c.scheduleAfterHops(0, 1, deliver) })
		})
	} else {
		c.scheduleAfterHops(0, 1, deliver)
	}
}
