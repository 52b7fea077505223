package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// memberTimeout is the silence after which the leader goes on without a process.
	memberTimeout   = 10 * time.Second
	hubPollInterval = 20 * time.Millisecond
	maxMovedTokens  = 16
)

type stepKind uint8

const (
	stepPreload stepKind = iota + 1
	stepLoad
	stepSettle
	stepReadBack
	stepExit
	stepExitAndCheck
)

// Step is work that the processes of a distributed run start together. The types in this file are
// exported for net/rpc.
type Step struct {
	Number int
	Kind   stepKind
	// Members are the indexes of the processes that take part, in ascending order.
	Members []int

	// These apply to stepLoad. Phase.Rate is shared among Members, and the window starts at StartTime,
	// which is a time of the leader's clock.
	Phase     Phase
	StartTime time.Time
	Warmup    time.Duration
	// SampledFraction is 0 without time accounting.
	SampledFraction float64
}

// JoinRequest introduces a process that has just started, or started again.
type JoinRequest struct{ Index, ProcessCount int }

// StepRequest asks for the first step after LastNumber in which process Index takes part.
type StepRequest struct{ Index, LastNumber int }

// StepReport carries the progress of one process in one step.
type StepReport struct {
	Index, Number int
	Delta         *meterDelta
	// CPUSeconds is the time used in the window since the previous report, over ElapsedSeconds.
	CPUSeconds, ElapsedSeconds float64

	// Times is set in the last report of a step with a SampledFraction.
	Times *ClientTimes

	IsFinished bool
	Error      string
	Violations []string
}

// Heartbeat shows that a process is alive, and offers sessions to the next one.
type Heartbeat struct {
	Index  int
	Tokens []MovedToken
}

// HeartbeatReply carries what changes during the step with the given Number.
type HeartbeatReply struct {
	Number         int
	ShouldStop     bool
	AffectedShards []int
	Tokens         []MovedToken
}

// MovedToken is a session on its way to another process.
type MovedToken struct {
	Token     jubilee.Token
	Mark      history.Mark
	MoveCount int
}

// Hub is the service that process 0 offers to all processes, itself included. No transaction passes
// through it.
type Hub struct {
	ctx       context.Context
	logf      func(format string, arguments ...any)
	config    workload.Config
	startTime time.Time

	violations violationList

	mutex         sync.Mutex
	lastSeenTimes []time.Time
	// joinDurations has the time from startTime to the first heartbeat of each process.
	joinDurations map[int]time.Duration
	inboxes       [][]MovedToken
	current       *stepState
}

// stepState is the leader's view of the current step. Hub.mutex guards it.
type stepState struct {
	Step
	pending map[int]bool
	// durations has the time from beganAt to the end of each member that has finished.
	beganAt     time.Time
	durations   map[int]time.Duration
	clientTimes map[int]*ClientTimes
	// lost lists the members that died or failed in the step, and errs has the reasons.
	lost []int
	errs []error

	meter          *meter
	shouldStop     bool
	affectedShards map[int]bool
	cpuSeconds     float64
	// recentCores has the latest CPU use of each pending member.
	recentCores map[int]float64
}

func newHub(ctx context.Context, config workload.Config, logf func(string, ...any)) *Hub {
	return &Hub{
		ctx: ctx, logf: logf, config: config, startTime: time.Now(), current: &stepState{}, joinDurations: map[int]time.Duration{},
		lastSeenTimes: make([]time.Time, config.ProcessCount), inboxes: make([][]MovedToken, config.ProcessCount),
	}
}

// getReferenceTime follows the monotonic clock, so a step of the system clock does not affect it.
func (h *Hub) getReferenceTime() time.Time { return h.startTime.Add(time.Since(h.startTime)) }

// GetTime returns the time of the reference clock.
func (h *Hub) GetTime(_ int, now *time.Time) error {
	*now = h.getReferenceTime()
	return nil
}

