package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// The watch workload. A trial opens a watch of sets or of a board, leaves it open during faults, changes its keys,
// and waits until it has reached a later read. Each snapshot enters the history as a read that began with the watch.
const (
	maxWatchIdleTime = 4 * time.Second
	// staleTimeout is how long a watch may be behind while reads of its keys through its endpoint succeed. It exceeds
	// the sum of the longest renewal interval, a subscription's request timeout and the delay of an outcome query.
	staleTimeout = 30 * time.Second
)

// watchState is the latest snapshot of a watch, or the reply that has ended it.
type watchState struct {
	reply
	isEnded bool
}

// watchTrial is one watch of a client.
type watchTrial struct {
	*client
	target watchEndpoint
	body   request
	// observeSnapshot records the items of a snapshot in its call.
	observeSnapshot func(*call, []item)
	// changeKeys writes some of the watched keys. No condition of body is false before it starts.
	changeKeys func()
	latest     atomic.Pointer[watchState]
	isChanging atomic.Bool
}

// runWatchClient starts trials until trafficContext ends, and completes the last one.
func (t *traffic) runWatchClient(ctx, trafficContext context.Context, index int) {
	c := t.newClient(index)
	for guestNumber := int32(1); trafficContext.Err() == nil; guestNumber++ {
		trial := &watchTrial{client: c}
		t.runStep(func() {
			trial.target = c.selectEndpoint().(watchEndpoint)
			if c.drawPercent(40) {
				trial.prepareBoard(ctx, newBoard(boardCount+index, guestNumber))
			} else {
				trial.prepareSets(ctx)
			}
		})
		if trial.changeKeys != nil {
			trial.runTrial(ctx, trafficContext)
		}
	}
}

func (w *watchTrial) prepareSets(ctx context.Context) {
	family := selectElement(w.random, []*setFamily{w.setFamilies[0], w.setFamilies[1], selectElement(w.random, w.setFamilies[4:])})
	keys := w.selectKeys(family.getKeys(family.getGeneration()), 3)
	w.body.Keys = selectSets(keys, selectElement(w.random, []*fieldRange{nil, {Limit: 10_000}}))
	w.observeSnapshot = observeSets
	w.changeKeys = func() {
		family.transactionCount.Add(1)
		w.submitCommit(ctx, w.addSetWrites(w.newSubmission(ctx, keys[0]), keys))
	}
}

func (w *watchTrial) prepareBoard(ctx context.Context, b board) {
	if w.addGuest(ctx, b) {
		w.body = b.newAuthorizedRead()
		w.observeSnapshot = func(recorded *call, items []item) { recorded.Board = b.observeItems(true, items) }
		w.changeKeys = func() { w.removeGuestAndPost(ctx, b) }
	}
}

func (w *watchTrial) runTrial(ctx, trafficContext context.Context) {
	watchContext, stopWatch := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stopWatch()
	w.latest.Store(&watchState{})
	initial := w.session
	watcher.Go(func() { w.recordWatch(watchContext, initial) })
	// The cube makes most trials short, so that the change races with the start of the watch.
	fraction := w.random.Float64()
	_ = wait.ForDuration(trafficContext, time.Duration(fraction*fraction*fraction*float64(maxWatchIdleTime)))
	w.isChanging.Store(true)
	w.runStep(w.changeKeys)
	w.waitUntilCurrent(ctx)
}

// recordWatch orders each snapshot after the previous one, and the first after the history of initial.
func (w *watchTrial) recordWatch(ctx context.Context, initial session) {
	start, parents, body := w.history.getNextSequence(), initial.parents, w.body
	body.SessionToken = initial.token
	recordState := func(state watchState) {
		if state.result == resultConditionFailed && !w.isChanging.Load() {
			state.result, state.Message = resultInvalid, "the condition failed before the removal: "+state.Message
		}
		if w.mayBeUnfinalized && state.result == resultInvalid && strings.Contains(state.Message, "a watch requires cluster version") {
			state.result = resultUnknown
		}
		w.runStep(func() {
			recorded, output := w.recordReply(start, w.target, methodWatch, body, parents, state.reply)
			if output.result == resultRead {
				w.observeSnapshot(recorded, output.Items)
				parents = []sequence{recorded.Number}
			}
		})
		if state.result != resultInterrupted {
			w.latest.Store(&state)
		}
	}
	last := w.target.runWatch(ctx, body, func(output reply) { recordState(watchState{reply: output}) })
	if ctx.Err() == nil {
		recordState(watchState{last, true})
	}
}

// waitUntilCurrent returns when the watch has ended, or has reached the first read that succeeds from now on.
func (w *watchTrial) waitUntilCurrent(ctx context.Context) {
	var expected reply
	var availableSince time.Time
	for delay := time.Millisecond; wait.ForDuration(ctx, delay) == nil; delay = min(2*delay, time.Second) {
		latest := w.latest.Load()
		if latest.isEnded || latest.result == resultRead && expected.result == resultRead && containsFields(latest.Items, expected.Items) {
			return
		}
		var output reply
		requestTime := time.Now()
		w.runStep(func() {
			if !availableSince.IsZero() { // A pause of the traffic also keeps the watch from recording its snapshots.
				availableSince = availableSince.Add(time.Since(requestTime))
			}
			_, output = w.recordCall(ctx, w.target, callTimeout, methodRead, w.body, nil)
		})
		switch {
		case output.result == resultUnknown:
			availableSince = time.Time{}
		case availableSince.IsZero():
			availableSince = time.Now()
			if expected.result == "" {
				expected = output
			}
		case time.Since(availableSince) > staleTimeout:
			message := fmt.Sprintf("the watch of %s is behind after %s", formatJSON(w.body), staleTimeout)
			stale := reply{result: resultStale, Message: message}
			w.runStep(func() { w.recordReply(w.history.getNextSequence(), w.target, methodWatch, w.body, nil, stale) })
			return
		}
	}
}

// containsFields ignores registers, whose fields are replaced. The checks of the sets compare each with its set.
func containsFields(items, expectedItems []item) bool {
	return slices.EqualFunc(items, expectedItems, func(actual, expected item) bool {
		for name := range expected.Fields {
			if actual.Fields[name] == nil && !isRegister(expected.Key) {
				return false
			}
		}
		return true
	})
}
