package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/peergroup"
	"jubilee.example/jubilee/internal/verify/workload"
)

// heartbeatsPerClockSample is the number of round trips of which the history keeps the shortest.
const heartbeatsPerClockSample = 10

// member is the part of every process of a distributed run that executes the leader's steps.
type member struct {
	*runner
	peers *peergroup.Group
	// startCount is the number of earlier starts of this process on the same data.
	startCount int
	generators map[string]*workload.Generator

	clockSample atomic.Pointer[history.ClockSample]
	// onHeartbeat is set during a load step.
	onHeartbeat atomic.Pointer[func(*HeartbeatReply)]
}

func (m *member) callHub(ctx context.Context, method string, arguments, reply any) error {
	return m.peers.Call(ctx, 0, "Hub."+method, arguments, reply)
}

// executeSteps returns the kind of the last step. When it returns, nothing records events.
func (m *member) executeSteps(ctx context.Context) (stepKind, error) {
	defer memlimit.AllocateBallast(ballastBytes)()
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	defer m.stopBackgroundCalls()
	if err := m.sampleClock(ctx, 0); err != nil {
		return 0, err
	}
	heartbeats.Go(func() { m.abort(m.sendHeartbeats(ctx)) })
	for lastNumber := 0; ; {
		var step Step
		if err := m.callHub(ctx, "GetStep", StepRequest{m.peers.GetIndex(), lastNumber}, &step); err != nil {
			return 0, err
		}
		lastNumber = step.Number
		if step.Kind >= stepExit { // Process 0 may end as soon as it has every report, and before it answers.
			heartbeatContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), memberTimeout)
			_ = m.callHub(heartbeatContext, "ReportStep", StepReport{Index: m.peers.GetIndex(), Number: step.Number, IsFinished: true}, nil)
			cancel()
			return step.Kind, nil
		}
		report := StepReport{Index: m.peers.GetIndex(), Number: step.Number, IsFinished: true}
		err := m.executeStep(ctx, &step, &report)
		if report.Violations = m.violations.takeExplanations(); err != nil {
			report.Error = err.Error()
		}
		if reportErr := m.callHub(ctx, "ReportStep", report, nil); err != nil || reportErr != nil {
			return 0, errors.Join(err, reportErr)
		}
	}
}

func (m *member) executeStep(ctx context.Context, step *Step, report *StepReport) error {
	switch step.Kind {
	case stepPreload:
		return m.runInMode(false, func() error { return m.preloadKeys(ctx, m.groupByShard(m.generator.GeneratePreload())) })
	case stepLoad:
		return m.runInMode(step.Phase.IsWriteAhead, func() error { return m.runLoad(ctx, step, report) })
	case stepSettle:
		return m.waitUntilSettled(ctx)
	default:
		return m.readShares(ctx, step.Members)
	}
}

// runInMode leaves the recorder in write-ahead mode, so that a process may die between steps.
func (m *member) runInMode(isWriteAhead bool, run func() error) error {
	if err := m.recorder.SetWriteAhead(isWriteAhead); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return m.recorder.SetWriteAhead(true)
}

// selectWorkload gives each workload and each start of the process its own values and traffic.
func (m *member) selectWorkload(name string) (err error) {
	if m.generators[name] == nil {
		config, names := m.options.Workload, workload.ListNames()
		config.Name, config.Stream = name, m.startCount*len(names)+slices.Index(names, name)
		m.generators[name], err = workload.NewGenerator(config)
	}
	m.generator = m.generators[name]
	return err
}