// Join returns the workload of the run. A process that starts again takes part from the next step on.
func (h *Hub) Join(request JoinRequest, config *workload.Config) error {
	if request.ProcessCount != h.config.ProcessCount {
		return fmt.Errorf("process count %d differs from the count %d of process 0", request.ProcessCount, h.config.ProcessCount)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dropMember(request.Index, errors.New("it started again"))
	h.lastSeenTimes[request.Index], *config = time.Time{}, h.config
	return nil
}

func (h *Hub) dropMember(index int, cause error) {
	if step := h.current; step.pending[index] {
		h.logf("process %d is lost: %v", index, cause)
		delete(step.pending, index)
		delete(step.recentCores, index)
		step.lost, step.errs = append(step.lost, index), append(step.errs, fmt.Errorf("process %d: %w", index, cause))
	}
}

// GetStep waits for the requested step.
func (h *Hub) GetStep(request StepRequest, step *Step) error {
	return h.waitUntil(h.ctx, func() bool {
		*step = h.current.Step
		return step.Number > request.LastNumber && h.current.pending[request.Index]
	})
}

// waitUntil calls isDone with the mutex held, until it returns true.
func (h *Hub) waitUntil(ctx context.Context, isDone func() bool) error {
	for {
		h.mutex.Lock()
		hasEnded := isDone()
		h.mutex.Unlock()
		if hasEnded {
			return nil
		}
		if err := wait.ForDuration(ctx, hubPollInterval); err != nil {
			return err
		}
	}
}

// ReportStep adds report to the current step.
func (h *Hub) ReportStep(report StepReport, _ *bool) error {
	for _, violation := range report.Violations {
		h.violations.add(errors.New(violation))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	step := h.current
	if report.Number != step.Number || !step.pending[report.Index] {
		return nil
	}
	if report.Delta != nil {
		step.meter.addDelta(report.Delta)
	}
	if step.cpuSeconds += report.CPUSeconds; report.ElapsedSeconds > 0 {
		step.recentCores[report.Index] = report.CPUSeconds / report.ElapsedSeconds
	}
	if report.Error != "" {
		h.dropMember(report.Index, errors.New(report.Error))
	} else if report.IsFinished {
		step.durations[report.Index], step.clientTimes[report.Index] = time.Since(step.beganAt), report.Times
		delete(step.pending, report.Index)
	}
	return nil
}

// SendHeartbeat passes the tokens of each process to the one with the next index.
func (h *Hub) SendHeartbeat(heartbeat Heartbeat, reply *HeartbeatReply) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastSeenTimes[heartbeat.Index] = time.Now(); h.joinDurations[heartbeat.Index] == 0 {
		h.joinDurations[heartbeat.Index] = time.Since(h.startTime)
	}
	step := h.current
	*reply = HeartbeatReply{step.Number, step.shouldStop, slices.Collect(maps.Keys(step.affectedShards)), h.inboxes[heartbeat.Index]}
	h.inboxes[heartbeat.Index] = nil
	if next := &h.inboxes[(heartbeat.Index+1)%len(h.inboxes)]; len(*next) < maxMovedTokens {
		*next = append(*next, heartbeat.Tokens...)
	}
	return nil
}

// listMembers returns the processes that are alive, or those that are not. It requires the mutex.
func (h *Hub) listMembers(isAlive bool) (indexes []int) {
	for index, seenTime := range h.lastSeenTimes {
		if (time.Since(seenTime) < memberTimeout) == isAlive {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (h *Hub) waitForAllMembers(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var missing []int
	err := h.waitUntil(ctx, func() bool {
		missing = h.listMembers(false)
		return len(missing) == 0
	})
	if err != nil {
		return fmt.Errorf("processes %v did not join within the recovery timeout %s: %w", missing, timeout, err)
	}
	return nil
}

// runStep has every live process execute step, and waits until each has finished or is lost.
func (h *Hub) runStep(ctx context.Context, step *stepState) error {
	h.mutex.Lock()
	step.Number, step.Members = h.current.Number+1, h.listMembers(true)
	step.pending, step.recentCores = map[int]bool{}, map[int]float64{}
	step.beganAt, step.durations, step.clientTimes = time.Now(), map[int]time.Duration{}, map[int]*ClientTimes{}
	for _, index := range step.Members {
		step.pending[index] = true
	}
	h.current = step
	h.mutex.Unlock()
	return h.waitUntil(ctx, func() bool {
		for _, index := range h.listMembers(false) {
			h.dropMember(index, fmt.Errorf("no heartbeat for %s", memberTimeout))
		}
		return len(step.pending) == 0
	})
}

// updateStep calls update with the mutex held.
func (h *Hub) updateStep(update func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update()
}
