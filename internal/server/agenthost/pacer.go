package agenthost

import (
	"context"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// journal/agent-rounds.md has the measurements behind these values.
const (
	// roundInterval separates the starts of two rounds.
	roundInterval = time.Millisecond
	// rateSamplePeriod is the period over which the rate of messages is measured.
	rateSamplePeriod = 50 * time.Millisecond
)

// pacer runs the loops of a busy Host in rounds. An event then wakes no thread, and the messages of
// all loops to one connection share a write, which also saves wake-ups in the receiver.
type pacer struct {
	isActive    atomic.Bool
	activations chan struct{}
	// runningLoops is the loopSet of the loops that have not finished the current round.
	runningLoops atomic.Uint64
	// messageCount covers the time since sampledAt, which is a time.Duration.
	messageCount, sampledAt atomic.Int64
}

// countMessages activates or deactivates the pacer at the end of each rateSamplePeriod.
func (h *Host) countMessages(count int, now time.Duration) {
	p := &h.pacer
	p.messageCount.Add(int64(count))
	sampledAt := p.sampledAt.Load()
	elapsed := now - time.Duration(sampledAt)
	if elapsed < rateSamplePeriod || !p.sampledAt.CompareAndSwap(sampledAt, int64(now)) {
		return
	}
	rate := float64(p.messageCount.Swap(0)) / elapsed.Seconds()
	isBusy := h.config.MinPacedRate > 0 && rate >= float64(h.config.MinPacedRate)
	if wasActive := p.isActive.Swap(isBusy); isBusy && !wasActive {
		signalChannel(p.activations)
	}
}

// runPacer starts rounds while the pacer is active. The last one of a series follows the deactivation,
// so it handles every event that woke no loop.
func (h *Host) runPacer(ctx context.Context) {
	p, outbox := &h.pacer, h.config.NewOutbox()
	for {
		select {
		case <-p.activations:
		case <-ctx.Done():
			return
		}
		readInput, resumeInput := h.config.Input.SuspendReading()
		for isActive := true; isActive && wait.ForDuration(ctx, roundInterval) == nil; {
			isActive = p.isActive.Load()
			outbox.Flush() // A long iteration of one loop does not hold the messages of the others.
			readInput()
			p.runningLoops.Store(1<<len(h.loops) - 1)
			for _, eventLoop := range h.loops {
				signalChannel(eventLoop.wakeups)
			}
		}
		resumeInput()
	}
}

// finishRound sends the messages of the iteration, or leaves that to the last loop of the round.
func (l *loop) finishRound() {
	p, own := &l.host.pacer, uint64(1)<<l.index
	l.outbox.Defer()
	if others := p.runningLoops.And(^own) &^ own; others == 0 || !p.isActive.Load() {
		l.outbox.Flush()
	}
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
