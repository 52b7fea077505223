package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/verify/commitfault"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

const (
	// One commit in resubmissionPeriod is also submitted, with the same ID, by another client.
	resubmissionPeriod   = 500
	maxResubmissionDelay = time.Second
	// A session moves to another client after one transaction in handOffPeriod.
	handOffPeriod = 500
	// maxIdleWorkers ends the workers that an outage added. Every garbage collection would scan their stacks.
	maxIdleWorkers = 2048
)

// job is one scheduled transaction.
type job struct {
	transaction   *workload.Transaction
	scheduledTime time.Time
	// isResubmitted has another client submit the same ID after resubmissionDelay.
	isResubmitted     bool
	resubmissionDelay time.Duration
	// fault applies if the transaction is abandoned.
	fault         commitfault.Fault
	shouldHandOff bool
	// trace is set if the time accounting samples the call.
	trace *callTrace
}

// load is one open-loop run at a constant rate. Arrivals form a Poisson process, and never wait for
// earlier transactions: one that finds MaxOutstanding in progress is shed.
type load struct {
	runner *runner
	meter  *meter
	// deadlines has the contexts of calls, which are never canceled. Closing the clients ends the calls.
	deadlines deadlineCache
	group     sync.WaitGroup

	workerMutex sync.Mutex
	workerCount int
	isEnded     bool
	// idleWorkers is a stack, so that few goroutines and sessions carry the load.
	idleWorkers []chan job
}

// offerLoad offers rate transactions per second from now until the end of the window of meter, and
// returns when all have ended. share is this process's fraction of the run's load.
func (r *runner) offerLoad(ctx context.Context, rate, share float64, meter *meter) error {
	if r.options.AbandonRate != nil {
		r.generator.SetAbandonedFraction(*r.options.AbandonRate * share / rate)
	}
	l := &load{runner: r, meter: meter}
	timer := time.NewTimer(0)
	for next := time.Now(); next.Before(meter.end) && ctx.Err() == nil; {
		now := time.Now()
		if now.Before(next) {
			timer.Reset(next.Sub(now))
			select {
			case <-timer.C:
			case <-ctx.Done():
			}
			continue
		}
		stepCount, currentRate := 1, rate
		if meter.scenario != nil {
			currentRate = meter.scenario.shapeLoad(rate, next)
		}
		if now.Sub(next) >= r.options.Timeout {
			meter.addUnstarted(failureShed, 1, next)
		} else if worker := l.takeWorker(); worker == nil {
			meter.addUnstarted(failureShed, 1, next)
		} else {
			scheduled := r.generateJob(next)
			stepCount = scheduled.transaction.CountSteps()
			worker <- scheduled
		}
		gap := r.random.ExpFloat64() * float64(stepCount) / currentRate
		next = next.Add(time.Duration(min(gap, meter.end.Sub(next).Seconds()+1) * float64(time.Second)))
	}
	meter.sampler.recordLoadEnd()
	l.endWorkers()
	l.group.Wait()
	return context.Cause(ctx)
}

func (r *runner) generateJob(scheduledTime time.Time) job {
	transaction := r.generator.GenerateTransaction()
	scheduled := job{transaction: transaction, scheduledTime: scheduledTime, shouldHandOff: r.random.IntN(handOffPeriod) == 0}
	switch {
	case transaction.IsAbandoned:
		scheduled.fault = drawCommitFault(r.random, len(transaction.Writes), r.options.SlowWriterDelay)
	case transaction.Kind == workload.Commit && r.random.IntN(resubmissionPeriod) == 0 && r.options.System == nil:
		scheduled.isResubmitted = true
		if r.random.IntN(2) == 0 { // The other half races with the first submission.
			scheduled.resubmissionDelay = time.Duration(r.random.Int64N(int64(maxResubmissionDelay)))
		}
	}
	return scheduled
}

func drawCommitFault(random *rand.Rand, writeCount int, slowWriterDelay time.Duration) commitfault.Fault {
	if slowWriterDelay > 0 && random.IntN(2) == 0 {
		// A log-uniform delay over three decades meets both the waiters' timeout and the agents'.
		return commitfault.Fault{CommitDelay: time.Duration(float64(slowWriterDelay) * math.Pow(1000, -random.Float64()))}
	}
	steps := [...]commitfault.Step{
		commitfault.AfterSomePrepares, commitfault.AfterAllPrepares, commitfault.AfterSendingCommit, commitfault.BeforeResolve,
	}
	return commitfault.Fault{AbandonAt: steps[random.IntN(len(steps))], PrepareCount: random.IntN(writeCount)}
}

// takeWorker returns an idle worker or a new one. It returns nil at the bound.
func (l *load) takeWorker() chan job {
	l.workerMutex.Lock()
	defer l.workerMutex.Unlock()
	if last := len(l.idleWorkers) - 1; last >= 0 {
		worker := l.idleWorkers[last]
		l.idleWorkers = l.idleWorkers[:last]
		return worker
	}
	workerIndex := l.workerCount
	if workerIndex == l.runner.options.MaxOutstanding {
		return nil
	}
	l.workerCount++
	worker := make(chan job, 1)
	l.group.Go(func() { l.runWorker(workerIndex, worker) })
	return worker
}

