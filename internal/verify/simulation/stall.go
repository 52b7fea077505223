package simulation

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Independent faults rarely put a takeover between an agent's CAS and its effect, and an agent
// with a working store notices its successor within one request. A stall correlates the two: it
// delays store requests of one agent, starts a successor, and sends requests to both.

// stallKind selects the store requests that a stall delays.
type stallKind int

const (
	// stallOneBatch delays only the batch that triggered the stall.
	stallOneBatch stallKind = iota
	// stallOneResult lets that batch execute, and delays its result.
	stallOneResult
	// stallWrites delays every batch with a CAS. Ownership checks pass until the takeover.
	stallWrites
	// stallChecks delays every batch with an ownership check, and loses the agent's queries, so
	// that it cannot notice the takeover.
	stallChecks
)

// stallFaults holds the parameters of stalls.
type stallFaults struct {
	// stallRate is the probability that a CAS of a key with stallKeyPrefix triggers a stall.
	stallRate      float64
	stallKeyPrefix string
	// queryStallRate is the probability that a status query triggers stallQuery.
	queryStallRate float64
}

func drawStallFaults(s *scheduler, rates ...float64) stallFaults {
	prefix := choose(s, record.DataKeyPrefix, record.DataKeyPrefix, record.StatusKeyPrefix, record.StatusKeyPrefix, record.ShardKey)
	return stallFaults{stallRate: choose(s, rates...), stallKeyPrefix: prefix}
}

// stall is the state of the stall of one agent.
type stall struct {
	kind    stallKind
	endTime time.Duration
}

func (h *agentHost) isIsolated() bool { return h.stall.kind == stallChecks && h.now < h.stall.endTime }

// stallBatch reports whether it has taken over the submission of batch.
func (h *agentHost) stallBatch(batch kv.Batch, done func([]kv.Result, error)) bool {
	if h.now < h.stall.endTime {
		isDelayed := h.isIsolated() && batch.HasFinalGet ||
			h.stall.kind == stallWrites && slices.ContainsFunc(batch.Operations, isCAS)
		if !isDelayed {
			return false
		}
	} else if !h.triggerStall(batch) {
		return false
	}
	getDelay := func() time.Duration { return max(h.stall.endTime-h.now, 0) + h.drawLatency() }
	if h.stall.kind == stallOneResult {
		h.storeClient.Submit(batch, func(results []kv.Result, err error) {
			h.schedule(getDelay(), func() { h.runStep(func() { done(results, err) }) })
		})
	} else {
		h.schedule(getDelay(), func() { h.storeClient.Submit(batch, done) })
	}
	return true
}

func (h *agentHost) triggerStall(batch kv.Batch) bool {
	isTrigger := func(operation kv.Operation) bool { return isCAS(operation) && operation.Key[:1] == h.stallKeyPrefix }
	if !h.agent.IsReady() || !slices.ContainsFunc(batch.Operations, isTrigger) || !h.drawFault(h.stallRate) {
		return false
	}
	h.countPath("fault: store requests stalled")
	h.stall.kind = choose(h.scheduler, stallOneBatch, stallOneResult, stallWrites, stallChecks, stallChecks)
	h.stall.endTime = h.now + h.drawDuration(2*time.Millisecond, choose(h.scheduler, 10*time.Millisecond, 25*time.Millisecond, h.maxDelay))
	if h.stall.kind == stallChecks {
		h.stall.endTime += h.maxDelay / 2
	}
	h.logEvent("%s FAULT stall of kind %d until %v", h.name, h.stall.kind, h.stall.endTime)
	if h.stall.kind == stallChecks || h.drawChance(0.8) {
		h.scheduleReplacement()
	}
	return true
}

// stallQuery reports whether it has taken over the transmission of query. The agent is paused after
// about one ownership check and replaced. The query arrives just before it resumes, so that the answer
// may come from a status record that was collected and recreated meanwhile (O6).
func (h *agentHost) stallQuery(query *message.Message) bool {
	if h.getNewestHost(h.zone) != h || !h.drawFault(h.queryStallRate) {
		return false
	}
	const answerTime = 3 * time.Millisecond
	delay := h.drawDuration(h.maxDelay/4, h.maxDelay)
	h.logEvent("%s FAULT query %d is delayed by %v", h.name, query.RequestId, delay)
	h.transmitMessage(envelope{sender: h.process, message: query}, delay)
	h.schedule(h.drawDuration(0, answerTime), func() {
		if !h.isCrashed && !h.isPaused {
			h.countPath("fault: agent paused during a query")
			h.pause()
			h.adjustClock(0, 0)
			h.schedule(delay+answerTime, h.resume)
		}
	})
	return true
}
