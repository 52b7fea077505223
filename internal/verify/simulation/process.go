package simulation

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// stateMachine is the production code that a process runs.
type stateMachine interface {
	Receive(from agent.Address, m *message.Message)
	// Flush returns the elapsed time at which it must be called again.
	Flush() time.Duration
}

// process is an agent or a writer with its monotonic clock: the unit of crashes and pauses.
type process struct {
	*simulation
	name    string
	address agent.Address
	// zone is the unit of partitions: the shard of an agent, or shardCount plus 0 or 1 for a writer.
	zone    int
	machine stateMachine
	// handleFault, if set, runs after the process has crashed or paused.
	handleFault func()

	isCrashed, isPaused bool
	deferredSteps       []func()

	// The clock read clockBase at the simulated time clockBaseTime, and advances clockRate times
	// as fast as simulated time.
	clockBase, clockBaseTime time.Duration
	clockRate                float64

	// nextFlushTime is the simulated time of the earliest scheduled Flush, or never.
	nextFlushTime time.Duration
	flushCallback func()
}

const never = time.Duration(1 << 62)

func (s *simulation) newProcess(name string, zone int) *process {
	p := &process{simulation: s, name: name, address: agent.Address(len(s.processes)), zone: zone}
	p.clockBase, p.clockBaseTime, p.clockRate = s.drawDuration(0, time.Hour), s.now, 1
	if s.areFaultsEnabled {
		_, p.clockRate = p.limitClockError(0, choose(s.scheduler, 1, 1, s.maxClockRate, 1/min(s.maxClockRate, 2)))
	}
	p.nextFlushTime, p.flushCallback = never, p.runFlush
	s.processes = append(s.processes, p)
	return p
}

// GetElapsed returns the monotonic clock of the process.
func (p *process) GetElapsed() time.Duration {
	return p.clockBase + time.Duration(float64(p.now-p.clockBaseTime)*p.clockRate)
}

// clockErrors limits the errors of the monotonic clocks of a seed.
type clockErrors int

const (
	anyClockErrors clockErrors = iota
	writersGainTime
	agentsGainTime
)

func (p *process) limitClockError(jump time.Duration, rate float64) (time.Duration, float64) {
	switch isAgent := p.zone < p.shardCount; {
	case p.clockErrors == anyClockErrors:
		return jump, rate
	case isAgent == (p.clockErrors == agentsGainTime):
		return jump, max(rate, 1)
	}
	return 0, min(rate, 1)
}

// adjustClock moves the clock forward by jump and sets its rate.
func (p *process) adjustClock(jump time.Duration, rate float64) {
	jump, rate = p.limitClockError(jump, rate)
	p.clockBase, p.clockBaseTime, p.clockRate = p.GetElapsed()+jump, p.now, rate
	p.requestFlush(0)
}

// runStep runs step now, or after the pause of the process, or never if it has crashed. A Flush
// follows, possibly after further steps.
func (p *process) runStep(step func()) {
	p.injectFault()
	switch {
	case p.isCrashed:
	case p.isPaused:
		p.deferredSteps = append(p.deferredSteps, step)
	default:
		step()
		if p.drawChance(p.lateFlushRate) {
			p.requestFlush(p.drawLatency())
		} else {
			p.flushMachine()
		}
	}
}

func (p *process) requestFlush(delay time.Duration) {
	if p.now+delay < p.nextFlushTime {
		p.nextFlushTime = p.now + delay
		p.schedule(delay, p.flushCallback)
	}
}

func (p *process) runFlush() {
	if p.now < p.nextFlushTime {
		return // An earlier Flush has replaced this one.
	}
	p.nextFlushTime = never
	if p.injectFault(); !p.isCrashed && !p.isPaused {
		p.flushMachine()
	}
}

// minTimerDelay bounds the number of Flush calls of a process whose clock runs fast.
const minTimerDelay = 100 * time.Microsecond

func (p *process) flushMachine() {
	if remaining := p.machine.Flush() - p.GetElapsed(); p.clockRate > 0 && remaining < time.Hour {
		p.requestFlush(max(time.Duration(float64(remaining)/p.clockRate)+1, minTimerDelay))
	}
}

func (p *process) injectFault() {
	rate := p.agentFaultRate
	if p.zone >= p.shardCount {
		rate = p.writerFaultRate
	}
	if p.isCrashed || p.isPaused || !p.drawFault(rate) {
		return
	}
	switch p.random.IntN(8) {
	case 0:
		p.countPath("fault: clock jumped")
		jump := p.drawDuration(0, p.maxClockJump)
		p.logEvent("%s FAULT clock jumps by %v", p.name, jump)
		p.adjustClock(jump, p.clockRate)
	case 1:
		p.countPath("fault: clock stopped")
		p.logEvent("%s FAULT clock stops", p.name)
		p.adjustClock(0, 0)
		p.schedule(p.drawLongDelay(p.maxDelay), func() { p.adjustClock(0, 1) })
	case 2, 3:
		p.crash()
	default:
		p.pause()
		p.schedule(choose(p.scheduler, p.drawLongDelay(p.maxDelay), p.drawDuration(0, p.maxDelay)), p.resume)
	}
}

func (p *process) crash() {
	p.countPath("fault: process crashed")
	p.logEvent("%s FAULT crashes", p.name)
	p.isCrashed, p.deferredSteps = true, nil
	if p.handleFault != nil {
		p.handleFault()
	}
}

// pause defers the steps of the process until resume. Its clock may or may not count the pause.
func (p *process) pause() {
	p.countPath("fault: process paused")
	p.logEvent("%s FAULT pauses", p.name)
	p.isPaused = true
	if p.drawFault(0.5) {
		p.adjustClock(0, 0)
	}
	if p.handleFault != nil {
		p.handleFault()
	}
}

// resume runs the deferred steps in a random order.
func (p *process) resume() {
	if !p.isPaused {
		return
	}
	p.logEvent("%s resumes", p.name)
	p.isPaused = false
	for _, step := range p.deferredSteps {
		p.schedule(p.drawDuration(0, time.Millisecond), func() { p.runStep(step) })
	}
	p.deferredSteps = nil
	if p.clockRate == 0 {
		p.adjustClock(0, 1)
	}
	p.requestFlush(p.drawLatency())
}
