package accounting

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/timecounters"
)

// The counters that a benchmark adds to a timecounters.Sample. Requests counts the calls of a client.
const (
	Requests      = "requests"
	Frames        = "frames"
	DroppedFrames = "dropped_frames"
	// CPU is the user and system time of a node, which releases before 0.5.1 report too.
	CPU = "cpu_seconds"
)

// The names in Machine.Gauges.
const (
	Leaders          = "leaders"
	PendingRequests  = "pending_requests"
	HottestKeyWrites = "hottest_key_writes_per_second"
	HottestKeyReads  = "hottest_key_reads_per_second"
)

// Machine collects the measurements of one process, and of the cores that it may use, in one timed run. Fields are exported for encoding/gob.
type Machine struct {
	Name string
	// Host is equal for the processes of one computer.
	Host string
	// NodeID is 0 for a client.
	NodeID uint32
	Cores  []uint32
	// Deltas has the growth of each counter in the intervals that were measured.
	Deltas map[string]float64
	// Gauges has the samples of the values that are no counters.
	Gauges map[string][]float64

	RestartCount, FailedPollCount, EndedLeadershipCount int
	SlowestPoll, RoundTrip                              time.Duration
	// Calls are those that a client has sampled.
	Calls []Call

	previous      timecounters.Sample
	previousRunID int64
}

// NewMachine returns a Machine without samples.
func NewMachine(name, host string) *Machine {
	return &Machine{Name: name, Host: host, Deltas: map[string]float64{}, Gauges: map[string][]float64{}}
}

// AddSample adds the interval since the previous sample, unless the process has restarted, which changes runID, or has moved to other cores.
func (m *Machine) AddSample(sample timecounters.Sample, runID int64) {
	switch {
	case m.previous.Values == nil:
	case runID != m.previousRunID:
		m.RestartCount++
	case slices.Equal(sample.Cores, m.Cores):
		for name, value := range sample.Values {
			m.Deltas[name] += max(value-m.previous.Values[name], 0) // Reopening a disk resets its counters.
		}
	}
	m.previous, m.previousRunID, m.Cores = sample, runID, sample.Cores
}

// AddGauge adds one sample of a value that is no counter.
func (m *Machine) AddGauge(name string, value float64) {
	m.Gauges[name] = append(m.Gauges[name], value)
}

// IsMeasured reports whether any interval has been added.
func (m *Machine) IsMeasured() bool { return m.Deltas[timecounters.Elapsed] > 0 }

// GetRate returns the growth of a counter per measured second.
func (m *Machine) GetRate(name string) float64 {
	return divideOrZero(m.Deltas[name], m.Deltas[timecounters.Elapsed])
}

func (m *Machine) getCPUSeconds() float64 {
	return cmp.Or(m.Deltas[timecounters.User]+m.Deltas[timecounters.System], m.Deltas[CPU])
}

// The shares of the time of a machine's cores.
const (
	shareUser         = "Computing: user time without GC"
	shareGC           = "Computing: GC"
	shareSystem       = "Sending: system time, also of disk calls"
	shareInterrupts   = "Sending: interrupts"
	shareOthers       = "Other processes, such as a tunnel"
	shareSteal        = "Stolen by the host"
	shareDisk         = "Idle while a thread waits for the disk"
	shareIdle         = "Idle otherwise"
	shareUnattributed = "Unattributed"
)

var shareNames = []string{shareUser, shareGC, shareSystem, shareInterrupts, shareOthers, shareSteal, shareDisk, shareIdle, shareUnattributed}

// computeShares returns percentages that add up to 100, or nil if the cores were not measured. The kernel samples the times of
// cores at ticks, so the unattributed share can be negative.
func (m *Machine) computeShares() map[string]float64 {
	if !m.IsMeasured() || len(m.Cores) == 0 {
		return nil
	}
	user, system := m.getCorePercent(timecounters.User), m.getCorePercent(timecounters.System)
	collector := min(m.getCorePercent(timecounters.GC), user)
	// The system time of a process may include the interrupts that ran during it.
	foreign := max(m.getCorePercent(timecounters.CoreBusy)-user-system, 0)
	interrupts := min(m.getCorePercent(timecounters.CoreInterrupts), foreign)
	steal, disk, idle := m.getCorePercent(timecounters.CoreSteal), m.getCorePercent(timecounters.CoreIOWait), m.getCorePercent(timecounters.CoreIdle)
	return map[string]float64{
		shareUser: user - collector, shareGC: collector, shareSystem: system, shareInterrupts: interrupts, shareOthers: foreign - interrupts,
		shareSteal: steal, shareDisk: disk, shareIdle: idle, shareUnattributed: 100 - user - system - foreign - steal - disk - idle,
	}
}

func (m *Machine) getCorePercent(name string) float64 {
	return divideOrZero(100*m.GetRate(name), float64(len(m.Cores)))
}