// releaseWorker makes worker idle, or ends it.
func (l *load) releaseWorker(worker chan job) {
	l.workerMutex.Lock()
	defer l.workerMutex.Unlock()
	if l.isEnded || len(l.idleWorkers) == maxIdleWorkers {
		l.workerCount--
		close(worker)
		return
	}
	l.idleWorkers = append(l.idleWorkers, worker)
}

// endWorkers ends each worker once it is idle.
func (l *load) endWorkers() {
	l.workerMutex.Lock()
	defer l.workerMutex.Unlock()
	l.isEnded = true
	for _, worker := range l.idleWorkers {
		close(worker)
	}
}

func (l *load) runWorker(workerIndex int, jobs chan job) {
	current, err := l.runner.newCaller(workerIndex, "")
	if err != nil {
		l.runner.abort(err)
		return
	}
	for scheduled := range jobs {
		current = l.executeChain(current.followRestart(), scheduled)
		l.releaseWorker(jobs)
	}
}

// executeChain executes a transaction and its successors, each scheduled at the end of the previous
// one. It returns the caller that continues the session.
func (l *load) executeChain(current *caller, scheduled job) *caller {
	for {
		transaction := scheduled.transaction
		if transaction.EnclosingRead != nil && len(l.runner.libraries) > 0 {
			return l.executeChainInClosure(current, transaction)
		}
		if l.runner.options.Via == ViaLibrary {
			scheduled.trace = l.meter.sampler.startTrace(&scheduled)
		}
		result := l.executeJob(current, scheduled)
		endTime := time.Now()
		l.meter.sampler.addReply(&scheduled, &result, endTime)
		l.meter.addReply(transaction, &result, scheduled.scheduledTime, endTime)
		if transaction.ShouldRepeat && result.outcome != history.OutcomeOK {
			l.runner.repeater.enqueueWrites(transaction.Writes)
		}
		// Moving after a failure avoids a dead coordinator, and leaves an unknown commit to the settler.
		switch {
		case scheduled.shouldHandOff && transaction.Next == nil && l.runner.outgoingTokens != nil:
			current = current.exchangeSession()
		case transaction.Next != nil && transaction.Next.StartsNewSession:
			current = current.resumeToken(MovedToken{})
		case transaction.Next != nil || scheduled.shouldHandOff || (result.err != nil && !transaction.IsAbandoned):
			current = current.handOff()
		}
		if transaction.Next == nil {
			return current
		}
		if result.outcome != history.OutcomeOK {
			l.meter.addUnstarted(failureSkipped, int64(transaction.Next.CountSteps()), scheduled.scheduledTime)
			return current
		}
		scheduled = job{transaction: transaction.Next, scheduledTime: endTime}
	}
}

// executeChainInClosure executes the chain of first between the reads of its EnclosingRead. That read
// uses the library whatever Options.Via is. It is checked, but counts neither as a success nor as a failure.
func (l *load) executeChainInClosure(current *caller, first *workload.Transaction) *caller {
	read := first.EnclosingRead
	first.EnclosingRead = nil
	executeOnce := sync.OnceFunc(func() { current = l.executeChain(current, job{transaction: first, scheduledTime: time.Now()}) })
	l.runner.newLibraryCaller().readInClosure(l.deadlines.getContext(time.Now().Add(l.runner.options.Timeout)), read, executeOnce)
	executeOnce() // The closure may have failed at its first read.
	return current
}

func (l *load) executeJob(current *caller, scheduled job) reply {
	r, transaction := l.runner, scheduled.transaction
	ctx := scheduled.trace.attachTo(l.deadlines.getContext(scheduled.scheduledTime.Add(r.options.Timeout + scheduled.fault.CommitDelay)))
	switch {
	case transaction.Kind == workload.Read:
		return current.read(ctx, transaction)
	case transaction.IsAbandoned:
		return r.newLibraryCaller().commit(commitfault.AttachFault(ctx, scheduled.fault), uuid.Nil, transaction)
	case !scheduled.isResubmitted:
		return current.commit(ctx, uuid.Nil, transaction)
	}
	id, err := r.drivers[current.driverIndex].newTransactionID(ctx, getHomeKey(r.options.IDs, transaction))
	if err != nil {
		return newRefusal(failureUnavailable, err)
	}
	other, otherReplies := current.handOff(), make(chan reply, 1)
	// A resubmission is checked, but counts neither as a success nor as a failure.
	l.group.Go(func() {
		time.Sleep(scheduled.resubmissionDelay)
		otherReplies <- other.commit(l.deadlines.getContext(time.Now().Add(r.options.Timeout)), id, transaction)
	})
	result := current.commit(ctx, id, transaction)
	if result.failureClass == failureAborted {
		// A false condition aborts the ID, and only the submission that is first learns the reason.
		if otherResult := <-otherReplies; otherResult.outcome == history.OutcomeFailedCondition {
			return otherResult
		}
	}
	return result
}