// readShares reads back this process's keys, and its part of those of the processes that are lost.
func (m *member) readShares(ctx context.Context, members []int) error {
	config := m.options.Workload
	if err := errors.Join(m.selectWorkload(config.Name), m.readBack(ctx, m.groupByShard(m.generator.GenerateReadBack()))); err != nil {
		return err
	}
	for index := range config.ProcessCount {
		if slices.Contains(members, index) || members[index%len(members)] != m.peers.GetIndex() {
			continue
		}
		config.ProcessIndex = index
		generator, err := workload.NewGenerator(config)
		if err == nil {
			err = m.readBack(ctx, m.groupByShard(generator.GenerateReadBack()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *member) groupByShard(transactions iter.Seq[*workload.Transaction]) iter.Seq[*workload.Transaction] {
	return groupByShard(transactions, m.cluster.config.ShardCount, m.options.Workload.ValueBytes)
}

// runLoad offers this process's part of the rate, and leaves the last figures in report.
func (m *member) runLoad(ctx context.Context, step *Step, report *StepReport) error {
	if err := m.selectWorkload(step.Phase.Workload); err != nil {
		return err
	}
	sample, share := m.clockSample.Load(), 1/float64(len(step.Members))
	localStart := (sample.Invoke+sample.Return)/2 + step.StartTime.Sub(sample.Reference)
	meter := newMeter(time.Now().Add(localStart-m.recorder.GetTime()), step.Phase.Duration)
	if step.Phase.hasFaults() {
		meter.affected = newMeter(meter.start, step.Phase.Duration)
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	m.onHeartbeat.Store(new(func(reply *HeartbeatReply) {
		if reply.Number == step.Number {
			meter.affectedShards.Store(new(newShardSet(m.cluster.config.ShardCount, reply.AffectedShards)))
			if reply.ShouldStop {
				stopLoad()
			}
		}
	}))
	defer m.onHeartbeat.Store(nil)
	var background sync.WaitGroup
	background.Go(func() { m.reportSeconds(ctx, loadContext, step.Number, meter) })
	if step.SampledFraction > 0 {
		meter.attachSampler(step.SampledFraction)
		background.Go(func() { meter.sampler.measureProcess(loadContext) })
	}
	if period := min(step.Phase.RestartPeriod, step.Phase.Duration); period > 0 {
		background.Go(func() { m.restartClients(loadContext, meter.start, period) })
	}
	if wait.ForDuration(loadContext, time.Until(meter.start.Add(-step.Warmup))) == nil {
		_ = m.offerLoad(loadContext, step.Phase.Rate*share, share, meter) // The leader stopped it, or ctx ended.
	}
	background.Wait()
	report.Delta, report.Times = meter.takeDelta(), meter.sampler.getTimes()
	return context.Cause(ctx)
}

// reportSeconds sends the figures at the end of each second of the window of meter.
func (m *member) reportSeconds(ctx, loadContext context.Context, stepNumber int, meter *meter) {
	if wait.ForDuration(loadContext, time.Until(meter.start)) != nil {
		return
	}
	meter.startIntervals()
	previousTime, previousCPU := time.Now(), readOwnCPUSeconds()
	for range meter.waitForSeconds(loadContext, 0) {
		now, cpu := time.Now(), readOwnCPUSeconds()
		report := StepReport{
			Index: m.peers.GetIndex(), Number: stepNumber, Delta: meter.takeDelta(),
			CPUSeconds: cpu - previousCPU, ElapsedSeconds: now.Sub(previousTime).Seconds(),
		}
		if previousTime, previousCPU = now, cpu; m.callHub(ctx, "ReportStep", report, nil) != nil {
			return // The heartbeat fails too, and ends the run.
		}
	}
}

// sampleClock measures the leader's clock, and records the best of every heartbeatsPerClockSample samples.
func (m *member) sampleClock(ctx context.Context, sampleNumber int) error {
	sample := &history.ClockSample{Invoke: m.recorder.GetTime()}
	if err := m.callHub(ctx, "GetTime", 0, &sample.Reference); err != nil {
		return err
	}
	sample.Return = m.recorder.GetTime()
	position := sampleNumber % heartbeatsPerClockSample
	if best := m.clockSample.Load(); best == nil || position == 1 || sample.Return-sample.Invoke < best.Return-best.Invoke {
		m.clockSample.Store(sample)
	}
	if position == 0 {
		m.recorder.RecordClockSample(*m.clockSample.Load())
	}
	return nil
}

func (m *member) sendHeartbeats(ctx context.Context) error {
	for sampleNumber := 1; ; sampleNumber++ {
		heartbeat, reply := Heartbeat{Index: m.peers.GetIndex()}, HeartbeatReply{}
		for range len(m.outgoingTokens) {
			heartbeat.Tokens = append(heartbeat.Tokens, <-m.outgoingTokens)
		}
		if err := m.callHub(ctx, "SendHeartbeat", heartbeat, &reply); err != nil {
			return fmt.Errorf("send a heartbeat: %w", err)
		}
		for _, token := range reply.Tokens {
			offerToken(m.incomingTokens, token)
		}
		if handle := m.onHeartbeat.Load(); handle != nil {
			(*handle)(&reply)
		}
		if err := m.sampleClock(ctx, sampleNumber); err != nil {
			return err
		}
		if err := wait.ForDuration(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}

// offerToken drops token if queue is full.
func offerToken(queue chan MovedToken, token MovedToken) {
	select {
	case queue <- token:
	default:
	}
}
