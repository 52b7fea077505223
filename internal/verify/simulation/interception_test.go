package simulation

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// messageFilter collects the messages that match a predicate.
type messageFilter struct {
	*scenario
	envelopes []envelope
	isStopped bool
}

func (s *scenario) filterMessages(shouldHold bool, matches func(envelope) bool) *messageFilter {
	filter, next := &messageFilter{scenario: s}, s.interceptMessage
	s.interceptMessage = func(e envelope) bool {
		if !filter.isStopped && matches(e) {
			if filter.envelopes = append(filter.envelopes, e); shouldHold {
				return true
			}
		}
		return next != nil && next(e)
	}
	return filter
}

// holdMessages takes the matching messages out of transit.
func (s *scenario) holdMessages(matches func(envelope) bool) *messageFilter {
	return s.filterMessages(true, matches)
}

// copyMessages keeps a copy of the matching messages.
func (s *scenario) copyMessages(matches func(envelope) bool) *messageFilter {
	return s.filterMessages(false, matches)
}

func (f *messageFilter) waitForMessage() {
	f.t.Helper()
	f.waitUntil("a message matches the filter", func() bool { return len(f.envelopes) > 0 })
}

// deliverAll stops the filter and delivers its messages in order, one latency apart.
func (f *messageFilter) deliverAll() {
	f.t.Helper()
	f.NotEmpty(f.envelopes, "no message matched the filter")
	f.isStopped = true
	for _, e := range f.envelopes {
		f.deliverMessage(e)
		f.runFor(f.drawLatency())
	}
}

func isPrepare(e envelope) bool { return e.message.GetPrepare() != nil }
func isCommit(e envelope) bool  { return e.message.GetCommit() != nil }
func isResolve(e envelope) bool { return e.message.GetResolve() != nil }

func isSentBy(c *client) func(envelope) bool {
	return func(e envelope) bool { return e.sender == c.host.process }
}

// holdRepliesAfterCommit takes every reply to c out of transit once it has sent a Commit.
func (s *scenario) holdRepliesAfterCommit(c *client) *messageFilter {
	hasSentCommit := false
	return s.holdMessages(func(e envelope) bool {
		hasSentCommit = hasSentCommit || isCommit(e) && isSentBy(c)(e)
		return hasSentCommit && e.receiver == c.host.process
	})
}

// heldBatch is a store batch that has not reached the store.
type heldBatch struct {
	host  *agentHost
	batch kv.Batch
	done  func([]kv.Result, error)
}

// holdNextCAS takes out of transit the next batch that has a CAS of storeKey. The returned
// function waits for that batch.
func (s *scenario) holdNextCAS(storeKey string) func() *heldBatch {
	return s.holdNextBatch(func(_ *agentHost, o kv.Operation) bool { return isCAS(o) && o.Key == storeKey })
}

// holdNextGet is holdNextCAS for a read.
func (s *scenario) holdNextGet(storeKey string) func() *heldBatch {
	return s.holdNextBatch(func(_ *agentHost, o kv.Operation) bool { return !isCAS(o) && o.Key == storeKey })
}

func (s *scenario) holdNextBatch(matches func(*agentHost, kv.Operation) bool) func() *heldBatch {
	var held *heldBatch
	next := s.interceptBatch
	s.interceptBatch = func(host *agentHost, batch kv.Batch, done func([]kv.Result, error)) bool {
		if held == nil && slices.ContainsFunc(batch.Operations, func(o kv.Operation) bool { return matches(host, o) }) {
			held = &heldBatch{host, batch, done}
			return true
		}
		return next != nil && next(host, batch, done)
	}
	return func() *heldBatch {
		s.t.Helper()
		s.waitUntil("a matching batch is submitted", func() bool { return held != nil })
		return held
	}
}

// reportTimeout tells the agent that the batch failed.
func (b *heldBatch) reportTimeout() { b.host.runStep(func() { b.done(nil, kv.ErrUnavailable) }) }

// applyCASes executes the CASes of the batch, and returns how many applied. The agent gets no result.
func (b *heldBatch) applyCASes() (appliedCount int) {
	for _, operation := range b.batch.Operations {
		if isCAS(operation) && !b.host.store.applyCAS(b.host.store.getKey(b.host.zone, operation.Key), operation).Mismatch {
			appliedCount++
		}
	}
	return appliedCount
}

// executeNow executes the batch, and returns a function that delivers its results.
func (b *heldBatch) executeNow() func() {
	results := make([]kv.Result, len(b.batch.Operations))
	for index, operation := range b.batch.Operations {
		key := b.host.store.getKey(b.host.zone, operation.Key)
		if results[index] = (kv.Result{Value: key.getCurrent().value, Version: key.getCurrent().version}); isCAS(operation) {
			results[index] = b.host.store.applyCAS(key, operation)
		}
	}
	return func() { b.host.runStep(func() { b.done(results, nil) }) }
}

// submit lets the batch proceed.
func (b *heldBatch) submit() { b.host.storeClient.Submit(b.batch, b.done) }

// holdNextScan takes the scans with which the next agent of shard finds versions out of transit, and returns a
// function that lets them proceed.
func (s *scenario) holdNextScan(shard int) func() {
	var submissions []func()
	isReleased, nextIndex := false, len(s.hosts[shard])
	s.interceptScan = func(host *agentHost, request kv.ScanRequest, done func(kv.ScanResult, error)) bool {
		if isReleased || slices.Index(s.hosts[shard], host) != nextIndex || request.End != record.IntentKeyEnd && request.End != record.DataKeyEnd {
			return false
		}
		submissions = append(submissions, func() { host.storeClient.Scan(request, done) })
		return true
	}
	return func() {
		isReleased = true
		for _, submit := range submissions {
			submit()
		}
	}
}

// holdShardRecord waits for the next CAS of the shard record by the agent of shard, and takes it
// out of transit. The agent can then store no ceilingTs, resolvedTs or idHorizon.
func (s *scenario) holdShardRecord(shard int) *heldBatch {
	owner := s.getNewestHost(shard)
	return s.holdNextBatch(func(host *agentHost, o kv.Operation) bool {
		return host == owner && isCAS(o) && o.Key == record.ShardKey
	})()
}

// routeNextRequest sends the next matching request for the shard of host to host.
func (s *scenario) routeNextRequest(host *agentHost, matches func(envelope) bool) {
	isRouted, next := false, s.interceptMessage
	s.interceptMessage = func(e envelope) bool {
		if isRouted || e.receiver != nil || int(e.message.Shard) != host.zone || !matches(e) {
			return next != nil && next(e)
		}
		isRouted, e.receiver = true, host.process
		s.transmitMessage(e, s.drawLatency())
		return true
	}
}

func isRead(e envelope) bool   { return e.message.GetRead() != nil }
func isStatus(e envelope) bool { return e.message.GetStatus() != nil }
