package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// event is a callback that runs at a simulated time. Events with equal times run in the order in
// which they were scheduled.
type event struct {
	time     time.Duration
	sequence uint64
	callback func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// scheduler holds the simulated time, the event queue and the only random source of one seed.
type scheduler struct {
	random *rand.Rand
	now    time.Duration
	// sequence increases with every scheduled event and every call of nextSequence. It orders
	// occurrences in real time.
	sequence uint64
	// events is a binary heap. container/heap would allocate for every event.
	events     []event
	eventCount uint64
	// progress lets another goroutine see that events are running.
	progress *atomic.Uint64
	// areFaultsEnabled is false after the fault phase.
	areFaultsEnabled bool
	trace            io.Writer
	pathCounts       map[string]uint64
	violation        *Violation
}

func newScheduler(seed uint64, pathCounts map[string]uint64) *scheduler {
	return &scheduler{
		random:     rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)),
		events:     make([]event, 0, 128),
		pathCounts: pathCounts,
		progress:   new(atomic.Uint64),
	}
}

func (s *scheduler) nextSequence() uint64 {
	s.sequence++
	return s.sequence
}

func (s *scheduler) schedule(delay time.Duration, callback func()) {
	added := event{time: s.now + delay, sequence: s.nextSequence(), callback: callback}
	s.events = append(s.events, added)
	index := len(s.events) - 1
	for index > 0 && added.isBefore(&s.events[(index-1)/2]) {
		s.events[index] = s.events[(index-1)/2]
		index = (index - 1) / 2
	}
	s.events[index] = added
}

func (s *scheduler) runNextEvent() {
	first, count := s.events[0], len(s.events)-1
	moved := s.events[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if !s.events[child].isBefore(&moved) {
			break
		}
		s.events[index] = s.events[child]
		index = child
	}
	s.events[index] = moved
	s.events = s.events[:count]
	s.now = first.time
	s.eventCount++
	s.progress.Add(1)
	first.callback()
}

// maxEventCount bounds one seed, so that a livelock in which time does not advance is reported.
const maxEventCount = 1_000_000

// runFor runs the events of the next duration, or stops at the first violation.
func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for s.violation == nil && len(s.events) > 0 && s.events[0].time <= end {
		if s.runNextEvent(); s.eventCount > maxEventCount {
			s.reportViolation("livelock", "the event count exceeds %d", maxEventCount)
		}
	}
	if s.violation == nil {
		s.now = end
	}
}

// reportViolation keeps the first violation of the seed.
func (s *scheduler) reportViolation(kind, format string, arguments ...any) {
	if s.violation == nil {
		s.violation = &Violation{Kind: kind, Detail: fmt.Sprintf(format, arguments...)}
		s.logEvent("VIOLATION %s: %s", kind, s.violation.Detail)
	}
}

func (s *scheduler) countPath(name string) { s.pathCounts[name]++ }

// isTracing lets a frequent caller of logEvent skip the construction of its arguments.
func (s *scheduler) isTracing() bool { return s.trace != nil }

func (s *scheduler) logEvent(format string, arguments ...any) {
	if s.isTracing() {
		fmt.Fprintf(s.trace, "%9.3f %s\n", s.now.Seconds()*1000, fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *scheduler) drawFault(probability float64) bool {
	return s.areFaultsEnabled && s.drawChance(probability)
}

// drawDuration returns a uniformly distributed duration in [low, high].
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(max(high-low, 0))+1))
}

// drawLatency returns the delay of one message that no fault affects.
func (s *scheduler) drawLatency() time.Duration {
	return s.drawDuration(50*time.Microsecond, 600*time.Microsecond)
}

// drawLongDelay returns a delay up to limit. Delays of a few latencies are the most frequent.
func (s *scheduler) drawLongDelay(limit time.Duration) time.Duration {
	return s.drawDuration(time.Millisecond/2, choose(s, 3*time.Millisecond, 3*time.Millisecond, 12*time.Millisecond, limit))
}

func choose[T any](s *scheduler, values ...T) T { return values[s.random.IntN(len(values))] }

func chooseMilliseconds(s *scheduler, values ...time.Duration) time.Duration {
	return choose(s, values...) * time.Millisecond
}
